//go:build repro && large

package stories

import (
	"slices"
	"testing"
)

func TestSlowStories(t *testing.T) {
	playChosen(t, "*", func(bug string) bool { return slices.Contains(slow, bug) })
	playChosen(t, "slow/*", func(string) bool { return true })
}
