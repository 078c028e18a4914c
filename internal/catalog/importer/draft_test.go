package importer_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/catalog"
	"sluice/internal/catalog/importer"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func shop(t *testing.T, url string) string {
	t.Setenv("MY_SHOP_TOKEN", "token")
	document, err := os.ReadFile("testdata/shop.yaml")
	must(t, err)
	text, err := importer.FromOpenAPI(importer.Service{Name: "my-shop", URL: url}, document)
	must(t, err)
	return text
}

func tiers(t *testing.T, text string) (list string) {
	c, err := catalog.Parse("draft", []byte(text))
	must(t, err)
	for _, tool := range c.List() {
		list += fmt.Sprintf("%s=%s ", tool.Name, tool.Tier)
	}
	return list
}

func TestEveryDraftedWriteIsIrreversible(t *testing.T) {
	text := shop(t, "")
	if got := tiers(t, text); got != "get_orders=read orders_create=irreversible orders_create_2=irreversible post_charges=irreversible " {
		t.Errorf("from OpenAPI: %s", got)
	}
	if !strings.Contains(text, "https://eu.example.com/v1") || strings.Count(text, "# Left out") != 2 {
		t.Errorf("got\n%s", text)
	}

	schema := map[string]any{"type": "object"}
	text = importer.FromMCP(importer.Service{Name: "s", Driver: "mcp", Command: []string{"server"}}, []*mcp.Tool{
		{Name: "files.read", InputSchema: schema, Annotations: &mcp.ToolAnnotations{ReadOnlyHint: true}},
		{Name: "harmless", InputSchema: schema, Annotations: &mcp.ToolAnnotations{IdempotentHint: true, DestructiveHint: new(false)}},
		{Name: "unmarked", InputSchema: schema},
	})
	if got := tiers(t, text); got != "files_read=read harmless=irreversible unmarked=irreversible " || !strings.Contains(text, "files.read") {
		t.Errorf("from MCP: %s\n%s", got, text)
	}
}

func TestADraftMakesTheRequestsThatItsDocumentDescribes(t *testing.T) {
	requests := make(chan string, 1)
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests <- strings.Join(strings.Fields(fmt.Sprintln(r.Header.Get("Authorization"), r.Method, r.URL, r.Header.Get("X-Trace"), r.Header.Get("Content-Type"), string(body))), " ")
	}))
	defer service.Close()
	answered := strings.ReplaceAll(shop(t, service.URL), "tier = 'irreversible'", "tier = 'irreversible'\nnever_refuses = true")
	answered = strings.Replace(answered, "\nurl = ", "\ncache_buster = ''\nurl = ", 1) // so that a read is one request
	sluice := clienttest.Start(t, "runtime.relay_lease = '1m'\n"+answered)

	for i, test := range []struct{ tool, arguments, want string }{
		{"get_orders", `{"filter_state":["a","b&c"],"X-Trace":"7"}`, "GET /orders?filter%5Bstate%5D=a&filter%5Bstate%5D=b%26c 7"},
		{"orders_create", `{"body":{"qty":1,"nullable":null,"parts":[{"qty":2}]}}`, `POST /orders application/json {"qty":1,"nullable":null,"parts":[{"qty":2}]}`},
		{"orders_create", `{"body":{"qty":1,"parts":[{"qty":0}]}}`, ""},
		{"orders_create", `{"body":{"qty":1,"nullable":1}}`, ""},
		{"orders_create_2", `{"order_id":5}`, "POST /orders/5/cancel"},
		{"post_charges", `{"body":{"a":"x&y=z","items":[{"n":2}]}}`, "POST /charges application/x-www-form-urlencoded a=x%26y%3Dz&items%5B0%5D%5Bn%5D=2"},
	} {
		_, err := client.Run(t.Context(), sluice.Client, client.Workflow{ID: fmt.Sprint(i)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			return client.Call[any](ctx, tx, test.tool, json.RawMessage(test.arguments))
		})
		if (err != nil) != (test.want == "") {
			t.Fatalf("%v: %v", test, err)
		}
		if sluice.Drain(t); err == nil {
			if got := <-requests; got != "Bearer token "+test.want {
				t.Errorf("%v: got %s", test, got)
			}
		}
	}
}

func TestADraftTakesNoValueThatItWouldMisspell(t *testing.T) {
	const list, filter = "schema: {type: array}", "schema: {type: object}"
	query := func(rest string) string { return "parameters: [{name: p, in: query, " + rest + "}]" }
	form := func(encoding string) string {
		return "requestBody: {content: {application/x-www-form-urlencoded: {schema: {type: object, properties: {p: {type: array}}}, encoding: {p: {" + encoding + "}}}}}"
	}
	for _, test := range []struct{ operation, arguments, want string }{
		{query(list), `{"p":[1,2]}`, "taken"},
		{query("style: pipeDelimited, explode: true, " + list), `{"p":[1,2]}`, "taken"},
		{query("explode: false, schema: {type: integer}"), `{"p":1}`, "taken"},
		{query("explode: false, required: true, " + list), `{"p":[1,2]}`, "left out"},
		{query("explode: false, " + list), `{"p":[1,2]}`, "refused"},
		{query("explode: false, " + list), `{}`, "taken"},
		{query("style: spaceDelimited, " + list), `{"p":[1,2]}`, "refused"},
		{query(filter), `{"p":{"a":1}}`, "refused"},
		{query("style: deepObject, explode: true, " + filter), `{"p":{"a":1}}`, "refused"},
		{query("style: deepObject, schema: {anyOf: [{type: object}, {type: integer}]}"), `{"p":{"a":1}}`, "refused"},
		{query("style: deepObject, schema: {anyOf: [{type: object}, {type: integer}]}"), `{"p":1}`, "taken"},
		{query("explode: false"), `{"p":[1,2]}`, "refused"},
		{query("content: {application/json: {" + filter + "}}"), `{"p":{"a":1}}`, "taken"},
		{query("content: {application/json: {" + list + "}}"), `{"p":[1,2]}`, "refused"},
		{form("style: deepObject"), `{"body":{"p":[1,2]}}`, "taken"},
		{form(""), `{"body":{"p":[1,2]}}`, "refused"},
		{form(""), `{"body":{"q":1}}`, "taken"},
		{"parameters: [{name: p, in: path, style: matrix}]", `{"p":1}`, "left out"},
		{"servers: [{url: 'http://files.example.com'}]", `{}`, "left out"},
		{"servers: [{url: 'http://example.com/'}]", `{}`, "taken"},
	} {
		document := "{openapi: 3.0.3, paths: {/a: {post: {operationId: act, " + test.operation + "}}}}"
		text, err := importer.FromOpenAPI(importer.Service{Name: "s", URL: "http://example.com"}, []byte(document))
		must(t, err)
		c, err := catalog.Parse("draft", []byte(text))
		must(t, err)
		got := "taken"
		if c.Tools["act"] == nil {
			got = "left out"
		} else if _, err := c.Tools["act"].Bind(test.arguments); err != nil {
			got = "refused"
		}
		if got != test.want || got != "taken" && !strings.Contains(text, "\n# Left out") && !strings.Contains(text, "\n# It refuses") {
			t.Errorf("%s with %s is %s:\n%s", test.operation, test.arguments, got, text)
		}
	}
}

func TestAWordThatWasOnceABooleanIsDraftedAsIfItWereQuoted(t *testing.T) {
	draft := func(n, on, no, yes string) string {
		text, err := importer.FromOpenAPI(importer.Service{Name: "s"}, fmt.Appendf(nil, `
openapi: 3.0.3
servers: [{url: "http://example.com/v1"}]
paths:
  /count:
    post:
      servers: [{url: /v1}]
      parameters:
        - &count {name: %[1]s, in: query, required: %[4]s, schema: {type: integer, maximum: 9007199254740993}}
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {%[2]s: {type: string, enum: [%[3]s]}, fast: {type: boolean, default: %[4]s}}}
    get: {parameters: [*count]}
`, n, on, no, yes))
		must(t, err)
		return text
	}
	if got, want := draft("n", "on", "NO", "yes"), draft(`"n"`, `"on"`, `"NO"`, "true"); got != want || strings.Contains(got, "Left out") {
		t.Errorf("got\n%s\nwant both operations, as in\n%s", got, want)
	}
}

// draftsAlike checks that an unquoted "no" elsewhere in a document does not change what is made of a parameter.
func draftsAlike(t *testing.T, parameter string) {
	draft := func(no string) string {
		text, err := importer.FromOpenAPI(importer.Service{Name: "s"}, fmt.Appendf(nil, `
openapi: 3.1.0
servers: [{url: "http://example.com"}]
paths:
  /a:
    get:
      x-internal: %s
      parameters:
        - name: g
          in: query
          %s
`, no, strings.ReplaceAll(parameter, "\n", "\n          ")))
		must(t, err)
		return text
	}
	if got, want := draft("no"), draft(`"no"`); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestABlockOfTextMayBeginWithABlankLineOrSpaces(t *testing.T) {
	draftsAlike(t, "description: |\n\n  The country.\nschema: {type: string}")
	draftsAlike(t, "description: |2\n    indented\n  next\nschema: {type: string}")
	draftsAlike(t, "schema:\n  type: string\n  enum:\n    - |2\n        indented\n      next")
}

func TestQuotingAWordChangesNothingElse(t *testing.T) {
	for name, parameter := range map[string]string{
		"empty":  "schema: {type: string, default: }",
		"a tab":  "description: |2\n  \tcurl /a\nschema: {type: string}",
		"folded": "description: >\n  Folded\n    more\n\n  last\nschema: {type: string}",
	} {
		t.Run(name, func(t *testing.T) { draftsAlike(t, parameter) })
	}
}

func TestYesIsABooleanWhereTheTypeIsAList(t *testing.T) {
	text, err := importer.FromOpenAPI(importer.Service{Name: "s"}, []byte(`
openapi: 3.1.0
servers: [{url: "http://example.com"}]
paths: {/a: {get: {parameters: [{name: g, in: query, schema: {type: [boolean, "null"], enum: [yes, no]}}]}}}
`))
	must(t, err)
	if !strings.Contains(text, `"enum":[true,false]`) {
		t.Errorf("the choices are not booleans:\n%s", text)
	}
}

func TestYAMLGivesTheDraftThatItsJSONDoes(t *testing.T) {
	draft := func(document string) string {
		text, err := importer.FromOpenAPI(importer.Service{Name: "s", URL: "http://example.com"}, []byte(document))
		must(t, err)
		return text
	}
	got := draft(`
openapi: 3.1.0
x-day: &day {type: string, default: 2024-05-01}
paths:
  /a:
    get:
      summary: first
      summary: second
      responses: {200: {description: ok}}
      parameters: [{name: g, in: query, schema: {<<: *day, maxLength: 0x10}}]
`)
	want := draft(`{"openapi": "3.1.0", "paths": {"/a": {"get": {"summary": "second", "responses": {"200": {"description": "ok"}},
		"parameters": [{"name": "g", "in": "query", "schema": {"type": "string", "default": "2024-05-01", "maxLength": 16}}]}}}}`)
	if got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestAWordIsABooleanOnlyAmongASchemasValues(t *testing.T) {
	text, err := importer.FromOpenAPI(importer.Service{Name: "s", URL: "http://example.com"}, []byte(`
openapi: 3.1.0
x-parts: [&type {type: [boolean, "null"]}, &status 200]
paths: {/a: {get: {responses: {*status : {}}, parameters: [{name: g, in: query, schema: {type: [boolean, "null"], title: On, default: on}},
  {name: h, in: query, schema: {<<: *type, <<: {title: merged}}},
  {name: i, in: query, schema: {type: boolean, oneOf: [{const: no}]}}]}}}
`))
	must(t, err)
	for _, want := range []string{`"title":"On"`, `"default":true`, `"title":"merged"`, `"const":false`} {
		if !strings.Contains(text, want) {
			t.Errorf("the draft lacks %s:\n%s", want, text)
		}
	}
}

func TestADraftLeavesOutAMistakeAndKeepsItsTool(t *testing.T) {
	for _, mistake := range []string{
		`{type: string, pattern: '^(?!\s*$).+'}`, `{description: null}`, `{required: "yes"}`, `{required: true}`, `{type: text}`,
		`{items: [{type: string}]}`, `{anyOf: [{minimum: one}]}`, `{patternProperties: {'(?=a)': {}}}`, `{properties: {a: string}}`,
	} {
		text, err := importer.FromOpenAPI(importer.Service{Name: "s", URL: "http://example.com"}, []byte(`
openapi: 3.0.3
components: {schemas: {A: `+mistake+`}}
paths:
  /a/{undescribed}:
    post:
      operationId: act
      requestBody: {content: {application/json: {schema: {properties: {a: {$ref: "#/components/schemas/A"}, n: {minimum: 1}}}}}}
  "{$request.body#/callbackUrl}": {post: {}}
`))
		must(t, err)
		c, err := catalog.Parse("draft", []byte(text))
		must(t, err)
		if len(c.Tools) != 1 || strings.Count(text, "# Its schema leaves out") != 1 || strings.Count(text, "# Left out") != 1 {
			t.Fatalf("%s gives\n%s", mistake, text)
		}
		_, sound := c.Tools["act"].Bind(`{"undescribed":"7","body":{"a":"x","n":1}}`)
		if _, unsound := c.Tools["act"].Bind(`{"undescribed":"7","body":{"n":0}}`); sound != nil || unsound == nil {
			t.Errorf("with %s, a sound call gets %v, and another %v", mistake, sound, unsound)
		}
	}
}

func TestADraftNeitherMixesUpHolesNorMislabelsABody(t *testing.T) {
	text, err := importer.FromOpenAPI(importer.Service{Name: "s", URL: "http://example.com"}, []byte(`
openapi: 3.0.3
paths:
  /users/{user.id}/friends/{user_id}: {delete: {}}
  /patched: {patch: {requestBody: {content: {application/json-patch+json: {}}}}}
`))
	must(t, err)
	if !strings.Contains(text, "/users/{user_id}/friends/{user_id_2}") || !strings.Contains(text, `# Left out: PATCH "/patched"`) {
		t.Errorf("got\n%s", text)
	}
}
