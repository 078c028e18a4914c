package leaderclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"sluice/api"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

// Replicas asks every replica how it is. One that is silent for a second or two counts as unreachable.
func (l *Link) Replicas(ctx context.Context) (replicas []*api.Replica) {
	var asking sync.WaitGroup
	for _, id := range slices.Sorted(maps.Keys(l.cfg.Replicas)) {
		r := &api.Replica{Id: id, Address: l.cfg.Locate(id)}
		replicas = append(replicas, r)
		asking.Go(func() { l.describe(ctx, r) })
	}
	asking.Wait()
	return replicas
}

func (l *Link) describe(ctx context.Context, r *api.Replica) {
	conn, status, err := l.dial(ctx, r.Id, link.Watch)
	if err != nil {
		r.State, r.Reason = api.Replica_UNREACHABLE, strings.ToValidUTF8(err.Error(), "?")
		if errors.Is(err, link.ErrWrongCluster) {
			r.State = api.Replica_WRONG_CLUSTER
		}
		return
	}
	conn.Close()
	r.Term, r.Applied, r.Level = status.Term, status.Applied, status.Level
	h := status.Health
	r.Health = &api.ReplicaHealth{
		Sick: h.Slow(), Gateways: h.Gateways, PingUs: h.Delay.Microseconds(), WriteUs: h.Write.Microseconds(), ApplyUs: h.Task.Microseconds(),
		BusyUs: status.Busy.Microseconds(), LagUs: status.Lag.Microseconds(),
	}
	if status.Yields > 0 {
		r.Health.Handovers, r.Health.SinceHandoverMs = status.Yields, status.SinceYield.Milliseconds()
	}
	_, cluster, _ := l.leaders.find()
	switch {
	case cluster != 0 && status.Cluster != 0 && status.Cluster != cluster:
		r.State, r.Reason = api.Replica_WRONG_CLUSTER, "its disk is from another founding, restore or recovery of a cluster with this name"
	case l.leaders.isRewound(status):
		r.State, r.Reason = api.Replica_WRONG_CLUSTER, wire.RewoundReason
	case status.Leading:
		r.State = api.Replica_LEADER
	case status.CaughtUp:
		r.State = api.Replica_FOLLOWER
	case status.Waiting != "":
		r.State, r.Reason = api.Replica_BEHIND, "it waits "+status.Waiting
	case status.Leader == 0:
		r.State, r.Reason = api.Replica_BEHIND, "it has no leader"
	default:
		r.State, r.Reason = api.Replica_BEHIND, "it is catching up"
	}
}
