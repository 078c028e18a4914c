package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARosterFollowsItsFileUnlessThatIsBrokenOrHasOtherIDs(t *testing.T) {
	file := filepath.Join(t.TempDir(), "replicas")
	write := func(text string) {
		if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("1=a:1,2=b:1,3=c:1")
	r, err := newRoster("@" + file)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range [][2]string{
		{"", "c:1"},
		{"1=a:1\n2=b:1\n3=d", "c:1"},
		{"1=a:1\n2=b:1\n3=d:1\n", "d:1"},
		{"1=a:1,3=e:1", "d:1"},
		{"1=a:1,4=b:1,3=e:1", "d:1"},
	} {
		if write(c[0]); r.locate(3) != c[1] {
			t.Errorf("after %q replica 3 is at %q, not %s", c[0], r.locate(3), c[1])
		}
	}
}
