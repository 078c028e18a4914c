package node_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/replica"
	"sluice/internal/transport/auth"
)

func TestANewCallerThatNamesItsClusterIsServedByNoOther(t *testing.T) {
	c := prepare(t)
	c.config.Cluster, c.config.Dev = "staging", false
	c.launch(replica.Config{Found: true, Cluster: "staging"}, vfs.NewMem())
	c.status()
	for _, method := range []string{"Abort", "Call", "Commit"} { // the id may have committed in the cluster that is meant
		if r := c.curl(method, "{'workflow':'elsewhere','attempt':1}"); strings.Contains(r.Raw, "ABORTED") {
			t.Errorf("%s that names no cluster gets %s", method, r.Raw)
		}
	}
	for name, served := range map[string]bool{"staging": true, "prod": false, "": false} {
		request, err := http.NewRequest(http.MethodPost, "http://"+c.gateways[0]+"/v1/Begin", strings.NewReader(`{"workflow":"w","attempt":1}`))
		must(t, err)
		request.Header.Set("Sluice-Cluster", name)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		response.Body.Close()
		if (response.StatusCode == http.StatusOK) != served {
			t.Errorf("an HTTP caller of %s gets %s", name, response.Status)
		}

		t.Setenv("SLUICE_CLUSTER", name)
		patience := 2 * time.Second
		if served || name == "" {
			patience = maxWait
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		worker, err := client.Dial(ctx, client.Config{Gateways: c.gateways})
		if cancel(); err == nil {
			worker.Close()
		}
		if (err == nil) != served {
			t.Errorf("a worker of %s gets %v", name, err)
		}
		if name == "" {
			wantError(t, err, "set SLUICE_CLUSTER")
		}
	}
}

func TestATokenServesOnlyTheClusterThatItNames(t *testing.T) {
	t.Parallel()
	file, tokens := newTokenFile(t), map[string]string{}
	for _, name := range []string{"staging", "prod", ""} {
		var err error
		tokens[name], err = auth.AddToken(file.path, auth.Caller{Name: "agent", Role: auth.Worker, Tools: []string{"*"}, MaxOpen: 9, MaxStreams: 9, Cluster: name})
		must(t, err)
	}
	c := prepare(t).with(file, "")
	c.config.Cluster, c.config.Dev = "staging", false
	c.launch(replica.Config{Found: true, Cluster: "staging"}, vfs.NewMem())
	for name, token := range tokens {
		c.token = token
		begun := c.curl("Begin", "{'workflow':'w','attempt':1}")
		worker, err := client.Dial(t.Context(), client.Config{Gateways: c.gateways, Token: token})
		if err == nil {
			worker.Close()
		}
		if served := name == "staging"; begun.Get("outcome").Exists() != served || (err == nil) != served {
			t.Errorf("a token for %q gets %s over HTTP, and %v as a worker", name, begun.Raw, err)
		}
	}
}
