package drivers_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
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
	if knownbug.Open(t, "mcp-header-not-sent") {
		return
	}
	send := sender(t, serveStateless(t, schemaWithHeader, func() error { return nil }, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		server.ServeHTTP(w, r)
	}))
	send("a", driver.Done, "ok")
}
