package sim

import (
	"context"
	"strconv"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A **misfit** is a call that fails because of what a database holds: an add whose sum its column cannot take, or a search
// that finds too much. A workflow catches the failure, and has then learned something that must be true at its commit.

const (
	badSum       = "the column cannot take that sum"
	mostSearched = 2 // rows
)

func (p *plan) drawMisfits(uint64) { p.Deciding.Misfits = p.Deciding.InLane() }

func isBadSum(n int64) bool { return n%5 == 0 }

// Vet implements driver.Decider.
func (c caller) Vet(_ context.Context, _ time.Time, step *driver.Step) driver.Answer {
	before, _ := strconv.ParseInt(string(step.Before), 10, 64)
	if c.world.plan.Deciding.Misfits && step.Op.GetKind() == wire.Op_ADD && isBadSum(before+step.Op.Delta) {
		return driver.Answer{Kind: driver.Refused, Reason: badSum}
	}
	return driver.Answer{Kind: driver.Done}
}

// boundSearch leaves the rows out of an answer that has too many. It spares the calm, in which every workflow must be able to end.
func (w *world) boundSearch(s *state, c *call, answer driver.Answer) driver.Answer {
	if w.plan.Deciding.Misfits && w.stormy() && c.tool.name == scanStock && len(c.keyRange.find(s)) > mostSearched {
		answer.Value = []byte("null")
	}
	return answer
}

func (m *made) foundTooMuch() bool {
	return m.tool.name == findStock && m.answer.Error.GetCode() == api.Error_TOO_LARGE
}

// failsAlone reports whether a failed call of a run fails too if that runs alone. before is the state at the run's start, and now that at the call.
func (m *made) failsAlone(before, now *state) bool {
	switch {
	case strings.Contains(m.answer.Error.GetMessage(), badSum):
		after := *now
		_, ok := m.tool.do(&after, m.call)
		return ok && isBadSum(after.stock[m.leaf()].n)
	case m.foundTooMuch():
		listed := m.stockSearch()
		listed.Limit = leaves // a gateway lists more than it is asked for
		return len(listed.find(before)) > mostSearched
	}
	return true
}
