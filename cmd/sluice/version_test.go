package main

import (
	"os"
	"regexp"
	"testing"
)

func TestEverythingThatIsReleasedHasOneVersion(t *testing.T) {
	for _, place := range [][2]string{
		{"CHANGELOG.md", `(?m)^## (\d.*)$`},
		{"sdk/python/pyproject.toml", `(?m)^version = "(.*)"$`},
		{"sdk/typescript/package.json", `(?m)^  "version": "(.*)",$`},
		{"deploy/helm/sluice/Chart.yaml", `(?m)^version: (.*)$`},
		{"deploy/helm/sluice/Chart.yaml", `(?m)^appVersion: (.*)$`},
		{"deploy/compose/compose.yaml", `localhost/sluice:(.*)}`},
	} {
		file, pattern := place[0], place[1]
		text, err := os.ReadFile("../../" + file)
		if err != nil {
			t.Fatal(err)
		}
		if found := regexp.MustCompile(pattern).FindSubmatch(text); found == nil || string(found[1]) != version {
			t.Errorf("%s does not have the version %s first", file, version)
		}
	}
}
