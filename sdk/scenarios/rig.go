// Package scenarios tests the SDKs from outside, against a cluster of real processes.
// README.md has the protocol by which one set of scenarios drives every SDK.
package scenarios

import (
	"context"
	_ "embed"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/testbuild"
)

// maxWait bounds every wait, generously enough for a busy machine.
const maxWait = 2 * time.Minute

//go:embed sluice.toml
var shopConfig string

// Rig is three replicas and two gateways. It stops when its test ends.
type Rig struct {
	*cluster.Cluster
	Group *cluster.Group
	Admin *cluster.Admin

	binary string
	// Set by RequireTokens.
	SignallerToken string // after RequireTokens, for the ids delivery/*
	operatorToken  string
	gatewayFlags   []string
}

// Build compiles a command of this module, and returns its path.
func Build(t testing.TB, pkg string) string {
	t.Helper()
	return testbuild.Command(t, pkg)
}

// Start starts a cluster of the sluice binary, with config as the text of its sluice.toml.
func Start(t testing.TB, binary, config string) *Rig {
	t.Helper()
	return start(t, binary, config, 0)
}

func start(t testing.TB, binary, config string, localGateways int) *Rig {
	t.Helper()
	return startWith(t, binary, config, cluster.Options{LocalGateways: localGateways})
}

func startWith(t testing.TB, binary, config string, options cluster.Options) *Rig {
	t.Helper()
	dir := t.TempDir()
	file := filepath.Join(dir, "sluice.toml")
	must(t, os.WriteFile(file, []byte(config), 0o644))
	group, ctx, err := cluster.NewGroup(context.Background(), binary, dir)
	must(t, err)
	t.Cleanup(func() {
		if death := context.Cause(ctx); death != nil {
			t.Error(death)
		}
		group.Close()
	})
	r := &Rig{Group: group, binary: binary}
	options.Dir, options.Config, options.Gateways = dir, file, 2
	options.Dev = true
	r.Cluster, err = cluster.Start(ctx, group, options)
	must(t, err)
	r.Admin, err = cluster.DialAdmin(r.GatewayAddrs(), nil)
	must(t, err)
	t.Cleanup(r.Admin.Close)
	return r
}

// StartShop starts a [Shop], and a cluster that has its tools, and any more, and gives workers this lease.
func StartShop(t testing.TB, binary string, lease time.Duration, more ...string) (*Rig, *Shop) {
	t.Helper()
	shop := newShop(t)
	return Start(t, binary, shop.config(lease)+strings.Join(more, "")), shop
}

func (s *Shop) config(lease time.Duration) string {
	return strings.NewReplacer("$URL", s.URL, "$LEASE", lease.String()).Replace(shopConfig)
}

// GatewayList returns the gateways' addresses with commas between them.
func (r *Rig) GatewayList() string { return strings.Join(r.GatewayAddrs(), ",") }

// Restart kills a gateway, starts it again, and waits until it serves.
func (r *Rig) Restart(t testing.TB, gateway *cluster.Process) {
	t.Helper()
	gateway.Kill()
	must(t, gateway.Start(r.gatewayFlags...))
	must(t, cluster.AwaitHTTP(t.Context(), "http://"+gateway.Addr+"/ready"))
}

// Drain waits until no attempt is open, and all effects and compensations have been delivered.
func (r *Rig) Drain(t testing.TB) {
	t.Helper()
	owed := func(s *api.ServiceStatus) bool { return s.Owed+s.InFlight > 0 }
	Await(t, "the outbox to empty", func() bool {
		status, err := r.Admin.Status(r.asOperator(t.Context()))
		if status.GetParked() > 0 {
			parked, _ := r.Admin.Parked(r.asOperator(t.Context()))
			t.Fatalf("effects are parked: %v", parked)
		}
		return err == nil && status.Open == 0 && !slices.ContainsFunc(status.Services, owed)
	})
}

// Await polls until done is true, and fails the test if that takes minutes.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(maxWait); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
