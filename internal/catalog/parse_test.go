package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/transport/wire"
)

const base = `
[services.s]
url = "http://service"
done.has = ["id"]
[records.rows]
service = "s"
load = { path = "/rows/{@record}", absent.status = [404] }
store = { path = "/writes" }
`

func opaque(name, more string) string {
	return "[tools." + name + "]\nservice = 's'\nrequest = { path = '/' }\n" + more + "\n"
}

const reversible = "tier = 'reversible'\nundo_leaves_trace = false\nlifetime = 'forever'\nundo = { path = '/' }\n"

const database = `
[services.db]
driver = "postgres"
url = "postgres://db"
[records.t]
service = "db"
table = "t"
key_columns = ["k", "l"]
columns = ["n"]
`

func parse(t *testing.T, text string) *Catalog {
	t.Helper()
	c, err := Parse("test.toml", []byte(base+text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

var mistakes = map[string]string{
	"[runtime":                         "test.toml:9:",
	"[runtime]\nlease =\u00a0'1s'":     "the character U+00A0",
	"[runtime]\nlease = “1s”":          "the character U+201C",
	"[runtim]":                         "runtim: unknown key",
	"[runtime]\nlease = '1ms'":         `runtime.lease: must be a duration from "500ms" to "1h0m0s", not "1ms"`,
	"[runtime]\nlease = 3":             "runtime.lease: must be a duration",
	"[runtime]\nmax_calls = 0":         "runtime.max_calls: must be an integer from 1 to 65536, not 0",
	"[runtime]\nclaims = 'never'":      `runtime.claims: must be one of "begin", "lazy"`,
	"[runtime]\noutcome_memory = '1m'": "runtime.outcome_memory: must be at least max_timeout",
	"[runtime]\ntimeout = '2h'":        "runtime.timeout: must be at most max_timeout",

	opaque("x", "approval = true"):                "tools.x.approval: must be a duration",
	opaque("x", "tier = 'read'\napproval = '1h'"): "tools.x.approval: is for tools that change something",

	"[services.s.lookup]\npath = '/'":                                                                              "services.s.lookup.found: is required",
	"[services.s.lookup]\npath = '/'\nfound.has = ['id']\nnot_seen.status = [404]":                                 "services.s.lookup.not_seen: needs a condition on the body",
	"[services.m]\ndriver = 'mcp'\ncommand = ['m']\nerrors_refuse = true":                                          "services.m.errors_refuse: is no longer accepted",
	opaque("a", "hold = 'b'") + opaque("b", "tier = 'reversible'\nundo_leaves_trace = false\nundo.path = '/'"):     "tools.a.hold: tools.b must say how long",
	"[services.s.refused]\nstatus = 404":                                                                           "services.s.refused.status: must be a list",
	opaque("x", "tier = 'reversible'\nundo_leaves_trace = false\nundo = { path = '/', done.status = [204, 404] }"): "tools.x.undo.done: a status outside 2xx needs",

	"[services.b]":                                           "services.b.url: must be an http",
	"[services.'a/b']\nurl = 'http://b'":                     "services.a/b: a name must be",
	"[services.b]\nurl = '${SLUICE_UNSET}'":                  "SLUICE_UNSET is not set",
	"[services.b]\nurl = 'http://b'\ndedupe = 'lookup'":      "needs services.b.lookup",
	"[services.b]\nurl = 'http://b'\nretry_statuses = [422]": "422 is also in refuse_statuses",
	"[services.b]\nurl = 'http://b'\nheaders.Host = 'c'":     "not a header that can be set",
	"[services.b]\nurl = 'http://b'\nkey_lifetime = '5s'":    "services.b.key_lifetime: must be more than",

	"[records.a]\nservice = 's'\naccount = true\nload = { path = '/' }":                                       "records.a.account: needs a service with",
	"[records.a]\nservice = 's'\naccount = true\nload = { path = '/' }\n[tools.a]\nrecords = 'a'\nop = 'add'": "tools.a.fee: must say",

	"[records.a]\nservice = 's'\nload = { path = '/{key}' }":         "records.a.load.path: {key} is not available",
	"[tools.a]\nrecords = 'rows'\nop = 'check'\nkey = 'k'":           "a check needs a bound",
	"[tools.a]\nrecords = 'rows'\nop = 'get'\nkey = 'k'\namount = 1": "tools.a.amount: unknown key",
	"[tools.a]\nrecords = 'rows'\nop = 'add'\nkey = 'k'":             "tools.a.amount: is required",
	"[tools.a]\nrecords = 'none'\nop = 'get'\nkey = 'k'":             "tools.a.records: must name",
	"[tools.a]\nservice = 'none'\nrequest = { path = '/' }":          "tools.a.service: must name",
	"[tools.a]\nservice = 's'\nrequest = { path = '/a b' }":          "tools.a.request.path: must start",

	"[services.b]\ndriver = 'postgres'\nurl = 'mysql://b'":                                         "services.b.url: must be a postgres://",
	database + "[records.a]\nservice = 'db'\ntable = 't'\nkey_columns = ['k']\ncolumns = ['k']":    "records.a.columns: must name each column once",
	database + "[tools.a]\nrecords = 't'\nop = 'get'\nkey = '{k}'":                                 "tools.a.key: must have a segment for each",
	database + "[tools.a]\nrecords = 't'\nop = 'check'\nkey = '{k}/{l}'\nmin = 1":                  "tools.a.field: must be one of the columns",
	database + "[tools.a]\nservice = 'db'\nrequest = { sql = 'x', params = '{a}' }":                "tools.a.request.params: must be a list",
	"[services.b]\ndriver = 'smtp'\nurl = 'smtp://b'\ndedupe = 'key'":                              "services.b.dedupe: must be one of \"none\"",
	"[services.b]\ndriver = 'smtp'\nurl = 'smtp://b'\n[tools.a]\nservice = 'b'\ntier = 'read'":     `tools.a.tier: must be one of "irreversible"`,
	"[services.b]\ndriver = 'mcp'\ncommand = ['b']\n[tools.a]\nservice = 'b'\ntier = 'reversible'": "tools.a.undo.tool: is required",
	"[services.b]\ndriver = 'mcp'\ncommand = ['b']\n[records.a]\nservice = 'b'":                    "records.a.service: must have the driver",

	opaque("a", "tier = 'reversible'"): "tools.a.undo.path: is required",
	opaque("a", "hold = 'b'") + opaque("b", "tier = 'reversible'\nundo_leaves_trace = false\nlifetime = '2s'\nundo.path = '/'"): "more than twice the clock_error",

	opaque("a", "hold = 'a'"):                                    "tools.a.hold: must name a reversible tool",
	opaque("a", "resources = ['rows/{x}']"):                      "could name a resource of records.rows",
	opaque("a", "resources = ['ro{x}/y']"):                       "must start with a literal segment",
	opaque("a", "tier = 'read'\nresources = ['{x...}']"):         "must start with a literal segment",
	opaque("a", "resources = ['a/']"):                            "tools.a.resources: \"a/\" must be segments",
	opaque("a", "resources = ['a/{x']"):                          "tools.a.resources: the brace at offset 2",
	opaque("a", "order = '{x}'\nschema.properties.y = {}"):       "{x} is not among the properties",
	opaque("a", "schema.type = 5"):                               "tools.a.schema: must be a JSON Schema",
	opaque("a", `schema = '{"$ref":"file:///etc/schema.json"}'`): "no URLLoader",
}

func TestAMistakeNamesTheFileAndTheField(t *testing.T) {
	for text, want := range mistakes {
		_, err := Parse("test.toml", []byte(base+text))
		if err == nil || !strings.HasPrefix(err.Error(), "test.toml:") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\n got: %v\nwant: %s", text, err, want)
		}
	}
}

func TestARenamedKeyNamesItsSuccessor(t *testing.T) {
	_, err := Parse("test.toml", []byte("runtime.courier_lease = '2s'\n[services.s]\nread_patience = '1s'"))
	for _, want := range []string{"courier_lease: has been renamed to relay_lease", "has been renamed to retry_timeout"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAMistakeDoesNotQuoteASecret(t *testing.T) {
	t.Setenv("SECRET", "hunter2\n")
	_, err := Parse("test.toml", []byte("[services.s]\nurl = 'http://${SECRET}'\nheaders.Key = '${SECRET}'"))
	if err == nil || strings.Count(err.Error(), "test.toml") != 2 || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("got %v", err)
	}
}

func TestHowToolsStandToEachOther(t *testing.T) {
	const commuting = reversible + "undo_commutes = true\nanswer_commutes = true\n"
	c := parse(t, opaque("beside", "resources = ['doc/{id}']\nhold = 'lock'")+
		opaque("lock", commuting+"resources = ['lock/{id}']\ncommutes_with = ['pin']")+
		opaque("pin", commuting))
	if beside := c.Tools["beside"]; beside.Tier != Irreversible || beside.Hold != c.Tools["lock"] || beside.Blind() || !beside.Held() {
		t.Errorf("a write with a hold and no tier: %+v", beside)
	}
	if got := c.Tools["pin"].CommutesWith; !slices.Equal(got, []string{"lock"}) {
		t.Errorf("pin commutes with %v", got)
	}
}

func TestHeldToolsAreOrderedUnlessTheyCommute(t *testing.T) {
	c := parse(t, opaque("overwrite", "resources = ['flag/{id}']\norder = '{id}'")+
		opaque("append", "resources = ['log/{id}']\ncommutes_with = ['append']")+
		opaque("book", "resources = ['seat/{id}']\ncommutes_with = ['book']")+
		opaque("cancel", "resources = ['seat']")+
		opaque("ping", ""))
	for name, want := range map[string]bool{"overwrite": true, "append": false, "book": true, "cancel": true, "ping": false} {
		if got := c.Tools[name].Ordered; got != want {
			t.Errorf("%s: ordered is %t", name, got)
		}
	}
}

func TestWarnings(t *testing.T) {
	const trusting = "[services.u]\nurl = 'http://u'\ndone = '2xx'\n[tools.trusting]\nservice = 'u'\nrequest.path = '/'\n"
	c := parse(t, trusting+opaque("careful", "resources = ['a']")+opaque("risky", reversible+"resources = ['a']"))
	want := []string{"tools.risky: it is reversible", "tools.trusting: it declares no sign"}
	if got := c.Warnings(); !slices.EqualFunc(got, want, strings.HasPrefix) {
		t.Errorf("got %q", got)
	}
}

func TestArgumentsThatCannotBeSentAreRefusedAtTheCall(t *testing.T) {
	tool := parse(t, "[tools.a]\nservice = 's'\nresources = ['a/{r}']\nrequest = { path = '/{@key}/{p}', headers = { H = '{h}' } }").Tools["a"]
	for arguments, want := range map[string]string{
		`{"r":1,"p":"x"}`:          "",
		`{"r":"x/y","p":"x"}`:      `"r" must not contain "/"`,
		`{"r":1.0,"p":"x"}`:        `"r" must be a string, an integer`,
		`{"p":"x"}`:                `"r" is missing`,
		`{"r":1,"p":".."}`:         `"p" must not be empty`,
		`{"r":1}`:                  `"p" must be a string`,
		`{"r":1,"p":"x","h":"\n"}`: `"h" must not contain a control`,
	} {
		if _, err := tool.Bind(arguments); (err == nil) != (want == "") || !strings.Contains(err.GetMessage(), want) {
			t.Errorf("%s: got %v, want %q", arguments, err, want)
		}
	}
}

var quotes = []*wire.Reference{
	{Index: 0, Result: []byte(`{"n":5,"s":"a\"b","o":{"k":"v"},"again":"{{sluice:1}}"}`)},
	{Index: 1, Result: []byte(`null`)},
}

func TestFill(t *testing.T) {
	tool := parse(t, opaque("mail", "")).Tools["mail"]
	for arguments, want := range map[string]string{
		`{"a":"{{sluice:0.n}}","b":["{{sluice:0.s}}"]}`:       `{"a":5,"b":["a\"b"]}`,
		`{"a":"{{sluice:0.n}}{{sluice:0.s}} {{sluice:0.o}}"}`: `{"a":"5a\"b {\"k\":\"v\"}"}`,
		`{"a":"\"{{sluice:0.n}}","{{sluice:0.n}}":1}`:         `{"a":"\"5","5":1}`,
		`{"a":"{{sluice:0.again}}"}`:                          `{"a":"{{sluice:1}}"}`,
		`{"a":"{{sluice:0.absent}}"}`:                         ``,
		`{"a":"Your booking is {{sluice:1}}"}`:                ``,
		`{"5":1,"{{sluice:0.n}}":2}`:                          ``,
		`{"a":"{{sluice:2}}"}`:                                ``,
	} {
		if got, err := tool.Fill([]byte(arguments), quotes); string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%s: got %s, %v", arguments, got, err)
		}
	}
}

func TestAPlaceholderThatMustBeTextLeavesTheOthersTheirTypes(t *testing.T) {
	tool := parse(t, opaque("mail", `schema = '{"type":"object","properties":{"id":{"type":"string"}}}'`)).Tools["mail"]
	got, err := tool.Fill([]byte(`{"n":"{{sluice:0.n}}","id":"{{sluice:0.n}}","o":"{{sluice:0.o}}"}`), quotes)
	if want := `{"n":5,"id":"5","o":{"k":"v"}}`; string(got) != want {
		t.Errorf("got %s, %v, want %s", got, err, want)
	}
}

func TestAToolNeedsApprovalIfItsHoldDoes(t *testing.T) {
	c := parse(t, opaque("buy", "hold = 'keep'")+opaque("keep", reversible+"approval = '2h'"))
	if got := c.Tools["buy"].Approval; got != 2*time.Hour {
		t.Errorf("got %v", got)
	}
}

func TestAnOrderThatAllCallsShareIsWarnedOf(t *testing.T) {
	for more, want := range map[string]bool{"order = 'shop'": true, "order = 'shop/{id}'": false, "": false} {
		c := parse(t, opaque("cancel", "resources = ['shop']\n"+more))
		if got := strings.Contains(strings.Join(c.Warnings(), "\n"), "first business error"); got != want {
			t.Errorf("with %q the warnings are %q", more, c.Warnings())
		}
	}
}

func TestWhoseDetailsAreRecorded(t *testing.T) {
	for lines, want := range map[string]string{
		"": "true true false", "details = []": "false false false", "details = ['*']": "true true true",
		"details = ['a/*']": "true false true", "details = ['a', 'a.b']": "false false false",
	} {
		c, err := Parse("sluice.toml", []byte("[history]\n"+lines))
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(c.History.HasDetails("a/b", true), c.History.HasDetails("x", true), c.History.HasDetails("a/b/c", false)); got != want {
			t.Errorf("with %q: %s", lines, got)
		}
	}
	if _, err := Parse("sluice.toml", []byte("[history]\nredact_text = ['a)(b']")); err == nil || !strings.Contains(err.Error(), "history.redact_text") {
		t.Errorf("a bad expression gives %v", err)
	}
}
