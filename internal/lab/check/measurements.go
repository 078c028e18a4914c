package check

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// CheckWithMeasurements is [Check], along with the checks that keep a run's figures honest: the workflows
// are the ones that the seed gives, and the stubs' logs bear out their waits. The three run side by side.
func CheckWithMeasurements(h *history.History, file *workload.Workload) *Verdict {
	schedule, waits := newChecker(h, file), newChecker(h, file)
	var checking sync.WaitGroup
	checking.Go(schedule.checkSchedule)
	checking.Go(waits.checkWaits)
	verdict := Check(h, file)
	checking.Wait()
	for _, other := range []*Verdict{schedule.Verdict, waits.Verdict} {
		for kind, count := range other.Counts {
			verdict.Counts[kind] += count
		}
		verdict.Examples = append(verdict.Examples, other.Examples...)
	}
	for number, found := range waits.Deliveries {
		delivery := &verdict.Deliveries[number]
		delivery.Unconfirmed, delivery.UnconfirmedStrict = found.Unconfirmed, found.UnconfirmedStrict
	}
	return verdict
}

// checkSchedule sees that every arrival of the seed's schedule is in the logs as it was drawn, and no other.
func (c *checker) checkSchedule() {
	m := c.history.Manifest
	file := m.AsRun(c.workload)
	scheduled := make([]bool, c.history.Len())
	for arrival := range file.Arrivals(m.Seed) {
		id, at := history.ID(arrival.Index+1), m.Start.Add(arrival.At)
		number, logged := c.history.NumberOf(id)
		switch {
		case logged:
			scheduled[number] = true
			c.history.ReadWorker(number, &c.w)
			c.checkDraws(file, arrival.Index, at)
		case !c.diedWithWorker(file, arrival.Index, at):
			c.report(WrongSchedule, "workflow %d was due at %s, and is in no worker's log", id, c.since(at))
		}
	}
	for number, found := range scheduled {
		if !found {
			c.history.ReadWorker(number, &c.w)
			c.blame(WrongSchedule, "the seed's schedule has no such arrival")
		}
	}
}

func (c *checker) checkDraws(file *workload.Workload, index uint64, at history.Time) {
	seed := c.history.Manifest.Seed
	shape := file.Shape(seed, index)
	// Workers are told the start in whole milliseconds.
	if c.w.Shape != shape.Name || c.w.Scheduled.Sub(at).Abs() > time.Millisecond {
		c.blame(WrongSchedule, "it arrived at %s, but the seed gives %s at %s", c.since(c.w.Scheduled), shape.Name, c.since(at))
		return
	}
	for _, run := range c.w.Runs {
		plan := file.Plan(seed, index, int(run.Branch))
		asDrawn := run.Qty == plan.Qty && int(run.Branch) < shape.Branches && len(run.Steps) <= len(shape.Steps) &&
			!(run.Ending == history.Sealed && plan.Abort) && !(run.Ending == history.Withdrawn && !plan.Abort)
		for i, s := range run.Steps {
			asDrawn = asDrawn && s.Key == plan.Key(shape.Steps[i])
		}
		if !asDrawn {
			c.blame(WrongSchedule, "run %v has other keys, quantity or ending than the seed gives", run.RunID)
		}
	}
}

// diedWithWorker says whether an arrival may have been dealt to a worker that was killed before it logged the arrival.
func (c *checker) diedWithWorker(file *workload.Workload, index uint64, at history.Time) bool {
	const (
		lag    = 5 * time.Second // by which a worker or a fault may be behind its schedule
		rounds = 32              // an arrival whose worker is down is dealt again
	)
	for round := range rounds {
		process, down := history.WorkerName(file.Deal(c.history.Manifest.Seed, index, round)), false
		for _, f := range c.history.Manifest.Faults {
			if !f.Hits(process) || at < f.At.Add(-lag) || at > f.Undone.Add(lag) {
				continue
			}
			if f.EndsProcess() && at <= f.At {
				return true
			}
			down = true
		}
		if !down {
			break
		}
	}
	return false
}

// served is a history.Served in little memory, as a run has millions.
type served struct {
	about   uint64 // a hash of the service and the key
	reached history.Time
	took    time.Duration
}

// requests is what the stubs served.
type requests struct {
	seed     maphash.Seed
	answered []served // by about, took and reached
	failed   []served // by about and reached
}

func (r *requests) about(service, key string) uint64 {
	return maphash.Comparable(r.seed, [2]string{service, key})
}

func byTook(a, b served) int {
	return cmp.Or(cmp.Compare(a.about, b.about), cmp.Compare(a.took, b.took), cmp.Compare(a.reached, b.reached))
}

func byReached(a, b served) int {
	return cmp.Or(cmp.Compare(a.about, b.about), cmp.Compare(a.reached, b.reached))
}

func indexRequests(h *history.History) *requests {
	r := &requests{seed: maphash.MakeSeed()}
	for _, service := range workload.ServiceNames {
		for s := range h.Served(service) {
			list := &r.answered
			if s.Failed {
				list = &r.failed
			}
			*list = append(*list, served{r.about(service, s.Key), s.Reached, s.Took})
		}
	}
	slices.SortFunc(r.answered, byTook)
	slices.SortFunc(r.failed, byReached)
	return r
}

// silenceCap is the most that one failed request takes off the added wait.
const silenceCap = 3 * time.Second

// checkWaits holds the time that each workflow leaves out of its added wait against the stubs' logs.
//
// The time of an answered request comes from the stub, so one that is not in the stub's log is a
// violation. A failed request is timed by the runtime, which may have been at fault itself, as when
// its gateway was paused. What the log does not bear out of that is merely not subtracted.
func (c *checker) checkWaits() {
	log := indexRequests(c.history)
	for number := range c.history.Len() {
		c.history.ReadWorker(number, &c.w)
		var claimed, confirmed time.Duration
		for _, wait := range c.w.End.Waits {
			claimed += wait.Total()
			borneOut := c.confirm(log, wait).Total()
			confirmed += borneOut
			if wait.Verb.NeedsService(c.workload) {
				c.Deliveries[number].UnconfirmedStrict += wait.Total() - borneOut
			}
		}
		if rounding := time.Duration(len(c.w.End.Waits)) * time.Microsecond; c.w.End.StubWait > claimed+rounding {
			c.blame(FalseWait, "it leaves out %v for the stubs, but its steps waited %v", c.w.End.StubWait, claimed)
		}
		c.Deliveries[number].Unconfirmed = claimed - confirmed
	}
}

// confirm returns as much of a wait as the stub's log bears out.
func (c *checker) confirm(log *requests, wait history.Wait) history.Wait {
	service, key := wait.Verb.Service(), wait.Key
	if !hasValue(wait.Verb) {
		key = ""
	}
	about := log.about(service, key)
	if wait.Served > 0 && !c.wasAnswered(log, about, wait) {
		c.blame(FalseWait, "its %v %s from %s to %s waited %v for an answer, but the %s logged no such request",
			wait.Verb, wait.Key, c.since(wait.Sent), c.since(wait.Answered), wait.Served, service)
		wait.Served = 0
	}
	if wait.Failed > 0 {
		wait.Failed = min(wait.Failed, c.failedTime(log, about, wait))
	}
	return wait
}

// wasAnswered looks for a request that took just as long, and was answered while the workflow was
// open and before the call returned. It need not be the call's own: calls may share a load.
func (c *checker) wasAnswered(log *requests, about uint64, wait history.Wait) bool {
	const rounding = 2 * time.Microsecond
	for took := wait.Served - rounding; took <= wait.Served+rounding; took += time.Microsecond {
		earliest := served{about, c.w.Scheduled.Add(-took) - c.slack, took}
		i, _ := slices.BinarySearchFunc(log.answered, earliest, byTook)
		if i < len(log.answered) && log.answered[i].about == about && log.answered[i].took == took &&
			!c.before(wait.Answered, log.answered[i].reached.Add(took-rounding)) {
			return true
		}
	}
	return false
}

// failedTime adds up the requests that the stub failed while the call lasted.
func (c *checker) failedTime(log *requests, about uint64, wait history.Wait) (total time.Duration) {
	earliest := served{about: about, reached: wait.Sent.Add(-silenceCap) - c.slack}
	from := sort.Search(len(log.failed), func(i int) bool { return byReached(log.failed[i], earliest) >= 0 })
	for _, s := range log.failed[from:] {
		if s.about != about || c.before(wait.Answered, s.reached) || total >= wait.Failed {
			break
		}
		total += min(cmp.Or(s.took, silenceCap), silenceCap)
	}
	return total
}
