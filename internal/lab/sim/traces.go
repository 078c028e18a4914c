package sim

import (
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/txn/overlap"
)

// The seeds from FirstSeedWithTraces, for 10^12, have a board that still shows an undone swap, and whose reads may raise.
const FirstSeedWithTraces = 5_000_000_000_000

// tracesPlan is empty in other seeds.
type tracesPlan struct {
	Shown  float64 // the share of undone swaps that their workflow's later scans show
	Raises float64 // the share of scans that raise
}

func (p *plan) drawTraces(seed uint64) {
	if seed < FirstSeedWithTraces || seed >= FirstSeedWithTraces+1e12 || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x7ace5)
	p.Traces = tracesPlan{Shown: pick(d, 0.2, 1), Raises: pick(d, 0, 0.1)}
	p.Tools = append(p.Tools, "scan", "swap")
}

// configure declares what the board does: only its scans show an undone swap, and it makes each swap anew.
func (p tracesPlan) configure(c *catalog.Catalog) {
	c.Tools["swap"].UndoLeavesTrace, c.Tools["swap"].NeverReturnsUndone = p.Shown > 0, true
}

// leaveTrace takes a call that has just been undone.
func (w *world) leaveTrace(c *call) {
	if c.tool.name == "swap" && w.chance(w.plan.Traces.Shown) {
		flow := w.attemptOf(c).flow
		flow.traces = append(flow.traces, c.resource())
	}
}

// disturbScan has a scan raise, or show a trace. No serial order gives such an answer, so the promises notice a run that ends on one.
func (w *world) disturbScan(c *call, answer driver.Answer) driver.Answer {
	switch {
	case c.tool.name != "scan" || w.plan.Traces.Shown == 0:
	case w.chance(w.plan.Traces.Raises):
		return driver.Answer{Kind: driver.Failed, Raised: true, Reason: "there is no such cell"}
	case answer.Kind == driver.Done && overlap.Any(w.attemptOf(c).flow.traces, []string{c.resource()}):
		w.count("service: showed the trace of an undo")
		answer.Value = []byte(`"cancelled"`)
	}
	return answer
}

// cannotGoOn reports whether a workflow has been ended for a trace or a failed read, which only such a seed can bring about.
func (p *promises) cannotGoOn(t *attempt, reason *api.Error) bool {
	_, cause, found := strings.Cut(reason.GetMessage(), "cannot go on, because its ")
	if !found {
		return false
	}
	if plan := p.world.plan; plan.Traces.Shown == 0 && !(plan.Deciding.Misfits && strings.HasPrefix(cause, "read "+findStock)) {
		p.world.fail("%s.%d is stopped for nothing: %v", t.flow.id, t.number, reason)
	}
	p.world.count("workflow: could not go on from its " + strings.Fields(cause)[0])
	return !reason.Retryable
}
