package rates

import (
	"cmp"

	"sluice/internal/transport/wire"
)

// A row is in one of three states. "Throttled" is a gateway's word that the service is turning requests away for their number.
//
//	state     throttled                                    a request is taken   calm for a minute
//	steady    learned, at the rate that was being sent
//	learned   learned, at the rate that the service took                        steady
//	          or paused, if it took nothing
//	paused    paused                                       learned              steady
//
// A learned rate starts a tenth below its ceiling, lingers there, and then rises ever faster until the service objects again,
// as TCP CUBIC's window does. A paused service gets one probe at a time. See journal/rate-limits.md.

const (
	lingerUs = 8 * secondUs // when a rate that is fully used is back at its ceiling
	// A low rate may linger for so many requests, or so long, so that its few requests do not draw a large share of 429s.
	lingerRequests, longestLingerUs = 80, 10 * lingerUs
	// Two ceilings agree if they are within this factor.
	agreement, mostConfirmed = 1.5, 5

	leastFirstCeiling, leastCeiling, mostPerSecond = 5, 0.1, 1e6
	deepestCut                                     = 8 // the answers to its latest requests may still be on their way

	firstProbeUs, maxProbeUs = secondUs, 8 * secondUs
	maxSilentProbes          = 3
	// maxPauseUs bounds what one Retry-After does to the other requests, as it may concern one recipient only.
	maxPauseUs = 60 * secondUs
)

func (l limit) learned() bool { return l.Ceiling != 0 }

func (l limit) paused() bool { return l.ProbeUs != 0 }

// perSecond returns 0 if there is no limit.
func (l limit) perSecond() float64 {
	if !l.learned() {
		return l.Configured
	}
	x := float64(l.RisenUs-lingerUs) / lingerUs
	return min(l.Ceiling*(1+x*x*x/10), cmp.Or(l.Configured, mostPerSecond)) // no product is added to, so no processor fuses the two
}

func (l limit) learn(ask *wire.AskPermit) {
	if l.paused() && (ask.Taken > 0 || l.hasLostItsProbes()) {
		l.ProbeUs, l.QueueEndUs, l.LastCallUs = 0, 0, 0
		l.restart(0)
	}
	l.Taken += uint64(ask.Taken)
	if ask.Throttled != nil && ask.Throttled.SlowedUs == l.SlowedUs { // otherwise its requests went at a rate that has been cut since
		l.cut(ask.Throttled.TurnedAway)
		l.restart(max(min(ask.Throttled.RetryAfterUs, maxPauseUs), l.ProbeUs))
	}
	if l.learned() && l.Configured == 0 {
		l.Ceiling += ask.UnpermittedPerSecond // each gateway brings its part of the rate that was being sent
	}
}

// hasLostItsProbes reports whether several probes have had their time, and none has met a 429. A pause ends then too. Otherwise:
//
//	a job's key expires while it waits to be the probe     it is parked, unsent, and the next job's key expires likewise
//	the quota is renewed                                   nobody ever finds that out
func (l limit) hasLostItsProbes() bool {
	ahead := (l.aheadUs() + l.ProbeUs - 1) / l.ProbeUs
	return int64(l.Probes)-ahead >= maxSilentProbes
}

func (l limit) cut(turnedAway uint32) {
	switch {
	case !l.learned():
		l.Ceiling = cmp.Or(l.Configured, leastFirstCeiling)
	case l.paused():
		l.ProbeUs = min(2*l.ProbeUs, maxProbeUs)
	case l.Taken == 0: // so the cuts just before were for a quota too, and say little of the rate
		l.ProbeUs, l.EarlierCeiling = firstProbeUs, l.EarlierCeiling/2
		l.Ceiling, l.Confirmed = max(l.Ceiling, l.EarlierCeiling), 0
	default:
		if l.EarlierCeiling == 0 || l.RisenUs > lingerUs/2 {
			l.EarlierCeiling = l.Ceiling
		}
		// The service had no room left at the last cut, and has none now. So what it took in between is its rate.
		took := float64(l.Taken) * secondUs / float64(max(min(l.BusyUs, l.nowUs-l.SlowedUs), 1))
		before := l.Ceiling
		l.Ceiling = max(min(took, l.perSecond()), l.perSecond()/deepestCut, leastCeiling)
		l.Confirmed = min(l.Confirmed+1, mostConfirmed)
		// A service that has turned away more than it took may as well have had a quota, however often that looks the same.
		if max(before, l.Ceiling) > agreement*min(before, l.Ceiling) || l.Taken < uint64(turnedAway) {
			l.Confirmed = 0
		}
	}
}

// restart voids the permits that have been given, and gives no more for a while.
func (l limit) restart(pauseUs int64) {
	l.SlowedUs, l.NextUs = max(l.nowUs, l.SlowedUs+1), l.nowUs+pauseUs+burstUs
	l.Taken, l.BusyUs, l.RisenUs, l.Probes = 0, pauseUs, 0, 0
}

func (l limit) countPermit() {
	intervalUs := l.intervalUs()
	l.BusyUs += intervalUs
	if l.paused() {
		l.Probes++
	} else if l.learned() {
		l.RisenUs += intervalUs * lingerUs / l.lingersUs()
	}
}

// lingersUs believes a ceiling twice as long for each cut that has confirmed it. Otherwise:
//
//	a quota of five seconds turns six requests away     3 a second are cut to 0.3, and take seven minutes to return
func (l limit) lingersUs() int64 {
	return min(lingerUs/2<<l.Confirmed, max(lingerUs, lingerRequests*l.intervalUs()), longestLingerUs)
}
