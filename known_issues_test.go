package sluice

import (
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail(t *testing.T) {
	marks, _ := exec.Command("git", "grep", "-h", "knownbug[.]", "--", "*_test.go").Output() // it fails if there is none
	readme, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "## Known issues")
	section, _, _ = strings.Cut(section, "\n## ")
	marked, listed := captured(`knownbug\.\w+\(t, "([^"]+)"`, string(marks)), captured(`(?m)^- .*?journal/bugs/([^.]+)\.md`, section)
	if !slices.Equal(marked, listed) {
		t.Errorf("tests are marked for %q, and the README lists %q", marked, listed)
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
