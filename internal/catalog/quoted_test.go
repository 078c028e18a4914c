package catalog

import (
	"strings"
	"testing"

	"sluice/api"
)

// wantQuotable takes paths with spaces between them, in which "." is the whole result.
func wantQuotable(t *testing.T, what string, tool *Tool, sure, unsure string) {
	t.Helper()
	for paths, want := range map[string]bool{sure: true, unsure: false} {
		for path := range strings.FieldsSeq(paths) {
			if _, err := tool.CheckQuoted(strings.Trim(path, ".")); (err == nil) != want {
				t.Errorf("%s: %q: %v", what, path, err)
			}
		}
	}
}

func TestAPlaceholderQuotesOnlyWhatTheFilePromises(t *testing.T) {
	const mcpService = "driver = 'mcp'\nurl = 'http://s'\n"
	for _, test := range []struct{ service, tool, sure, unsure string }{
		{plainService, heldTool, "", ". id"},
		{plainService, heldTool + "request.done.status = [201]", "", ". id"},
		{plainService, heldTool + "request.done = { has = ['parcel.id'], body.ok = true }", ". parcel parcel.id ok", "parce id parcel.id.n"},
		{plainService, heldTool + "request.done = [{ has = ['id', 'url'] }, { status = [409], has = ['id'] }]", "id", "url"},
		{"url = 'http://s'\ndone.has = ['id']", heldTool, "id", "ib"},
		{mcpService, "[tools.t]\nservice = 's'", ".", "id"},
		{mcpService + "done.has = ['id']", "[tools.t]\nservice = 's'", "id", "ib"},
		{smtpService, smtpTool, ". message_id", "id message_id.n"},
		{sqlService, sqlTool + "tier = 'irreversible'", ". count rows", "id rows.0 rows.0.id"},
		{sqlService, sqlTool + "tier = 'irreversible'\nrequest.min_rows = 1", "rows.0 rows.0.id", "rows.1.id rows.id row.0.id rows.0.id.n"},
	} {
		wantQuotable(t, test.service+test.tool, parseStated(t, test.service, test.tool).Tools["t"], test.sure, test.unsure)
	}
}

func returning(schema string) []*api.Declaration {
	return []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: "f", Tier: "irreversible", ResultSchemaJson: schema}}}}
}

func TestAPlaceholderQuotesOnlyWhatAFunctionsTypeRequires(t *testing.T) {
	const booking = `{"type":"object","required":["id","note","any"],"properties":{"id":{"type":"string"},"url":{"type":"string"},
		"note":{"type":["string","null"]},"any":{}}}`
	const defined = `"$defs":{"B":` + booking + `,"Loop":{"anyOf":[{"$ref":"#/$defs/Loop"},{"$ref":"#/$defs/Loop"}]}}}`
	for _, test := range []struct{ schema, sure, unsure string }{
		{``, "", ". id"},
		{`{"type":"null"}`, "", "."},
		{`{"type":"object"}`, ".", "id"},
		{booking, ". id", "ib url note any id.n"},
		{`{"$ref":"#/$defs/B",` + defined, "id", "url"},
		{`{"anyOf":[{"$ref":"#/$defs/B"},{"type":"null"}],` + defined, "", ". id"},
		{`{"anyOf":[{"$ref":"#/$defs/B"},{"type":"string"}],` + defined, ".", "id"},
		{`{"$ref":"#/$defs/Loop",` + defined, "", ". id"},
		{`{"type":"array","minItems":2,"prefixItems":[{"type":"string"}],"items":` + booking + `}`, "0 1.id", "0.id 2 id"},
	} {
		c, err := ParseWith("f", nil, returning(test.schema))
		if err != nil {
			t.Fatal(err)
		}
		wantQuotable(t, test.schema, c.Tools["f"], test.sure, test.unsure)
	}
}

func TestAWorkerMayAddAResultToAFunctionThatIsInUse(t *testing.T) {
	const schema = `{"type":"string"}`
	m := MergeDeclarations(returning(""), returning(schema), false)
	if len(m.Replaced) > 0 || m.Declarations[0].GetTool().ResultSchemaJson != schema {
		t.Errorf("adding it gives %+v", m)
	}
	if m := MergeDeclarations(returning(schema), returning(""), true); m.Changed {
		t.Errorf("the last release's worker makes it %+v", m)
	}
}

func TestWorkersMustAgreeOnTheMembersOfAResult(t *testing.T) {
	object := func(required string) string {
		return `{"type":"object","required":[` + required + `],"properties":{"id":{"type":"string"},"url":{"type":"string"}}}`
	}
	for own, differs := range map[string]bool{
		`{}`: false, `{"$ref":"#/$defs/B","title":"B","$defs":{"B":` + object(`"id"`) + `}}`: false, object(`"id","any"`): false,
		object(`"id","url"`): true, object(``): true, `{"type":"string"}`: true, `{"type":"array","minItems":1e12}`: true,
	} {
		if m := MergeDeclarations(returning(object(`"id"`)), returning(own), true); (len(m.Replaced) > 0) != differs {
			t.Errorf("%s gives %v", own, m.Differences)
		}
	}
}
