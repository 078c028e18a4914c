package mcpserver

import (
	"fmt"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/api"
)

// The values of api.Tool.Tier.
const (
	tierRead         = "read"
	tierBufferable   = "bufferable"
	tierReversible   = "reversible"
	tierIrreversible = "irreversible"
)

const instructions = `These tools run as transactions: either all the calls of a workflow take effect, or none does.
Call begin, pass the handle that it returns as "workflow" to every other call, and finish with commit.
Call commit in a turn of its own, once you have read the answers to your other calls.
Until commit says that it has committed, nothing is final, so do not tell anyone that the work is done.
If commit says that something has changed, follow its directions; there is no need to start over.`

var tierNotes = map[string]string{
	tierRead:         "Reads within a workflow; commit checks that the answer is still true.",
	tierBufferable:   "Takes effect only when the workflow commits.",
	tierReversible:   "Takes effect at once, and is undone unless the workflow commits.",
	tierIrreversible: "Cannot be taken back, so it is held until the workflow commits.",
}

// ownPrefix goes before the name of the handle, if a tool has an argument of that name.
const ownPrefix = "sluice_"

type object = map[string]any

var handleSchema = object{"type": "string", "description": "The workflow's handle, from begin or from the latest commit that asked for a repair."}

var beginTool = &mcp.Tool{
	Name:        "begin",
	Description: "Begin a workflow: a group of tool calls that take effect all together or not at all. Returns the handle that every other tool needs.",
	Annotations: &mcp.ToolAnnotations{DestructiveHint: new(false)},
	InputSchema: object{"type": "object", "properties": object{
		"id":              object{"type": "string", "description": "A name for this one piece of work, such as ship-order-17. An id commits at most once, so beginning it again is safe. By default it is random."},
		"scope":           object{"type": "array", "items": object{"type": "string"}, "description": "Resources on which this workflow goes before any that begins later. Rarely needed."},
		"timeout_seconds": object{"type": "number", "description": "Abort if it has not committed by then. The default is the longest allowed."},
	}},
}

var previewTool = &mcp.Tool{
	Name:        "preview",
	Description: "List a workflow's calls so far, and what commit or abort would do with each. Changes nothing.",
	Annotations: &mcp.ToolAnnotations{ReadOnlyHint: true},
	InputSchema: withHandle(object{}, "workflow"),
}

const commitName = "commit"

// commitTool describes commit, whose [manifest] names the catalog's tools.
func commitTool(catalog []*api.Tool) *mcp.Tool {
	var names []string
	for _, tool := range catalog {
		names = append(names, freeName(tool, catalog))
	}
	name := object{"type": "string"}
	if names != nil {
		name["enum"] = names
	}
	calls := object{"type": "array", "items": name, "description": "The tool of every call that you have made in this " +
		"workflow, once for each call and in any order. Include reads, and any call that you are making in this same turn. " +
		"Leave out only those that you have been told were refused, failed, dropped or not made again. " +
		"Nothing is committed unless exactly these calls have succeeded."}
	return &mcp.Tool{
		Name:        commitName,
		Description: "Make all of a workflow's calls final and release the held ones, or learn what has changed and what to do next. Safe to call again if there was no answer.",
		Annotations: &mcp.ToolAnnotations{DestructiveHint: new(true), IdempotentHint: true},
		InputSchema: withHandle(object{"required": []any{"calls"}, "properties": object{
			"calls":  calls,
			"result": object{"type": "string", "description": "A summary, for whoever begins the same id again."},
		}}, "workflow"),
	}
}

var abortTool = &mcp.Tool{
	Name: "abort",
	Description: "Give a workflow up: its held calls never happen, and what it has done is undone. " +
		"Its answers are not validated: only a commit confirms what was read.",
	Annotations: &mcp.ToolAnnotations{DestructiveHint: new(false), IdempotentHint: true},
	InputSchema: withHandle(object{"properties": object{"reason": object{"type": "string"}}}, "workflow"),
}

type catalogTool struct {
	*api.Tool
	offeredAs string
}

// offer describes one of the catalog's tools to MCP clients, and names the argument
// that carries the handle. Either name gets a prefix if it is taken.
func offer(tool *api.Tool, catalog []*api.Tool) (offered *mcp.Tool, handleName string) {
	schema := decodeSchema(tool.SchemaJson)
	properties, _ := schema["properties"].(object)
	for name, property := range properties {
		switch property { // some clients refuse the whole list of tools for a schema that is not an object
		case true:
			properties[name] = object{}
		case false:
			properties[name] = object{"not": object{}}
		}
	}
	for handleName = "workflow"; hasArgument(schema, handleName); {
		handleName = ownPrefix + handleName
	}
	note := tierNotes[tool.Tier]
	if tool.Snapshot {
		note = snapshotNote
	}
	if tool.NeedsApproval {
		note += approvalNote
	}
	withHandle(schema, handleName)
	if properties == nil { // then its templates may name any argument
		member(schema, "properties")[handleName] = object{"type": "string", "description": fmt.Sprintf(
			"%s If the tool needs an argument of this name, give that here, and the handle as %s.", handleSchema["description"], ownPrefix+handleName)}
	}
	return &mcp.Tool{
		Name:        freeName(tool, catalog),
		Description: strings.TrimSpace(tool.Description + " " + note),
		Annotations: &mcp.ToolAnnotations{ReadOnlyHint: tool.Tier == tierRead, DestructiveHint: new(false)}, // only commit is
		InputSchema: schema,
	}, handleName
}

func freeName(tool *api.Tool, catalog []*api.Tool) string {
	name := tool.Name
	for slices.Contains([]string{beginTool.Name, previewTool.Name, commitName, abortTool.Name}, name) ||
		slices.ContainsFunc(catalog, func(other *api.Tool) bool { return other != tool && other.Name == name }) {
		name = "tool_" + name
	}
	return name
}
