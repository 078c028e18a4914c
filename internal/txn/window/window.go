// Package window bounds how many submitted workflows run at once, so that a backlog waits where it makes no work.
//
// A window hears one thing: how long a queue keeps each of its workflows waiting. It has two phases.
//
//	open       no queue has stood lately. Any number may run
//	limiting   as many may run as have been at work on average, outside the queue, and enough more for a wait of TargetUs
//
// It starts to limit once the wait has been over the target for half a second, and opens once it has held nothing back for five.
// So it does not exist for a load that the cluster carries, and it stays for as long as a backlog lasts.
//
// A workflow makes its demands for seconds after its start, so the wait answers late. That is why the window keeps a queue,
// and why its changes are slower for workflows that live longer. Otherwise:
//
//	the queue is long, so nothing starts      it is empty seconds later, and everything starts
//	the database idles while those think      they all commit together, and the queue is long again
//
// All arithmetic is in integers, since replicas on different processors must agree. journal/starting-work.md has the rules that lost.
package window

import "sluice/internal/transport/wire"

const (
	// TargetUs is the wait to which a window steers.
	TargetUs = 500_000
	// least workflows may always run. So few are not the cause of a queue.
	least = 64

	limitAfterUs, openAfterUs = 500_000, 5_000_000
	// A window looks back for as long as its workflows live, within these bounds.
	leastLifeUs, maxLifeUs = 1_000_000, 120_000_000
	// carriedLives is for how many of those it remembers what it has carried, to return to that after a fault.
	carriedLives = 10
	// maxAnswerUs is how soon a queue that every call meets shows more work, however long the workflows live.
	maxAnswerUs      = 10_000_000
	turnoverMemoryUs = 2_000_000

	// one is 1 in the averages and factors.
	one       = 1 << 10
	maxFactor = 3 * one
)

// Sample is what has happened since the last one.
type Sample struct {
	ElapsedUs int64
	Running   int   // now
	WaitUs    int64 // likewise
	AtEnd     bool  // a workflow meets the queue last, so those that start say nothing of its pace
}

// New returns an open window for a queue that has just formed, and takes one workflow in each turn.
func New(running int, turnUs int64) *wire.Window {
	return &wire.Window{Running: int64(running), Working: int64(running) * one, Turnover: one * 1_000_000 / max(turnUs, 1)}
}

// Widen has a window take in some workflows that are running already.
func Widen(w *wire.Window, running int) {
	w.Running += int64(running)
	w.Working += int64(running) * one
}

// HasRoom reports whether one more may start. w may be nil.
func HasRoom(w *wire.Window, running int) bool { return w.GetSize() == 0 || int64(running) < w.Size }

// Holds reports whether a window has lately had a queue, or held a workflow back. w may be nil.
func Holds(w *wire.Window) bool { return w.GetSize() != 0 && w.PhaseUs == 0 }

// PerSecond is how many workflows have lately started and ended in a second. w may be nil.
func PerSecond(w *wire.Window) int64 { return w.GetTurnover() / one }

// Next is the one transition. Between two calls, the caller counts w.Starts, and sets w.Held if the window has kept one from starting.
func Next(w *wire.Window, s Sample) {
	lifeUs, working := average(w, s)
	if w.Working < w.Carried {
		follow(&w.Carried, w.Working, s, carriedLives*lifeUs)
	} else if s.WaitUs <= TargetUs && working <= w.Working*5/4 { // a surge has not been carried yet
		follow(&w.Carried, w.Working, s, lifeUs)
	}
	switch {
	case w.Size == 0:
		if w.PhaseUs = lasted(w.PhaseUs, s, s.WaitUs > TargetUs && s.Running > least); w.PhaseUs >= limitAfterUs {
			w.PhaseUs, w.CalmUs, w.Working, w.Overfull = 0, 0, working, true
			w.Size = size(w, s, lifeUs)
		}
	case w.PhaseUs >= openAfterUs:
		w.PhaseUs, w.Size = 0, 0
	default:
		w.PhaseUs = lasted(w.PhaseUs, s, !w.Held && s.WaitUs <= TargetUs)
		w.Overfull = w.Overfull || s.WaitUs > TargetUs
		if w.CalmUs = lasted(w.CalmUs, s, s.WaitUs < TargetUs/2); w.CalmUs > 0 && w.Overfull {
			w.Working, w.Overfull = max(w.Working, w.Carried), false // the queue has gone, so its cause may have
			if !s.AtEnd {
				w.Working = max(w.Working, working)
			}
		}
		w.Size = size(w, s, lifeUs)
	}
	w.Starts, w.Held, w.Running = 0, false, int64(s.Running)
}

// average takes a sample into the averages. It returns how long workflows live, and how many are at work now.
func average(w *wire.Window, s Sample) (lifeUs, working int64) {
	ends := max(0, w.Starts+w.Running-int64(s.Running))
	turnover := (w.Starts + ends) * one / 2
	if s.AtEnd {
		turnover = ends * one
	}
	follow(&w.Turnover, turnover*1_000_000/max(s.ElapsedUs, 1), s, turnoverMemoryUs)
	lifeUs = min(max(min(w.Working, int64(s.Running)*one)*1_000_000/max(w.Turnover, 1), leastLifeUs), maxLifeUs)
	working = int64(s.Running) * one * lifeUs / (lifeUs + s.WaitUs)
	follow(&w.Working, working, s, lifeUs)
	return lifeUs, working
}

func lasted(us int64, s Sample, goesOn bool) int64 {
	if !goesOn {
		return 0
	}
	return us + s.ElapsedUs
}

func follow(mean *int64, now int64, s Sample, memoryUs int64) {
	*mean += (now - *mean) * min(s.ElapsedUs, memoryUs) / memoryUs
}

// size is those that work, and as many as make a queue of TargetUs. A window that has left no queue has room for an eighth more,
// and for a quarter more in each life after that. With twice as much it has doubled before that shows, and the queue comes back as a wave.
func size(w *wire.Window, s Sample, lifeUs int64) int64 {
	answerUs := lifeUs
	if !s.AtEnd {
		answerUs = min(lifeUs, maxAnswerUs)
	}
	factor := one + TargetUs*one/lifeUs
	if w.CalmUs > 0 {
		factor = min(factor+one/8+w.CalmUs/4*one/answerUs, maxFactor)
	}
	return max(least, w.Working*factor/(one*one)+least*min(w.CalmUs, answerUs)/4_000_000)
}

// queueingTargetUs is the queueing of a gateway's probes that stands for TargetUs, since a workflow meets that in each of its round trips.
const queueingTargetUs, longQueueingUs = 100_000, 250_000

// WaitFor turns a gateway's queueing into the wait of a workflow. A long queue counts for more, since it costs leases and not only time.
func WaitFor(queueingUs int64) int64 {
	queueingUs = min(queueingUs, 10*queueingTargetUs)
	return TargetUs * queueingUs / queueingTargetUs * max(queueingUs, longQueueingUs) / longQueueingUs
}

// rampPerSecond is how fast the workflows that run may grow in number, even with no queue. A queue takes a moment to show.
const rampPerSecond = 20_000

// First is how many may run before the first sample.
const First = rampPerSecond / 10

// Ramp returns how many may run in the whole cluster until the next sample. A surge stops as soon as a queue shows.
func Ramp(w *wire.Window, s Sample) int64 {
	step := rampPerSecond * min(max(s.ElapsedUs, 100_000), 250_000) / 1_000_000
	slowed := int64(s.Running) + step*max(0, TargetUs-s.WaitUs)/TargetUs
	return min(max(slowed, least+w.Working*3/(2*one)), int64(s.Running)+step)
}
