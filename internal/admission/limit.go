package admission

import (
	"slices"
	"time"
)

const (
	// leastTarget is the queueing that a limit aims for, unless a round trip takes longer at rest.
	leastTarget = 30 * time.Millisecond
	// standFor is how long every probe must be over the target before there is a limit.
	standFor = time.Second
	// maxStep is the most time that one probe speaks for, so no single pause counts for much.
	maxStep = 250 * time.Millisecond
	// maxExcuse bounds the time that is allowed for catching up after a stall.
	maxExcuse = 10 * time.Second

	leastLimit = 256
	// gain is the share by which the limit moves in a try's lifetime, for a delay that is off by
	// the target. Faster than that, it would move again before its last move had been felt.
	gain     = 0.16
	maxError = 4
	// idleGain takes its place while there is hardly any queue.
	idleGain = 0.4
	// leastPace is the shortest lifetime, in seconds, that the gains follow.
	leastPace = 3
	// slack is how far the limit may be steered away from the open tries. They need time to follow it.
	slack = 0.1
)

// demand says who was refused between two probes.
type demand int

const (
	nobody demand = iota
	returners
	newcomers
)

// limit is how many tries should be open. Its zero value has no opinion.
type limit struct {
	tries float64 // 0 while there is none

	recent  [3]time.Duration // delays, the latest first
	rest    time.Duration    // the part of a delay that is not queueing
	excused time.Duration    // until when a queue is put down to a stall
	spell   spell
}

// spell is an unbroken run of probes that were over the target.
type spell struct {
	length, least, most time.Duration
	open                float64 // at its start
}

// probe is one measurement, and what goes with it.
type probe struct {
	at, step, delay time.Duration // step is the time that it speaks for
	open, lifetime  float64
	refused         demand
}

func (l *limit) observe(p probe) {
	delay := l.standing(p)
	load := float64(delay-l.rest) / float64(max(leastTarget, l.rest))
	s := &l.spell
	switch {
	case load <= 1 || p.at < l.excused:
		*s = spell{}
	case s.length == 0:
		*s = spell{p.step, delay, delay, p.open}
	default:
		*s = spell{s.length + p.step, min(s.least, delay), max(s.most, delay), s.open}
	}
	switch {
	case l.tries == 0:
		if s.length >= standFor && p.open >= leastLimit {
			l.tries = max(leastLimit, (s.open+p.open)/2)
		}
	case p.open < s.open/2 && s.most < s.least*3/2:
		// Half the work has not changed the delay. It is a slow disk or a long way, and refusing does no good.
		l.tries, l.rest, *s = 0, min(s.least, maxStep), spell{}
	default:
		growth := l.growth(load, p.open, p.refused) / min(max(p.lifetime, leastPace), maxMemory)
		l.tries = max(leastLimit, l.tries*(1+growth*p.step.Seconds()))
	}
}

// standing returns the least of the last few delays, which no brief pause can raise.
func (l *limit) standing(p probe) time.Duration {
	if l.recent[0] == 0 || p.delay < l.rest {
		l.rest = min(p.delay, maxStep)
	}
	// A queue grows from one probe to the next. An election or a pause comes all at once, and its backlog clears.
	if l.tries == 0 && l.spell.length == 0 && p.delay > maxStep && p.delay > 8*l.recent[0] {
		l.excused = max(l.excused, p.at+min(3*p.delay, maxExcuse))
	}
	l.recent = [...]time.Duration{p.delay, l.recent[0], l.recent[1]}
	return slices.Min(l.recent[:])
}

// growth is the share by which the limit should rise in a lifetime. load is 1 at the target.
func (l *limit) growth(load, open float64, refused demand) float64 {
	if refused != newcomers {
		load *= 3 // working off old refusals is not worth making everyone wait
	}
	switch {
	case load > 1 && l.tries > open*(1-slack):
		return -gain * min(load-1, maxError)
	case load > 1 || l.tries > open*(1+slack):
		return 0
	case load < 0.3:
		return idleGain
	}
	return gain * (1 - load)
}
