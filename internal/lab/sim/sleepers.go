package sim

import (
	"time"

	"sluice/internal/replica/core"
)

// FirstSeedWithSleepers starts 10^12 seeds whose submitted workflows sleep through checkpoints and faults, under a waker that dawdles.
const FirstSeedWithSleepers = 20 * FirstSeedWithHomes

// sleepersPlan is empty in most seeds.
type sleepersPlan struct {
	Delay  time.Duration // the longest
	Errand time.Duration // the most that an errand takes to read, and again to propose
	Lost   float64       // the share of Wakes that the log has no room for
}

func (p *plan) drawSleepers(seed uint64) {
	if d := diceOf(seed ^ 0x51ee9); seed/FirstSeedWithHomes == FirstSeedWithSleepers/FirstSeedWithHomes && !p.SellOut {
		p.Submitted = drawSubmittedPlan(d)
		p.Submitted.Share, p.Submitted.Raising, p.Submitted.Newer = 1, pick(d, 0, 0.3), pick(d, 0, 0.4)
		p.Sleepers = sleepersPlan{Delay: pick(d, 500*ms, 4000*ms), Errand: pick(d, 5*ms, 400*ms), Lost: pick(d, 0, 0.3)}
	}
}

// delayOf says how long a new submission sleeps.
func (w *world) delayOf(flow *workflow) time.Duration {
	if w.plan.Submitted.Punctual {
		return 0
	}
	if longest := w.plan.Sleepers.Delay; longest > 0 {
		return w.upTo(longest).Truncate(ms)
	}
	return time.Duration(len(flow.steps)%3) * 100 * ms
}

// startErrand is package replica's waker. Entries are applied, and checkpoints saved, between an errand's plan, its reads and its Wake.
func (r *replica) startErrand() {
	shelver, shelves := r.applier.Machine().(*machine).stateMachine.(core.Shelver)
	if r.onErrand || !shelves {
		return
	}
	errand := shelver.NextErrand()
	if errand == nil {
		return
	}
	w, longest := r.world, max(r.world.plan.Sleepers.Errand, 5*ms)
	r.onErrand = true
	r.later(w.upTo(longest), func() {
		wake := errand(r.store)
		r.onErrand = false
		if wake == nil || !r.status.Leading {
			return
		}
		r.later(w.upTo(longest), func() {
			if !r.status.Leading || w.chance(w.plan.Sleepers.Lost) {
				w.count("sleeper: its Wake was lost")
				return
			}
			r.node.ProposeOwn(r.time(), wake)
		})
	})
}

// checkSlept takes a submission that is given to a worker (W13).
func (p *promises) checkSlept(flow *workflow) {
	w, s := p.world, flow.submitted
	if s.parent != nil || s.delay == 0 {
		return
	}
	w.count("sleeper: woke")
	if slept := w.now - s.firstSent; slept < s.delay-ms { // due times are whole milliseconds
		w.fail("%s is given to a worker after %v, though its delay is %v", flow.id, slept, s.delay)
	}
}
