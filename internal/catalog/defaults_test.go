package catalog

import (
	"strings"
	"testing"
)

func TestAWorkerIsAskedForDefaultsOnlyIfACallMayLeaveSomethingOut(t *testing.T) {
	const flat, required = `{"properties":{"a":{},"b":{}},"required":["a"]}`, `{"properties":{"a":{}},"required":["a"]}`
	for _, row := range []struct {
		schema, arguments string
		asked             bool
	}{
		{required, `{"a":1}`, false},
		{flat, `{"a":1,"b":2}`, false},
		{flat, `{"a":1,"b":null}`, true},
		{required, `{"a":[null]}`, true},
		{flat, `{"a":1,"c":2}`, true},
		{`{"properties":{"x":` + required + `},"required":["x"]}`, `{"x":{"a":1}}`, false},
		{`{"properties":{"x":{"items":{"$ref":"#/$defs/F"}}},"required":["x"],"$defs":{"F":` + flat + `}}`, `{"x":[{"a":1}]}`, true},
		{`{"anyOf":[` + required + `,` + flat + `]}`, `{"a":1}`, true},
		{`{"properties":{"x":{"$ref":"#"}}}`, `{"x":{}}`, true},
	} {
		normal, _ := normalSchema(row.schema)
		tool := &Tool{Tier: Reversible, Service: &Service{Driver: DriverWorker, optional: optionalArgumentsOf(normal)}}
		call := &Call{Tool: tool, Arguments: []byte(row.arguments)}
		if asked := call.Completion() != nil; asked != row.asked {
			t.Errorf("%s with %s: asked is %v", row.schema, row.arguments, asked)
		}
		if tool.Tier = Irreversible; call.Completion() != nil {
			t.Errorf("%s: a function with no undo is asked", row.schema)
		}
	}
}

func TestDefaultsCannotMakeArgumentsTooLarge(t *testing.T) {
	call := &Call{Tool: &Tool{maxArguments: 16}, Arguments: []byte(`{}`)}
	for value, want := range map[string]string{"": `{}`, "null": `{}`, `{"a":1}`: `{"a":1}`, `{"a":"` + strings.Repeat("x", 16) + `"}`: ""} {
		if got, err := call.Completed([]byte(value)); string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%q gives %q, %v", value, got, err)
		}
	}
}
