package client

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"
	"unicode/utf8"
)

// A snapshot reads far more than it returns. So a record of one that is too large for a step is kept as several,
// over the step's earlier parts. The step's own record has their count, and a digest of all.

const (
	partsPrefix = "parts "
	// maxPartedBytes leaves a quarter of a workflow's room to its other steps.
	maxPartedBytes = 3 * maxRecordedBytes
)

// recordParts returns what to record in place of a snapshot's record. It is called with t.mu held.
func (t *attempt) recordParts(key, record []byte) []byte {
	if len(record) <= maxRecordedBytes || len(record) > maxPartedBytes {
		return record
	}
	count := 0
	for rest := record; len(rest) > 0; count++ {
		end := min(len(rest), maxRecordedBytes/2)
		for end < len(rest) && !utf8.RuneStart(rest[end]) {
			end--
		}
		t.record(keyOfPart(key, count), rest[:end])
		rest = rest[end:]
	}
	return fmt.Appendf(nil, "%s%d %x", partsPrefix, count, digestOf(string(record)))
}

func keyOfPart(key []byte, index int) []byte {
	return digestOf("part", hex.EncodeToString(key), strconv.Itoa(index))
}

// recall returns the whole record that an earlier worker left under a key, or nil.
func (a *assignment) recall(key []byte) []byte {
	record, isParted := bytes.CutPrefix(a.recorded[string(key)], []byte(partsPrefix))
	if !isParted {
		return record
	}
	var count int
	var digest, whole []byte
	if _, err := fmt.Sscanf(string(record), "%d %x", &count, &digest); err != nil {
		return nil
	}
	for index := range count {
		whole = append(whole, a.recorded[string(keyOfPart(key, index))]...)
	}
	if !bytes.Equal(digestOf(string(whole)), digest) {
		return nil
	}
	return whole
}
