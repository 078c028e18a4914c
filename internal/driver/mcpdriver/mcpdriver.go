// Package mcpdriver calls the tools of an upstream MCP server, on stdio or streamable HTTP.
package mcpdriver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/internal/catalog"
	"sluice/internal/driver"
)

// Driver is a driver.Driver for one server.
type Driver struct {
	driver.Unsupported
	*sessions
	redactor *driver.Redactor
}

// New returns a driver that connects, or starts its server, when it is first used.
func New(service *catalog.Service) *Driver {
	return &Driver{sessions: newSessions(service), redactor: driver.NewRedactor(service.Secrets)}
}

// Send implements driver.Driver.
func (d *Driver) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	s, err := d.session(ctx)
	if err != nil {
		return driver.Answer{Kind: driver.Retry, Reason: "cannot connect: " + driver.Describe(err)}
	}
	upstream := call.Request().Upstream
	ctx, post := watchPost(ctx)
	result, err := s.call(ctx, &mcp.CallToolParams{Name: upstream.Tool, Arguments: json.RawMessage(upstream.Arguments.Append(nil, call.Values()))})
	if err == nil {
		return d.answer(call, result)
	}
	if ctx.Err() == nil && replyIn(err) == nil {
		d.drop(s)
	}
	if reason := post.turnedAway.Load(); reason != nil {
		return driver.Answer{Kind: driver.Retry, Reason: *reason}
	}
	return d.failed(call, err)
}

// The library's own errors have these codes.
const codeClientClosing, codeServerClosing, codeRejected = -32003, -32004, -32005

// replyIn returns the server's answer, or nil if err is a broken connection.
func replyIn(err error) *jsonrpc.Error {
	reply, ok := errors.AsType[*jsonrpc.Error](err)
	if !ok || slices.Contains([]int64{codeClientClosing, codeServerClosing, codeRejected}, reply.Code) {
		return nil
	}
	return reply
}

func (d *Driver) failed(call *driver.Call, err error) driver.Answer {
	reply := replyIn(err)
	if reply == nil {
		return driver.Answer{Reason: "no answer: " + driver.Describe(err)}
	}
	answer := driver.Answer{Reason: fmt.Sprintf("service %s answered %d: %s", d.service.Name, reply.Code, d.redactor.Quote(reply.Message))}
	if reply.Code == jsonrpc.CodeInvalidParams || reply.Code == jsonrpc.CodeMethodNotFound || call.Tool.Tier == catalog.Read {
		answer.Kind = driver.Refused
	}
	return answer
}

func (d *Driver) answer(call *driver.Call, result *mcp.CallToolResult) driver.Answer {
	value := d.redactor.Redact(valueOf(result))
	answer := driver.Answer{Kind: driver.Done}
	if len(value) <= d.service.MaxAnswer {
		answer.Value = value
	}
	switch {
	case result.NeedsInput():
		answer.Kind, answer.Reason = driver.NoAnswer, fmt.Sprintf("service %s asked for input, which Sluice cannot give", d.service.Name)
	case result.IsError:
		answer.Kind, answer.Reason = driver.NoAnswer, fmt.Sprintf("service %s reported an error: %.300s", d.service.Name, value)
	default:
		return answer
	}
	if call.Tool.Tier == catalog.Read || d.service.MCP.ErrorsRefuse {
		answer.Kind = driver.Refused
	}
	return answer
}

// valueOf prefers a text that says the same as the structured content, because the
// library has read the latter's numbers as floats, which spoils a long id.
func valueOf(result *mcp.CallToolResult) []byte {
	var value any = result.Content
	if len(result.Content) == 1 {
		if content, ok := result.Content[0].(*mcp.TextContent); ok {
			var parsed any
			exact, err := jsontext.AppendFormat(nil, []byte(content.Text))
			if err == nil && json.Unmarshal(exact, &parsed) == nil && (result.StructuredContent == nil || reflect.DeepEqual(parsed, result.StructuredContent)) {
				return exact
			}
			value = content.Text
		}
	}
	if result.StructuredContent != nil {
		value = result.StructuredContent
	}
	encoded, _ := json.Marshal(value)                // it has just been decoded
	encoded, _ = jsontext.AppendFormat(nil, encoded) // one spelling, in which a secret can be found
	return encoded
}

// Tools lists the server's tools.
func (d *Driver) Tools(ctx context.Context) (tools []*mcp.Tool, err error) {
	ctx, cancel := context.WithTimeout(ctx, startPatience+d.service.Timeout)
	defer cancel()
	s, err := d.session(ctx)
	if err != nil {
		return nil, fmt.Errorf("cannot connect: %s", driver.Describe(err))
	}
	for tool, err := range s.Tools(ctx, nil) {
		if err != nil {
			return nil, fmt.Errorf("cannot list its tools: %s", driver.Describe(err))
		}
		tools = append(tools, tool)
	}
	return tools, nil
}

// Check compares the configuration with the tools that the server lists, and calls none.
func (d *Driver) Check(ctx context.Context, c *catalog.Catalog) (mistakes []string) {
	offered, err := d.Tools(ctx)
	if err != nil {
		return []string{fmt.Sprintf("services.%s: %v", d.service.Name, err)}
	}
	for field, request := range c.Requests(d.service) {
		i := slices.IndexFunc(offered, func(tool *mcp.Tool) bool { return tool.Name == request.Upstream.Tool })
		if i < 0 {
			mistakes = append(mistakes, fmt.Sprintf("%s: the server has no tool %q", field, request.Upstream.Tool))
		} else if hints := offered[i].Annotations; request.Tool.Tier == catalog.Read && hints != nil && !hints.ReadOnlyHint {
			mistakes = append(mistakes, fmt.Sprintf("%s: its tier is read, but the server says that %q writes", field, request.Upstream.Tool))
		}
	}
	return mistakes
}
