package submissions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// disk counts the rows that are read from it.
type disk struct {
	table.Memory
	reads int
}

func (d *disk) Get(key []byte) []byte {
	d.reads++
	return d.Memory.Get(key)
}

func (d *disk) Scan(prefix []byte, visit func(key, value []byte)) {
	d.ScanFrom(prefix, prefix, func(key, value []byte) bool { visit(key, value); return true })
}

func (d *disk) ScanFrom(prefix, from []byte, visit func(key, value []byte) bool) {
	d.Memory.ScanFrom(prefix, from, func(key, value []byte) bool { d.reads++; return visit(key, value) })
}

// room is a table with a disk, a clock and a waker.
type room struct {
	*Table
	Owner
	t    *testing.T
	set  *table.Set
	disk *disk
}

func (*room) Worker(uint64) string { return "" }

func newRoom(t *testing.T, level uint32) *room {
	r := &room{t: t, disk: &disk{Memory: table.Memory{}}}
	r.open()
	r.log.Settings.Level = level
	return r
}

func (r *room) open() {
	r.set = table.NewSet(r.disk)
	r.Table = Load(r.set, cluster.Load(r.set), r)
	r.log.StartEntry(r.log.LastWallMs)
}

// pass ends an entry, and starts another.
func (r *room) pass(ms int64) {
	r.EndEntry()
	r.log.StartEntry(r.log.WallMs + ms)
	r.log.ClockUs, r.log.LastWallMs = r.log.ClockUs+ms*1000, r.log.WallMs
}

func (r *room) checkpoint() {
	r.EndEntry()
	for r.set.StartCheckpoint(r.disk.Put); !r.set.StepCheckpoint(1000); {
	}
	r.set.CheckpointSaved()
	r.log.StartEntry(r.log.WallMs)
}

func (r *room) restart() {
	r.checkpoint()
	r.disk.reads = 0
	r.open()
}

func (r *room) submit(id, name string, delayMs int64) *api.Error {
	r.learnName(name)
	submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: id, Name: name, DelayMs: delayMs, InputJson: `"` + id + `"`}}
	err := r.Check(submit)
	if err == nil {
		r.Add(submit)
	}
	return err
}

func (r *room) submitMany(n int, name string, delayMs int64) {
	for i := range n {
		if err := r.submit(fmt.Sprint(name, i), name, delayMs); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *room) runWaker() {
	r.pass(0)
	if errand := r.NextErrand(); errand != nil {
		r.Wake(errand(r.disk.Memory).GetWake())
	}
	r.pass(0)
}

func (r *room) runWakerFor(ms int64) {
	for range ms / 50 {
		r.pass(50)
		r.runWaker()
	}
}

func TestNoStepVisitsEverySleeper(t *testing.T) {
	r := newRoom(t, wire.Level)
	r.submitMany(5000, "job", 60_000)
	r.submitMany(1000, "stuck", 0)
	for i := range 1000 {
		r.Park(r.Get(fmt.Sprint("stuck", i)), "it is stuck")
	}
	r.restart()
	parkedPage := r.List(&api.ListSubmissionsRequest{State: parked, Limit: 10})
	later := r.List(&api.ListSubmissionsRequest{After: r.Get("job4997").Born, Limit: 3})
	awake := r.List(&api.ListSubmissionsRequest{Asleep: new(false), Limit: 1})
	r.pass(120_000)
	r.ParkDue(0, 0)
	if r.NextErrand() == nil || r.disk.reads > 50 || r.rows.Len() != 0 {
		t.Errorf("a start, three lists, a restore and an errand's plan have read %d rows, and left %d in memory", r.disk.reads, r.rows.Len())
	}
	if r.Len() != 6000 || r.CountAsleep() != 5000 || r.CountParked() != 1000 {
		t.Errorf("of %d submissions, %d are asleep and %d parked", r.Len(), r.CountAsleep(), r.CountParked())
	}
	if len(parkedPage) != 10 || parkedPage[9].Workflow != "stuck9" || awake[0].Workflow != "stuck0" ||
		later[1].Workflow != "job4999" || !later[1].Asleep || later[1].State != waiting || later[2].Reason != "it is stuck" {
		t.Errorf("the lists are %v, %v and %v", parkedPage, later, awake)
	}
}

func TestAStampedeStaysOnDiskAndSparesOtherNamesAndPriorities(t *testing.T) {
	r := newRoom(t, wire.Level)
	for name := range 4 {
		r.submitMany(1100, fmt.Sprint("bulk", name, "/"), 1000)
	}
	r.submitMany(1, "urgent", 1100)
	r.Add(&wire.Submit{Request: &api.SubmitRequest{Workflow: "high", Name: "bulk0/", DelayMs: 3000, Priority: api.Priority_HIGH}})
	r.restart()
	if r.runWakerFor(950); r.rows.Len() != 0 {
		t.Fatalf("%d have woken early", r.rows.Len())
	}
	if r.runWakerFor(450); r.rows.Len() < 2000 || r.rows.Len() > 2300 || r.Get("urgent0").State != waiting {
		t.Errorf("%d have woken in 0.4 s, and the urgent one is %v", r.rows.Len(), r.Describe(r.Get("urgent0")))
	}
	if r.runWakerFor(1000); r.rows.Len() != 4*maxWoken+1 {
		t.Errorf("with no worker, %d have woken", r.rows.Len())
	}
	r.End("bulk0/0", nil)
	if r.runWakerFor(100); r.Get("bulk0/1000").State != waiting || r.Get("bulk0/1001").State != asleep {
		t.Error("the room of one that has ended does not go to just the next")
	}
	if r.runWakerFor(500); r.Get("high").State != waiting {
		t.Error("one with a high priority waits behind the stampede")
	}
}

func TestABulkImportBringsACheckpointForward(t *testing.T) {
	r := newRoom(t, wire.Level)
	r.submitMany(maxUnsaved-1, "job", 1000)
	if r.pass(0); r.WantsCheckpoint() {
		t.Error("it is wanted too soon")
	}
	r.submit("last", "job", 1000)
	if r.pass(0); !r.WantsCheckpoint() {
		t.Error("it is not wanted")
	}
	if r.set.StartCheckpoint(r.disk.Put); r.WantsCheckpoint() {
		t.Error("it is wanted again")
	}
}

func TestAFullShelfRefusesOnlyNewSleepers(t *testing.T) {
	r := newRoom(t, wire.Level)
	r.shelf.limit, r.limit = 64<<10, 16
	added := 0
	for ; r.submit(fmt.Sprint("hog:", added), "hog:job", 1000) == nil; added++ {
		r.pass(0)
	}
	r.restart()
	r.shelf.limit, r.limit = 64<<10, 16
	if err := r.submit("hog:more", "hog:job", 1000); added < 500 || err.GetCode() != api.Error_OVERLOADED {
		t.Fatalf("after %d sleepers and a restart: %v", added, err)
	}
	if now, again, other := r.submit("hog:now", "hog:job", 0), r.submit("hog:0", "hog:job", 1000), r.submit("billing:a", "billing:job", 1000); now != nil || again != nil || other != nil {
		t.Errorf("immediate work gets %v, a repeat %v, and another owner %v", now, again, other)
	}
	r.Park(r.Get("hog:now"), "it is stuck")
	r.pass(0)
	for _, s := range r.List(&api.ListSubmissionsRequest{Limit: 1000}) {
		r.End(s.Workflow, nil)
	}
	r.restart()
	for key := range r.disk.Memory {
		if strings.ContainsAny(key[:1], "$&*BG") {
			t.Errorf("the row %q is left", key)
		}
	}
	if r.ShelfBytes() != 0 || r.Len() != 0 {
		t.Errorf("%d bytes of %d submissions are left", r.ShelfBytes(), r.Len())
	}
}

func TestNothingBelowAWatermarkRunsByItself(t *testing.T) {
	r := newRoom(t, wire.Level)
	r.submitMany(1500, "due", 60_000)
	r.submitMany(1, "later", 600_000)
	r.submitMany(2, "stuck", 0)
	r.Park(r.Get("stuck0"), "it is stuck")
	r.transition(r.Get("stuck1"), fitsNobody, func() { r.Get("stuck1").HandedBackBy = []uint64{1} })
	for _, lostMs := range []int64{120_000, 1} { // the second backup is taken before the waker has parked any
		r.restart()
		r.log.StartEntry(r.log.WallMs + lostMs)
		r.ParkDue(r.log.LastWallMs, 0)
		r.pass(0)
	}
	r.submit("new", "due", 1000)
	r.restart()
	if r.runWakerFor(1000); r.CountParked() != 1502 || r.CountUnfit() != 0 || r.Get("new").State != waiting || r.Get("later0").State != asleep {
		t.Errorf("%d are parked, %d unfit, and the others are %v and %v", r.CountParked(), r.CountUnfit(), r.Get("new"), r.Get("later0"))
	}
	for _, id := range []string{"due7", "stuck0", "stuck1"} {
		if reason := r.Describe(r.Get(id)).Reason; reason != restoredReason {
			t.Errorf("%s is parked because %s", id, reason)
		}
		r.RunNow(r.Get(id), true)
		r.Park(r.Get(id), "it is stuck again")
		if r.pass(0); r.Describe(r.Get(id)).Reason == restoredReason {
			t.Errorf("after a retry: %v", r.Describe(r.Get(id)))
		}
	}
}

// Anything may happen between an errand's plan, its reads and its Wake, which may also be lost or repeated.
func TestEverySleeperWakesAndNoneEarly(t *testing.T) {
	seeds.Run(t, 0, 30, func(t *testing.T, seed uint64) {
		r, dice := newRoom(t, wire.Level), rand.New(rand.NewPCG(seed, 0))
		dueMs := map[string]int64{}
		var errand func(table.Store) *wire.Command
		var wakes []*wire.Wake
		for i := range 600 {
			id := fmt.Sprint("w", dice.IntN(60))
			switch dice.IntN(12) {
			case 0, 1, 2:
				if r.Get(id) == nil {
					delayMs := 1 + dice.Int64N(1<<dice.IntN(12))
					r.submit(id, fmt.Sprint("job", i%2), delayMs)
					dueMs[id] = r.nowMs() + delayMs
				}
			case 3:
				r.End(id, nil)
				delete(dueMs, id)
			case 4, 5, 6, 7:
				if r.pass(dice.Int64N(50)); errand == nil {
					errand = r.NextErrand()
				} else {
					wakes, errand = append(wakes, errand(r.disk).GetWake()), nil
				}
			case 8, 9:
				if len(wakes) > 0 {
					r.Wake(wakes[max(0, len(wakes)-1-dice.IntN(3))])
				}
				r.Wake(&wire.Wake{Asleep: []uint64{r.Get(id).GetBorn()}})
			case 10:
				r.checkpoint()
			case 11:
				if dice.IntN(10) == 0 {
					r.restart()
					errand = nil
				}
			}
			list := r.List(&api.ListSubmissionsRequest{})
			if len(list) != len(dueMs) || r.Len() != len(dueMs) ||
				slices.ContainsFunc(list, func(s *api.Submission) bool { return !s.Asleep && dueMs[s.Workflow] > r.nowMs() }) {
				t.Fatalf("at %d ms the list is %v, of %v", r.nowMs(), list, dueMs)
			}
		}
		if r.runWakerFor(2100); r.CountAsleep() != 0 {
			t.Errorf("these sleep on: %v", r.List(&api.ListSubmissionsRequest{Asleep: new(true)}))
		}
		for id := range dueMs {
			if input := r.Input(r.Get(id)); input != `"`+id+`"` {
				t.Errorf("%s has the input %s", id, input)
			}
		}
	})
}
