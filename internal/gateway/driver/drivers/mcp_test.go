package drivers_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/client"
	"sluice/internal/gateway/driver"
)

type named struct {
	Name string `json:"name"`
	Row  any    `json:"row,omitempty"`
}

func newMCPServer(effects *tally) *mcp.Server {
	server := mcp.NewServer(&mcp.Implementation{Name: "upstream"}, nil)
	mcp.AddTool(server, &mcp.Tool{Name: "act"}, func(_ context.Context, _ *mcp.CallToolRequest, in named) (*mcp.CallToolResult, any, error) {
		text := `{"id": 9007199254740993}`
		misbehave(in.Name)
		switch {
		case strings.HasPrefix(in.Name, "unknown"):
			return nil, nil, errors.New(in.Name)
		case in.Name == "crash":
			os.Exit(1)
		case in.Name == "environment":
			text = os.Getenv("SLUICE_TEST_SECRET") + "," + os.Getenv("GIVEN")
		}
		effects.mu.Lock()
		defer effects.mu.Unlock()
		effects.counts[in.Name]++
		return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: text}}}, nil, nil
	})
	return server
}

// serveMCP returns an address, and a function that makes the server forget its sessions.
func serveMCP(t *testing.T, effects *tally, stateless bool) (address string, restart func()) {
	var handler atomic.Pointer[mcp.StreamableHTTPHandler]
	restart = func() {
		server := newMCPServer(effects)
		handler.Store(mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, &mcp.StreamableHTTPOptions{Stateless: stateless}))
	}
	restart()
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != secret {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		handler.Load().ServeHTTP(w, r)
	}))
	t.Cleanup(web.Close)
	return web.Listener.Addr().String(), restart
}

const mcpConfig = `
	[services.s]
	driver = "mcp"
	url = "http://ADDRESS"
	headers.Authorization = "${SLUICE_TEST_SECRET}"
	timeout = "1m"
	refused.contains = "unknown"
	[tools.act]
	service = "s"
`

func TestMCPConforms(t *testing.T) {
	t.Parallel()
	conform(t, func(t *testing.T) subject {
		effects := newTally()
		address, _ := serveMCP(t, effects, true)
		return subject{server: address, config: mcpConfig, mark: `"method":"tools/call"`, count: effects.count, greets: true, throttle: answer429}
	})
}

// sender returns a function that calls act, and checks the answer's kind and a part of its text.
func sender(t *testing.T, config string) func(name string, kind driver.Kind, text string) {
	tools, d := open(t, config)
	return func(name string, kind driver.Kind, text string) {
		t.Helper()
		answer := d.Send(t.Context(), time.Now().Add(maxWait), &driver.Call{Tool: tools.Tools["act"], Arguments: fmt.Appendf(nil, `{"name":%q}`, name)})
		if answer.Kind != kind || !strings.Contains(answer.Reason+string(answer.Value), text) {
			t.Errorf("%s: got kind %d with %q and %s", name, answer.Kind, answer.Reason, answer.Value)
		}
	}
}

func TestAnMCPSessionThatIsForgottenIsOpenedAgain(t *testing.T) {
	t.Parallel()
	address, restart := serveMCP(t, newTally(), false)
	send := sender(t, strings.ReplaceAll(mcpConfig, "ADDRESS", address))
	send("a", driver.Done, `{"id":9007199254740993}`)
	restart()
	send("a", driver.Retry, "404")
	send("a", driver.Done, "")
}

// stdioConfig runs this test binary as a server: see TestMain.
func stdioConfig(tool string) string {
	return fmt.Sprintf("[services.s]\ndriver = 'mcp'\ntimeout = '1m'\ncommand = [%q]\nenv = { GIVEN = 'given' }\n[tools.act]\nservice = 's'\n%s", os.Args[0], tool)
}

func TestAnMCPServerOnStdio(t *testing.T) {
	t.Parallel()
	send := sender(t, stdioConfig(""))
	send("environment", driver.Done, `",given"`)
	send("unknown", driver.NoAnswer, "reported an error") // it may have got halfway
	send("crash", driver.NoAnswer, "no answer")
	send("a", driver.Done, "")
	sender(t, stdioConfig("tier = 'read'"))("unknown", driver.Failed, "reported an error") // it may have crashed
	sender(t, stdioConfig("tier = 'read'\nrequest.refused = 'error'"))("unknown", driver.Refused, "reported an error")
	sender(t, stdioConfig("tier = 'read'\nrequest.refused.contains = 'unknown'"))("unknown", driver.Refused, "reported an error")
	sender(t, stdioConfig("request.tool = 'absent'"))("a", driver.NoAnswer, "absent") // its code can also follow an effect
	sender(t, stdioConfig("request = { tool = 'absent', refused.contains = 'unknown tool' }"))("a", driver.Refused, "absent")
}

func TestAReversibleMCPToolIsUndone(t *testing.T) {
	t.Parallel()
	effects := newTally()
	address, _ := serveMCP(t, effects, true)
	c := startCluster(t, strings.ReplaceAll(mcpConfig, "ADDRESS", address)+
		"tier = 'reversible'\nundo_leaves_trace = false\nundo = { tool = 'act', arguments.name = 'undo {@result.id}' }")
	if err := c.run([]call{{"act", client.Args{"name": "a"}}}, func() error { return errSecondThoughts }); err != errSecondThoughts {
		t.Fatal(err)
	}
	c.Drain(t)
	if effects.count("a") != 1 || effects.count("undo 9007199254740993") != 1 {
		t.Error(effects.counts)
	}
}

func TestCheckFindsWhereAServiceDisagrees(t *testing.T) {
	t.Parallel()
	wantMistakes(t, stdioConfig(""))
	wantMistakes(t, stdioConfig("request.tool = 'absent'"), `tools.act.request: the server has no tool "absent"`)
	wantMistakes(t, `[services]
		a = { url = "http://127.0.0.1:1" }
		b = { driver = "mcp", command = ["no-such-command"] }
		c = { driver = "smtp", url = "smtp://127.0.0.1:1" }
		d = { driver = "postgres", url = "postgres://u:${SLUICE_TEST_SECRET}@127.0.0.1:1" }
		e = { driver = "postgres", url = "postgres://u:${SLUICE_TEST_SECRET}@host:port" }`,
		"services.a: cannot connect", "services.b: cannot connect: its command is not", "services.c: no answer: connection refused",
		"services.d: no answer: connection refused", "services.e.url: is not a valid")
}
