package run

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A put of a row that does not exist is an insert, unless the snapshot has seen that row. Otherwise:
//
//	A's snapshot finds 100 in Ann's account     B pays that out, and deletes the account     A puts 110
//
// Sluice does not know which column of a result is the key. So it keeps a checksum of each value.

// maxSeenValues bounds a token. A read with more may have shown any key.
const maxSeenValues = 4096

// seenValues are the checksums, in order, of the strings and numbers in a read's resources, parameters and result.
type seenValues struct {
	listed bool
	sums   []uint32
}

func valuesIn(resources []string, documents []gjson.Result) seenValues {
	var sums []uint32
	for _, resource := range resources {
		for _, segment := range strings.Split(resource, "/")[1:] {
			sums = append(sums, checksum(segment))
		}
	}
	var add func(_, value gjson.Result) bool
	add = func(name, value gjson.Result) bool {
		if name.Type == gjson.String {
			sums = append(sums, checksum(name.Str))
		}
		if value.Type == gjson.JSON {
			value.ForEach(add)
		} else {
			sums = append(sums, checksum(value.String()))
		}
		return true
	}
	for _, document := range documents {
		add(gjson.Result{}, document)
	}
	slices.Sort(sums)
	if sums = slices.Compact(sums); len(sums) > maxSeenValues {
		return seenValues{}
	}
	return seenValues{listed: true, sums: sums}
}

func checksum(value string) uint32 { return crc32.ChecksumIEEE([]byte(value)) }

func (v seenValues) lacks(value string) bool {
	_, found := slices.BinarySearch(v.sums, checksum(value))
	return v.listed && !found
}

// showOtherKey reports whether a read on one resource has shown the key of another, as a list named account/all does.
func (v seenValues) showOtherKey(other, own string) bool {
	owned := strings.Split(own, "/")
	return v.listed && slices.ContainsFunc(strings.Split(other, "/"), func(segment string) bool {
		return !slices.Contains(owned, segment) && !v.lacks(segment)
	})
}

// encode starts with one more than the number of checksums, or with 0 if they are not listed.
func (v seenValues) encode() []byte {
	if !v.listed {
		return []byte{0, 0}
	}
	text := binary.BigEndian.AppendUint16(nil, uint16(len(v.sums)+1))
	for _, sum := range v.sums {
		text = binary.BigEndian.AppendUint32(text, sum)
	}
	return text
}

// cutSeenValues takes a text that starts with what encode has returned.
func cutSeenValues(text []byte) (v seenValues, rest []byte) {
	count, rest := int(binary.BigEndian.Uint16(text))-1, text[2:]
	for range count {
		v.sums, rest = append(v.sums, binary.BigEndian.Uint32(rest)), rest[4:]
	}
	v.listed = count >= 0
	return v, rest
}

// hasNotSeen reports whether c writes a record whose key the read has neither been given nor shown.
func (read *snapshotRead) hasNotSeen(c *Call) bool {
	return c.Op != nil && slices.ContainsFunc(c.keySegments(), read.seen.values.lacks)
}

// hasSeenAKeyOf reports whether a statement may be about a row that the read has shown.
func (read *snapshotRead) hasSeenAKeyOf(c *Call) bool {
	if read.Op != nil {
		return c.isGivenKeyOf(read.Call)
	}
	return len(c.touches()) == 0 || slices.ContainsFunc(c.touches(), func(resource string) bool {
		segments := strings.Split(resource, "/")[1:] // of which some may be constants
		return len(segments) == 0 || len(slices.DeleteFunc(segments, read.seen.values.lacks)) > 0
	})
}
