package seeds

import (
	"slices"
	"testing"
)

func TestSeedsAreFixedAndPinnedUnlessItIsASoak(t *testing.T) {
	defer func(were string) { pinned = were }(pinned)
	pinned = t.Name() + " 7\n" + t.Name() + "Too 8\n"
	t.Setenv("SLUICE_SOAK", "")
	if got, want := choose(t, 3*span, 2), []uint64{3 * span, 3*span + 1, 7}; !slices.Equal(got, want) {
		t.Errorf("got %d, want %d", got, want)
	}
	t.Setenv("SLUICE_SOAK", "1")
	once, again := choose(t, 3*span, 2), choose(t, 3*span, 2)
	if len(once) != 2 || once[0]/span != 3 || once[1]/span != 3 || slices.Equal(once, again) {
		t.Errorf("two soaks chose %d and %d", once, again)
	}
}
