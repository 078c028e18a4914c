package threads

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func feed(f *fitter, samples int, r reading) (threads int) {
	for range samples {
		threads = f.next(r)
	}
	return threads
}

func TestThreadsFollowTheLoad(t *testing.T) {
	f := &fitter{least: 1, most: 10, needed: 10}
	for _, step := range []struct {
		story   string
		samples int
		reading
		want int
	}{
		{"a short lull changes nothing", calmSamples - 1, reading{cores: 0.3}, 10},
		{"a long one does", 1, reading{cores: 0.3}, 1},
		{"a collection gets every thread", 3, reading{cores: 6, collecting: true}, 10},
		{"and is not taken for load", 1, reading{cores: 0.3}, 1},
		{"a thread that has little to do may be late", 2*calmSamples - 1, reading{cores: 0.1, late: stalledAfter}, 1},
		{"a busy one gets help", lateSamples, reading{cores: 0.35, late: stalledAfter}, 2},
		{"which stays for a while", warySamples - 1, reading{cores: 0.35}, 2},
		{"and then goes", calmSamples, reading{cores: 0.35}, 1},
		{"a crowded thread gets help at once", 1, reading{cores: 0.95}, 2},
		{"a steady load keeps what it has", 3 * calmSamples, reading{cores: 1.4}, 2},
		{"and so does one that would leave a thread fewer no room", 3 * calmSamples, reading{cores: 0.8}, 2},
		{"a surge gets all within a few looks", 4, reading{cores: 10}, 10},
		{"an idle process keeps the least", calmSamples, reading{}, 1},
		{"a process that has its machine to itself is generous", 2 * calmSamples, reading{cores: 1, spare: true}, 3},
		{"until others come", 2 * calmSamples, reading{cores: 1}, 2},
	} {
		if got := feed(f, step.samples, step.reading); got != step.want {
			t.Fatalf("%s: %d threads, want %d", step.story, got, step.want)
		}
	}
}

func TestOnlyTheOthersMakeAMachineBusy(t *testing.T) {
	var n neighbours
	var total procfs.CPUStat
	var own time.Duration
	for _, second := range []struct {
		idle, others, own float64
		want              bool
	}{{7.2, 2.8, 0, false}, {1, 2, 7, true}, {7.2, 2.8, 0, true}, {5, 4, 1, false}} {
		total.Idle, total.User = total.Idle+second.idle, total.User+second.others+second.own
		own += time.Duration(second.own) * time.Second
		if n.take(total, own); n.idle != second.want {
			t.Fatalf("%+v: idle is %v", second, n.idle)
		}
	}
}

// A process that runs for 5 ms in every 205 seems idle, however long its queue.
func TestAStarvedProcessGetsEveryThreadAndKeepsThemForAWhile(t *testing.T) {
	f := &fitter{least: 1, most: 10, needed: 1}
	for sample := range 2 * warySamples {
		if got := f.next(reading{cores: 0.025, late: 150 * time.Millisecond}); got != 10 {
			t.Fatalf("%d threads at look %d", got, sample)
		}
	}
	if got := feed(f, warySamples-1, reading{}); got != 10 {
		t.Errorf("%d threads soon after the last stall", got)
	}
	if got := feed(f, calmSamples, reading{}); got != 1 {
		t.Errorf("%d threads long after it", got)
	}
}

func TestTheGaugeNoticesACollection(t *testing.T) {
	g := newGauge()
	g.read(time.Now())
	runtime.GC()
	if !g.read(time.Now()).collecting {
		t.Error("a reading that spans a collection does not say so")
	}
}

var garbage []*int

func TestACollectionIsDueBeforeGoCouldStartOne(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	runtime.GC()
	g := newGauge()
	g.read(time.Now())
	for cycles := g.cycles; !g.read(time.Now()).collectionDue; {
		if g.cycles != cycles {
			t.Fatal("Go collected first")
		}
		for size := range 200 {
			garbage = make([]*int, size)
		}
	}
	live, goal := float64(g.samples[1].Value.Uint64()), float64(g.samples[2].Value.Uint64())
	if share := (g.heap - live) / (goal - live); share < 0.5 || share > 0.67 {
		t.Errorf("it is due at %.2f of the room", share)
	}
	for g.collect(); g.collecting.Load(); {
		runtime.Gosched()
	}
	if g.read(time.Now()).collectionDue {
		t.Error("another is due at once")
	}
}
