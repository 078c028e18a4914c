package catalog

import (
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/catalog/fastcheck"
	"sluice/internal/catalog/placeholder"
)

func shortcuts(c *Catalog) map[string]*fastcheck.Shortcut {
	welcome := &api.Welcome{Tools: c.List(), Shortcuts: map[string]*api.Shortcut{}}
	for name, tool := range c.Tools {
		welcome.Shortcuts[name] = tool.Shortcut()
	}
	return fastcheck.Shortcuts(welcome)
}

func onlyFirst(p placeholder.Placeholder) bool { return p.Call == 0 }

func TestTheUsualCallsHaveAShortcut(t *testing.T) {
	offered := shortcuts(example(t))
	for tool, arguments := range map[string]string{
		"put":    `{"key":"order/5", "value":3}`,
		"delete": `{"key":"order/5"}`,
		"email":  `{"subject":"order/5","memo":"é","body":"It is {{sluice:0.reference}}."}`,
	} {
		if !offered[tool].Accepts(arguments, onlyFirst) {
			t.Errorf("%s %s would be asked", tool, arguments)
		}
	}
	if offered["get"].Record(`{"key":"a"}`) != "inventory/a" || offered["restock"].Within(nil, nil, `{"key":"a","qty":1}`) != nil {
		t.Error("a read names no record, or an add without headroom is not asked")
	}
}

// awkward has a blind tool for each thing that Bind checks. Each takes any a and b.
func awkward(t testing.TB) *Catalog {
	text := base + database + "[runtime]\nmax_arguments = 2048\n"
	const held, put = "service = 's'\nrequest = { path = '/' }\n", "op = 'put'\nvalue = 'b'\n"
	for name, rest := range map[string]string{
		"free":    held,
		"segment": held + "resources = ['r/{a}']",
		"path":    held + "resources = ['r/{a...}']",
		"part":    held + "resources = ['r/{a.b}']",
		"long":    held + "resources = ['r/{a}/{a}/{a}/{a}/{a}']",
		"braces":  held + "resources = ['r/{{{{{a}']",
		"order":   held + "order = '{a}{b}'",
		"url":     "service = 's'\nrequest = { path = '/{@key}/{a}' }",
		"header":  "service = 's'\nrequest = { path = '/', headers = { X-A = '{a}' } }",
		"put":     put + "records = 'rows'\nkey = 'k{a}'",
		"row":     put + "records = 't'\nkey = '{a}/1'",
	} {
		text += "[tools." + name + "]\n" + rest + "\nschema = { type = 'object', properties = { a = {}, b = {} } }\n"
	}
	c, err := Parse("awkward.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// FuzzShortcut checks that a client answers no call that a gateway would fail.
func FuzzShortcut(f *testing.F) {
	c := awkward(f)
	offered := shortcuts(c)
	for _, a := range []string{
		`"x"`, `"x/y"`, `""`, `".."`, `"x//y"`, `"\n"`, `"\ud800"`, "\"\xff\"", `5`, `-0`, `1.0`, `true`, `null`, `{"b":"x"}`, `"x","a":""`,
		`"sluice:"`, `"{{sluice:0.a[0]}}"`, `"{{sluice:0}}"`, `"{{sluice:1}}"`, `"\u007b{sluice:1.x}}"`,
		`"` + strings.Repeat("x", 128) + `"`, `"` + strings.Repeat("x", 600) + `"`, `"` + strings.Repeat("x", 3000) + `"`,
	} {
		f.Add(`{"a":` + a + `}`)
		f.Add(`{"a":` + a + `,"b":1}`)
		f.Add(`{"a":"x","b":` + a + `}`)
	}
	f.Add(`[]`)
	f.Fuzz(func(t *testing.T, arguments string) {
		for name, shortcut := range offered {
			if !shortcut.Accepts(arguments, onlyFirst) {
				continue
			}
			call, err := c.Tools[name].Bind(arguments)
			switch record := shortcut.Record(arguments); {
			case err != nil:
				t.Errorf("%s: %v", arguments, err)
			case slices.ContainsFunc(call.References, func(p placeholder.Placeholder) bool { return p.Call != 0 }):
				t.Errorf("%s %s references %v", name, arguments, call.References)
			case call.Op != nil && record != call.Resources[0]:
				t.Errorf("%s %s is on %s, not %s", name, arguments, call.Resources[0], record)
			}
		}
	})
}
