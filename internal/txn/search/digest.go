package search

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"sluice/internal/jsonvalue"
)

// Digest stands for the records that a search finds, in any order. Its zero value is that of no records.
// It ignores how a value is spelled, since a database may change that.
type Digest struct {
	records   []string
	isSpelled bool
}

// digestLevel follows the hash in a sum. It is the protocol level at which the spelling of values last changed.
const digestLevel = 4

// Add includes a record.
func (d *Digest) Add(key string, document []byte) {
	normal := jsonvalue.Normal[[]byte]
	if d.isSpelled {
		normal = spelled
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%+q%s", key, normal(document)))
	d.records = append(d.records, string(sum[:]))
}

// Sum returns the digest of the records so far.
func (d *Digest) Sum() []byte {
	slices.Sort(d.records)
	sum := sha256.Sum256([]byte(strings.Join(d.records, "")))
	if d.isSpelled {
		return sum[:]
	}
	return append(sum[:], digestLevel)
}
