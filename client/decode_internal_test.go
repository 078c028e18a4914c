package client

import (
	"encoding/json"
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

func TestAnUntypedIntegerIsAFloatOnlyIfThatIsTheSameNumber(t *testing.T) {
	for text, want := range map[string]any{"1790112233445566700": json.Number("1790112233445566700"), "1000000000000000000": 1e18} {
		var got any
		if err := decode([]byte(text), &got); err != nil || got != want {
			t.Errorf("%s is a %T, %[2]v, with the error %v", text, got, err)
		}
	}
}

func TestALargeFloatInAnAnyComesBackAsThatFloat(t *testing.T) {
	given := map[string]any{"mass": 1.7995054071234568e18, "round": 1e18, "id": json.Number("1799505407123456800")}
	data, err := encodeAs(given)
	if err != nil {
		t.Fatal(err)
	}
	var back map[string]any
	if err := decode(data, &back); err != nil {
		t.Fatal(err)
	}
	for name, want := range given {
		if back[name] != want {
			t.Errorf("%s came back from %s as a %T", name, data, back[name])
		}
	}
}
