package overflow

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

type queue struct {
	*Table
	pace   Pace
	gone   map[string]bool
	called []string
}

func (q *queue) PaceOf(string) Pace           { return q.pace }
func (q *queue) Present(workflow string) bool { return !q.gone[workflow] }
func (q *queue) NeedsNoTurn(_, _ string) bool { return false }
func (q *queue) Called(workflow string)       { q.called = append(q.called, workflow) }

// overflowing returns a queue that has refused the workflows 0, 1 and so on.
func overflowing(workflows int, pace Pace) *queue {
	set := table.NewSet(table.Memory{})
	log := cluster.Load(set)
	log.Settings = &wire.Settings{Level: wire.Level, QueueUs: 3e6}
	pace.FullUs = 3e6
	q := &queue{pace: pace, gone: map[string]bool{}}
	q.Table = Load(set, log, q)
	for i := range workflows {
		q.Join("stock/1", fmt.Sprint(i))
	}
	return q
}

func (q *queue) pass(d time.Duration) {
	for range d / (100 * time.Millisecond) {
		q.log.ClockUs += 100_000
		q.Sweep()
		q.log.SweptUs = q.log.ClockUs
	}
}

func TestAQueueCallsAtItsOwnPace(t *testing.T) {
	for name, c := range map[string]struct {
		pace        Pace
		least, most int
	}{
		"short":  {Pace{WaitUs: 1e6, TurnUs: 5000}, 1800, 1801},
		"long":   {Pace{WaitUs: 2e6, TurnUs: 5000}, 225, 226},
		"slow":   {Pace{WaitUs: 1e6, TurnUs: 1e6}, 9, 9},
		"idle":   {Pace{TurnUs: 5000}, 3600, 3700},
		"halted": {Pace{Halted: true}, 0, 0},
	} {
		q := overflowing(4000, c.pace)
		q.pass(9 * time.Second)
		if n := len(q.called); n < c.least || n > c.most {
			t.Errorf("a %s queue called %d in 9 s", name, n)
		}
	}
}

func TestAQueueThatMovesAgainDoesNotMakeUpForItsHalt(t *testing.T) {
	q := overflowing(1000, Pace{Halted: true})
	q.pass(time.Hour)
	q.pace = Pace{TurnUs: 10_000}
	q.pass(time.Second)
	if len(q.called) != 100 {
		t.Errorf("it called %d", len(q.called))
	}
}

func TestCallersThatHaveGoneTakeNoTurnsAndAreForgotten(t *testing.T) {
	q := overflowing(100, Pace{Halted: true})
	for i := range 99 {
		q.gone[fmt.Sprint(i)] = true
	}
	q.pass(10 * time.Second)
	q.pace = Pace{TurnUs: 1e6}
	q.pass(time.Second)
	if !q.IsCalled("99") {
		t.Error("the one that is present waits behind those that have gone")
	}
	q.pass(2 * time.Minute)
	if q.Has("0") || !q.Has("99") {
		t.Errorf("the absent one has a place: %t, and the present one: %t", q.Has("0"), q.Has("99"))
	}
}

func TestAWorkflowThatIsTurnedAwayAgainKeepsItsPlace(t *testing.T) {
	q := overflowing(3, Pace{WaitUs: 1, TurnUs: 1e6})
	q.pass(time.Second)
	q.Join("stock/1", "1")
	q.Join("stock/1", "0")
	q.pass(3 * time.Second)
	if want := []string{"0", "0", "1", "2"}; !slices.Equal(q.called, want) {
		t.Errorf("it called %v, and not %v", q.called, want)
	}
}

func TestAnObstaclesBacklogTakesOnlyWhatTheClusterHasToSpare(t *testing.T) {
	q := overflowing(30_000, Pace{Unseen: true, Starts: 2000})
	callsInASecond := func(after time.Duration) int {
		q.pass(after)
		before := len(q.called)
		q.pass(time.Second)
		return len(q.called) - before
	}
	if n := callsInASecond(15 * time.Second); n != 400 {
		t.Errorf("beside a queue it called %d a second, and not a fifth of the starts", n)
	}
	q.pace.HasRoom = true
	if n := callsInASecond(10 * time.Second); n < 750 || n > 900 {
		t.Errorf("after 10 s with no queue it called %d a second", n)
	}
	q.pace.HasRoom = false
	if n := callsInASecond(3 * time.Second); n != 400 {
		t.Errorf("3 s after a queue has formed it called %d a second", n)
	}
}

func TestAnObstaclesBacklogDrainsOnAHostThatAlwaysHasAQueue(t *testing.T) {
	q := overflowing(100_000, Pace{Unseen: true})
	if q.pass(125 * time.Second); len(q.called) < 90_000 {
		t.Errorf("it has called %d in two minutes", len(q.called))
	}
}
