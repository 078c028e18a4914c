package catalog

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/api"
)

// optionalArguments is what a call of a hosted function may leave out, so that its worker's defaults apply.
type optionalArguments struct {
	names  map[string]bool
	nested bool // some argument may have an optional member
}

// optionalArgumentsOf reads a schema that normalSchema has returned.
func optionalArgumentsOf(normal any) (optional optionalArguments) {
	schema, ok := normal.(map[string]any)
	if !ok {
		return optionalArguments{nested: true}
	}
	optional.names = optionalMembers(schema)
	for _, inner := range schema {
		optional.nested = optional.nested || hasOptionalMember(inner)
	}
	return optional
}

func optionalMembers(schema map[string]any) map[string]bool {
	properties, _ := schema["properties"].(map[string]any)
	required, _ := schema["required"].([]any)
	optional := map[string]bool{}
	for name := range properties {
		optional[name] = true
	}
	for _, name := range required {
		if name, ok := name.(string); ok {
			delete(optional, name)
		}
	}
	return optional
}

// hasOptionalMember takes a type that contains itself for one that has.
func hasOptionalMember(part any) bool {
	switch part := part.(type) {
	case []any:
		return slices.ContainsFunc(part, hasOptionalMember)
	case map[string]any:
		for _, inner := range part {
			if hasOptionalMember(inner) {
				return true
			}
		}
		return part["$ref"] != nil || len(optionalMembers(part)) > 0
	}
	return false
}

// Completion returns the read by which a worker fills in the defaults of a call of a reversible or a deciding function (F5).
// It is nil for any other call, and for one that is known to leave nothing out.
func (c *Call) Completion() *Call {
	if c.Tool.Service.Driver != DriverWorker || c.Tool.Tier == Read || c.Tool.CheckedByWorker() {
		return nil
	}
	optional, given := c.Tool.Service.optional, 0
	if len(optional.names) > 0 {
		for name := range gjson.ParseBytes(c.Arguments).ForEach {
			if optional.names[name.Str] {
				given++
			}
		}
	}
	mayHaveNull := bytes.Contains(c.Arguments, []byte("null")) // in whose place a worker may put a default too
	if given == len(optional.names) && !optional.nested && !mayHaveNull {
		return nil
	}
	tool := &Tool{Name: c.Tool.Name, Service: c.Tool.Service, Tier: Read, Request: c.Tool.Request, Completes: true}
	return &Call{Tool: tool, Arguments: c.Arguments}
}

// CheckedByWorker reports whether a tool is a function that runs only after the commit, when it is too late to find that it cannot load its arguments.
func (t *Tool) CheckedByWorker() bool {
	return t.Tier == Irreversible && t.Service.Driver == DriverWorker && t.Decider() == ""
}

// WorkerCheck returns the read by which a worker checks the arguments of a call of such a function (F6), and fills in its defaults.
func (c *Call) WorkerCheck() *Call {
	tool := &Tool{Name: c.Tool.Name, Service: c.Tool.Service, Tier: Read, Request: c.Tool.Request, Completes: true, Checks: true}
	return &Call{Tool: tool, Arguments: c.Arguments}
}

// Completed returns the arguments to log, given the value of the call's Completion. Any value but an object adds nothing.
func (c *Call) Completed(value []byte) ([]byte, *api.Error) {
	switch {
	case len(value) == 0 || value[0] != '{':
		return c.Arguments, nil
	case len(value) > c.Tool.maxArguments:
		return nil, api.Errorf(api.Error_TOO_LARGE, "tool %s: with their defaults the arguments are %d bytes, and runtime.max_arguments is %d",
			c.Tool.Name, len(value), c.Tool.maxArguments)
	}
	return value, nil
}

// CompletedHeld is Completed for a held call. It is nil unless the value has the call's placeholders, and will be taken after the commit.
func (c *Call) CompletedHeld(value []byte) ([]byte, *api.Error) {
	completed, err := c.Completed(value)
	if err != nil || bytes.Equal(completed, c.Arguments) {
		return nil, err
	}
	completed = c.withoutAddedDefaults(completed)
	if again, misfit := c.Tool.bind(string(completed)); misfit == nil && len(again.References) == len(c.References) {
		return again.Arguments, nil
	}
	return nil, nil
}

// withoutAddedDefaults leaves out each added argument that the call does not give, so that the workers which lack it can still run the call (F8).
func (c *Call) withoutAddedDefaults(completed []byte) []byte {
	if len(c.Tool.Service.added) == 0 {
		return completed
	}
	given := gjson.ParseBytes(c.Arguments).Map()
	var members []string
	for name, value := range gjson.ParseBytes(completed).ForEach {
		if _, isAdded := c.Tool.Service.added[name.Str]; !isAdded || given[name.Str].Exists() {
			members = append(members, name.Raw+":"+value.Raw)
		}
	}
	return []byte("{" + strings.Join(members, ",") + "}")
}
