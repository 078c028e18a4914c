package client

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
)

var longNumber = regexp.MustCompile(`[0-9.]{16}|[0-9][eE][-+]?[0-9]{3}`)

func FuzzNoLongNumberIsMissed(f *testing.F) {
	for _, seed := range []string{"", "123456789012345", "[1234567.89012345]", "1e99", "1e100", "1E-100", "1e+", "e100", "1.e100"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, want := hasLongNumber(data), longNumber.Match(data); got != want {
			t.Errorf("hasLongNumber(%q) = %v", data, got)
		}
	})
}

func BenchmarkLongNumber(b *testing.B) {
	data := []byte(strings.Repeat(`{"sku":"A-1017","note":"left at the side gate","qty":12},`, 20))
	b.Run("loop", func(b *testing.B) {
		for b.Loop() {
			hasLongNumber(data)
		}
	})
	b.Run("regexp", func(b *testing.B) {
		for b.Loop() {
			longNumber.Match(data)
		}
	})
}

func TestEachNumberInAnAnyKeepsItsDigits(t *testing.T) {
	type row struct {
		Price json.Number
		Rest  map[string]any
	}
	for _, number := range []json.Number{"100.10", "7", "0.5", "1790112233445566700", "1e400"} {
		var got row
		err := decode(fmt.Appendf(nil, `{"Price":%s,"Rest":{"price":%[1]s}}`, number), &got)
		if err != nil || got.Price != number || got.Rest["price"] != number {
			t.Errorf("%s is read as %#v, with the error %v", number, got, err)
		}
	}
}
