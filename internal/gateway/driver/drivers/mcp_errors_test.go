package drivers_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"

	"sluice/internal/gateway/driver"
)

// The library uses some of these codes for its own errors.
func TestNoMCPErrorCodeIsTakenForALostConnection(t *testing.T) {
	t.Parallel()
	for code := int64(-32006); code <= -32001; code++ {
		config := serveStateless(t, schemaWithHeader, func() error { return &jsonrpc.Error{Code: code, Message: "sold out"} }, passOn)
		send := sender(t, config+fmt.Sprint("request.refused.body.code = ", code))
		send("a", driver.Refused, "sold out")
	}
}

func TestAnMCPServerOnStdioIsNotRestartedForAnErrorCode(t *testing.T) {
	t.Parallel()
	const server = `n=2; while read -r line; do id=${line#*'"id":'}; head='{"jsonrpc":"2.0","id":'${id%%,*}; case $line in
		*'"initialize"'*) echo "$head"',"result":{"protocolVersion":"2025-06-18","capabilities":{},"serverInfo":{"name":"s","version":"1"}}}';;
		*tools/call*) n=$((n+1)); echo "$head"',"error":{"code":-3200'$n',"message":"sold out"}}';;
		*'"id":'*) echo "$head"',"error":{"code":-32601,"message":"unknown"}}';;
	esac; done`
	script := filepath.Join(t.TempDir(), "server.sh")
	if err := os.WriteFile(script, []byte(server), 0o600); err != nil {
		t.Fatal(err)
	}
	send := sender(t, fmt.Sprintf(`services.s = { driver = "mcp", command = ["sh", %q], refused.contains = "sold out" }
		tools.act.service = "s"`, script))
	for _, code := range strings.Fields("-32003 -32004 -32005") {
		send("a", driver.Refused, code)
	}
}

func TestAnMCPServers429SlowsIt(t *testing.T) {
	t.Parallel()
	tools, d := open(t, serveStateless(t, schemaWithHeader, succeed, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("Mcp-Method") != "tools/call" {
			server.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Retry-After", "7")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	answer := d.Send(t.Context(), time.Now().Add(maxWait), &driver.Call{Tool: tools.Tools["act"], Arguments: []byte(`{"name":"a"}`)})
	if answer.Kind != driver.Retry || !answer.Throttled || answer.RetryAfter != 7*time.Second {
		t.Errorf("got %+v", answer)
	}
}
