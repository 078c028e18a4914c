package sim

import (
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// FirstSeedWithChains starts a range of 1e12 seeds in which the stock chains, and most workflows overwrite one of its rows.
// Half are a crowd, in which the database may refuse. The rest draw all other features, as a mixed seed does.
const FirstSeedWithChains = 57 * FirstSeedWithHomes

func (p *plan) drawChains(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithChains/FirstSeedWithHomes {
		return
	}
	if d := diceOf(seed ^ 0xc4a1); d.chance(0.5) {
		p.drawCrowd(seed - FirstSeedWithChains + FirstSeedWithACrowd)
		p.Deciding.Headroom, p.Steps = pick[int64](d, 3, 8, 1e9), pick(d, 1, 3)
	} else {
		p.drawMix(seed - FirstSeedWithChains + FirstMixedSeed)
	}
	p.Chains = p.Deciding.InLane() && !p.SellOut && !p.Holds.Crowded
	p.Crowd = p.Crowd || p.Chains && len(p.Approval.Guarded) == 0 // as in a crowd, since each commit would spoil every yes
}

// fence is what the present run's commit says. Every eighth attempt stands for a worker that knows no fence.
func (t *attempt) fence() api.Fence {
	switch {
	case t.run.leftFence:
		return api.Fence_FENCE_LEFT
	case t.run.unfenced != nil:
		return api.Fence_FENCE_KEPT
	case t.world.plan.Chains && t.number%8 != 0:
		return api.Fence_FENCE_OFFERED
	}
	return api.Fence_FENCE_UNSPECIFIED
}

// mayMoveInTheFence has the worker leave its gateway about then, since a fenced run is too short for the faults to meet it.
func (t *attempt) mayMoveInTheFence() {
	if w := t.world; w.now < w.plan.Storm && w.chance(0.05) {
		w.after(t.process, w.upTo(4*w.plan.Latency), t.move)
	}
}

func (t *attempt) leaveFence() response {
	t.world.count("chain: a run left the fence")
	t.run.leftFence = true
	return t.commit("")
}

// mustLeaveFence follows a turn of calls. A fickle workflow ignores their failures, so that only its gateway keeps the fence.
func (t *attempt) mustLeaveFence(turn []*made) bool {
	return t.run.unfenced != nil && !t.flow.fickle && slices.ContainsFunc(turn, func(m *made) bool { return m.answer.Kind == api.Answer_FAILED })
}

// checkFence takes each answer. A fenced run reaches no service, and any other reads only what has been committed.
func (p *promises) checkFence(r *run, m *made) {
	w := p.world
	if !w.plan.Chains || r.last != nil && r.last.sloppy {
		return
	}
	if r.unfenced != nil && len(m.answer.Waits) > 0 {
		w.fail("%v is fenced, and its call %s %s has reached a service", r, m.tool.name, m.arguments)
	}
	earlier := r.calls[:slices.Index(r.calls, m)]
	wrote := func(e *made) bool { return e.tool.root == "stock" && e.tool.use != reads && e.tool.use != checks }
	if m.tool.name != "get" || m.answer.Kind != api.Answer_OK || slices.ContainsFunc(earlier, wrote) {
		return
	}
	gives := func(stock [leaves]record) bool {
		value, _ := m.tool.do(&state{stock: stock, rounds: w.actual.rounds}, m.call)
		return value == m.answer.ValueJson
	}
	switch {
	case slices.ContainsFunc(w.db.history, gives) || slices.ContainsFunc(r.attempt.deposedStocks(), gives):
	case r.unfenced != nil:
		w.count("chain: a fenced run read a value that the database had not")
	default:
		w.fail("%v is not fenced, and reads %s in %s, which no commit has written", r, m.answer.ValueJson, m.arguments)
	}
}

// checkFencedEnd takes the outcome of an attempt whose last run was fenced.
func (p *promises) checkFencedEnd(r *run, outcome *api.Outcome) {
	switch {
	case r.unfenced == nil:
	case r.attempt.flow.committed == r:
		p.world.count("chain: a fenced run committed")
	case outcome.Declined:
		p.world.count("chain: a fenced run declined")
	case outcome.Error.GetCode() == api.Error_REFUSED_AT_COMMIT:
		p.world.fail("%v is fenced, and is told of a refusal that may follow from a pending value", r)
	}
}

func (s *peerLink) serveLetter(q *wire.Query) {
	w := s.leaderClient.world
	s.replica.mailbox.Serve(q, func(reply *wire.Reply) {
		if len(reply.Bases) > 0 {
			w.count("chain: a value came through the mailbox")
		} else if q.GetLetter().WithinUs > 0 {
			w.count("chain: a ticket was lost")
		}
		s.reply(reply)
	}, func(d time.Duration, f func()) { w.after(s.replica.process, d, f) })
}
