package run

import "encoding/binary"

// observesTables is false at level 5, whose gateways cannot read the tables in a token, and whose lanes would not spare them.
// Every read and write then goes by its text.
func (rn *Runner) observesTables() bool { return rn.View.AtLevel(6) }

// noChecksums stands where a token of 0.4.0 has checksums of its read's values. It tells that release that the read may have shown any value.
var noChecksums = []byte{0, 0}

// afterChecksums skips them. Their list starts with one more than their number, or with 0.
func afterChecksums(text []byte) []byte {
	return text[2+4*max(0, int(binary.BigEndian.Uint16(text))-1):]
}
