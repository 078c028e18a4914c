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

func TestAnOwedStatementMayComeToPromiseOneRow(t *testing.T) {
	with := func(tier, minRows string) *Catalog {
		c, err := Parse("f", []byte("[services.db]\ndriver = 'postgres'\nurl = 'postgres://localhost/db'\n[tools.bill]\nservice = 'db'\n"+
			"tier = '"+tier+"'\nrequest.sql = 'INSERT INTO bills DEFAULT VALUES RETURNING n'\n"+minRows))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	const one, two = "request.min_rows = 1", "request.min_rows = 2"
	for _, c := range []struct {
		tier, before, after string
		restated            bool
	}{{"irreversible", "", one, true}, {"irreversible", "", two, false}, {"irreversible", one, "", false}, {"bufferable", "", one, false}} {
		next := with(c.tier, c.after)
		routes := next.routes()
		if next.MarkRestated(routes, with(c.tier, c.before)); routes[0].Restated != c.restated {
			t.Errorf("%+v: got %v", c, routes[0])
		}
	}
}
