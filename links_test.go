package sluice

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fencedCode = regexp.MustCompile("(?s)```.*?```")
	inlineCode = regexp.MustCompile("`[^`\n]*`")
	localLink  = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]*))?\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
	citation   = regexp.MustCompile(`(?:https?://\S*)?[\w./-]*\w\.md\b`)
)

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	files := repositoryFiles(t)
	for _, page := range files {
		if path.Ext(page) != ".md" {
			continue
		}
		for _, link := range localLink.FindAllStringSubmatch(inlineCode.ReplaceAllString(prose(t, page), ""), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			if !slices.ContainsFunc(files, func(file string) bool { return strings.HasPrefix(file+"/", target+"/") }) {
				t.Errorf("%s links to %s, which is not in the repository", page, target)
			} else if anchor != "" && !slices.Contains(anchors(t, target), anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", page, anchor, target)
			}
		}
	}
}

// A comment or a message may name a document by its path from the root, by its path from the file, or by the end of its path.
func TestEveryDocumentThatIsCitedExists(t *testing.T) {
	files := repositoryFiles(t)
	for _, file := range files {
		if strings.HasSuffix(file, ".pb.go") || file == "mkdocs.yml" { // whose paths are those of the site
			continue
		}
		for _, cited := range citation.FindAllString(read(t, file), -1) {
			names := func(document string) bool {
				return document == path.Join(path.Dir(file), cited) || strings.HasSuffix("/"+document, "/"+strings.TrimLeft(cited, "./"))
			}
			if !strings.HasPrefix(cited, "http") && !slices.ContainsFunc(files, names) {
				t.Errorf("%s cites %s, which is not in the repository", file, cited)
			}
		}
	}
}

func TestEveryPageOfTheManualIsInTheSitesNavigation(t *testing.T) {
	navigation := read(t, "mkdocs.yml")
	for _, file := range repositoryFiles(t) {
		if path.Dir(file) == "docs" && path.Ext(file) == ".md" && !strings.Contains(navigation, ": "+path.Base(file)+"\n") {
			t.Errorf("add %s to nav in mkdocs.yml", file)
		}
	}
}

// repositoryFiles lists the files that are committed, or would be by `git add`.
func repositoryFiles(t *testing.T) []string {
	out, err := exec.Command("git", "ls-files", "--cached", "--others", "--exclude-standard").Output()
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(strings.Split(strings.TrimSpace(string(out)), "\n"), func(file string) bool {
		info, err := os.Stat(file)
		return err != nil || info.IsDir()
	})
}

// anchors returns the names that Git hosts and the site give to a page's headings.
func anchors(t *testing.T, page string) (slugs []string) {
	for _, match := range heading.FindAllStringSubmatch(prose(t, page), -1) {
		slugs = append(slugs, strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return slugs
}

func prose(t *testing.T, page string) string { return fencedCode.ReplaceAllString(read(t, page), "") }

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
