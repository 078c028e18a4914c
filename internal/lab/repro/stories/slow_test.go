//go:build repro && large

package stories

import (
	"slices"
	"testing"
)

func TestSlowStories(t *testing.T) {
	playChosen(t, "*", func(bug string, _ bool) bool { return slices.Contains(slow, bug) })
}
