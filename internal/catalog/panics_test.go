package catalog

import (
	"strings"
	"testing"

	"sluice/internal/catalog/template"
)

// A panic must fail the other tests, and above all the fuzzers.
func init() { survives = false }

func TestAPanicWhileArgumentsAreReadFailsOnlyThatCall(t *testing.T) {
	survives = true
	defer func() { survives = false }()
	broken := &Tool{Name: "broken", maxArguments: 100, resources: make([]*template.Text, 1)}
	if _, err := broken.Bind("{}"); !strings.Contains(err.GetMessage(), errBug.Error()) {
		t.Errorf("got %v", err)
	}
}
