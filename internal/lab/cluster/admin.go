package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"sluice/api"
	"sluice/internal/transport/codec"
)

// Admin asks a cluster questions through whichever of its gateways answers. The
// cluster may be on other machines. It is safe for concurrent use.
type Admin struct {
	gateways []*grpc.ClientConn
	answered atomic.Int64 // the index of the gateway that did last
}

// DialAdmin does not wait for a connection. It is plain text if secure is nil.
func DialAdmin(gateways []string, secure *tls.Config, options ...grpc.DialOption) (*Admin, error) {
	redial := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond}
	a := &Admin{}
	for _, addr := range gateways {
		conn, err := codec.Dial(addr, secure, "", append(options,
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 5 * time.Second}))...)
		if err != nil {
			a.Close()
			return nil, err
		}
		a.gateways = append(a.gateways, conn)
	}
	return a, nil
}

// Close ends the connections.
func (a *Admin) Close() {
	for _, conn := range a.gateways {
		conn.Close()
	}
}

// Each returns one Admin per gateway, for questions that must not wait for a silent one.
// They share a's connections.
func (a *Admin) Each() []*Admin {
	each := make([]*Admin, len(a.gateways))
	for i := range each {
		each[i] = &Admin{gateways: a.gateways[i : i+1]}
	}
	return each
}

// Status returns the cluster's counters.
func (a *Admin) Status(ctx context.Context) (*api.Status, error) {
	return ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.Status, error) {
		return api.NewAdminClient(conn).GetStatus(ctx, &api.GetStatusRequest{})
	})
}

// Replicas returns what each replica says of itself, by group: first the orderer's, and then each home's.
func (a *Admin) Replicas(ctx context.Context) ([][]*api.Replica, error) {
	status, err := ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.Status, error) {
		return api.NewAdminClient(conn).GetStatus(ctx, &api.GetStatusRequest{Members: true})
	})
	groups := [][]*api.Replica{status.GetReplicas()}
	for _, home := range status.GetHomes() {
		groups = append(groups, home.Replicas)
	}
	return groups, err
}

// Leases lists the workers' live leases.
func (a *Admin) Leases(ctx context.Context) ([]*api.Lease, error) {
	response, err := ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.ListLeasesResponse, error) {
		return api.NewAdminClient(conn).ListLeases(ctx, &api.ListLeasesRequest{})
	})
	return response.GetLeases(), err
}

// AddHome adds a home whose replicas are running.
func (a *Admin) AddHome(ctx context.Context, home *api.AddHomeRequest) error {
	_, err := ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.AddHomeResponse, error) {
		return api.NewAdminClient(conn).AddHome(ctx, home)
	})
	return err
}

// Upgrade switches on the rules of the release that the gateways run, and returns their level.
func (a *Admin) Upgrade(ctx context.Context) (uint32, error) {
	response, err := ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.UpgradeResponse, error) {
		return api.NewAdminClient(conn).Upgrade(ctx, &api.UpgradeRequest{})
	})
	return response.GetLevel(), err
}

// Configure replaces the text that the cluster was founded with.
func (a *Admin) Configure(ctx context.Context, text []byte) error {
	_, err := ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.Configuration, error) {
		return api.NewAdminClient(conn).Configure(ctx, &api.ConfigureRequest{Text: string(text)})
	})
	return err
}

// Homes lists the added homes.
func (a *Admin) Homes(ctx context.Context) ([]*api.Home, error) {
	status, err := ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.Status, error) {
		return api.NewAdminClient(conn).GetStatus(ctx, &api.GetStatusRequest{Members: true})
	})
	return status.GetHomes(), err
}

// Outcome says what became of a workflow id.
func (a *Admin) Outcome(ctx context.Context, workflow string) (*api.Outcome, error) {
	return ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.Outcome, error) {
		return api.NewSluiceClient(conn).GetOutcome(ctx, &api.GetOutcomeRequest{Workflow: workflow})
	})
}

// AbortAttempt aborts the one attempt of an id that the log has open. Unlike `sluice abort`, it leaves the id free.
func (a *Admin) AbortAttempt(ctx context.Context, workflow string) error {
	conn := a.gateways[len(a.gateways)-1]
	list, err := api.NewAdminClient(conn).ListWorkflows(ctx, &api.ListWorkflowsRequest{Workflow: workflow}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	if len(list.Workflows) != 1 {
		return fmt.Errorf("%s has %d open attempts", workflow, len(list.Workflows))
	}
	request := &api.AbortRequest{Workflow: workflow, Attempt: list.Workflows[0].Attempt, Reason: "aborted by an operator"}
	_, err = api.NewSluiceClient(conn).Abort(ctx, request)
	return err
}

// Parked lists every effect that waits for an operator.
func (a *Admin) Parked(ctx context.Context) ([]*api.Parked, error) {
	var all []*api.Parked
	for after := uint64(0); ; after = all[len(all)-1].Effect {
		page, err := ask(ctx, a, func(ctx context.Context, conn *grpc.ClientConn) (*api.ListParkedResponse, error) {
			return api.NewAdminClient(conn).ListParked(ctx, &api.ListParkedRequest{After: after})
		})
		if err != nil || len(page.Parked) == 0 {
			return all, err
		}
		all = append(all, page.Parked...)
	}
}

// ask puts a question to each gateway in turn, until one answers.
func ask[T any](ctx context.Context, a *Admin, question func(context.Context, *grpc.ClientConn) (*T, error)) (*T, error) {
	const patience = 2 * time.Second
	err := errors.New("there is none")
	first := int(a.answered.Load())
	for n := range a.gateways {
		i := (first + n) % len(a.gateways)
		attempt, cancel := context.WithTimeout(ctx, patience)
		var answer *T
		answer, err = question(attempt, a.gateways[i])
		cancel()
		if err == nil {
			a.answered.Store(int64(i))
			return answer, nil
		}
	}
	return nil, fmt.Errorf("no gateway answered: %w", err)
}
