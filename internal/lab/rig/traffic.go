package rig

import (
	"math"
	"math/rand/v2"

	"sluice/internal/transport/wire"
)

// Shape says what the workflows are like.
type Shape struct {
	Scale  int    // times Tidewater's keys
	Homes  int    // that are in use
	Opaque bool   // no tool uses records
	Holds  bool   // each booking has a hold that expires
	Prefix string // starts the name of each service and collection, which keeps them apart from a real workload's
}

// Network takes commands and queries to a group: 0 for the orderer, and otherwise that home.
// A handler, which may be nil, only plans what comes next.
type Network interface {
	Log(group int, gateway uint64, command *wire.Command, handle func(*wire.Reply))
	Ask(group int, q *wire.Query, handle func(*wire.Reply))
}

// Traffic plays gateways, workers and relays, a millisecond at a time. One goroutine at a time may use it.
type Traffic struct {
	Shape
	Now int // in milliseconds

	// The caller keeps these as the orderer last gave them.
	ClockUs              int64
	ConfigurationVersion uint64
	Leases               []uint64

	network Network
	world   *World
	rand    *rand.Rand
	due     map[int][]func() // by millisecond
}

// NewTraffic returns traffic with no workflow yet.
func NewTraffic(network Network, world *World, seed uint64) *Traffic {
	return &Traffic{Shape: world.Shape, network: network, world: world, rand: rand.New(rand.NewPCG(seed, 2)), due: map[int][]func(){}}
}

// RunDue does what was planned for the present millisecond.
func (r *Traffic) RunDue() {
	for _, event := range r.due[r.Now] {
		event()
	}
	delete(r.due, r.Now)
}

func (r *Traffic) after(ms int, event func()) {
	r.due[r.Now+ms] = append(r.due[r.Now+ms], event)
}

func (r *Traffic) think() int { return 100 + r.rand.IntN(1400) }

func (r *Traffic) latency() int { return int(50 * math.Pow(40, r.rand.Float64())) }

// Deliver has a job take effect now, and reports that after a service's latency.
func (r *Traffic) Deliver(gateway uint64, job *wire.Job) { r.deliver(gateway, job, func() {}) }

func (r *Traffic) deliver(gateway uint64, job *wire.Job, then func()) {
	e := job.Effects[0]
	report := &wire.Report{Effect: e.Id, Leadership: new(e.Leadership), Grant: job.Grant, Result: r.world.deliver(job), Home: job.Home}
	r.after(r.latency(), func() {
		r.network.Log(int(report.Home), gateway, &wire.Command{Body: &wire.Command_Report{Report: report}}, nil)
		then()
	})
}
