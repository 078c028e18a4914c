package apiserver

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"sluice/api"
)

// metrics serves the gateway's own counters, and the cluster's as they are at each scrape.
func (s *server) metrics() http.Handler {
	registry := s.Recorder.Metrics
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "sluice_gateway_open_attempts", Help: "Attempts that are open on this gateway."},
			func() float64 { return float64(s.open.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "sluice_gateway_admission_limit", Help: "The Begins that it admits a second while overloaded, or 0."},
			func() float64 { return float64(s.admitter.limit()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "sluice_gateway_certificate_expiry_seconds", Help: "When its certificate ends, in Unix time, or 0."},
			func() float64 { return float64(s.CertificateExpiry()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "sluice_gateway_dropped_details_total", Help: "Copies of runs and deliveries that were left out of the history."},
			func() float64 { return float64(s.History.Dropped()) }),
		clusterMetrics{admin{gateway: s.gateway, Watch: s.Watch}})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// clusterMetrics is the status, as a prometheus.Collector.
type clusterMetrics struct{ admin }

func (clusterMetrics) Describe(chan<- *prometheus.Desc) {}

func (c clusterMetrics) Collect(out chan<- prometheus.Metric) {
	s := c.statusWithMembers(context.Background(), &api.GetStatusRequest{Members: true})
	m := samples{out: out}
	for _, trip := range c.gateway.Relay.Trips() {
		samples{out, prometheus.Labels{"service": trip.Database}}.put(prometheus.GaugeValue, "gateway_database_trip_seconds",
			"The mean round trip of its latest loads from a database. A lane goes to the gateway for which that is much the shortest.", float64(trip.MeanUs)/1e6)
	}
	m.gauge("leader", "The leader's id, or 0 if this gateway reaches none.", s.Leader)
	var leaders uint64
	for _, r := range s.Replicas {
		leaders += oneIf(r.State == api.Replica_LEADER)
		m := samples{out, prometheus.Labels{"replica": fmt.Sprint(r.Id)}}
		m.gauge("replica_up", "Whether a replica answers this gateway.", oneIf(r.State != api.Replica_UNREACHABLE && r.State != api.Replica_WRONG_CLUSTER))
		m.gauge("replica_caught_up", "Whether it leads, or votes and follows a leader.", oneIf(r.State == api.Replica_LEADER || r.State == api.Replica_FOLLOWER))
		m.health("replica", r.Health)
	}
	for _, g := range slices.CompactFunc(s.Connected, func(a, b *api.Gateway) bool { return a.Name == b.Name }) { // one may just have restarted
		samples{out, prometheus.Labels{"gateway": g.Name}}.gauge("sick_gateway", "Whether a gateway is much slower than the others.", oneIf(g.Sick))
	}
	m.gauge("leaders", "Replicas that say that they lead. More than one, for long, is a split cluster.", leaders)
	for _, home := range s.Homes {
		collectHome(out, home)
	}
	var oldestMs int64
	for _, p := range s.Prepared {
		oldestMs = max(oldestMs, p.AgeMs)
	}
	m.gauge("prepared_age_seconds", "The age of the oldest prepared transaction that this gateway has failed to end, or 0.", uint64(oldestMs/1000))
	if s.Leader == 0 {
		return // a counter that fell to 0 would look like a restart
	}
	m.gauge("open_promises", "Workflows that use databases, and whose deciding calls have left.", s.OpenPromises)
	m.gauge("oldest_promise_seconds", "The time since the first of those calls, or 0. A prepared promise stops its server's vacuum.", uint64(s.OldestPromiseMs/1000))
	m.counter("commits_total", "Workflows that the cluster has committed.", s.Committed)
	m.counter("aborts_total", "Attempts that it has aborted.", s.Aborted)
	m.counter("repairs_total", "Seals that it has found stale.", s.Repairs)
	m.gauge("open_attempts", "Open attempts that the log knows of.", s.Open)
	m.gauge("waiting", "Seals and calls that wait for another attempt or a service.", s.Waiting)
	m.gauge("parked_effects", "Effects that wait for an operator.", s.Parked)
	m.gauge("pending_approvals", "Attempts that wait for a person's yes.", s.Approvals)
	m.gauge("submissions", "Workflows that were submitted by name, and have not ended.", s.Submissions)
	m.gauge("running_submissions", "Submitted workflows that are on a worker.", s.RunningSubmissions)
	m.gauge("parked_submissions", "Submitted workflows that wait for an operator.", s.ParkedSubmissions)
	m.gauge("unfit_submissions", "Parked workflows whose input no live worker can parse.", s.UnfitSubmissions)
	m.gauge("asleep_submissions", "Submitted workflows that wait on disk for their time.", s.AsleepSubmissions)
	m.gauge("shelf_bytes", "What the work that waits on disk counts towards its bound of 32 GiB.", s.ShelfBytes)
	m.gauge("early_signals", "Signals that are kept for ids which have not been submitted.", s.EarlySignals)
	m.counter("dropped_signals_total", "Early signals for which no stage came.", s.DroppedSignals)
	m.gauge("workers", "Workers with a lease.", uint64(s.Workers))
	m.gauge("gateways", "Gateways with a relay's lease.", uint64(s.Gateways))
	for _, n := range s.Names {
		m := samples{out, prometheus.Labels{"name": n.Name}}
		m.put(prometheus.GaugeValue, "oldest_due_submission_seconds", "How long a name's oldest due submission has waited for a worker, or 0.", float64(n.GetOldestDueMs())/1000)
		m.gauge("free_slots", "Those of the workers that offer a name. A worker's slots serve all its names.", n.FreeSlots)
	}
	for _, service := range s.Services {
		m := samples{out, prometheus.Labels{"service": service.Name}}
		m.gauge("outbox_owed", "Effects and compensations that a service is owed.", service.Owed)
		m.gauge("outbox_in_flight", "Requests to it that relays are working on.", service.InFlight)
		m.gauge("outbox_postponed", "Effects that have failed, and wait for their next attempt.", service.Postponed)
		if configured := c.gateway.Catalog().Services[service.Name]; configured != nil {
			m.gauge("outbox_limit", "Its max_backlog, at which new effects are refused.", uint64(configured.MaxBacklog))
		}
	}
}

type samples struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s samples) gauge(name, help string, n uint64)   { s.add(prometheus.GaugeValue, name, help, n) }
func (s samples) counter(name, help string, n uint64) { s.add(prometheus.CounterValue, name, help, n) }

func (s samples) health(of string, h *api.ReplicaHealth) {
	if h != nil {
		s.gauge(of+"_sick", "Whether it is much slower than another replica.", oneIf(h.Sick))
		s.counter(of+"_handovers_total", "How often it has given up the lead for that.", h.Handovers)
		s.put(prometheus.CounterValue, of+"_applying_seconds_total", "How long its one applying thread has worked. At a rate of 1 it is full.", float64(h.BusyUs)/1e6)
		s.put(prometheus.GaugeValue, of+"_applying_lag_seconds", "How long a committed entry lately waited for that thread.", float64(h.LagUs)/1e6)
	}
}

func (s samples) add(kind prometheus.ValueType, name, help string, n uint64) {
	s.put(kind, name, help, float64(n))
}

func (s samples) put(kind prometheus.ValueType, name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("sluice_"+name, help, nil, s.labels), kind, value)
}

func oneIf(yes bool) uint64 {
	if yes {
		return 1
	}
	return 0
}
