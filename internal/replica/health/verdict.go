package health

import "time"

const (
	// A delay is much worse than another if it is more than factor times that, plus margin. The factor spares
	// nodes that are all loaded alike. The margin spares a node that is only a few milliseconds further away.
	factor, margin = 4, 25 * time.Millisecond
	// patience outlasts a collection of garbage, a checkpoint's burst of writes or a few lost packets.
	patience = time.Second
	// A sick node must keep up for a probation to be well again. One with too low a CPU limit keeps up as long as
	// it has no work. So the probation triples whenever the node falls sick within relapseWithin of its return.
	firstProbation, maxProbation, relapseWithin = 5 * time.Second, 5 * time.Minute, time.Minute
)

// MuchWorse reports whether a node's delay is enough worse than another's to be worth a move.
func MuchWorse(own, other time.Duration) bool { return own > factor*other+margin }

// State is what is thought of a node.
type State uint8

// The states. A node goes down the list while it is much worse than the others, one step for each second.
const (
	Well    State = iota
	Suspect       // nothing is done yet
	Slow          // it gives up the lead, or a third of its workers, since the load may be all that is wrong
	Sick          // that has not helped, so it gives up all its work
)

// Verdict is the State of one node over time. Its zero value is Well.
type Verdict struct {
	state State
	since time.Duration // when it entered that state
	// The length of its last probation, and when that ends.
	probation, returns time.Duration
}

// Observe takes the node's delay, and that of the others.
func (v *Verdict) Observe(now, own, others time.Duration) {
	v.state = v.State(now)
	switch bad := MuchWorse(own, others); {
	case v.state == Sick:
		if bad {
			v.returns = now + v.probation
		}
	case bad && (v.state == Well || now-v.since >= patience):
		v.worsen(now)
	case !MuchWorse(2*own, others): // Less would let one lucky moment clear a starved node.
		v.state = Well
	}
}

func (v *Verdict) worsen(now time.Duration) {
	v.state, v.since = v.state+1, now
	if v.state != Sick {
		return
	}
	if now-v.returns >= relapseWithin {
		v.probation = 0
	}
	v.probation = min(max(3*v.probation, firstProbation), maxProbation)
	v.returns = now + v.probation
}

// State is Well once there has been nothing against the node for a while.
func (v Verdict) State(now time.Duration) State {
	if v.state == Sick && now >= v.returns || v.state != Sick && now-v.since >= firstProbation {
		return Well
	}
	return v.state
}

// Sheds reports whether a gateway with this verdict sends the worker with a lease to another.
func (v Verdict) Sheds(now time.Duration, lease uint64) bool {
	state := v.State(now)
	return state == Sick || state == Slow && (lease+uint64(v.since))%3 == 0 // another third each time
}
