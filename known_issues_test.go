package sluice

import (
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"sluice/internal/lab/knownbug"
)

func TestTheKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail(t *testing.T) {
	marks, _ := exec.Command("git", "grep", "-h", "knownbug[.]", "--", "*_test.go").Output() // it fails if there is none
	marked, listed := captured(`knownbug\.\w+\(t, "([^"]+)"`, string(marks)), knownbug.Listed(read(t, "README.md"))
	scripts, _ := filepath.Glob("internal/lab/repro/scripts/*/[^_]*.py")
	for _, script := range scripts {
		if bug := knownbug.OfScript(script); slices.Contains(listed, bug) && !slices.Contains(marked, bug) {
			marked = append(marked, bug)
		}
	}
	for _, bug := range slices.Concat(marked, listed) {
		if slices.Contains(marked, bug) != slices.Contains(listed, bug) {
			t.Errorf("%s must have both a known issue in README.md, and a test that is expected to fail", bug)
		}
	}
}

// captured returns what the pattern's group matches, sorted and without repeats.
func captured(pattern, text string) []string {
	found := map[string]bool{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found[match[1]] = true
	}
	return slices.Sorted(maps.Keys(found))
}
