package search

import (
	"bytes"
	"fmt"
	"testing"
)

func TestASumIsComparedAtTheLevelThatMadeIt(t *testing.T) {
	sum := func(d Digest) []byte {
		d.Add("é", []byte(`{"b":[0.50,1e2,-0,null],"a":"\u00e9"}`))
		d.Add("k", []byte("true"))
		return d.Sum()
	}
	const released = "91dad159491339e3a573e4769d0bc0aae3a8af5dd0c7692e5be9701470f3cc12" // by 0.2.0
	if got := fmt.Sprintf("%x", sum(DigestLike(make([]byte, 32)))); got != released {
		t.Errorf("the sum of level 3 is %s, want %s", got, released)
	}
	for _, told := range [][]byte{sum(DigestLike(make([]byte, 32))), sum(Digest{})} {
		if found := sum(DigestLike(told)); !bytes.Equal(found, told) {
			t.Errorf("the same records have the sums %x and %x", told, found)
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	record := []byte(`{"id":"o-1234","status":"paid","total":129.50,"customer":{"name":"Ada","tier":2},"lines":[{"item":"a","n":2},{"item":"b","n":1}]}`)
	for name, empty := range map[string]Digest{"level 3": DigestLike(make([]byte, 32)), "level 4": {}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				d := empty
				d.Add("k", record)
			}
		})
	}
}
