package clienttest

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/client"
	"sluice/internal/catalog"
	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/transport/codec"
)

// maxWait bounds every wait, generously enough for a busy machine.
const maxWait = time.Minute

// Sluice is a running cluster. It stops when its test ends.
type Sluice struct {
	// Client is a worker that is already connected.
	Client *client.Client
	// Gateway is the host:port that serves gRPC and HTTP/JSON, for more clients.
	Gateway string

	admin api.AdminClient
}

// Start starts a cluster with the services and tools in config, which is the text
// of a sluice.toml. It fails the test if it cannot.
func Start(t testing.TB, config string) *Sluice {
	t.Helper()
	tools, err := catalog.Parse("config", []byte(config))
	check(t, err)
	check(t, tools.CheckStated("config"))
	peers, workers := listen(t), listen(t)
	replicas := map[uint64]string{1: peers.Addr().String()}
	serve(t, func(ctx context.Context) error {
		return node.RunReplica(ctx, replica.Config{
			ID: 1, Peers: replicas, Listener: peers, Found: true,
			FS: vfs.NewMem(), Dir: "replica", Logger: slog.New(slog.DiscardHandler),
		})
	})
	serve(t, func(ctx context.Context) error {
		return node.RunGateway(ctx, node.GatewayConfig{Catalog: tools, Replicas: replicas, Listener: workers})
	})

	s := &Sluice{Gateway: workers.Addr().String()}
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	s.Client, err = client.Dial(ctx, client.Config{Gateways: []string{s.Gateway}, Name: "clienttest"})
	check(t, err)
	t.Cleanup(s.Client.Close)
	conn, err := codec.Dial(s.Gateway, nil, "")
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	s.admin = api.NewAdminClient(conn)
	return s
}

// Drain waits until every effect and compensation so far has reached its service,
// since [client.Run] returns before that. It fails the test if one is parked.
func (s *Sluice) Drain(t testing.TB) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	owed := func(service *api.ServiceStatus) bool { return service.Owed+service.InFlight > 0 }
	for ; ; time.Sleep(5 * time.Millisecond) {
		status, err := s.admin.GetStatus(ctx, &api.GetStatusRequest{})
		switch {
		case err != nil:
			t.Fatalf("clienttest: waiting for effects to be delivered: %v", err)
		case status.Parked > 0:
			parked, _ := s.admin.ListParked(ctx, &api.ListParkedRequest{})
			t.Fatalf("clienttest: %d effects are parked: %v", status.Parked, parked)
		case !slices.ContainsFunc(status.Services, owed):
			return
		}
	}
}

func listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	return listener
}

// serve runs a part of the cluster until the parts that were started after it have stopped.
func serve(t testing.TB, run func(context.Context) error) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			t.Errorf("clienttest: %v", err)
		}
	})
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("clienttest: %v", err)
	}
}
