package mcpserver

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/client"
	"sluice/client/clienttest"
)

// longLeases keeps a busy machine from ending a lease, in tests that are not about leases.
const longLeases = "runtime = { lease = '1m', relay_lease = '1m' }\n"

// declareBesideASoundFunction starts a cluster and a worker with two functions. It reports false if the cluster refuses them.
func declareBesideASoundFunction[In any](t *testing.T, tool client.Tool) (client.Config, bool) {
	config := client.Config{Gateways: []string{clienttest.Start(t, longLeases, "*").Gateway}}
	var app client.App
	client.Read(&app, client.Tool{Name: "sound", Resources: []string{}}, func(context.Context, struct{}) (int, error) { return 1, nil })
	tool.Resources = []string{}
	client.Read(&app, tool, func(context.Context, In) (int, error) { return 1, nil })
	worker, err := app.Start(t.Context(), config)
	if err != nil {
		t.Log(err)
		return config, false
	}
	t.Cleanup(func() { worker.Close() })
	return config, true
}

func TestOneFunctionsSchemaDoesNotStopTheServer(t *testing.T) {
	for name, schema := range map[string]string{
		"an optional header": `{"type":"object","properties":{"region":{"anyOf":[{"type":"string"},{"type":"null"}],"x-mcp-header":"Region"}}}`,
		"a large bound":      `{"type":"object","properties":{"n":{"type":"number","maximum":1e400}}}`,
	} {
		t.Run(name, func(t *testing.T) {
			config, declared := declareBesideASoundFunction[struct{}](t, client.Tool{Name: "odd", Schema: schema})
			equal(t, "declared", declared, true)
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("the server panics as it starts: %v", failure)
				}
			}()
			s, err := dial(t.Context(), Config{Client: config})
			must(t, err)
			s.client.Close()
			m := connect(t, serveHTTP(t, config), "")
			m.call("begin", nil, statusOpen)
			m.call("odd", nil, statusOK)
			m.call("commit", nil, statusCommitted)
		})
	}
}

// Before 2026-07-28 MCP has only objects in "properties". @modelcontextprotocol/sdk refuses the whole list of tools for one that is not.
func TestAFieldOfAnyTypeIsOfferedWithAnObjectForItsSchema(t *testing.T) {
	type note struct {
		Value any `json:"value"`
	}
	config, declared := declareBesideASoundFunction[note](t, client.Tool{Name: "note"})
	equal(t, "declared", declared, true)
	url := serveHTTP(t, config)
	listed, err := connect(t, url, "").session.ListTools(t.Context(), nil)
	must(t, err)
	for _, tool := range listed.Tools {
		for name, schema := range tool.InputSchema.(object)["properties"].(object) {
			if _, ok := schema.(object); !ok {
				t.Errorf("the schema of %s.%s is %v", tool.Name, name, schema)
			}
		}
	}
}

// Whatever a function's schema, the list of tools can be read, has only objects for properties, and the function can be called.
func TestFunctionsWithOddSchemasAreListedAndCalled(t *testing.T) {
	t.Parallel()
	schemas := []string{
		`{}`,
		`{"type":["object","null"]}`,
		`{"type":"object","properties":{"workflow":true,"sluice_workflow":false}}`,
		`{"type":"object","properties":{"n":{"type":"number","maximum":1e400,"minimum":-1e400}}}`,
		`{"type":"object","properties":{"n":{"type":"array","items":{"enum":[1e999]},"default":[1e999]}}}`,
		`{"type":"object","properties":{"a":{"type":"string","x-mcp-header":"H"},"b":{"type":"string","x-mcp-header":"h"}}}`,
		`{"type":"object","properties":{"a":{"type":"string","x-mcp-header":7}}}`,
		`{"type":"object","properties":{"a":{"type":"string","x-mcp-header":"no good"}}}`,
		`{"type":"object","properties":{"a":{"type":"object","properties":{"b":{"type":"number","x-mcp-header":"B"}}}}}`,
		`{"$ref":"#/$defs/n","$defs":{"n":{"type":"object","properties":{"next":{"$ref":"#/$defs/n"}}}}}`,
		`{"$schema":"http://json-schema.org/draft-07/schema#","type":"object","properties":{"p":{"items":[true,false]}}}`,
	}
	config := client.Config{Gateways: []string{clienttest.Start(t, longLeases, "*").Gateway}}
	var app client.App
	for i, schema := range schemas {
		client.Read(&app, client.Tool{Name: fmt.Sprint("odd", i), Schema: schema, Resources: []string{}}, func(context.Context, struct{}) (int, error) { return i, nil })
	}
	worker, err := app.Start(t.Context(), config)
	must(t, err)
	defer worker.Close()

	m := connect(t, serveHTTP(t, config), "")
	listed, err := m.session.ListTools(t.Context(), nil)
	must(t, err)
	equal(t, "the number of tools", len(listed.Tools), len(schemas)+5)
	m.call("begin", nil, statusOpen)
	for _, tool := range listed.Tools {
		schema := tool.InputSchema.(object)
		for name, property := range schema["properties"].(object) {
			if _, ok := property.(object); !ok {
				t.Errorf("the schema of %s.%s is %v", tool.Name, name, property)
			}
		}
		if number, isOdd := strings.CutPrefix(tool.Name, "odd"); isOdd {
			handleName := schema["required"].([]any)[0].(string)
			result, err := m.session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool.Name, Arguments: object{handleName: m.handle}})
			must(t, err)
			equal(t, tool.Name, result.Content[0].(*mcp.TextContent).Text, "Result: "+number)
		}
	}
}
