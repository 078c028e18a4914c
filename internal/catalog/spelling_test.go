package catalog

import (
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

const spelled = `
[services.s]
url = "http://s"
done = { status = [200] }
[services.m]
driver = "mcp"
command = ["m"]
[tools]
query = { service = "s", request = { method = "DELETE", path = "/", query.id = "{v}" } }
read = { service = "s", tier = "read", request = { path = "/", query.id = "{v}", done = "2xx" } }
search = { service = "s", request = { path = "/", query.q = "from:{v} to:{w}" } }
form = { service = "s", request = { path = "/", encoding = "form" } }
header = { service = "s", request = { path = "/", headers.Id = "{v}" } }
text = { service = "s", request = { path = "/", body.text = "Dear {v}, it has shipped" } }
upstream = { service = "m", request.arguments.text = "Dear {v}, it has shipped" }
[tools.undone]
service = "s"
tier = "reversible"
undo_leaves_trace = false
request.path = "/"
undo = { path = "/", encoding = "form", body.id = "{@result.id}" }
`

func TestAValueThatARequestWouldLoseIsRefused(t *testing.T) {
	c, err := Parse("test.toml", []byte(spelled))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		tool, arguments string
		allowed         bool
	}{
		{"query", `{"v":[1]}`, true}, {"query", `{}`, true}, {"read", `{}`, true},
		{"query", `{"v":null}`, false}, {"read", `{"v":null}`, false}, {"read", `{"v":[]}`, false},
		{"form", `{"v":null}`, false}, {"form", `{"v":[{"a":1,"b":null}]}`, false}, {"header", `{"v":null}`, false},
		{"search", `{}`, true}, {"search", `{"v":1,"w":2}`, true}, {"search", `{"v":1}`, false},
		{"query", `{"v":[]}`, false}, {"query", `{"v":[1,null]}`, false},
		{"form", `{}`, true}, {"form", `{"v":[{"a":1}]}`, true},
		{"form", `{"v":[]}`, false}, {"form", `{"v":{"a":{}}}`, false}, {"form", `{"v":[null]}`, false},
		{"header", `{"v":"a b"}`, true}, {"header", `{"v":"a "}`, false},
		{"text", `{"v":"Ann"}`, true}, {"text", `{}`, false}, {"upstream", `{"v":null}`, false},
	} {
		if _, err := c.Tools[test.tool].Bind(test.arguments); (err == nil) != test.allowed {
			t.Errorf("%s with %s: %v", test.tool, test.arguments, err)
		}
	}
	quotes := []*wire.Reference{{Index: 3, Result: []byte(`{"ids":[]}`)}}
	if filled, err := c.Tools["query"].Fill([]byte(`{"v":"{{sluice:3.ids}}"}`), quotes); err == nil {
		t.Errorf("a quote was filled to %s", filled)
	}
	if c.Tools["undone"].CheckResults(true, nil, []byte(`{"id":[]}`)) == nil {
		t.Error("an undo may go with an empty form")
	}
}

func TestATokenInAPathIsACredential(t *testing.T) {
	t.Setenv("BASE", "https://chat.example/api")
	t.Setenv("TOKEN", "123456:abcdef")
	c, err := Parse("test.toml", []byte(`services.s.url = "${BASE}/bot${TOKEN}"`))
	if err != nil {
		t.Fatal(err)
	}
	if got := c.Services["s"].Credentials; len(got) == 0 || got[len(got)-1] != "123456:abcdef" {
		t.Errorf("got %q", got)
	}
}

// A form cannot carry the null that deletes a record, nor one in a record's value.
func TestRecordsCannotBeStoredByAForm(t *testing.T) {
	_, err := Parse("test.toml", []byte(spelled+`
		[records.rows]
		service = "s"
		load = { path = "/{@record}", absent.status = [404] }
		store = { path = "/", encoding = "form" }`))
	if err == nil || !strings.Contains(err.Error(), "records.rows.store: must send JSON") {
		t.Errorf("got %v", err)
	}
}

func TestAValueOfTheRuntimeIsNotLostWithAMissingArgument(t *testing.T) {
	const undone = "tier = 'reversible'\nundo_leaves_trace = false\nrequest.path = '/'\nundo.path = '/'\n"
	for _, rest := range []string{
		undone + "undo.query.filter = 'id:{@result.id},site:{site}'",
		undone + "undo.headers.Filter = '{@result.id} {site}'",
		"request = { path = '/', query.q = '{@key}/{site}' }",
		"request = { path = '/', query.q = '{@hold.id}/{site}' }\nhold = 'h'\n" + holdTool,
		"request = { path = '/', query.q = '{item}/{@arguments.site}' }",
		"request = { path = '/', body.text = 'at {@arguments.site}' }",
		"request = { path = '/{@arguments.site}' }",
	} {
		tool := parseStated(t, keyedService, "[tools.t]\nservice = 's'\n"+rest).Tools["t"]
		if _, err := tool.Bind(`{"item":1}`); err == nil {
			t.Errorf("a call without its site is accepted by %s", rest)
		}
		if _, err := tool.Bind(`{"item":1,"site":"eu"}`); err != nil {
			t.Errorf("%s: %v", rest, err)
		}
	}
}

func TestAStatementsParameterHasAllOfItsValuesOrNone(t *testing.T) {
	for _, test := range []struct {
		param, arguments string
		allowed          bool
	}{
		{"'{v} {w}'", `{"v":1,"w":2}`, true}, {"'{v} {w}'", `{}`, true}, {"'%{v}%'", `{}`, true}, {"'{v}'", `{"v":null}`, true},
		{"'{v} {w}'", `{"v":1}`, false}, {"'{v} {w}'", `{"v":1,"w":null}`, false}, {"'{@result.id}/{v}'", `{}`, false},
		{"{ text = 'Dear {v}' }", `{}`, false}, {"{ text = '{v}' }", `{}`, true},
	} {
		c := parseStated(t, sqlService, undoneTool+"request.sql = 'SELECT 1'\nundo = { sql = 'SELECT $1', params = ["+test.param+"] }")
		if _, err := c.Tools["t"].Bind(test.arguments); (err == nil) != test.allowed {
			t.Errorf("%s with %s: %v", test.param, test.arguments, err)
		}
	}
}
