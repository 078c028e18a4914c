package admission

import (
	"math"
	"time"
)

const (
	// ProbeEvery is the pause between one probe's answer and the next probe.
	ProbeEvery = 50 * time.Millisecond
	// target is the queueing to which a limit steers. A workflow waits that long in each of its round trips.
	target = 40 * time.Millisecond
	// tolerated is the queueing that sets no limit unless new workflows surge. A crowded host causes as much.
	tolerated = 100 * time.Millisecond
	// window is the time over which probes are taken together.
	window = 500 * time.Millisecond
	// maxBase is the longest delay that is ever put down to distance or to a slow host.
	maxBase = 250 * time.Millisecond
)

type probe struct{ answered, delay time.Duration }

// delays is what the probes say about queueing.
type delays struct {
	last        probe
	recent      []probe       // those of the last window, and at least two
	least, mean time.Duration // of recent
	slow        average       // of mean, in seconds

	// base is the part of a delay that is not queueing.
	base time.Duration
	// noise is the largest recent change that a queue does not explain. A queue builds up and drains
	// from one probe to the next, while an election, a pause or a crowded host comes and goes all at once.
	noise time.Duration
}

func (d *delays) observe(now, delay time.Duration) {
	if len(d.recent) == 0 {
		d.base = delay
	}
	elapsed := now - d.last.answered
	if d.lastWasQuick() {
		faded := seconds(d.noise.Seconds() * math.Exp(-elapsed.Seconds()/leastMemory.Seconds()))
		d.noise = max(faded, delay-d.base)
	}
	d.noise = max(d.noise, d.last.delay-delay)

	d.last = probe{now, delay}
	d.recent = append(d.recent, d.last)
	for len(d.recent) > 2 && now-d.recent[0].answered > window {
		d.recent = d.recent[1:]
	}
	d.least, d.mean = delay, 0
	for _, p := range d.recent {
		d.least = min(d.least, p.delay)
		d.mean += p.delay / time.Duration(len(d.recent))
	}
	d.slow.hold(d.mean.Seconds(), elapsed, leastMemory/4)
	// The margin keeps a quiet moment on a crowded host from being taken for its usual state.
	if d.usual() < d.base/4 {
		d.base = d.usual()
	}
}

func (d *delays) lastWasQuick() bool { return d.last.delay-d.base <= target }

// usual is the delay of the last few seconds.
func (d *delays) usual() time.Duration { return seconds(d.slow.value()) }

// silence is how long the present probe has been out. The longer a queue is, the fewer probes come back to report it.
func (d *delays) silence(now time.Duration) time.Duration { return now - d.last.answered - ProbeEvery }

// load is the queueing in a delay, as a multiple of the target. A long base is also a less steady one,
// so it widens the target.
func (d *delays) load(delay time.Duration) float64 {
	return float64(delay-d.base) / float64(max(target, d.base))
}

// quick reports whether the probes of the last window, and the present one, have met hardly any queue.
func (d *delays) quick(now time.Duration) bool { return d.load(max(d.mean, d.silence(now))) <= lowLoad }

// standing reports whether there is a queue that no probe of the last window has passed quickly, as in CoDel.
// The queue must also be longer than the noise, and much longer unless a surge of new workflows explains it.
// Silence after a quick probe is an election or a pause, and refusing would not shorten it.
func (d *delays) standing(now time.Duration, surging bool) bool {
	if d.lastWasQuick() {
		return false
	}
	delay, noise := d.least, min(d.noise, window)
	if d.silence(now) > window {
		delay = d.silence(now)
	}
	if surging {
		return delay-d.base > max(target, noise)
	}
	return delay-d.base > max(tolerated, 2*noise)
}
