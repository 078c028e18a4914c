package main

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// A gRPC call is admitted when its headers arrive, and its message may follow at any time.
func TestHostileARemovedTokenCannotFinishACallThatItHadOpened(t *testing.T) {
	if knownbug.Open(t, "removed-token") {
		return
	}
	r := newHostileRig(t)
	others := r.read(r.tokens)
	leaver := r.run("token", r.tokens, "leaver", "operator")
	r.found()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	conn := r.rpc(0, leaver)
	admin := api.NewAdminClient(conn)
	before, err := admin.GetConfiguration(ctx, &api.GetConfigurationRequest{})
	r.must(err)
	held, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/sluice.v1.Admin/Configure")
	r.must(err)
	_, err = admin.GetStatus(ctx, &api.GetStatusRequest{}) // so the headers have arrived
	r.must(err)

	r.must(os.WriteFile(r.tokens, []byte(others), 0o644))
	r.awaitLogged("a token was removed or narrowed, so its connections are closed", 1)
	if _, err := admin.GetStatus(ctx, &api.GetStatusRequest{}); err == nil {
		t.Fatal("the token still works")
	}
	wait, _ := time.ParseDuration(os.Getenv("SLUICE_TEST_HOLD")) // any wait will do
	time.Sleep(time.Second + wait)

	var after api.Configuration
	if err = held.SendMsg(&api.ConfigureRequest{Text: before.Text + "\n# changed after the removal\n", Replaces: before.Version}); err == nil {
		_ = held.CloseSend()
		err = held.RecvMsg(&after)
	}
	if strings.Contains(r.run("config", "--gateway", r.gateways[1]), "changed after the removal") {
		t.Errorf("a removed token has changed the configuration (its error is %v):\n%s", err, r.run("config", "history", "--gateway", r.gateways[1]))
	}
}
