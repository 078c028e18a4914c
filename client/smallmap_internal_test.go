package client

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestASmallMapOutgrowsItsList(t *testing.T) {
	var m smallMap[int, int]
	for i := range 9 * listed {
		key := i % (3 * listed)
		if got := m.get(key); got != i/(3*listed) {
			t.Fatalf("step %d found %d", i, got)
		}
		m.set(key, m.get(key)+1)
	}
}

func FuzzDigestsAreThoseOfRecordedSteps(f *testing.F) {
	for _, part := range []string{"", "step", `{"a":"b\\n"}`, "a\"é\"b", "\x00\x7f\xff", "a\u2028"} {
		f.Add(part)
	}
	f.Fuzz(func(t *testing.T, part string) {
		want := sha256.Sum256(fmt.Appendf(nil, "%q", []string{part, "x", part}))
		if got := digestOf(part, "x", part); !bytes.Equal(got, want[:keyBytes]) {
			t.Errorf("the digest of %q has changed", part)
		}
	})
}
