package drivers_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/internal/gateway/driver"
)

func TestOneMCPCallsFailureCostsNoOtherCallItsAnswer(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(http.ResponseWriter){
		"403": func(w http.ResponseWriter) { w.WriteHeader(http.StatusForbidden) },
		"413": func(w http.ResponseWriter) { w.WriteHeader(http.StatusRequestEntityTooLarge) },
		"a cut body": func(w http.ResponseWriter) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, `{"jsonrpc":`)
		},
		"a bad event": func(w http.ResponseWriter) {
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(w, "data: {\n\n")
		},
	} {
		server := newMCPServer(newTally())
		handler := mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, nil)
		arrived, failed := make(chan struct{}), make(chan struct{})
		web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if bytes.Contains(body, []byte("unlucky")) {
				fail(w)
				return
			}
			if bytes.Contains(body, []byte("neighbour")) {
				close(arrived)
				<-failed
			}
			handler.ServeHTTP(w, r)
		}))
		t.Cleanup(web.Close)
		tools, d := open(t, strings.ReplaceAll(mcpConfig, "ADDRESS", web.Listener.Addr().String()))
		send := func(name string) driver.Answer {
			return d.Send(t.Context(), time.Now().Add(maxWait), &driver.Call{Tool: tools.Tools["act"], Arguments: fmt.Appendf(nil, `{"name":%q}`, name)})
		}
		neighbour := make(chan driver.Answer)
		go func() { neighbour <- send("neighbour") }()
		<-arrived
		send("unlucky")
		close(failed)
		if answer := <-neighbour; answer.Kind != driver.Done {
			t.Errorf("after %s: got %+v", name, answer)
		}
	}
}
