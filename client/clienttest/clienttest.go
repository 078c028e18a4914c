package clienttest

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/node/throwaway"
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
	// Approver answers the workflows that wait for a yes.
	Approver *client.Approver

	admin   api.AdminClient
	cluster *throwaway.Cluster
}

// Start starts a cluster with the services and tools in config, which is the text
// of a sluice.toml. It fails the test if it cannot.
//
// real names the services, tools and collections that may really be called. HTTP and PostgreSQL servers on loopback need no naming.
// Any other call that has no [Fake] is refused, and fails the test.
func Start(t testing.TB, config string, real ...string) *Sluice {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	cluster, err := throwaway.Start(ctx, "config", []byte(config), throwaway.Real{Names: real, Refused: func(err error) { t.Errorf("clienttest: %v", err) }})
	check(t, err)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxWait)
		defer cancel()
		check(t, errors.Join(cluster.RefuseOwed(ctx), cluster.Close()))
	})

	s := &Sluice{Gateway: cluster.Gateway, cluster: cluster}
	s.Client, err = client.Dial(ctx, client.Config{Gateways: []string{s.Gateway}, Name: "clienttest"})
	check(t, err)
	t.Cleanup(s.Client.Close)
	s.Approver, err = client.NewApprover(client.Config{Gateways: []string{s.Gateway}})
	check(t, err)
	t.Cleanup(func() { s.Approver.Close() })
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

// Skip lets time pass for delays, time-outs of stages, pauses between tries and schedules.
// It settles at each moment at which one of them is due. No clock of this machine changes.
func (s *Sluice) Skip(t testing.TB, d time.Duration) {
	t.Helper()
	check(t, s.cluster.Skip(t.Context(), d, maxWait))
}

// Settle waits until every submitted workflow that can run has run, and every effect is delivered or parked.
func (s *Sluice) Settle(t testing.TB) {
	t.Helper()
	s.Skip(t, 0)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("clienttest: %v", err)
	}
}
