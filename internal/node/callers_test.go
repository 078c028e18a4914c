package node_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice/internal/node"
	"sluice/internal/transport/auth"
)

// tokenFile is edited as an operator would.
type tokenFile struct {
	t    *testing.T
	path string
}

func newTokenFile(t *testing.T) tokenFile {
	return tokenFile{t, filepath.Join(t.TempDir(), "tokens.toml")}
}

func (f tokenFile) addWorker(name string) (token string) {
	token, err := auth.AddToken(f.path, auth.Caller{Name: name, Role: auth.Worker, Tools: []string{"*"}, MaxOpen: 9, MaxStreams: 9})
	must(f.t, err)
	return token
}

func (f tokenFile) replace(old, with string) {
	text, err := os.ReadFile(f.path)
	must(f.t, err)
	if !strings.Contains(string(text), old) {
		f.t.Fatalf("%s lacks %s", text, old)
	}
	must(f.t, os.WriteFile(f.path, []byte(strings.ReplaceAll(string(text), old, with)), 0o600))
}

// with returns the cluster as a token's holder sees it. It has no gateway yet, and its next one has the file.
func (c *cluster) with(f tokenFile, token string) *cluster {
	view := *c
	var err error
	view.config.Tokens, err = auth.LoadTokens(f.path)
	must(c.t, err)
	view.gateways, view.token = nil, token
	return &view
}

func (c *cluster) wantGatewayRefused(words string) {
	c.t.Helper()
	config := c.config
	config.Listener = c.listen()
	ctx, cancel := context.WithTimeout(c.t.Context(), maxWait)
	defer cancel()
	if err := node.RunGateway(ctx, config); !strings.Contains(fmt.Sprint(err), words) {
		c.t.Fatalf("the gateway ended with %v, want %s", err, words)
	}
}

func TestAClusterWithTokensAdmitsNoGatewayWithout(t *testing.T) {
	t.Parallel()
	c, file := start(t), newTokenFile(t)
	stream := c.line()
	stream.ask(heartbeat(0))
	c.status()
	c.with(file, file.addWorker("agents")).addGateway()

	c.await("the open gateway serves nobody", func() bool { return c.curl("ListApprovals", "{}").status == http.StatusServiceUnavailable })
	if response, err := stream.attempt(heartbeat(0)); err == nil {
		t.Errorf("a stream without a token is still told %v", response)
	}
	c.wantGatewayRefused("start it with --tokens")
}

func TestAnIDCommitsOnceThroughTokensBeingTurnedOnAndRenamed(t *testing.T) {
	t.Parallel()
	c, file := start(t), newTokenFile(t)
	c.once("order/17", "mail", "{'key':'17'}")
	c.drain()
	heir, later := file.addWorker("agents"), file.addWorker("billing")
	serve := func(token string) *cluster {
		view := c.with(file, token)
		view.addGateway()
		return view
	}

	c.with(file, heir).wantGatewayRefused(`add owner = ""`)
	file.replace("'agents'", "'agents'\nowner = ''")
	serve(heir).curl("Begin", "{'workflow':'order/17','attempt':2}").has("outcome.state", "COMMITTED")
	serve(later).once("invoice/1", "note", "{'key':'1'}")

	file.replace("'billing'", "'accounts'")
	c.with(file, later).wantGatewayRefused(`give it owner = "billing"`)
	file.replace("'accounts'", "'accounts'\nowner = 'billing'")
	serve(later).curl("Begin", "{'workflow':'invoice/1','attempt':2}").has("outcome.state", "COMMITTED")
	serve(heir).curl("GetOutcome", "{'workflow':'billing:invoice/1'}").has("state", "UNKNOWN")
	serve(heir).curl("Begin", "{'workflow':'billing:18','attempt':1}").fails(http.StatusBadRequest, "INVALID", "another token's name")

	file.addWorker("agents") // to replace the heir's, with its owner forgotten
	c.with(file, heir).wantGatewayRefused(`give it owner = ""`)
}
