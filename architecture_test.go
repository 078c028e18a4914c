package sluice

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestTheMapOfTheCodeNamesEveryPackageAndNoMissingFile(t *testing.T) {
	page := read(t, "docs/protocol/code.md")
	for _, pattern := range []string{"internal/*", "internal/lab/*"} {
		dirs, _ := filepath.Glob(pattern)
		for _, dir := range dirs {
			if !regexp.MustCompile("[`/]" + filepath.Base(dir) + "[`/]").MatchString(page) {
				t.Errorf("docs/protocol/code.md does not name %s", dir)
			}
		}
	}
	for _, file := range regexp.MustCompile(`\w+/[\w/]+\.go`).FindAllString(page, -1) {
		_, atRoot := os.Stat(file)
		if _, internal := os.Stat("internal/" + file); atRoot != nil && internal != nil {
			t.Errorf("docs/protocol/code.md names %s, which does not exist", file)
		}
	}
}
