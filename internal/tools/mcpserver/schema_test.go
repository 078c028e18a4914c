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
		arguments["workflow"] = "w"
		with := resolved.Validate(arguments)
		arguments["stray"] = 1
		if stray := resolved.Validate(arguments); without == nil || with != nil || stray == nil {
			t.Errorf("%s says %v without the handle, %v with it, and %v with a stray member", text, without, with, stray)
		}
	}
}
