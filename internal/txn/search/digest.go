package search

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// Digest stands for the records that a search finds, in any order. Its zero value is that of no records.
// It ignores how a value is spelled, since a database may change that: spaces, escapes, the order of members, and 1e2 for 100.
type Digest struct{ records []string }

// Add includes a record.
func (d *Digest) Add(key string, document []byte) {
	text := bytes.NewBuffer(fmt.Appendf(nil, "%+q", key))
	spell(text, gjson.ParseBytes(document))
	sum := sha256.Sum256(text.Bytes())
	d.records = append(d.records, string(sum[:]))
}

// Sum returns the digest of the records so far.
func (d *Digest) Sum() []byte {
	slices.Sort(d.records)
	sum := sha256.Sum256([]byte(strings.Join(d.records, "")))
	return sum[:]
}

// spell writes the same text for equal values, and different texts for all others.
func spell(w *bytes.Buffer, value gjson.Result) {
	switch {
	case value.IsObject():
		var members [][2]gjson.Result
		for name, member := range value.ForEach {
			members = append(members, [2]gjson.Result{name, member})
		}
		slices.SortStableFunc(members, func(a, b [2]gjson.Result) int { return strings.Compare(a[0].Str, b[0].Str) })
		fmt.Fprint(w, "{")
		for _, member := range members {
			spell(w, member[0])
			spell(w, member[1])
		}
		fmt.Fprint(w, "}")
	case value.IsArray():
		fmt.Fprint(w, "[")
		for _, element := range value.ForEach {
			spell(w, element)
		}
		fmt.Fprint(w, "]")
	case value.Type == gjson.String:
		fmt.Fprintf(w, "%+q", value.Str)
	case value.Type == gjson.Number:
		fmt.Fprint(w, fraction(value.Raw), ",")
	default:
		fmt.Fprint(w, value.Raw, ",")
	}
}

// shortNumber is a number that is cheap to work out. It covers every float64, even when that is written without an exponent.
var shortNumber = regexp.MustCompile(`^-?[\d.]{1,400}([eE][+-]?\d{1,3})?$`)

// fraction returns the exact value of a JSON number, or else its own spelling.
func fraction(number string) string {
	if shortNumber.MatchString(number) {
		if exact, ok := new(big.Rat).SetString(number); ok {
			return exact.RatString()
		}
	}
	return number
}
