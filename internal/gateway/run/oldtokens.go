package run

import "encoding/binary"

// A token of 0.4.0 has checksums of its read's values, and may lie among a paused workflow's steps. Later ones keep their place.

// noChecksums is an empty list of those.
var noChecksums = []byte{0, 0}

// afterChecksums skips them. Their list starts with one more than their number, or with 0.
func afterChecksums(text []byte) []byte {
	return text[2+4*max(0, int(binary.BigEndian.Uint16(text))-1):]
}
