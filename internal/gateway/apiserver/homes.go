package apiserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sluice/api"
)

// Homes is the added homes, as an operator sees and changes them, and as admission control times them.
type Homes interface {
	// Describe asks each home how it is, and does not wait long for a silent one.
	Describe(ctx context.Context) []*api.Home
	// Add adds a home, or notes its new addresses.
	Add(ctx context.Context, number uint32, replicas map[uint64]string) error
	// Delay is how long the slowest home has lately taken over a probe. It does not block.
	Delay() time.Duration
}

func (a admin) AddHome(ctx context.Context, r *api.AddHomeRequest) (*api.AddHomeResponse, error) {
	const maxReplicas = 9
	replicas := map[uint64]string{}
	for _, replica := range r.Replicas {
		name, address, _ := strings.Cut(replica, "=")
		id, idErr := strconv.ParseUint(name, 10, 64)
		if _, _, err := net.SplitHostPort(address); err == nil && idErr == nil && id != 0 {
			replicas[id] = address
		}
	}
	if r.Number == 0 || len(replicas) != len(r.Replicas) || len(replicas) == 0 || len(replicas) > maxReplicas {
		return nil, api.Errorf(api.Error_INVALID,
			"a home needs a number above 0, and 1 to %d replicas, each as ID=HOST:PORT with an id of its own", maxReplicas)
	}
	err := a.Homes.Add(ctx, r.Number, replicas)
	if err == nil {
		slog.Info("added a home", "home", r.Number, "replicas", replicas, "by", callerOf(ctx).Name)
	}
	return typed(&api.AddHomeResponse{}, err)
}

func collectHome(out chan<- prometheus.Metric, h *api.Home) {
	number := fmt.Sprint(h.Number)
	m := samples{out, prometheus.Labels{"home": number}}
	m.gauge("home_up", "Whether a home's leader answers this gateway.", oneIf(h.Answers))
	m.gauge("home_in_use", "Whether outcomes and effects are placed in it.", oneIf(h.InUse))
	m.gauge("home_trouble", "Whether it delivers nothing, for a reason that `sluice homes` shows.", oneIf(h.Trouble != ""))
	m.gauge("home_feed_backlog", "Chunks of its feed that it has not acknowledged.", h.FeedBacklog)
	if h.Answers {
		lag := prometheus.NewDesc("sluice_home_lag_seconds", "How far it is behind the orderer.", nil, m.labels)
		out <- prometheus.MustNewConstMetric(lag, prometheus.GaugeValue, float64(h.LagMs)/1000)
		m.gauge("home_owed", "Effects in its outbox.", h.Owed())
	}
	for _, r := range h.Replicas {
		m := samples{out, prometheus.Labels{"home": number, "replica": fmt.Sprint(r.Id)}}
		m.health("home_replica", r.Health)
		m.gauge("home_replica_caught_up", "Whether a home's replica leads, or votes and follows a leader.",
			oneIf(r.State == api.Replica_LEADER || r.State == api.Replica_FOLLOWER))
	}
}
