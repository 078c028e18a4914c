package drivers_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/internal/gateway/driver"
)

// serveStateless serves the tool act without sessions, behind a proxy. It returns a configuration.
func serveStateless(t *testing.T, schema map[string]any, act func() error, proxy func(http.ResponseWriter, *http.Request, http.Handler)) string {
	server := mcp.NewServer(&mcp.Implementation{Name: "upstream"}, nil)
	server.AddTool(&mcp.Tool{Name: "act", InputSchema: schema}, func(context.Context, *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
		if err := act(); err != nil {
			return nil, err
		}
		return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: "ok"}}}, nil
	})
	handler := mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, &mcp.StreamableHTTPOptions{Stateless: true})
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { proxy(w, r, handler) }))
	t.Cleanup(web.Close)
	return strings.ReplaceAll(mcpConfig, "ADDRESS", web.Listener.Addr().String())
}

func passOn(w http.ResponseWriter, r *http.Request, server http.Handler) { server.ServeHTTP(w, r) }

// The tool takes effect, and then passes on another server's "method not found", to which its own server gives the status 404.
func TestA404OutsideAnMCPSessionLeavesACallInDoubt(t *testing.T) {
	t.Parallel()
	replacePage := func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("Mcp-Method") != "tools/call" {
			server.ServeHTTP(w, r)
			return
		}
		server.ServeHTTP(httptest.NewRecorder(), r)
		http.NotFound(w, r)
	}
	for _, proxy := range []func(http.ResponseWriter, *http.Request, http.Handler){passOn, replacePage} {
		var effects atomic.Int32
		sender(t, serveStateless(t, map[string]any{"type": "object"}, func() error {
			effects.Add(1)
			return &jsonrpc.Error{Code: jsonrpc.CodeMethodNotFound, Message: "no receipts"}
		}, proxy))("a", driver.NoAnswer, "")
		if effects.Load() != 1 {
			t.Errorf("there are %d effects", effects.Load())
		}
	}
}

var schemaWithHeader = map[string]any{"type": "object", "properties": map[string]any{"name": map[string]any{"type": "string", "x-mcp-header": "Name"}}}

func TestAnMCPToolGetsTheHeadersThatItsSchemaAsksFor(t *testing.T) {
	t.Parallel()
	send := sender(t, serveStateless(t, schemaWithHeader, succeed, passOn))
	for _, name := range []string{"a", "Zürich", " padded ", "two\nlines", "=?base64?YQ==?="} {
		send(name, driver.Done, "ok")
	}
}

func succeed() error { return nil }

func TestAnMCPUndoGetsItsHeadersToo(t *testing.T) {
	t.Parallel()
	schema := map[string]any{"type": "object", "properties": map[string]any{"order": map[string]any{"type": "object", "properties": map[string]any{
		"a.b": map[string]any{"type": "integer", "x-mcp-header": "Number"}, "rush": map[string]any{"type": "boolean", "x-mcp-header": "Rush"},
	}}}}
	tools, d := open(t, serveStateless(t, schema, succeed, passOn)+`tier = "reversible"
		request.tool = "other"
		undo = { tool = "act", arguments.order = { "a.b" = "{@result.id}", rush = true } }`)
	undo := &driver.Call{Tool: tools.Tools["act"], Arguments: []byte("{}"), Undo: true, Result: []byte(`{"id":7}`)}
	if answer := d.Send(t.Context(), time.Now().Add(maxWait), undo); answer.Kind != driver.Done {
		t.Error(answer.Reason)
	}
}

func TestNoMCPCallSpendsItsTimeOnAListing(t *testing.T) {
	t.Parallel()
	var listings, effects atomic.Int32
	listed := make(chan struct{})
	config := serveStateless(t, schemaWithHeader, func() error { effects.Add(1); return nil }, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("Mcp-Method") == "tools/list" {
			listings.Add(1)
			<-listed
		}
		server.ServeHTTP(w, r)
	})
	send := sender(t, config)
	send("a", driver.Retry, "not sent")
	close(listed)
	send("a", driver.Done, "ok")
	send("b", driver.Done, "ok")
	if listings.Load() != 1 || effects.Load() != 2 {
		t.Errorf("there were %d listings and %d effects", listings.Load(), effects.Load())
	}
}

func TestAnMCPServerThatListsNothingIsCalledAndAskedAgainOnceItMissesAHeader(t *testing.T) {
	t.Parallel()
	var lists atomic.Bool
	send := sender(t, serveStateless(t, schemaWithHeader, succeed, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("Mcp-Method") == "tools/list" && !lists.Load() {
			http.Error(w, "no", http.StatusForbidden)
			return
		}
		server.ServeHTTP(w, r)
	}))
	send("a", driver.Retry, "not sent")
	send("a", driver.Retry, "not sent")
	send("a", driver.NoAnswer, "-32020")
	lists.Store(true)
	send("a", driver.Done, "ok")
}

func TestAnUnknownTypeOfMCPResultLeavesACallInDoubt(t *testing.T) {
	t.Parallel()
	config := serveStateless(t, map[string]any{"type": "object"}, succeed, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		recorded := httptest.NewRecorder()
		server.ServeHTTP(recorded, r)
		maps.Copy(w.Header(), recorded.Header())
		body := recorded.Body.String()
		if r.Header.Get("Mcp-Method") == "tools/call" {
			body = strings.Replace(body, `"resultType":"complete"`, `"resultType":"task"`, 1)
		}
		fmt.Fprint(w, body)
	})
	for _, sign := range []string{"", `request.done.contains = "ok"`, `request.refused.contains = "ok"`} {
		sender(t, config+sign)("a", driver.NoAnswer, `unknown type "task"`)
	}
	sender(t, config+`tier = "read"`)("a", driver.Failed, `unknown type "task"`)
}
