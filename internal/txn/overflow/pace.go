package overflow

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
)

// A record's queue calls one place for each of its turns while it is under half full, and one in every eight turns above that.
//
// Newcomers get the rest, although they came later. A newcomer to a record has done its work when it is refused, so strict
// order would have every workflow run twice. Cores that were over half busy before a burst would then never catch up.
const turnsPerCallWhenBusy = 8

// expectedBackUs is how long an absent workflow counts as on its way. To call one that has gone takes no turn.
const expectedBackUs = 8_000_000

// An unseen queue calls one place in firstUnseenUs, and twice as many after each unseenDoublesUs in which it has turned nobody away.
const firstUnseenUs, unseenDoublesUs = 2_000_000, 700_000

// An outage leaves a backlog, which must not make the workflows that never met it wait. So an unseen queue calls no more than the cluster
// has to spare. That is always leastSpare a second, or one in leastSpareShare of all starts. In each second with no queue it grows by
// one in spareSteps of those, and in each with one it falls by two thirds.
const leastSpare, leastSpareShare, spareSteps = 100, 5, 50

// A noisy host always seems to have a queue. So the least also rises with time, such that two thirds of any backlog are called within drainSeconds, and nine tenths in half as long again.
const drainSeconds = 80

// Pace is how a queue is moving.
type Pace struct {
	Halted bool  // it takes nobody
	WaitUs int64 // how long a newcomer can expect to wait in it
	FullUs int64 // the wait at which it is full
	TurnUs int64 // how long it takes for each, or 0 if that is not known
	Closed bool  // newcomers wait for a call too, so only calls can keep it busy
	Unseen bool  // nothing is known of it but NoteBusy

	// For an unseen queue: how many workflows start in a second, and whether the cluster could take more.
	Starts  int64
	HasRoom bool
}

// SoonestUs estimates how long a workflow must wait for its call, if its queue gets no newcomers. It is 0 while that is halted.
// The places ahead are not counted, but taken to be spread evenly over their positions.
func (o *Table) SoonestUs(workflow string) int64 {
	p := o.find(workflow)
	waiting := o.waiting[p.GetQueue()]
	if waiting == nil {
		return 0
	}
	pace := o.owner.PaceOf(p.Queue)
	first, _ := waiting.Min()
	last, _ := waiting.Max()
	if pace.Halted || first == last {
		return 0
	}
	ahead := uint64(waiting.Len()-1) * (p.Position - first.Position) / (last.Position - first.Position)
	return int64(ahead) * pace.TurnUs
}

// NoteBusy takes the word that an unseen queue still keeps workflows waiting.
func (o *Table) NoteBusy(queue string) {
	if q := o.queues.Edit(queue); q != nil {
		q.BusyUs = o.log.ClockUs
	}
}

// WasBusyWithin reports whether places wait for an unseen queue, and it has lately had that word.
func (o *Table) WasBusyWithin(queue string, us int64) bool {
	q := o.queues.Get(queue)
	return q != nil && o.log.ClockUs-q.BusyUs < us
}

func (o *Table) callAll() {
	if o.queues.Len() == 0 {
		return
	}
	for _, q := range slices.SortedFunc(o.queues.All(), func(a, b *wire.OverflowRow) int { return cmp.Compare(a.Queue, b.Queue) }) {
		o.queues.Edit(q.Queue)
		o.call(q, o.owner.PaceOf(q.Queue))
		if o.waiting[q.Queue] == nil {
			o.queues.Delete(q.Queue)
		}
	}
}

func (o *Table) call(q *wire.OverflowRow, pace Pace) {
	nowUs := o.log.ClockUs
	if pace.Halted {
		q.CalledUs, q.BusyUs = nowUs, nowUs
		return
	}
	if pace.WaitUs > 0 {
		q.BusyUs = nowUs
	}
	everyUs := callEveryUs(pace, nowUs-q.BusyUs, o.log.Settings.QueueUs)
	if pace.Unseen && o.callsOnlyWhatIsSpare() {
		q.Spare = nextSpare(q.Spare, pace, everyUs*q.Spare < 1_000_000, nowUs-o.log.SweptUs)
		if waiting := o.waiting[q.Queue]; waiting != nil {
			q.Spare = max(q.Spare, 2*int64(waiting.Len())*min((nowUs-q.BusyUs)/1_000_000, 10*drainSeconds)/(drainSeconds*drainSeconds))
		}
		everyUs = max(everyUs, 1_000_000/q.Spare)
	}
	q.CalledUs = max(q.CalledUs, o.log.SweptUs-everyUs) // the time that passed at a slower pace is not made up for
	for calls := 0; calls < maxSweptPlaces && o.waiting[q.Queue] != nil; calls++ {
		p, _ := o.waiting[q.Queue].Min()
		switch {
		case o.owner.NeedsNoTurn(q.Queue, p.Workflow):
		case q.CalledUs+everyUs > nowUs:
			return
		case nowUs-p.SeenUs < expectedBackUs || o.owner.Present(p.Workflow):
			q.CalledUs += everyUs
		}
		o.see(p, "", nowUs)
		o.owner.Called(p.Workflow)
	}
}

func nextSpare(spare int64, pace Pace, isUsed bool, elapsedUs int64) int64 {
	switch elapsedUs = min(elapsedUs, 1_000_000); {
	case !isUsed:
		spare = 0
	case pace.HasRoom:
		spare += max(pace.Starts/spareSteps, leastSpare/5) * elapsedUs / 1_000_000
	default:
		spare -= spare * elapsedUs / 1_000_000
	}
	return max(spare, leastSpare, pace.Starts/leastSpareShare)
}

// callEveryUs is the time between two calls, for a queue in which nobody has waited for idleUs.
//
// A turn is measured only while workflows take turns. So an idle queue calls faster and faster, or it would keep the pace of its worst moment.
//
// A closed queue steers its wait towards FullUs, and takes three times repair_queue to do so, since those that it calls think before they seal. Otherwise:
//
//	the queue is long, so it calls hardly anybody     it is empty seconds later, and calls at its full pace
//	it idles while those think                        they all come together, and the queue is long again
func callEveryUs(pace Pace, idleUs, queueUs int64) int64 {
	switch {
	case pace.Unseen:
		return firstUnseenUs >> min(idleUs/unseenDoublesUs, 20)
	case pace.Closed:
		steerMs, missingMs := max(turnsPerCallWhenBusy, 3*queueUs/1000), (pace.FullUs+idleUs-pace.WaitUs)/1000
		return pace.TurnUs * steerMs / max(steerMs+missingMs, steerMs/turnsPerCallWhenBusy)
	case pace.WaitUs > pace.FullUs/2:
		return pace.TurnUs * turnsPerCallWhenBusy
	}
	return pace.TurnUs / (1 + idleUs/max(1, queueUs))
}
