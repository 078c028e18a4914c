package relay

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// retriedUnder returns a world whose effect was committed at version 0, and retried at version 1, which has changed every route.
func retriedUnder(t *testing.T, text string, earlier ...*wire.EarlierSchema) *world {
	c := parse(t, text)
	routes := c.Settings().Routes
	for _, route := range routes {
		route.Since = 1
	}
	w := worldOf(c.At(&wire.Configuration{Version: 1, Routes: routes, EarlierSchemas: earlier}))
	e := w.job.Effects[0]
	e.Service, e.Generation, e.ConfigurationVersion, e.VersionAtCommit = "s", 1, 1, new(uint64(0))
	return w
}

func wantMisfit(t *testing.T, w *world) {
	t.Helper()
	result, err := w.deliver()
	if err != nil || result.Kind != wire.Result_REFUSED || !strings.Contains(result.Reason, "does not fit") || len(w.requests) > 0 {
		t.Errorf("got %v and %v, after %d requests", result, err, len(w.requests))
	}
}

const plainService = "[services.s]\nurl = 'http://service'\ndone = '2xx'\ndedupe = 'key'\n"

func TestARetryOnNewTermsIsSentOnlyIfItFitsThem(t *testing.T) {
	const reversible = "tier = 'reversible'\nundo_leaves_trace = false\nrequest = { path = '/do' }\n"
	for name, c := range map[string]struct {
		tool, arguments  string
		undo, reversible bool
		sent             string
	}{
		"a text that lacks a value": {tool: "request = { path = '/', body = { text = 'Dear {name}, by {carrier}' } }", arguments: `{"name":"Ada"}`},
		"a new required argument":   {tool: "schema = { required = ['currency'] }\nrequest = { path = '/' }", arguments: `{"n":1}`},
		"a renamed argument":        {tool: "request = { path = '/', query = { id = '{order}' } }", arguments: `{"id":17}`},
		"one that an undo needs":    {tool: reversible + "undo = { path = '/', query = { id = '{order}' } }", arguments: `{"id":17}`, undo: true},
		"a placeholder":             {tool: reversible + "undo = { path = '/' }", arguments: `{"invoice":"{{sluice:0.id}}"}`},
		"a call that has no undo":   {tool: "request = { path = '/' }", arguments: `{}`, reversible: true},

		"another path":            {tool: "request = { path = '/v2' }", arguments: `{"invoice":"{{sluice:0.id}}"}`, sent: `{"invoice":"inv-7"}`},
		"a new optional argument": {tool: "request = { path = '/', body = { id = '{id}', cc = '{cc}' } }", arguments: `{"id":1}`, sent: `{"id":1}`},
		"beside one that is only in the schema": {
			tool: "schema = { properties = { id = {}, cc = {} } }\nrequest = { path = '/', body = { cc = '{cc}' } }", arguments: `{"id":1}`, sent: `{"id":1}`,
		},
		"an undo that needs no argument": {tool: reversible + "undo = { path = '/{@result.id}' }", arguments: `{"id":1}`, undo: true, sent: `{"id":1}`},
	} {
		t.Run(name, func(t *testing.T) {
			w := retriedUnder(t, plainService+"[tools.act]\nservice = 's'\n"+c.tool)
			e := w.job.Effects[0]
			e.Payload, e.Undo, e.Reversible = payload("act", c.arguments), c.undo, c.reversible
			e.References = []*wire.Reference{{Result: []byte(`{"id":"inv-7"}`)}}
			if c.sent == "" {
				wantMisfit(t, w)
			} else if result, err := w.deliver(); err != nil || result.Kind != wire.Result_DONE || string(w.calls[0].Arguments) != c.sent {
				t.Errorf("got %v and %v", result, err)
			}
		})
	}
}

func TestARetryOnNewTermsKeepsItsNestedArguments(t *testing.T) {
	const listed = "schema = { properties = { to = { properties = { city = {}, zip = {}, floor = {} } } } }\n"
	const referred = "schema = { properties = { to = { anyOf = [{ '$ref' = '#/$defs/To' }, { type = 'null' }] } }, " +
		"'$defs' = { To = { properties = { zip = {}, floor = {}, next = { '$ref' = '#/$defs/To' } } } } }\n"
	for name, c := range map[string]struct {
		schema, body, arguments string
		fits                    bool
	}{
		"renamed":                  {body: "zip = '{to.postcode}'", arguments: `{"to":{"zip":"1"}}`},
		"in an object of any form": {schema: "schema = { properties = { to = {} } }\n", body: "zip = '{to.postcode}'", arguments: `{"to":{"zip":"1"}}`},
		"moved out":                {body: "city = '{to.city}', zip = '{zip}'", arguments: `{"to":{"city":"Hull","zip":"1"}}`},
		"in a list":                {body: "zip = '{stops.0.postcode}'", arguments: `{"stops":[{"zip":"1"}]}`},
		"a string for an object":   {body: "customer = '{customer.id}'", arguments: `{"customer":"c17"}`},
		"a string for a list":      {body: "to = '{to.0}'", arguments: `{"to":"a@x"}`},
		"a list for an object":     {body: "to = '{to.email}'", arguments: `{"to":["a@x"]}`},
		"not in a definition":      {schema: referred, body: "zip = '{to.zip}'", arguments: `{"to":{"postcode":"1"}}`},

		"left out":                     {body: "city = '{to.city}', zip = '{to.zip}'", arguments: `{"to":{"city":"Hull"}}`, fits: true},
		"beside one in the schema":     {schema: listed, body: "zip = '{to.zip}'", arguments: `{"to":{"floor":2}}`, fits: true},
		"in an object that goes whole": {body: "to = '{to}', zip = '{to.zip}'", arguments: `{"to":{"floor":2}}`, fits: true},
		"beside further items":         {body: "city = '{stops.0.city}', cc = '{cc}'", arguments: `{"stops":[{"city":"Hull"},{"city":"Leith"}]}`, fits: true},
		"beside one in a definition":   {schema: referred, body: "zip = '{to.zip}'", arguments: `{"to":{"floor":2}}`, fits: true},
		"a null for an object":         {body: "zip = '{to.zip}'", arguments: `{"to":null}`, fits: true},
		"an empty list":                {body: "to = '{to.0}'", arguments: `{"to":[]}`, fits: true},
		"a string that goes whole":     {body: "to = '{to}', zip = '{to.zip}'", arguments: `{"to":"Hull"}`, fits: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := retriedUnder(t, plainService+"[tools.act]\nservice = 's'\n"+c.schema+"request = { path = '/', body = { "+c.body+" } }")
			w.job.Effects[0].Payload = payload("act", c.arguments)
			if !c.fits {
				wantMisfit(t, w)
			} else if result, err := w.deliver(); err != nil || result.Kind != wire.Result_DONE {
				t.Errorf("got %v and %v", result, err)
			}
		})
	}
}

func TestARetryOnNewTermsKeepsAnArgumentWhoseOldNameIsStillInTheSchema(t *testing.T) {
	file := func(body string) string {
		return plainService + "[tools.act]\nservice = 's'\nrequest = { path = '/', body = " + body + " }\n" +
			"schema = { properties = { to = { anyOf = [{ properties = { zip = {}, floor = {} } }, { properties = { postcode = {} } }] } } }"
	}
	for name, c := range map[string]struct {
		then, now, arguments string
		fits                 bool
	}{
		"renamed":             {then: "{ zip = '{to.zip}' }", now: "{ zip = '{to.postcode}' }", arguments: `{"to":{"zip":"1"}}`},
		"in a whole object":   {then: "{ to = '{to}' }", now: "{ zip = '{to.postcode}' }", arguments: `{"to":{"zip":"1"}}`},
		"among all arguments": {then: "'{@arguments}'", now: "{ zip = '{to.postcode}' }", arguments: `{"to":{"zip":"1"}}`},

		"never sent":         {then: "{ zip = '{to.zip}' }", now: "{ zip = '{to.postcode}' }", arguments: `{"to":{"floor":2}}`, fits: true},
		"under both names":   {then: "{ zip = '{to.zip}' }", now: "{ zip = '{to.zip}', code = '{to.postcode}' }", arguments: `{"to":{"zip":"1"}}`, fits: true},
		"now taken in parts": {then: "{ to = '{to}' }", now: "{ zip = '{to.zip}', floor = '{to.floor}' }", arguments: `{"to":{"zip":"1"}}`, fits: true},
		"dropped on purpose": {then: "{ to = '{to}' }", now: "{ zip = '{to.zip}' }", arguments: `{"to":{"zip":"1","floor":2}}`, fits: true},
	} {
		t.Run(name, func(t *testing.T) {
			earlier := parse(t, file(c.then)).RequestsChangedBy(parse(t, file(c.now)))
			earlier[0].ChangedIn = 1
			w := retriedUnder(t, file(c.now), earlier...)
			w.job.Effects[0].Payload = payload("act", c.arguments)
			if !c.fits {
				wantMisfit(t, w)
			} else if result, err := w.deliver(); err != nil || result.Kind != wire.Result_DONE {
				t.Errorf("got %v and %v", result, err)
			}
		})
	}
}

func TestARetryIsNotSentToAStoreOfAnotherKind(t *testing.T) {
	deciding := plainService + "decide = { path = '/decide' }\n[records.rows]\nservice = 's'\nload = { path = '/{@record}', absent.status = [404] }"
	database := "[services.s]\ndriver = 'postgres'\nurl = 'postgres://db/d'\n[records.rows]\nservice = 's'\ntable = 't'\nkey_columns = ['k']\ncolumns = ['n']"
	steps, _ := (&wire.Steps{Steps: []*wire.Step{{Resource: "rows/a", Op: &wire.Op{Kind: wire.Op_DELETE}}}}).MarshalVT()
	for i, c := range []struct {
		text   string
		change func(*wire.Effect)
	}{
		{deciding, func(e *wire.Effect) { e.Writes = []*wire.Write{{Resource: "rows/a", Value: []byte(`{}`)}} }},
		{deciding, func(e *wire.Effect) { e.Record = "rows/a" }},
		{database, func(e *wire.Effect) { e.Steps = steps }},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w := retriedUnder(t, c.text)
			w.job.Effects[0].Payload = nil
			c.change(w.job.Effects[0])
			wantMisfit(t, w)
		})
	}
}

func TestAChangeOfTermsIsNoRefusalOfACallOrACommit(t *testing.T) {
	for _, call := range []bool{true, false} {
		w := retriedUnder(t, plainService+"[tools.act]\nservice = 's'\nrequest = { path = '/' }")
		e := w.job.Effects[0]
		e.Generation, e.ConfigurationVersion, e.VersionAtCommit, e.PendingCall = 0, 0, nil, call
		c := w.relay()
		c.config.AtLevel = func(uint32) bool { return true }
		result, _, err := c.Deliver(t.Context(), w.job)
		if err != nil || call && result.Kind != wire.Result_IN_DOUBT || !call && !result.Verdict.GetRetryable() || len(w.requests) > 0 {
			t.Errorf("with pending_call %t, got %v and %v", call, result, err)
		}
	}
}

// The undo would name an order that does not exist, be told that it is gone, and count as done.
func TestAnOwedUndoThatMayMeanItsCallsKeyIsParkedUnsent(t *testing.T) {
	for hole, want := range map[string]wire.Result_Kind{"{@key}": wire.Result_REFUSED, "{@undo_key}": wire.Result_DONE} {
		undo := "tier = 'reversible'\nundo = { path = '/cancel', body.order = '" + hole + "' }\n[tools.ask]"
		w := worldOf(parse(t, strings.Replace(fmt.Sprintf(configuration, "key", true), "[tools.ask]", undo, 1)))
		w.job.Effects[0].Undo = true
		result, err := w.deliver()
		if sent := len(w.answers) > 0; err != nil || result.Kind != want || sent != (want == wire.Result_DONE) {
			t.Errorf("with %s, got %v, %v, and that it was sent is %t", hole, result, err, sent)
		}
	}
}
