package overlap

import (
	"slices"
	"testing"
)

func TestAnIndexFindsExactlyWhatOverlaps(t *testing.T) {
	names := []string{"a", "a-b", "a.b", "a/b", "a/b/c", "a/b0", "a/bc", "a0", "ab", "b/a"}
	x := NewIndex[string]()
	for _, name := range names {
		x.Add(name, name)
	}
	for _, name := range names {
		want := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !Any([]string{name}, []string{other}) })
		if got := slices.Sorted(x.Find(name)); !slices.Equal(got, want) {
			t.Errorf("%s overlaps %q, and not %q", name, want, got)
		}
	}
	for _, name := range names {
		x.Remove(name, name)
	}
	if !x.Empty() {
		t.Error("something is left")
	}
}
