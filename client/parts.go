package client

import (
	"bytes"
	"encoding/hex"
	"strings"
	"unicode/utf8"
)

// A snapshot reads far more than it returns. So a record of one that is too large for a step is kept as several,
// each under the digest of its text, and the step's own record lists those.

const (
	partsPrefix = "parts "
	// maxPartedBytes leaves a quarter of a workflow's room to its other steps.
	maxPartedBytes = 3 * maxRecordedBytes
)

// recordParts returns what to record in place of a snapshot's record. It is called with t.mu held.
func (t *attempt) recordParts(record []byte) []byte {
	if len(record) <= maxRecordedBytes || len(record) > maxPartedBytes {
		return record
	}
	var keys []string
	for len(record) > 0 {
		end := min(len(record), maxRecordedBytes)
		for end < len(record) && !utf8.RuneStart(record[end]) {
			end--
		}
		key := digestOf("part", string(record[:end]))
		t.record(key, record[:end])
		keys, record = append(keys, hex.EncodeToString(key)), record[end:]
	}
	return []byte(partsPrefix + strings.Join(keys, " "))
}

// recall returns the whole record that an earlier worker left under a key, or nil.
func (a *assignment) recall(key []byte) []byte {
	record, isParted := bytes.CutPrefix(a.recorded[string(key)], []byte(partsPrefix))
	if !isParted {
		return record
	}
	var whole []byte
	for digits := range strings.FieldsSeq(string(record)) {
		key, err := hex.DecodeString(digits)
		if err != nil || a.recorded[string(key)] == nil {
			return nil
		}
		whole = append(whole, a.recorded[string(key)]...)
	}
	return whole
}
