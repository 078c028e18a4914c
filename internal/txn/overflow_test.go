package txn

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/txn/intents"
)

func sealMany(w *world, from, to int) (story string) {
	for i := from; i < to; i++ {
		name := fmt.Sprint("s", i)
		story += w.playSeam(name+": put db/"+name+" 1", name+": seal")
	}
	return story
}

// slowLane returns a world whose lane is known to need half a second for each intent.
func slowLane(t *testing.T) *world {
	w := newWorld(t)
	for i := range 10 {
		sealMany(w, 4*i, 4+4*i)
		w.playSeam("tick 2s", "verdicts")
	}
	return w
}

func TestAFullLaneTakesEverySealAndHoldsNewRunsUntilItCallsThem(t *testing.T) {
	t.Parallel()
	w := slowLane(t)
	sealMany(w, 100, 260)
	w.playSeam("tick 2s", "verdicts")
	if state := w.machine.intents.State("db"); state != intents.Full {
		t.Fatalf("with 10 s of seals waiting, the lane's state is %d", state)
	}
	if story := sealMany(w, 80, 81); strings.Contains(story, "aborted") {
		t.Errorf("work that was done is undone:\n%s", story)
	}
	if story := w.playSeam("new: uses db", "tick 500ms"); strings.Contains(story, "may use") || strings.Contains(story, "aborted") {
		t.Errorf("a new run is not held:\n%s", story)
	}
	if story := w.playSeam("verdicts", "verdicts", "verdicts", "verdicts", "tick 1s"); !strings.Contains(story, "new: may use db") {
		t.Errorf("it is not called:\n%s", story)
	}
}

func TestALaneTakesWhatItCanDecideInAShortTime(t *testing.T) {
	t.Parallel()
	w, count := newWorld(t), 0
	// taken seals some more workflows, and counts those that the lane takes at once.
	taken := func(seals int) (intents int) {
		for range seals {
			count++
			name := fmt.Sprint("s", count)
			intents += strings.Count(w.playSeam(name+": put db/"+name+" 1", name+": seal"), "(verdict of db)")
		}
		return intents
	}
	empty := func() {
		for len(w.machine.intents.BusyLanes()) > 0 {
			w.step("verdicts")
		}
	}
	for range 20 {
		taken(10)
		w.playSeam("tick 250ms", "verdicts")
	}
	if n := taken(12); n != 10 {
		t.Errorf("a lane that needs 25 ms for each took %d", n)
	}
	empty()
	for range 5 {
		taken(8)
		w.playSeam("tick 1s", "verdicts")
	}
	if n := taken(40); n != 32 {
		t.Errorf("a lane that has decided 8 in each trip of a second took %d", n)
	}
	empty()
}

// fillRecordQueue fills the queue of stock/1, and leaves s3 to s7 in its overflow.
func fillRecordQueue(w *world) {
	for _, name := range []string{"a", "b", "c"} { // as in the script full_record_queue
		w.playSeam(name+": get stock/1", name+"x: add stock/1 1", name+"x: seal", name+": seal budget=9s", "tick 1500ms", name+": abort")
	}
	w.playSeam("h: get stock/1", "hx: add stock/1 1", "hx: seal", "h: seal budget=9s")
	for i := range 8 {
		name := fmt.Sprint("s", i)
		w.playSeam(name+": get stock/1", name+": put stock/1 5", name+": seal")
	}
}

func TestACallerWhoseTurnIsFarOffIsToldWhenToComeBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	fillRecordQueue(w)
	if story := w.playSeam("s4.2: begin"); !strings.Contains(story, "waits for a service, on (room at) stock/1") {
		t.Errorf("the second in the overflow does not wait:\n%s", story)
	}
	if story := w.playSeam("s7.2: begin"); !strings.Contains(story, "OVERLOADED: too many workflows are waiting to overwrite stock/1 (retry after 6000 ms)") {
		t.Errorf("the fifth is not told to stay away for four turns:\n%s", story)
	}
}

func TestAParticipantThatIsDownHoldsOnlyTheRunsThatNeedIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.playSeam("given db/x=0 pg/p=0", "a: add db/x 1", "a: add pg/p 1", "a: seal", "verdicts unfinished=1", "tick 4s")
	story := w.playSeam("b: uses pg", "c: uses db", "d: put db/y 1", "d: put pg/q 1", "d: seal")
	for _, want := range []string{"b: waits for a service, on (recovery of) pg", "c: may use db", "d: waits for a service, on (recovery of) pg"} {
		if !strings.Contains(story, want) {
			t.Errorf("%q is missing from:\n%s", want, story)
		}
	}
}

func TestALaneThatHasOverflowedStaysFullUntilItsQueueIsShort(t *testing.T) {
	t.Parallel()
	w := slowLane(t)
	sealMany(w, 100, 190)
	w.playSeam("tick 2s", "verdicts")
	if state := w.machine.laneState("db"); state != intents.Open {
		t.Errorf("with about a second of seals waiting, its state is %d", state)
	}
	sealMany(w, 200, 220)
	w.playSeam("new: uses db")
	for i := 200; i < 220; i++ {
		w.step(fmt.Sprint("s", i, ": abort"))
	}
	if state, pace := w.machine.laneState("db"), w.machine.paceOf(laneOverflow+"db"); state != intents.Full || pace.WaitUs > 3e6 {
		t.Errorf("with the same queue and a workflow that waits for room, its state is %d at %+v", state, pace)
	}
}

func TestALateLogDoesNotMakeALaneSeemSlow(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for i := range 10 {
		sealMany(w, 4*i, 4+4*i)
		w.playSeam("tick 2s", "verdicts busy=2ms")
	}
	if _, turnUs := w.machine.intents.Pace("db"); turnUs > 1000 {
		t.Errorf("a lane that needs 2 ms for four intents has a turn of %d µs", turnUs)
	}
}

func TestLongRoundTripsDoNotShrinkALanesWindow(t *testing.T) {
	t.Parallel()
	for least, shrinks := range map[string]bool{"0s": true, "150ms": false} {
		w, moving := newWorld(t), 0
		for i := range 8 {
			sealMany(w, 40*i, 40+40*i)
			moving = w.machine.intents.CountMoving()
			w.playSeam("tick 400ms", "verdicts least="+least)
		}
		if moving < 40 != shrinks {
			t.Errorf("with round trips of %s, the lane has taken %d intents of 40", least, moving)
		}
	}
}
