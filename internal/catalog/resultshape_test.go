package catalog

import "testing"

func TestTheShapeOfAResultIsAsFixedAsAContract(t *testing.T) {
	object := func(member, schema string) string {
		return `{"type":"object","required":["` + member + `"],"properties":{"` + member + `":` + schema + `}}`
	}
	list := func(item string) string { return `{"type":"array","items":` + item + `}` }
	const text, null = `{"type":"string"}`, `{"type":"null"}`
	booking := object("id", text)
	for _, test := range []struct {
		was, is            string
		reversible, quoted bool // whether it differs
	}{
		{booking, object("charge_id", text), true, true},
		{list(booking), list(object("charge_id", text)), true, true},
		{booking, object("id", `{"type":"integer"}`), true, true},
		{booking, `{"type":"object","required":["id"],"properties":{"id":` + text + `,"url":` + text + `}}`, true, true},
		{booking, null, true, true},
		{text, null, true, true},
		{booking, `{"anyOf":[` + booking + `,` + null + `]}`, false, true},
		{booking, `{}`, false, false},
		{booking, ``, false, false},
		// These are one type in two languages.
		{null, `{"type":"object","additionalProperties":false}`, false, false},
		{booking, object("id", `{"anyOf":[{"type":"number"},`+text+`]}`), false, false},
		{object("ids", list(text)), object("ids", `{"type":["null","array"],"items":`+text+`}`), false, true},
	} {
		for tier, differs := range map[string]bool{"reversible": test.reversible, "irreversible": test.quoted} {
			was, is := returning(test.was), returning(test.is)
			was[0].GetTool().Tier, is[0].GetTool().Tier = tier, tier
			for _, m := range []Merge{MergeDeclarations(was, is, true), MergeDeclarations(is, was, true)} {
				if (len(m.Replaced) > 0) != differs {
					t.Errorf("%s results %s and %s give %q", tier, test.was, test.is, m.Differences)
				}
			}
		}
	}
}

func TestAWorkerThatLacksAnAddedArgumentStillHasItsSayOnRepeats(t *testing.T) {
	stored, own := returning(""), returning("")
	wider := stored[0].GetTool()
	wider.SchemaJson, wider.AddedArguments, wider.Repeat = `{"type":"object","properties":{"note":{}}}`, []string{"note"}, true
	m := MergeDeclarations(stored, Beside(stored, own), true)
	if now := m.Declarations[0].GetTool(); len(m.Replaced) > 0 || now.Repeat || now.SchemaJson != wider.SchemaJson {
		t.Errorf("the function is now %v, and replaces %q", now, m.Replaced)
	}
}

func TestAHeldCallIsLoggedWithOnlySuchDefaultsAsWillBeTakenAfterTheCommit(t *testing.T) {
	declared := returning("")
	declared[0].GetTool().SchemaJson = `{"type":"object","properties":{"currency":{"type":"string"},"note":{}}}`
	declared[0].GetTool().AddedArguments = []string{"note"}
	c, err := ParseWith("f", nil, declared)
	if err != nil {
		t.Fatal(err)
	}
	for value, want := range map[string]string{`{"currency": "USD", "note": ""}`: `{"currency":"USD"}`, `null`: ``, `{}`: ``, `{"currency":1}`: ``} {
		call := &Call{Tool: c.Tools["f"], Arguments: []byte(`{}`)}
		if logged, err := call.CompletedHeld([]byte(value)); string(logged) != want || err != nil {
			t.Errorf("%s is logged as %s: %v", value, logged, err)
		}
	}
}
