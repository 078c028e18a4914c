// Package view holds what a gateway last heard of its cluster: the log's clock, the status and the configuration.
//
// Package gateway writes it with each heartbeat, and attempts read it without waiting. All of it may be out of date,
// and stands still while the gateway is cut off. So it only spares work, and the log decides.
package view

import (
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// ConfigureEvery is how often a gateway looks whether it has heard of a new version of the configuration.
const ConfigureEvery = 20 * time.Millisecond

// View is safe for concurrent use. The zero View has heard nothing.
type View struct {
	clockUs     atomic.Int64
	askedAt     atomic.Pointer[time.Time]
	status      atomic.Pointer[api.Status]
	closedLanes atomic.Pointer[[]string]
	version     atomic.Uint64
	catalog     atomic.Pointer[catalog.Catalog]
}

// Hear takes the leader's reply to a heartbeat.
func (v *View) Hear(reply *wire.Reply) {
	v.clockUs.Store(reply.ClockUs)
	v.version.Store(reply.ConfigurationVersion) // whoever sees a new level must see the version that came before it
	v.status.Store(reply.Status)
	v.closedLanes.Store(new(reply.ClosedLanes))
}

// Answered notes that the leader has answered a heartbeat that was sent at a time.
func (v *View) Answered(sent time.Time) { v.askedAt.Store(&sent) }

// Use puts a version of the configuration into use.
func (v *View) Use(tools *catalog.Catalog) { v.catalog.Store(tools) }

// ClockUs is the log's clock.
func (v *View) ClockUs() int64 { return v.clockUs.Load() }

// AskedAt is when the request was sent whose reply had ClockUs. Answered must have been called.
func (v *View) AskedAt() time.Time { return *v.askedAt.Load() }

// Status is the cluster's.
func (v *View) Status() *api.Status { return v.status.Load() }

// AtLevel reports whether a protocol level was in force.
func (v *View) AtLevel(level uint32) bool { return v.Status().GetLevel() >= level }

// ClosedLanes names the databases whose lanes take no new work.
func (v *View) ClosedLanes() []string {
	if closed := v.closedLanes.Load(); closed != nil {
		return *closed
	}
	return nil
}

// LatestVersion is that of the cluster's configuration, which the gateway may not have loaded yet.
func (v *View) LatestVersion() uint64 { return v.version.Load() }

// Catalog is the version of the configuration that is in use.
func (v *View) Catalog() *catalog.Catalog { return v.catalog.Load() }

// Backlogged refuses an effect for a service that is too far behind, or turns its effects away. txn checks again at the seal.
func (v *View) Backlogged(service *catalog.Service) *api.Error {
	for _, s := range v.Status().GetServices() {
		if s.Name == service.Name && s.RefusesCommits {
			return wire.ShutOut(s.Name)
		}
		if s.Name == service.Name && s.Owed >= uint64(service.MaxBacklog) {
			return api.Errorf(api.Error_OVERLOADED, "service %s has a backlog of %d effects", s.Name, s.Owed)
		}
	}
	return nil
}
