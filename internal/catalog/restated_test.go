package catalog

import "testing"

func TestOnlyAStatementThatChangesNothingRestatesARoute(t *testing.T) {
	const file = "[services.s]\nurl = 'http://s'\ndone = '2xx'\n[tools.mail]\nservice = 's'\nrequest = { path = '/mail' }\ndedupe = 'key'\n"
	before, err := Parse("before", []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	for added, want := range map[string]bool{"resources = []": true, "resources = ['inbox']": false, "order = 'all'": false} {
		next, err := Parse("next", []byte(file+added))
		if err != nil {
			t.Fatal(err)
		}
		routes := next.Settings().Routes
		next.MarkRestated(routes, before)
		if routes[0].Restated != want {
			t.Errorf("with %s: got %v", added, routes[0])
		}
	}
}
