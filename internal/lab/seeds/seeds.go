// Package seeds chooses the seeds of a random test. They are fixed, so that a change fails only for what it has changed.
// `make soak` sets SLUICE_SOAK, and gets fresh ones. A seed that fails prints the command that pins it, which adds it to the fixed ones.
package seeds

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
)

// span is the size of a range of seeds. The simulator and the fault tests give each range its own features.
const span = 1e12

// pinned has a test's name and a seed on each line.
//
//go:embed pinned.txt
var pinned string

// Run plays count seeds from first on, and those that are pinned for this test, as parallel subtests.
// A soak plays as many fresh seeds of the same range.
func Run(t *testing.T, first, count uint64, play func(t *testing.T, seed uint64)) {
	test := t.Name()
	for _, seed := range choose(t, first, count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() {
				if t.Failed() && soaking() {
					t.Logf("to pin it: echo '%s %d' >> internal/lab/seeds/pinned.txt", test, seed)
				}
			})
			play(t, seed)
		})
	}
}

func soaking() bool { return os.Getenv("SLUICE_SOAK") != "" }

func choose(t *testing.T, first, count uint64) (chosen []uint64) {
	if soaking() {
		first = first/span*span + rand.Uint64N(span-count)
	}
	for i := range count {
		chosen = append(chosen, first+i)
	}
	for line := range strings.Lines(pinned) {
		if number, found := strings.CutPrefix(line, t.Name()+" "); found && !soaking() {
			seed, err := strconv.ParseUint(strings.TrimSpace(number), 10, 64)
			if err != nil {
				t.Fatalf("internal/lab/seeds/pinned.txt: %v", err)
			}
			chosen = append(chosen, seed)
		}
	}
	return chosen
}
