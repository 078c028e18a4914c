package fault

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"sluice/internal/lab/workload"
)

// comeback is the time a worker is given to connect again before it is dealt arrivals.
const comeback = 500 * time.Millisecond

// Event is one occurrence of a fault: At is its own time, also for a repeat.
type Event struct {
	workload.Fault
	// Workers are the targets of a fault on workers or a zone. Other targets depend on who
	// leads and what is down at the time, and are drawn then.
	Workers []int
	// Home is the group that a fault on replicas hits: an added home, or 0 for the orderer.
	Home int
	// inZone is set on each of the parts of a fault on a zone.
	inZone bool
}

// back is when the workers that the event hits are dealt arrivals again.
func (e Event) back() time.Duration { return e.At + e.For + comeback }

func (e Event) kills() bool { return e.Do == workload.Kill || e.losesDisk() }

func (e Event) onLinks() bool {
	return e.Do == workload.Isolate || e.Do == workload.Hide || e.Do == workload.Delay
}

func (e Event) losesDisk() bool { return e.Do == workload.Wipe || e.Do == workload.Rollback }

// Schedule is every fault of a run.
type Schedule struct {
	Events []Event // in order of At, apart from those that Spread adds

	workload *workload.Workload
	seed     uint64
	absences map[int][]absence // by worker
}

type absence struct {
	from, until time.Duration
	killed      bool
}

// NewSchedule expands the faults that begin while the load lasts, and draws the workers they hit.
func NewSchedule(w *workload.Workload, seed uint64) *Schedule {
	s := &Schedule{workload: w, seed: seed, absences: map[int][]absence{}}
	for _, f := range w.Faults {
		for ; f.At < w.Duration(); f.At += f.Every {
			s.Events = append(s.Events, Event{Fault: f})
			if f.Every == 0 {
				break
			}
		}
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	for i := range s.Events {
		switch event := s.Events[i]; event.Target {
		case workload.Worker:
			s.drawWorkers(i, event.Count)
		case workload.Zone:
			s.drawWorkers(i, inOneZone(w.Workers))
		}
	}
	return s
}

func (s *Schedule) drawWorkers(index, count int) {
	event := &s.Events[index]
	var up []int
	for worker := range s.workload.Workers {
		if s.backAt(worker, event.At) == event.At {
			up = append(up, worker)
		}
	}
	event.Workers = draw(s.seed, index, up, count)
	for _, worker := range event.Workers {
		s.absences[worker] = append(s.absences[worker], absence{event.At, event.back(), event.kills()})
	}
}

// draw picks the targets of an event: count of the candidates, or all if there are fewer.
func draw[T any](seed uint64, event int, candidates []T, count int) []T {
	r := workload.NewRand(seed, "fault", uint64(event))
	count = min(count, len(candidates))
	for i := range count {
		j := i + int(r.Below(int64(len(candidates)-i)))
		candidates[i], candidates[j] = candidates[j], candidates[i]
	}
	return candidates[:count]
}

// backAt returns when a worker is next up: at itself, unless a fault has it then.
func (s *Schedule) backAt(worker int, at time.Duration) time.Duration {
	for _, a := range s.absences[worker] {
		if a.from <= at && at < a.until {
			at = a.until
		}
	}
	return at
}

// Born tells a worker's incarnations apart. It returns when the one that is dealt
// arrivals at that time was dealt its first: 0, unless the worker was killed before.
func (s *Schedule) Born(worker int, at time.Duration) (born time.Duration) {
	for _, a := range s.absences[worker] {
		if a.killed && a.until <= at {
			born = a.until
		}
	}
	return born
}

// LeaseName is what the cluster knows one incarnation of a worker as.
func LeaseName(worker int, born time.Duration) string {
	return fmt.Sprintf("worker-%d@%v", worker, born)
}

// Exposed lists the workers that some fault hits, in order. Each needs a process of its own.
func (s *Schedule) Exposed() []int { return slices.Sorted(maps.Keys(s.absences)) }

// NeedsNetwork reports whether some fault is on the links of one of the targets.
func (s *Schedule) NeedsNetwork(targets ...workload.Target) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.onLinks() && slices.Contains(targets, e.Target) })
}

// DelaysGateways reports whether some fault holds up what a gateway sends, to its workers too.
func (s *Schedule) DelaysGateways() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == workload.Delay && e.Target == workload.Gateway })
}

// Deal returns the worker that runs an arrival, and when it starts to. That is a
// worker that is up, at the arrival's time; only if all are down, the first to be back.
func (s *Schedule) Deal(a workload.Arrival) (worker int, at time.Duration) {
	const rounds = 32
	worker = a.Worker
	for round := 1; round <= rounds; round++ {
		if s.backAt(worker, a.At) == a.At {
			return worker, a.At
		}
		worker = s.workload.Deal(s.seed, a.Index, round)
	}
	for other := range s.workload.Workers {
		if s.backAt(other, a.At) < s.backAt(worker, a.At) {
			worker = other
		}
	}
	return worker, s.backAt(worker, a.At)
}
