package run

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/gateway/driver"
)

// A put of a row that does not exist is an insert, unless the snapshot has seen that row. Otherwise:
//
//	A's snapshot finds 100 in Ann's account     B pays that out, and deletes the account     A puts 110
//
// A snapshot does not know which table its caller will write. So it keeps a checksum of each value.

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

// restsOnlyIfItExists reports whether c writes a record that cannot have been among a read's rows, and fires nothing that rests on that read.
// A lookup by e-mail that shows no key may have found any row.
func (t *Attempt) restsOnlyIfItExists(read *snapshotRead, c *Call) bool {
	if c.Op == nil || slices.ContainsFunc(t.restingRows(c, read), func(r rows) bool { return !r.areOwnRecord() }) {
		return false
	}
	for i, segment := range c.given() {
		if read.seen.values.lacks(segment) && !t.hidesKey(read.Call, c, i) {
			return true
		}
	}
	return false
}

// hidesKey reports whether a read may show a row of a record's table without one of its key columns.
func (t *Attempt) hidesKey(read, record *Call, column int) bool {
	return read != nil && slices.ContainsFunc(t.cells[record.Tool.Name], func(written driver.Cells) bool {
		return written.Cause == driver.Direct && slices.ContainsFunc(t.rowsOf(read, written), func(seen rows) bool {
			return !seen.Total && !seen.tell(record.Tool.Records.Table.Key[column])
		})
	})
}
