package drivers_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
)

// The official Python server forgets its sessions when it restarts, and after 30 idle minutes. Its 404 has a JSON-RPC error with an id.
func TestAnMCPSessionThatThePythonServerHasForgottenIsOpenedAgain(t *testing.T) {
	if knownbug.Open(t, "mcp-session-never-reopened") {
		return
	}
	t.Parallel()
	server := newMCPServer(newTally())
	handler := mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, nil)
	var last, forgotten atomic.Value
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session := r.Header.Get("Mcp-Session-Id")
		if session == forgotten.Load() {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, `{"jsonrpc":"2.0","id":"server-error","error":{"code":-32600,"message":"Session not found"}}`)
			return
		}
		last.Store(session)
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(web.Close)
	send := sender(t, strings.ReplaceAll(mcpConfig, "ADDRESS", web.Listener.Addr().String()))
	send("a", driver.Done, "")
	forgotten.Store(last.Load())
	send("a", driver.Retry, "404")
	for range 3 {
		send("a", driver.Done, "")
	}
}
