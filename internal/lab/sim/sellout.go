package sim

import (
	"fmt"
	"slices"
)

// A sell-out has far more workflows than other seeds. Nearly all are told yes by one record or account, and then find
// that it has run out, so their models think again. One at a time, those repairs would outlast settleWithin.
const (
	firstSellOut     = 150 // seed, and then one in
	sellOutEvery     = 200
	sellOutWorkflows = 120
	sellOutUnits     = 10
	sellOutThink     = 5000 * ms
)

// drawSellOut keeps the seed's faults and its decider, and lifts the limits that would spread the workflows out.
func (p *plan) drawSellOut(seed uint64) {
	if seed%sellOutEvery != firstSellOut || slices.Contains(p.Tools, "restock") {
		return
	}
	p.SellOut = true
	p.Tools = []string{"reserve", "restock"}
	if seed/sellOutEvery%3 == 2 {
		p.Tools = []string{"charge", "credit"}
	}
	p.Workflows, p.Keys, p.Rivals, p.Storm = sellOutWorkflows, 1, 0, 1000*ms
	p.Claims, p.MaxOpen, p.Idle = "lazy", 1000, 30000*ms
	p.RecordMemory = 2 * settleWithin // a record that is forgotten lets its whole queue go
	p.Lagging, p.Approval = false, approvalPlan{}
	for name, s := range p.Services {
		s.Concurrency, s.MaxBacklog = 1000, 1000
		p.Services[name] = s
	}
}

func (w *world) stockSellOut() {
	if w.plan.SellOut {
		w.count("workload: a sell-out by " + w.plan.Tools[0])
		w.actual.stock[0].set(sellOutUnits, true)
		w.actual.funds[0] = sellOutUnits
	}
}

// drawCustomer returns a workflow that takes some units and has its model act on the answer, or one that gives some back.
func (w *world) drawCustomer() *workflow {
	flow := &workflow{id: fmt.Sprint("w", len(w.workflows)), worker: w.rand.IntN(w.plan.Workers), branches: 1}
	take, giveBack := toolNamed(w.plan.Tools[0]), toolNamed(w.plan.Tools[1])
	if w.chance(0.1) {
		flow.steps = []step{{tool: giveBack, n: 1 + w.rand.Int64N(3), think: w.upTo(2 * sellOutThink)}}
		return flow
	}
	flow.steps = []step{
		{tool: take, n: 1 + w.rand.Int64N(3), vital: w.chance(0.2)},
		{number: 1, tool: toolNamed("price"), think: sellOutThink, derived: true},
	}
	flow.quitting = w.chance(0.1)
	return flow
}
