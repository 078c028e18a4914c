package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"sluice/api"
)

// A form repeats a member's name for each element below it, so 64 KiB of arguments become gigabytes.
// The test kills and restarts a node that passes 2 GiB, as the Compose file and the Helm chart would.
func TestHostileArgumentsOfAFormDoNotExhaustEveryGateway(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 32<<20)); err != nil {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer service.Close()
	r := newHostileRig(t)
	r.found()
	r.apply("[services.pay]\nurl = '" + service.URL + "'\ndone = '2xx'\ndedupe = 'key'\nkey_lifetime = '24h'\n" +
		"[tools.invoice]\nservice = 'pay'\nresources = []\nmay_refuse = true\nschema.additionalProperties = true\nrequest = { path = '/invoices', encoding = 'form' }\n")
	arguments := `{"metadata":{"` + strings.Repeat("%", 32_000) + `":[` + strings.Repeat("1,", 16_000) + `1]}}`
	c := api.NewSluiceClient(r.rpc(0, r.all))
	_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: "w", Attempt: 1})
	r.must(err)
	if _, err = c.Call(t.Context(), &api.CallRequest{Workflow: "w", Attempt: 1, Tool: "invoice", ArgumentsJson: arguments}); err != nil {
		if strings.Contains(err.Error(), "no tool named") {
			t.Fatal(err)
		}
		t.Log("the call is refused, which is right:", err)
		return
	}
	done, err := c.Commit(t.Context(), &api.CommitRequest{Workflow: "w", Attempt: 1, Calls: new(uint32(1))})
	t.Log(len(arguments), "bytes of arguments:", done.GetOutcome().GetState(), err)
	for start := time.Now(); time.Since(start) < 90*time.Second; time.Sleep(20 * time.Millisecond) {
		for i, node := range r.nodes {
			if used := r.megabytes(i); used > 2048 {
				t.Errorf("after %v node %d has %d MB, and is killed and started again", time.Since(start).Round(time.Second), i+1, used)
				node.Kill()
				r.must(node.Start())
			}
		}
	}
}
