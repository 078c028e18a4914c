package admin

import (
	"strings"
	"testing"

	"sluice/api"
)

func TestAStatusAtLevel2DoesNotSayThatNothingMayBeOwed(t *testing.T) {
	var p page
	p.status(&api.Status{Level: 2, Services: []*api.ServiceStatus{{Name: "email"}}})
	if !strings.HasSuffix(strings.TrimSpace(p.text.String()), "?") {
		t.Errorf("got %s", p.text.String())
	}
}
