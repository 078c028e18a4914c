package catalog

import (
	"strings"
	"testing"

	"sluice/internal/txn/record"
)

const integerValue = `schema = { type = "object", properties = { k = {}, v = { type = "integer" } } }`

// withAdd parses some tools beside an unbounded add to a field, on a service that never refuses.
func withAdd(t *testing.T, field, tools string) *Catalog {
	text := strings.NewReplacer("[records.rows]", "never_refuses = true\n[records.rows]", "{@record}", "{@record...}").Replace(base) + "[tools]\n" +
		`add = { records = "rows", key = "n/{k}", op = "add", amount = "v", always_integer = true, field = "` + field + `", ` +
		`schema = { type = "object", properties = { k = {}, v = {} } } }` + "\n" + tools
	c, err := Parse("blind.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func putTool(key, schema string) string {
	return `put = { records = "rows", key = "` + key + `", op = "put", value = "v", ` + schema + " }\n"
}

func TestAnAddIsBlindOnlyIfNoToolCanTakeItsIntegerAway(t *testing.T) {
	const anything = `schema = { type = "object" }`
	const nested = `schema.properties.v.properties.a.properties.b.type = "integer", schema.properties.k = {}`
	otherAdd := func(field string) string {
		return `other = { records = "rows", key = "{k...}", op = "add", amount = "v", min = 0, field = "` + field + `" }`
	}
	for _, c := range []struct {
		field, tools string
		blind        bool
	}{
		{"", "", true},
		{"", putTool("{k...}", integerValue), true},
		{"", putTool("{k...}", anything), false},
		{"", putTool("n/x/{k}", anything), false},
		{"", putTool("other/{k}", anything), true},
		{"a.b", putTool("n/{k}", nested), true},
		{"a.c", putTool("n/{k}", nested), false},
		{"a", putTool("n/{k}", integerValue), false},
		{"a", otherAdd("a"), true},
		{"a", otherAdd("ab"), true},
		{"a", otherAdd("a.b"), false},
		{"a.b", otherAdd("a"), false},
		{"a", otherAdd(""), false},
		{"", otherAdd("a"), false},
		{"a.0", "", false},
	} {
		if got := withAdd(t, c.field, c.tools).Tools["add"].NeedsNoLoad(); got != c.blind {
			t.Errorf("an add to %q beside %s is blind: %t", c.field, c.tools, got)
		}
	}
}

func TestAWriteThatMayBeRefusedNeedsItsLoad(t *testing.T) {
	c, err := Parse("blind.toml", []byte(base+"[tools]\n"+putTool("{k}", integerValue)+
		`add = { records = "rows", key = "{k}", op = "add", amount = "v" }`))
	if err != nil {
		t.Fatal(err)
	}
	if c.Tools["put"].NeedsNoLoad() || c.Tools["add"].Blind() {
		t.Error("a service was taken never to refuse")
	}
}

func TestNoCallLeavesARecordUnfitForABlindAdd(t *testing.T) {
	c := withAdd(t, "", putTool("{k...}", integerValue))
	offered := shortcuts(c)
	for value, valid := range map[string]bool{
		"4611686018427387904": true, "-7": true, "4611686018427387905": false, "-4611686018427387905": false, "1.0": false, "1e30": false,
	} {
		arguments := `{"k":"n/1","v":` + value + `}`
		if _, err := c.Tools["put"].Bind(arguments); (err == nil) != valid || offered["put"].Accepts(arguments, onlyFirst) != valid {
			t.Errorf("a put of %s, or its shortcut: %v", value, err)
		}
	}
	for amount, blind := range map[string]bool{"2147483647": true, "-2147483647": true, "2147483648": false, "-2147483648": false} {
		arguments := `{"k":"1","v":` + amount + `}`
		call, err := c.Tools["add"].Bind(arguments)
		if err != nil || call.Blind() != blind || offered["add"].Accepts(arguments, onlyFirst) != blind {
			t.Fatalf("an add of %s, or its shortcut: %v, %v", amount, call, err)
		}
		atTheLimit := record.Integer(record.MaxBlindInteger * (call.Op.Delta / max(call.Op.Delta, -call.Op.Delta)))
		if _, refused := record.Apply(atTheLimit, call.Op); refused == blind {
			t.Errorf("an add of %s to %s is refused: %t", amount, atTheLimit, refused)
		}
	}
	for _, invalid := range []string{`{"k":"1"}`, `{"k":"1","v":"2"}`} {
		if offered["add"].Accepts(invalid, onlyFirst) {
			t.Errorf("%s would not be asked", invalid)
		}
	}
}

func TestAWriteIsBlindOnlyIfItsRecordIsSureToLoad(t *testing.T) {
	for _, c := range []struct {
		runtime, load, key string
		blind              bool
	}{
		{"", `path = "/{@record}"`, "n-{k}", true},
		{"", `path = "/{@record}"`, "{k...}", false},
		{"", `path = "/{@record}"`, "n/{k}", false},
		{"", `path = "/{@record...}"`, "{k...}", true},
		{"", `path = "/", query.key = "{@record}"`, "{k...}", true},
		{"", `path = "/", headers.Key = "{@record}"`, "{k}", false},
		{"runtime.max_arguments = 300000", `path = "/{@record}"`, "{k}", false},
	} {
		store := strings.NewReplacer("[records.rows]", "never_refuses = true\n[records.rows]", `path = "/rows/{@record}"`, c.load).Replace(base)
		tools, err := Parse("blind.toml", []byte(c.runtime+store+"[tools]\n"+putTool(c.key, integerValue)))
		if err != nil {
			t.Fatal(err)
		}
		if put := tools.Tools["put"]; put.NeedsNoLoad() != c.blind || put.Shortcut().NeedsNoLoad && !c.blind {
			t.Errorf("%+v: it is the other way", c)
		}
	}
}
