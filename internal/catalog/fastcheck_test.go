package catalog

import (
	"strings"
	"testing"
)

const shipmentSchema = `{"type": "object", "required": ["to"], "properties": {
	"to": {"type": "object", "required": ["zip"], "properties": {"zip": {"type": "string", "maxLength": 5}, "floor": {"type": "integer"}}},
	"speed": {"type": "string", "enum": ["ground", "air", 1]},
	"note": {"anyOf": [{"type": "string"}, {"type": "null"}, {"items": {"type": "integer"}}, {"pattern": "x"}], "minLength": 2, "default": null},
	"only": {"type": "string", "anyOf": [{"properties": {}}, {"type": "null"}], "items": {}},
	"free": {"type": "object", "additionalProperties": true},
	"parcels": {"type": "array", "items": {"properties": {"kg": {"type": "number", "minimum": 1, "maximum": 30}}}}}}`

// FuzzFastCheck checks that the fast path accepts nothing that the full check refuses.
func FuzzFastCheck(f *testing.F) {
	quick, err := compileSchemaText(shipmentSchema)
	if err != nil {
		f.Fatal(err)
	}
	usual := `{"to":{"zip":"23510","floor":2},"speed":"air","note":null,"parcels":[{"kg":1.5},{"kg":30}],"free":{"a":["\"1e9"]}}`
	if !quick.flat.Accepts(usual) {
		f.Errorf("%s gets the full check", usual)
	}
	if _, ok := quick.flat.Rules(); ok {
		f.Error("an SDK would answer a call that lacks its address")
	}
	for _, value := range []string{
		`null`, `1`, `1.5`, `""`, `"air"`, `"sea"`, `true`, `[]`, `{}`, `[1]`, `[1.5]`, `[null]`, `{"zip":1}`, `{"zip":"123456"}`, `{"zip":"1","floor":1.5}`,
		`[{"kg":0.999}]`, `[{"kg":30.00000000000000000001}]`, `[{"kg":30.01}]`, `[{"kg":1.0e9999}]`, `[{"kg":"1"}]`, `{"kg":2}`,
		`{"a":"\\","b":1e9999}`, "[" + strings.Repeat("1", 101) + "]", strings.Repeat(`["]",`, 70) + "1" + strings.Repeat("]", 70),
	} {
		f.Add(`{"to":` + value + `}`)
		for _, name := range []string{"speed", "note", "only", "parcels", "free", "undeclared"} {
			f.Add(`{"to":{"zip":"1"},"` + name + `":` + value + `}`)
		}
	}
	full := &schema{source: quick.source, full: quick.full}
	f.Fuzz(func(t *testing.T, arguments string) {
		if compact, err := compactObject(arguments); err == nil && quick.flat.Accepts(string(compact)) {
			if err := full.validate(string(compact)); err != nil {
				t.Errorf("%s: %v", compact, err)
			}
		}
	})
}
