package admission

import (
	"math"
	"time"
)

const (
	// The averages look back for as long as an attempt stays open, within these bounds.
	leastMemory, maxMemory = 10 * time.Second, 2 * time.Minute
	// gain is the factor by which the rate is above its average with no queue, and below it at twice the target.
	gain = 1.25
	// settleAfter is the share of the memory after which a change of the rate should have changed the delay.
	settleAfter = 0.7
	// A load that stays outside these bounds for that long does not follow the rate.
	lowLoad, highLoad = 0.5, 1.5
	// A rate that has left no queue for that long is far too low. As in TCP, it then rises ever faster:
	// by slowStart factors of gain in each further memory, up to maxSlowStart.
	slowStart, maxSlowStart = 45.0, 12.0
	// leastCrowd bounds how fast the trough after a wave is filled, or that would be the next wave.
	leastCrowd = 0.6
	// leastRate is the lowest estimate of the capacity, in Begins a second. The rate is a multiple of
	// the average rate of admissions, so from an average near 0 nobody would ever be admitted to raise it.
	leastRate = 1
)

// limit is the rate at which Begins are admitted in an overload. It is the product of three factors:
//
//   - The average rate of admissions, which is the estimate of the capacity.
//   - gain, to the power of how far the delay is below its target.
//   - The square of the average open attempts over the present ones. A workflow makes its demands for
//     seconds after its Begin, so the delay reports a crowd late, and the open attempts report it at once.
//     Without this factor, the first surge would come round again and again as a wave.
type limit struct {
	delays
	admitted, opened average
	open             float64
	now              time.Duration

	lowSince, highSince time.Duration // of the load
	worst               time.Duration // the longest usual delay since highSince
	openedBefore        float64       // the average open attempts at highSince
}

// advance records what has happened since its last call.
func (l *limit) advance(now time.Duration, admitted, open int, limited bool) {
	elapsed, memory := now-l.now, l.memory()
	if open < leastOpen && !limited {
		memory = arrivalMemory // or every load that follows an idle time would look like a surge for long
	}
	l.now, l.open = now, float64(open)
	l.admitted.add(float64(admitted), elapsed, memory)
	l.opened.hold(l.open, elapsed, memory)

	load := l.load(l.usual())
	if !limited || load > lowLoad {
		l.lowSince = now
	}
	if !limited || load < highLoad {
		l.highSince, l.worst, l.openedBefore = now, 0, l.opened.value()
	}
	l.worst = max(l.worst, l.usual())
	if l.beyondSettling(l.highSince) > 0 && l.mean >= l.worst && l.opened.value() < l.openedBefore {
		// Fewer attempts are open and the delay has not fallen, so the delay is the host's or the network's. The time alone
		// is no evidence: the first wave of a surge keeps the delay rising for as long, though nobody has been let in.
		l.base = max(l.base, min(l.mean, maxBase))
		l.lowSince = l.highSince // and so there has been no queue all this time
	}
}

// expect raises the estimate of the capacity, and with it the number of attempts that are expected to be open.
func (l *limit) expect(rate float64) {
	factor := max(1, rate/max(l.admitted.value(), leastRate))
	l.admitted.amount *= factor
	l.opened.amount *= factor
}

// memory is the lifetime of an attempt, by Little's law, within its bounds.
func (l *limit) memory() time.Duration {
	return min(max(seconds(l.opened.value()/(1+l.admitted.value())), leastMemory), maxMemory)
}

// beyondSettling is by how many memories a state has outlasted settleAfter.
func (l *limit) beyondSettling(since time.Duration) float64 {
	return max(0, float64(l.now-since)/float64(l.memory())-settleAfter)
}

// rate is in Begins a second.
func (l *limit) rate() float64 {
	room := 1 - l.load(max(l.mean, l.silence(l.now)))
	room += min(slowStart*l.beyondSettling(l.lowSince), maxSlowStart)
	crowd := max(leastCrowd, (1+l.open)/(1+l.opened.value()))
	return max(l.admitted.value(), leastRate) * math.Pow(gain, room) / (crowd * crowd)
}
