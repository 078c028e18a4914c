package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sluice/api"
)

// Users are less tidy than the workflows of the other seeds. A model asks for several
// calls in one turn, which are made side by side, and a function puts a fresh request id in a call.

// FirstSeedWithParallelCalls starts a range of 10^12 seeds whose workflows do both.
const FirstSeedWithParallelCalls = 4 * FirstSeedWithHomes

type parallelPlan struct {
	Turn  int     // the most calls that are made side by side, or 0
	Fresh float64 // the share of steps whose arguments differ in each run
}

func (p *plan) drawParallel(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithParallelCalls/FirstSeedWithHomes || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x9a2a11e1)
	p.Parallel = parallelPlan{Turn: pick(d, 1, 2, 4, 7), Fresh: pick(d, 0, 0.2, 0.6)}
	if len(p.Approval.Guarded) > 0 {
		p.Parallel.Fresh = 0 // a yes is to the very arguments, so every repair would have to ask again
	}
	if d.chance(0.5) { // repairs of runs that have many reversible calls
		p.Steps, p.Tools = 7, append(p.Tools, "get", "restock")
		for _, t := range some(d, 0.6, tools) {
			if t.undo != nil {
				p.Tools = append(p.Tools, t.name)
			}
		}
	}
}

// trait draws the same number below 1 whenever it is asked about the same thing, and rolls no dice.
func (t *attempt) trait(name string, step int) float64 {
	return float64(xxhash.Sum64String(fmt.Sprint(t.world.result.Seed, t.flow.id, name, step))>>11) / (1 << 53)
}

// memo names the attempt and the step, and perhaps the run.
func (t *attempt) memo(s step) string {
	memo := fmt.Sprintf("%s.%d.%d", t.flow.id, t.number, s.number)
	if fresh := t.world.plan.Parallel.Fresh; fresh > 0 && t.trait("fresh", s.number) < fresh {
		return fmt.Sprintf("%s.%d", memo, t.run.number)
	}
	return memo
}

// turn returns the steps from the i-th on that are taken side by side. A function hangs or pauses only between turns.
func (t *attempt) turn(steps []step, i int) []step {
	end := i + 1
	if most := t.world.plan.Parallel.Turn; most > 1 {
		end = min(end+int(t.trait("turn", i)*float64(most)), len(steps))
	}
	for j := i + 1; j < end; j++ {
		if j == t.hangAt || t.flow.submitted != nil && j == t.flow.submitted.pauseAt {
			return steps[i:j]
		}
	}
	return steps[i:end]
}

// callSideBySide is call for a whole turn. It reports false if the attempt is over.
func (t *attempt) callSideBySide(turn []*made) (r response, answered bool) {
	w, first := t.world, len(t.run.calls)
	w.count("worker: made calls side by side")
	for i, m := range turn {
		m.answer = t.run.last.answer(m, first+i, w.catalog.Tools[m.tool.name])
	}
	t.run.calls = append(t.run.calls, turn...)
	for slices.ContainsFunc(turn, func(m *made) bool { return m.answer == nil }) {
		if r = t.exchange(nil); r.outcome == nil && r.err == nil {
			r = t.sendUnanswered(t.on)
		}
		if r.outcome != nil || r.err != nil {
			t.run.calls = t.run.calls[:first]
			return r, false
		}
	}
	for _, m := range turn {
		t.noteAnswer(m)
	}
	return response{}, true
}

// sendUnanswered waits until the run's calls have their answers, one of them has ended the attempt, or the worker has left s.
func (t *attempt) sendUnanswered(s *stream) (ended response) {
	w, waiter := t.world, t.world.current
	left, over := 0, false
	s.sendNotes()
	for i, m := range t.run.calls {
		if m.answer != nil {
			continue
		}
		left++
		request := &api.CallRequest{
			Workflow: t.flow.id, Attempt: t.number, Run: t.run.number, Index: uint32(i), Made: t.unseenBy(s),
			Tool: m.tool.name, ArgumentsJson: m.arguments,
		}
		s.serve(func(d *session) response { return d.call(request) }, func(r response) {
			if over {
				return
			}
			if left--; r.answer != nil {
				m.answer, m.seenOn = r.answer, s
				t.keepReceipt(r.answer)
			} else if ended.outcome == nil {
				ended = r
			}
			w.wake(waiter)
		})
	}
	_ = w.await(t.ctx, func() bool { return left == 0 || ended.outcome != nil || ended.err != nil || t.stream != s })
	over = true
	return ended
}

// awaitOtherCall implements gateway.Config.Await. A call closes such a channel just before it ends, or waits in its turn.
func (f *front) awaitOtherCall(done <-chan struct{}) {
	f.world.count("gateway: a call waited for another of its attempt")
	f.awaitingCalls++
	f.world.wakeAll(f.process)
	_ = f.world.await(context.Background(), func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	})
	f.awaitingCalls--
}

func (f *front) callEnded() {
	if f.awaitingCalls > 0 {
		f.world.wakeAll(f.process)
	}
}
