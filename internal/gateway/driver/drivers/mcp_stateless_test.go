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
	var listings atomic.Int32
	send := sender(t, serveStateless(t, schemaWithHeader, func() error { return nil }, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("Mcp-Method") == "tools/list" && listings.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		server.ServeHTTP(w, r)
	}))
	send("a", driver.Retry, "not sent")
	send("a", driver.Done, "ok")
	send("b", driver.Done, "ok")
	if listings.Load() != 2 {
		t.Errorf("the tools were listed %d times", listings.Load())
	}
}

func TestAnMCPServerThatCannotListItsToolsIsStillCalled(t *testing.T) {
	t.Parallel()
	var mended atomic.Bool
	failLists := func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("Mcp-Method") == "tools/list" && !mended.Load() {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		server.ServeHTTP(w, r)
	}
	plain := sender(t, serveStateless(t, map[string]any{"type": "object"}, func() error { return nil }, failLists))
	withHeader := sender(t, serveStateless(t, schemaWithHeader, func() error { return nil }, failLists))
	for range 3 {
		plain("a", driver.Retry, "not sent")
		withHeader("a", driver.Retry, "not sent")
	}
	plain("a", driver.Done, "ok")
	withHeader("a", driver.NoAnswer, "-32020") // a tool could have passed that code on, after its effect
	mended.Store(true)
	withHeader("b", driver.Done, "ok")
}
