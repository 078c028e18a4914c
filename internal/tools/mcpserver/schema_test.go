package mcpserver

import (
	"encoding/json"
	"testing"

	"github.com/google/jsonschema-go/jsonschema"

	"sluice/api"
)

func TestAnOfferedSchemaTakesTheHandleAndNothingElseThatIsNew(t *testing.T) {
	const closed = `{"properties":{"id":{"type":"string"},"next":{}},"required":["id"],"additionalProperties":false}`
	for _, written := range []string{
		closed,
		`{"$ref":"#/$defs/a~1b","$defs":{"a/b":` + closed + `}}`,
		`{"oneOf":[` + closed + `,{"required":["never"]}]}`,
		`{"allOf":[{"if":{"required":["id"]},"then":` + closed + `}]}`,
		`{"propertyNames":{"enum":["id","next"]}}`,
		`{"maxProperties":2}`,
		`{"properties":{"id":{},"next":{"$ref":"#"}},"additionalProperties":false}`,
		`{"$ref":"#/$defs/a%3Cb%3E","$defs":{"a<b>":` + closed + `}}`,
		`{"$ref":"#/$defs/a/oneOf/0","$defs":{"a":{"oneOf":[` + closed + `]}}}`,
		`{"$ref":"#a","$defs":{"a":{"$anchor":"a","allOf":[` + closed + `]}}}`,
		`{"$ref":"#/$defs/a","$defs":{"a":{"minProperties":1,"maxProperties":2,"properties":{"next":{"$ref":"#/$defs/a"}}}}}`,
		`{"allOf":[{"minProperties":1,"maxProperties":2,"properties":{"next":{"$ref":"#/allOf/0"}}}]}`,
		`{"patternProperties":{"^[r-z]":{"type":"boolean"}}}`,
		`{"not":{"minProperties":3}}`,
	} {
		offered, _ := offer(&api.Tool{Name: "t", SchemaJson: written}, nil)
		text, _ := json.Marshal(offered.InputSchema)
		var schema jsonschema.Schema
		if err := json.Unmarshal(text, &schema); err != nil {
			t.Fatal(err)
		}
		resolved, err := schema.Resolve(nil)
		if err != nil {
			t.Fatal(err)
		}
		arguments := object{"id": "a", "next": object{"id": "b"}}
		without := resolved.Validate(arguments)
		arguments["workflow"] = handle{attemptKey{"w", 0xa1}, 1}.String()
		with := resolved.Validate(arguments)
		arguments["stray"] = 1
		if stray := resolved.Validate(arguments); without == nil || with != nil || stray == nil {
			t.Errorf("%s says %v without the handle, %v with it, and %v with a stray member", text, without, with, stray)
		}
	}
}

func TestTheHandleLeavesAnArgumentItsName(t *testing.T) {
	for _, written := range []string{
		`{"properties":{"workflow":{}}}`,
		`{"required":["workflow"]}`,
		`{"allOf":[{"properties":{"workflow":{}}}]}`,
		`{"$ref":"#/$defs/a","$defs":{"a":{"properties":{"workflow":{}}}}}`,
	} {
		_, name := offer(&api.Tool{Name: "t", SchemaJson: written}, nil)
		equal(t, written, name, "sluice_workflow")
	}
	_, name := offer(&api.Tool{Name: "t", SchemaJson: `{"properties":{"job":{"properties":{"workflow":{}}}}}`}, nil)
	equal(t, "beside a nested member", name, "workflow")
}
