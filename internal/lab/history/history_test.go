package history

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/lab/workload"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// sample sets every field of every record.
var sample = Workflow{
	Arrival: Arrival{Workflow: 7, Shape: "ship", Scheduled: 1000},
	Log:     "worker",
	Runs: []Run{{
		Workflow: 7, RunID: RunID{2, 1, 3}, Qty: 4, BeginSent: 1001, BeginAcked: 1002, Fenced: true, Outward: true, Declared: []string{"a/1", "b/2"},
		Steps:  []Step{{Verb: Get, Key: "a/1", Value: -5, Sent: 1003, Answered: 1004}, {Verb: Charge, Key: "b/2", Amount: 1 << 40, Refused: true}},
		Ending: Sealed, At: 1005,
	}},
	Outcomes: []Outcome{{Workflow: 7, Attempt: 2, Branch: 1, Decision: Commit, Epoch: 1 << 50, Winner: RunID{2, 1, 3}, Code: "X", At: 1006}},
	End: End{Workflow: 7, Status: Committed, At: 1007, Code: "Y", Think: time.Second, StubWait: time.Millisecond,
		Attempts: 2, Repairs: 3, Rethinks: 4, RepeatedSteps: 5, Faulted: true,
		Waits: []Wait{{Get, "a/1", 1003, 1004, time.Millisecond, time.Second}}},
	Effects: []Effect{{Kind: Booking, Key: "a/1", Memo: "w7.t2.b1.s5", Amount: -1, Value: 2, Version: 3, Text: "BK-1",
		Padding: 300, Held: true, Reached: 1008, Applied: 1009}},
	Requests: []Request{{Memo: "w7.t2.b1.s5", Reached: 1008, Latency: time.Minute, Silent: true}},
}

// record writes a run directory with the sample in it, and returns the worker's file too.
func record(t *testing.T) (dir, workerFile string) {
	dir = t.TempDir()
	w, err := CreateWorkerLog(dir, "worker")
	must(t, err, WriteManifest(dir, Manifest{Seed: 1 << 63}))
	must(t, w.Arrival(sample.Arrival), w.Run(sample.Runs[0]), w.Outcome(sample.Outcomes[0]), w.End(sample.End), w.Close())
	for _, service := range workload.ServiceNames {
		s, err := CreateStubLog(dir, service)
		must(t, err)
		if service == workload.Carrier {
			must(t, s.Effect(sample.Effects[0]), s.Request(sample.Requests[0]), s.Effect(Effect{Kind: Hold, Memo: "nonsense"}))
		}
		must(t, s.Finish([]State{{Key: service, Value: 9}}))
	}
	return dir, filepath.Join(dir, workersDir, "worker.log")
}

func load(t *testing.T, dir string) *History {
	h, err := Load(dir)
	must(t, err)
	t.Cleanup(func() { must(t, h.Close()) })
	return h
}

func TestEverythingWrittenIsRead(t *testing.T) {
	dir, _ := record(t)
	h := load(t, dir)
	var w Workflow
	for range 2 { // the second time into used memory
		if h.Read(0, &w); !reflect.DeepEqual(w, sample) {
			t.Fatalf("read %+v\nwrote %+v", w, sample)
		}
	}
	if effects := slices.Collect(h.Effects(workload.Carrier)); len(effects) != 2 || effects[0] != sample.Effects[0] {
		t.Errorf("effects: %+v", effects)
	}
	if final := slices.Collect(h.Final(workload.Ledger)); !slices.Equal(final, []State{{workload.Ledger, 9}}) {
		t.Errorf("final state: %+v", final)
	}
	if len(h.Strays) != 1 || h.Len() != 1 || h.Manifest.Seed != 1<<63 {
		t.Errorf("strays %+v, %d workflows, manifest %+v", h.Strays, h.Len(), h.Manifest)
	}
}

func TestATornTailLosesOnlyItsRecord(t *testing.T) {
	dir, path := record(t)
	whole, err := os.ReadFile(path)
	must(t, err)
	var seen []int // how many records are read, as the file grows
	for size := range len(whole) + 1 {
		n := 0
		must(t, scanFrames(whole[:size], func(byte, *coder, int) { n++ }))
		seen = append(seen, n)
	}
	if !slices.Equal(slices.Compact(seen), []int{0, 1, 2, 3, 4}) {
		t.Errorf("records read: %v", seen)
	}
	must(t, os.WriteFile(path, whole[:len(whole)-1], 0o644))
	var w Workflow
	if load(t, dir).Read(0, &w); w.End.Status != Lost || len(w.Runs) != 1 {
		t.Errorf("read %+v", w)
	}
}

func TestDamageIsAnError(t *testing.T) {
	dir, path := record(t)
	data, err := os.ReadFile(path)
	data[4] ^= 1
	must(t, err, os.WriteFile(path, data, 0o644))
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "worker.log: damaged") {
		t.Errorf("got %v", err)
	}
}

func TestAnUnfinishedStubIsAnError(t *testing.T) {
	dir, _ := record(t)
	must(t, os.Truncate(filepath.Join(dir, stubsDir, "carrier.log"), 10))
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "carrier.log: the stub did not finish") {
		t.Errorf("got %v", err)
	}
}

func TestTheBenchAnswersForAKilledWorker(t *testing.T) {
	dir, _ := record(t)
	restarted, err := CreateWorkerLog(dir, "worker")
	must(t, err)
	t.Cleanup(func() { must(t, restarted.Close()) }) // not before: a killed worker closes nothing
	must(t, restarted.Arrival(Arrival{Workflow: 8}), restarted.Run(Run{Workflow: 8, Ending: Sealed}))
	must(t, restarted.Arrival(Arrival{Workflow: 9}), restarted.End(End{Workflow: 9, Status: Failed}))
	if ids, err := Unfinished(dir); !slices.Equal(ids, []ID{8, 9}) || err != nil {
		t.Fatalf("unfinished: %v, %v", ids, err)
	}
	bench, err := CreateWorkerLog(dir, "bench")
	must(t, err, bench.Outcome(Outcome{Workflow: 8, Decision: Commit}), bench.Close())

	h := load(t, dir)
	number, _ := h.Number(Memo{Workflow: 8}.String())
	var w Workflow
	if h.Read(number, &w); w.Log != "worker.2" || len(w.Runs) != 1 || len(w.Outcomes) != 1 {
		t.Errorf("read %+v", w)
	}
	if f := (Fault{Target: "worker", Process: "worker"}); !f.Hits(w.Log) || f.Hits("worker2") {
		t.Error("a fault must hit its worker's logs, and no other's")
	}
}

func TestContent(t *testing.T) {
	memo, id := Memo{1 << 40, 2, 3, 4}, RunID{1, 0, 12}
	if got, err := ParseMemo(memo.String()); got != memo || err != nil {
		t.Errorf("memo: %v, %v", got, err)
	}
	if got, err := ParseRunID(`"` + id.String() + `"`); got != id || err != nil {
		t.Errorf("run: %v, %v", got, err)
	}
	for _, bad := range []string{"", "w1.t1.b0", "w1.t1.b0.s1.x", "w1.t1.b0.r1", "w.t1.b0.s1"} {
		if _, err := ParseMemo(bad); err == nil {
			t.Errorf("%q passed for a memo", bad)
		}
	}
	steps := []Step{{Verb: Get, Value: 17}, {Verb: Reserve, Refused: true}, {Verb: Put}, {Verb: Book}}
	if got, want := MailBody(steps, Reference), "get0=17 reserve1=refused book3={{sluice:3.reference}}"; got != want {
		t.Errorf("body %q, want %q", got, want)
	}
}
