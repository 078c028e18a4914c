package admission

import (
	"math"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// model is gateways in front of one server with one queue. A workflow makes a trip to
// the server after each of its pauses. The last, its commit, is two fifths of its cost.
type model struct {
	capacity float64 // workflows a second
	gateways int
	pauses   int
	pause    time.Duration // the mean
	maxWait  time.Duration
	length   time.Duration
	local    bool // the server is the gateway's own core, whose time it can measure

	offered func(now time.Duration) float64       // as a share of capacity
	extra   func(now time.Duration) time.Duration // added to a trip, without queueing
	speed   func(now time.Duration) float64       // as a share of capacity
	stalled func(now time.Duration) bool          // the server does nothing
	held    func(now time.Duration) bool          // a service answers nobody

	orderer

	random      *rand.Rand
	now         time.Duration
	due         map[time.Duration][]func()
	queue       []trip
	controllers []Controller
	open        []int
	seconds     []tally
	admissions  []admission
}

type admission struct {
	arrived, admitted time.Duration
	wasRefused        bool
}

type trip struct {
	cost float64
	done func()
}

// tally is one second.
type tally struct {
	committed, refusals, newcomersRefused int
	submitted                             int // that began
	backlog                               int // the most that were held back
	throughLane                           int
	laneWait                              time.Duration // the longest
	queued                                int           // Begins that had to wait for their answer
	delay                                 time.Duration // of its slowest probe
	kept                                  time.Duration // the longest that one who was let in had been kept out
}

func newModel(offered func(time.Duration) float64) *model {
	never := func(time.Duration) bool { return false }
	return &model{
		capacity: 1000, gateways: 1, pauses: 12, pause: 580 * ms, maxWait: 60 * second, length: 100 * second,
		offered: offered, extra: func(time.Duration) time.Duration { return 2 * ms }, speed: steady(1), stalled: never, held: never,
	}
}

func (m *model) run(seed uint64) {
	m.random, m.due = rand.New(rand.NewPCG(seed, 0)), map[time.Duration][]func(){}
	m.controllers, m.open, m.seconds = make([]Controller, m.gateways), make([]int, m.gateways), make([]tally, m.length/second)
	for g := range m.gateways {
		m.probe(g)
		m.tick(g)
	}
	arrival, id := 0.0, 0
	for m.now = 0; m.now < m.length; m.now += ms {
		for ; arrival < m.now.Seconds(); arrival += m.random.ExpFloat64() / (m.capacity * m.offered(m.now)) {
			id++
			m.begin(m.random.IntN(m.gateways), strconv.Itoa(id), m.now)
		}
		if m.submitted != nil {
			m.order()
		}
		for _, do := range m.due[m.now] {
			do()
		}
		delete(m.due, m.now)
		if !m.stalled(m.now) {
			m.serve(m.capacity * m.speed(m.now) * ms.Seconds())
		}
	}
}

func (m *model) serve(work float64) {
	if m.local {
		defer func() {
			if len(m.queue) > 0 {
				work = 0
			}
			m.controllers[0].Spend(ms - seconds(work/m.capacity))
		}()
	}
	for ; len(m.queue) > 0 && m.queue[0].cost <= work; m.queue = m.queue[1:] {
		work -= m.queue[0].cost
		m.after(m.extra(m.now), m.queue[0].done)
	}
	if len(m.queue) > 0 {
		m.queue[0].cost -= work
	}
}

func (m *model) after(d time.Duration, do func()) {
	at := m.now + max(ms, d.Truncate(ms))
	m.due[at] = append(m.due[at], do)
}

func (m *model) tally() *tally { return &m.seconds[m.now/second] }

func (m *model) probe(g int) {
	sent, queueing := m.now, m.controllers[g].Queueing()
	m.queue = append(m.queue, trip{0, func() {
		m.heard, m.queueing = m.now, queueing
		m.controllers[g].Observe(m.now, m.now-sent)
		m.tally().delay = max(m.tally().delay, m.now-sent)
		m.after(50*ms, func() { m.probe(g) })
	}})
}

func (m *model) begin(g int, id string, arrived time.Duration) {
	sent := m.now
	m.controllers[g].Begin(sent, id, func(hint time.Duration) {
		if m.now > sent {
			m.tally().queued++
		}
		if hint == 0 {
			m.open[g]++
			m.tally().kept = max(m.tally().kept, m.now-arrived)
			m.admissions = append(m.admissions, admission{arrived, m.now, arrived != sent})
			m.step(g, m.pauses, func() {})
			return
		}
		m.tally().refusals++
		if arrived == sent {
			m.tally().newcomersRefused++
		}
		if m.now+hint-arrived <= m.maxWait {
			m.after(hint, func() { m.begin(g, id, arrived) })
		}
	})
}

func (m *model) tick(g int) {
	m.controllers[g].Tick(m.now, m.open[g])
	m.after(TickEvery, func() { m.tick(g) })
}

func (m *model) step(g, left int, done func()) {
	switch {
	case left == 0:
		m.queue = append(m.queue, trip{0.4, func() { m.open[g]--; m.tally().committed++; done() }})
	case left == 1 && m.held(m.now):
		m.after(m.drawPause(), func() { m.step(g, left, done) })
	default:
		m.queue = append(m.queue, trip{0.6 / float64(m.pauses), func() {
			m.after(m.drawPause(), func() { m.step(g, left-1, done) })
		}})
	}
}

// drawPause is log-uniform over a range of 20 to 1.
func (m *model) drawPause() time.Duration {
	return time.Duration(float64(m.pause) * math.Pow(20, m.random.Float64()) * math.Log(20) / 19)
}

// over sums the seconds of a span, and takes their worst delay.
func (m *model) over(from, to int) (sum tally) {
	for _, s := range m.seconds[from:to] {
		sum.committed += s.committed
		sum.refusals += s.refusals
		sum.newcomersRefused += s.newcomersRefused
		sum.queued += s.queued
		sum.submitted += s.submitted
		sum.throughLane += s.throughLane
		sum.backlog, sum.laneWait = max(sum.backlog, s.backlog), max(sum.laneWait, s.laneWait)
		sum.delay, sum.kept = max(sum.delay, s.delay), max(sum.kept, s.kept)
	}
	return sum
}

// share is how much of its capacity the server committed in a span.
func (m *model) share(from, to int) float64 {
	return float64(m.over(from, to).committed) / m.capacity / float64(to-from)
}

func steady(share float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return share }
}

func between(from, to time.Duration) func(time.Duration) bool {
	return func(now time.Duration) bool { return from <= now && now < to }
}

// surge offers half the capacity, but some multiple of it between two seconds.
func surge(times float64, from, to time.Duration) func(time.Duration) float64 {
	return func(now time.Duration) float64 {
		if between(from, to)(now) {
			return times
		}
		return 0.5
	}
}

// from is a delay that begins at some time.
func from(start time.Duration, extra func(time.Duration) time.Duration) func(time.Duration) time.Duration {
	return func(now time.Duration) time.Duration {
		if now < start {
			return 2 * ms
		}
		return extra(now)
	}
}

// jitter is the delay of a crowded host. It is log-normal up to a second, and changes about five times a second.
func (m *model) jitter(median time.Duration) func(time.Duration) time.Duration {
	var until, delay time.Duration
	return func(now time.Duration) time.Duration {
		if now > until {
			delay = min(second, seconds(median.Seconds()*math.Exp(m.random.NormFloat64())))
			until = now + time.Duration(m.random.IntN(400))*ms
		}
		return delay
	}
}
