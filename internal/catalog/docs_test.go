package catalog

import (
	"os"
	"regexp"
	"testing"
)

func TestTheReferenceHasValidExamples(t *testing.T) {
	t.Setenv("MAIL_TOKEN", "token")
	t.Setenv("CARRIER_SECRET", "secret")
	reference, err := os.ReadFile("../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	blocks := regexp.MustCompile("(?s)```toml\n(.*?)```").FindAllSubmatch(reference, -1)
	if len(blocks) == 0 {
		t.Fatal("it has none")
	}
	for _, block := range blocks {
		if _, err := Parse("configuration.md", block[1]); err != nil {
			t.Error(err)
		}
	}
}
