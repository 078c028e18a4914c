package mcpserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/api"
	"sluice/client"
)

const snapshotNote = "Reads a snapshot: its answer is true now, and commit does not check that it still is."

// addSnapshot offers the tool snapshot, if the catalog has any read. A tool of the catalog's keeps that name.
// It takes all its reads at once, since a database could not keep their moment while a model thinks.
func (s *server) addSnapshot(catalog []*api.Tool) {
	reads, name := map[string]catalogTool{}, "snapshot"
	for _, tool := range catalog {
		if offered := freeName(tool, catalog); tool.Tier == tierRead {
			reads[offered] = catalogTool{tool, offered}
		}
	}
	for slices.ContainsFunc(catalog, func(tool *api.Tool) bool { return tool.Name == name }) {
		name = "sluice_" + name
	}
	if len(reads) == 0 {
		return
	}
	read := object{"type": "object", "required": []any{"tool"}, "properties": object{
		"tool":      object{"type": "string", "enum": slices.Sorted(maps.Keys(reads))},
		"arguments": object{"type": "object", "description": "That tool's arguments, without the workflow's handle."},
	}}
	s.add(&mcp.Tool{
		Name: name,
		Description: "Make one or more reads as of one moment, for a report or a summary. Commit does not check that their answers " +
			"are still true, so they hold nobody up and are never stale. Do not use it for a read on which a decision must rest.",
		Annotations: &mcp.ToolAnnotations{ReadOnlyHint: true},
		InputSchema: withHandle(object{"required": []any{"reads"}, "properties": object{"reads": object{"type": "array", "items": read}}}, "workflow"),
	}, func(ctx context.Context, arguments json.RawMessage) reply { return s.snapshot(ctx, reads, arguments) })
}

func (s *server) snapshot(ctx context.Context, reads map[string]catalogTool, arguments json.RawMessage) reply {
	var a struct {
		Workflow string
		Reads    []struct {
			Tool      string
			Arguments json.RawMessage
		}
	}
	if err := json.Unmarshal(arguments, &a); err != nil {
		return invalid(err)
	}
	if len(a.Reads) == 0 {
		return invalid(errors.New(`"reads" must list at least one read, as {"tool": ..., "arguments": {...}}`))
	}
	r := &request{ctx: ctx, do: doSnapshot}
	for _, read := range a.Reads {
		tool, found := reads[read.Tool]
		if !found {
			return invalid(fmt.Errorf("a snapshot may only read, and there is no read named %.100q", read.Tool))
		}
		if read.Arguments == nil {
			read.Arguments = json.RawMessage("{}")
		}
		r.reads = append(r.reads, call{tool: tool, sent: read.Arguments})
	}
	return s.ask(a.Workflow, r)
}

// snapshot answers with the list of the reads' values. It is no call of the run, so no repair makes it again.
func (w *workflow) snapshot(r *request, tx *client.Tx) reply {
	// A snapshot is recorded under all that its run has been told. So the run is told of each request, or it could get another's answer.
	w.snapshots++
	if _, err := client.PureStep(r.ctx, tx, "request for a snapshot", w.snapshots, func(context.Context) (bool, error) { return true, nil }); err != nil {
		return invalid(err)
	}
	values, err := client.Snapshot(r.ctx, tx, func(ctx context.Context, tx *client.Tx) (values []json.RawMessage, _ error) {
		for _, read := range r.reads {
			switch answer, err := tx.Call(ctx, read.tool.Name, read.sent); {
			case answer.Kind == api.Answer_REFUSED:
				values = append(values, encode(object{"refused": err.Error()}))
			case err != nil:
				return nil, err
			default:
				values = append(values, answer.Value)
			}
		}
		return values, nil
	})
	if err != nil {
		return invalid(err)
	}
	list := encode(values)
	return reply{Status: statusOK, Workflow: w.handle.String(), Value: list, wanted: true, Message: fmt.Sprintf(
		`These results were true together, and may change at any time. Do not list the snapshot or its reads in commit's "calls". Results: %s`, list)}
}
