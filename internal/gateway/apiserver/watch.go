package apiserver

import (
	"cmp"
	"context"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/gateway/history"
	"sluice/internal/gateway/telemetry"
	"sluice/internal/transport/wire"
)

const (
	// leaderTimeout is how long a status with members waits for a leader, if its caller has no deadline.
	leaderTimeout = 3 * time.Second

	defaultWindowMs            = 60_000
	defaultHottest, maxHottest = 10, 1000
)

// Watch is where a gateway learns what it shows to operators, besides the log.
type Watch struct {
	Recorder *telemetry.Recorder
	Replicas func(context.Context) []*api.Replica
	Homes    Homes
	History  *history.Keeper
	// CertificateExpiry returns when this node's certificate ends, in Unix seconds, or 0 if it has none.
	CertificateExpiry func() int64
	// ShortOfDisk names a group that will soon lose its majority to full disks, or returns "". It does not block.
	ShortOfDisk func() string
}

// statusWithMembers answers without a leader too, which is when the replicas' own words matter most.
func (a admin) statusWithMembers(ctx context.Context, r *api.GetStatusRequest) *api.Status {
	maxWait := leaderTimeout
	if deadline, ok := ctx.Deadline(); ok {
		maxWait = time.Until(deadline) * 3 / 4
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	var replicas []*api.Replica
	var asking sync.WaitGroup
	asking.Go(func() { replicas = a.Replicas(ctx) })
	var homes []*api.Home
	asking.Go(func() { homes = a.Homes.Describe(ctx) })
	reply, _ := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_Status{Status: r}})
	status := cmp.Or(reply.GetStatus(), &api.Status{})
	asking.Wait()
	status.Replicas, status.Homes, status.Prepared = replicas, homes, a.gateway.Prepared()
	status.ShortOfDisk = a.groupShortOfDisk()
	return status
}

func (a admin) GetActivity(ctx context.Context, r *api.GetActivityRequest) (*api.Activity, error) {
	r.Limit = min(cmp.Or(r.Limit, defaultHottest), maxHottest)
	reply, err := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_WaitedFor{WaitedFor: r}})
	if err != nil {
		return nil, asError(err)
	}
	window := time.Duration(cmp.Or(r.WindowMs, defaultWindowMs)) * time.Millisecond
	return a.Recorder.Summarize(window, reply.WaitedFor, int(r.Limit)), nil
}

func (a admin) GetTimeline(_ context.Context, r *api.GetTimelineRequest) (*api.Timeline, error) {
	return a.Recorder.Timeline(r.Workflow), nil
}
