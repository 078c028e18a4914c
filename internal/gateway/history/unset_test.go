package history

import (
	"regexp"
	"testing"

	"sluice/internal/catalog"
)

func TestTheListOfUnsetFieldsDoesNotShowTheKeysOfARedactedMapping(t *testing.T) {
	arguments := `{"$unset":[[[["cards","4111"]],["limit"]]],"cards":{"4111":{"limit":5}},"note":"limit"}`
	(&fields{values: []*string{&arguments}}).redact(catalog.History{Redact: regexp.MustCompile("^cards$")})
	if want := `{"$unset":"(redacted)","cards":"(redacted)","note":"limit"}`; arguments != want {
		t.Errorf("the history shows %s", arguments)
	}
}
