package sluice

import (
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"sluice/internal/lab/knownbug"
)

func TestTheKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail(t *testing.T) {
	marks, _ := exec.Command("git", "grep", "-h", "knownbug[.]", "--", "*_test.go").Output() // it fails if there is none
	marked, listed := captured(`knownbug\.(?:Open|Sometimes)\(t, "([^"]+)"`, string(marks)), knownbug.Listed(t, ".")
	scripts, _ := filepath.Glob("internal/lab/repro/scripts/*/[^_]*.py")
	slowScripts, _ := filepath.Glob("internal/lab/repro/scripts/slow/*/[^_]*.py")
	for _, script := range slices.Concat(scripts, slowScripts) {
		if bug := knownbug.OfScript(script); slices.Contains(listed, bug) && !slices.Contains(marked, bug) {
			marked = append(marked, bug)
		}
	}
	for _, bug := range slices.Concat(marked, listed) {
		if slices.Contains(marked, bug) != slices.Contains(listed, bug) {
			t.Errorf("%s must have both a line in README.md or journal/open-bugs.md, and a test that is expected to fail", bug)
		}
	}
}

// A line of the README that has outlived its cause fails TestEveryLinkLeadsSomewhere.
func TestEachCauseOfOpenBugsIsAKnownIssue(t *testing.T) {
	const page = "journal/open-bugs.md"
	readme, causes := read(t, "README.md"), anchors(t, page)[1:]
	for i, section := range strings.Split(read(t, page), "\n## ")[1:] {
		if !strings.Contains(section, "\n- [") {
			t.Errorf("no bug of %s is open: delete its heading in %s, and its line in README.md", causes[i], page)
		} else if link := "(" + page + "#" + causes[i] + ")"; !strings.Contains(readme, link) {
			t.Errorf("the known issues of README.md need a line with the link %s", link)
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
