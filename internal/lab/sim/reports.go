package sim

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// FirstSeedWithReports starts the 10^12 seeds in which some workflows are snapshots, and some tools make each call one.
// No other program writes there, so a snapshot must show a state that the log has committed by the time that it is answered.
const FirstSeedWithReports = 31_000_000_000_000

// reportsPlan is empty in other seeds.
type reportsPlan struct {
	Snapshots float64  // the share of workflows
	Isolated  []string // the tools with isolation = "snapshot"
	// Unless Think is 0, each workflow is a report that reads all the stock and thinks for that long, and each rival is an order.
	Think time.Duration
}

func (p *plan) drawReports(seed uint64) {
	if seed/1e12 != FirstSeedWithReports/1e12 || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x5aa9)
	switch own := seed % 1e12; d.rand.IntN(4) {
	case 0:
		p.drawFailovers(FirstSeedWithFailovers + own)
	case 1:
		p.drawTwoDatabases(FirstSeedWithTwoDatabases + own)
	case 2:
		p.drawPromises(FirstSeedWithPromises + own)
	}
	p.Deciding.OtherEvery, p.Ledger.Outsider = 0, false
	p.drawSnapshots(d)
}

func (p *plan) drawSnapshots(d dice) {
	p.Reports = reportsPlan{Snapshots: pick(d, 0.2, 0.5), Isolated: some(d, 0.5, []string{"total", "scan"})}
	p.Tools = append(p.Tools, "total", "restock", "put", "scan", "bump")
}

func (p reportsPlan) configure(c *catalog.Catalog) {
	for _, name := range p.Isolated {
		c.Tools[name].Isolation = catalog.Snapshot
	}
}

func (w *world) drawReportOrOrder(flow *workflow) *workflow {
	flow.steps = []step{{tool: toolNamed("restock"), path: w.rand.IntN(w.plan.Keys), n: 1}}
	if !flow.rival {
		flow.steps = []step{
			{tool: toolNamed("total"), path: len(paths) - 1, n: 1},
			{number: 1, tool: toolNamed("mail"), path: w.rand.IntN(leaves), think: w.plan.Reports.Think, derived: true},
		}
	}
	return flow
}

// timeReports counts the moments at which a report is to come or is open, those at which an order waits for one, and those at which one waits for a rest.
func (w *world) timeReports() {
	if !w.stormStarted || w.awaited == 0 {
		return
	}
	w.count("reports: a moment")
	isReport := func(id string) bool {
		return slices.ContainsFunc(w.workflows, func(flow *workflow) bool { return !flow.rival && flow.id == id })
	}
	waitsForReport := func(open *api.Workflow) bool {
		return !isReport(open.Workflow) && slices.ContainsFunc(open.Waits, func(wait *api.Wait) bool { return isReport(wait.Holder) })
	}
	if slices.ContainsFunc(w.audit.open(), waitsForReport) {
		w.count("reports: a moment at which an order waited")
	}
	rests := func(open *api.Workflow) bool {
		return slices.ContainsFunc(open.Waits, func(wait *api.Wait) bool { return strings.HasPrefix(wait.Resource, "(the rest of ") })
	}
	if slices.ContainsFunc(w.audit.open(), rests) {
		w.count("reports: a moment at which one waited for a rest")
	}
}

// drawSnapshot may turn a workflow into a snapshot, and reports whether it did.
func (w *world) drawSnapshot(flow *workflow) bool {
	if flow.rival || !w.chance(w.plan.Reports.Snapshots) {
		return false
	}
	flow.snapshot, flow.scope, flow.fickle, flow.sloppy, flow.branches = true, nil, false, false, 1
	reads := pick(w.dice, []string{"get", "check", "total"}, []string{"get", "total"}, []string{"get", "total", "scan", "balance"})
	if w.plan.Deciding.Searched {
		reads = append(reads, findStock)
	}
	for i := range flow.steps {
		s := &flow.steps[i]
		if s.tool, s.path = toolNamed(pick(w.dice, reads...)), w.rand.IntN(w.plan.Keys); s.tool.wide {
			s.path = w.rand.IntN(len(paths))
		}
	}
	return true
}

// sealOfSnapshot returns the latest commit request of an attempt, if that is a snapshot. Those have no result to name their request by.
func (w *world) sealOfSnapshot(attempt uint32) (number int, found bool) {
	if w.plan.Reports.Snapshots == 0 {
		return 0, false
	}
	for i, request := range slices.Backward(w.sealed) {
		if t := request.run.attempt; t.number == attempt {
			return i, t.flow.snapshot
		}
	}
	return 0, false
}

// snapshotTaken is committed for a snapshot.
func (p *promises) snapshotTaken(seal int) {
	w := p.world
	r := w.sealed[seal].run
	if r.attempt.flow.committed != nil {
		return // said again
	}
	w.count("snapshot: taken")
	r.attempt.flow.committed = r
	p.placeOthers(seal)
	if w.plan.Deciding.OtherEvery > 0 {
		w.count("snapshot: taken beside another program")
	}
	explains := func(s state) bool {
		entries, ok := p.place(r, s, r.attempt.outsideBefore)
		return ok && p.explains(r, p.outside.add(s, entries, 1), func(*call) bool { return true })
	}
	if !slices.ContainsFunc(p.visibleTo(r.attempt), explains) {
		w.fail("%v is a snapshot of no state that has been committed since it began", r)
	}
}

// visibleTo returns the states that an attempt's snapshot may show: those after each commit since it began, and after each of the other program's transactions.
func (p *promises) visibleTo(t *attempt) []state {
	states := slices.Clone(p.serial[t.commitsBefore:])
	for commits := t.commitsBefore; commits < len(p.serial); commits++ {
		states = append(states, p.overwritten[commits]...)
	}
	latest := p.serial[len(p.serial)-1]
	for _, later := range p.world.db.unplaced {
		if later.other != nil {
			later.other(&latest)
			states = append(states, latest)
		}
	}
	return states
}

// checkSnapshotCall takes each answer that a worker gets.
func (p *promises) checkSnapshotCall(t *attempt, m *made) {
	if t.flow.snapshot || p.declared(m.call).Isolation != catalog.Snapshot || m.answer.Kind == api.Answer_FAILED {
		return
	}
	p.world.count("snapshot: a call was one by itself")
	gives := func(s state) bool {
		value, ok := m.tool.do(&s, m.call)
		return ok == m.stands() && (!ok || value == m.answer.ValueJson)
	}
	if !slices.ContainsFunc(p.visibleTo(t), gives) {
		p.world.fail("%v is told %s by the snapshot %s %s, which no state gives that has been committed since it began",
			t.run, m.answer.ValueJson, m.tool.name, m.arguments)
	}
}

// view is a copy of a database.
type view struct {
	driver.Unsupported
	database caller
	state    state
	lanes    map[string]driver.Progress
	server   string
}

// OpenView implements driver.Viewer.
func (c caller) OpenView(ctx context.Context, deadline time.Time) (driver.View, driver.Answer) {
	return c.openView(ctx, deadline, func(v *view) {
		v.lanes[c.lane.name], v.lanes[c.other().lane.name] = driver.Progress{Number: c.lane.applied}, driver.Progress{Number: c.lane.vote}
	})
}

// OpenView implements driver.Viewer.
func (c replicatedCaller) OpenView(ctx context.Context, deadline time.Time) (driver.View, driver.Answer) {
	return c.openView(ctx, deadline, func(v *view) {
		v.server = c.Server()
		for name, row := range c.world.primary.lanes {
			v.lanes[name] = row.Progress
		}
	})
}

func (c caller) openView(ctx context.Context, deadline time.Time, complete func(*view)) (driver.View, driver.Answer) {
	v := &view{database: c, lanes: map[string]driver.Progress{}}
	return v, c.request(ctx, deadline, false, func() driver.Answer {
		v.state = c.world.actual
		complete(v)
		return driver.Answer{Kind: driver.Done, Server: v.server}
	})
}

// Lanes implements driver.View.
func (v *view) Lanes() map[string]driver.Progress { return v.lanes }

// Close implements driver.View.
func (*view) Close() {}

// Load implements driver.Driver.
func (v *view) Load(ctx context.Context, deadline time.Time, _ *catalog.Records, key string) driver.Answer {
	return v.give(ctx, deadline, v.state.stock[(&call{Path: key}).leaf()].answer(driver.Done, key))
}

// Send implements driver.Driver.
func (v *view) Send(ctx context.Context, deadline time.Time, sent *driver.Call) driver.Answer {
	c := &call{tool: toolNamed(sent.Tool.Name)}
	must(json.Unmarshal(sent.Arguments, c))
	if value, ok := c.tool.do(&v.state, c); ok {
		return v.give(ctx, deadline, driver.Answer{Kind: driver.Done, Value: []byte(value)})
	}
	return v.give(ctx, deadline, driver.Answer{Kind: driver.Refused, Reason: "the service says no"})
}

func (v *view) give(ctx context.Context, deadline time.Time, answer driver.Answer) driver.Answer {
	w := v.database.world
	if heard := v.database.request(ctx, deadline, false, func() driver.Answer { return answer }); heard.Kind != answer.Kind {
		w.count("snapshot: a view missed a read")
		return driver.Answer{Kind: driver.Failed, Reason: "the view's session is lost"}
	}
	w.count("snapshot: a view answered a read")
	return answer
}
