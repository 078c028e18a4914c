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

// DigestLike returns an empty digest of the same kind as a sum. One of 0.2.0 spells each document out, and an intent may outlast an upgrade.
func DigestLike(sum []byte) Digest { return Digest{isSpelled: len(sum) == sha256.Size} }

func spelled(document []byte) []byte {
	var text bytes.Buffer
	spell(&text, gjson.ParseBytes(document))
	return text.Bytes()
}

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
