package main

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// The token is the one that docs/operations.md makes: --tools '*', and no offers.
func TestHostileOneRequestCannotBurdenEveryGatewayForGood(t *testing.T) {
	if knownbug.Open(t, "shared-limits") {
		return
	}
	r := newHostileRig(t)
	r.found()
	var declarations []*api.Declaration
	for i := range int64(20_000) { // the limit of 2 MiB allows ten times as many
		declarations = append(declarations, &api.Declaration{Kind: &api.Declaration_Collection{Collection: &api.CollectionDeclaration{Name: strconv.FormatInt(i, 36)}}})
	}
	l := r.line(0, r.all)
	l.send(hostileRegister(declarations...))
	t.Log("the request has", hostileRegister(declarations...).SizeVT(), "bytes")
	if response := l.next(5 * time.Minute); response.GetError() != nil {
		return
	}
	start := time.Now()
	r.nodes[2].Kill()
	r.must(r.nodes[2].Start())
	r.must(r.commitsWithin(2, 3*time.Minute))
	_, err := sluice(t.Context(), "config", "forget", "1", "--gateway", r.gateways[1])
	if used := r.megabytes(2); used > 600 {
		t.Errorf("another node, once restarted, takes %v to serve and has %d MB. `sluice config forget` says: %v", time.Since(start).Round(time.Second), used, err)
	}
}

// Nothing removes a name, and the 4,096 are shared by all tokens.
func TestHostileOneTokenCannotTakeEveryWorkflowName(t *testing.T) {
	if knownbug.Open(t, "shared-limits") {
		return
	}
	r := newHostileRig(t)
	other := r.run("token", r.tokens, "billing", "worker", "--tools", "invoice", "--offers", "invoice")
	r.found()
	offer := func(token string, names ...string) *api.Error {
		l := r.line(0, token)
		defer l.Close()
		lease := l.ask(&api.Request{Id: 1, Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Worker: "w"}}}).GetLease().GetId()
		return l.ask(&api.Request{Id: 2, Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: names}}}).GetError()
	}
	for page := range 4 {
		var names []string
		for i := range 1024 {
			names = append(names, fmt.Sprint("job-", page, "-", i))
		}
		_ = offer(r.offerer, names...)
	}
	if err := offer(other, "invoice"); err != nil {
		t.Errorf("another token cannot offer its one workflow: %v", err)
	}
}
