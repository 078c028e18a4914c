package figures

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"sluice/internal/lab/check"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const file = `
workers = 1
load = [{ for = "5s", rate = 1 }]
warmup = "1s"
[keys]
order = { kind = "record", count = 10, initial = 0 }
[services]
latency = ["1ms", "1ms"]
[[shape]]
name = "ship"
weight = 1
steps = ["restock order", "book order", "email order"]
`

const start = history.Time(1_800_000_000_000_000)

// at is a moment in ms from the start of the load.
func at(ms int) history.Time { return start + history.Time(ms)*1000 }

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// smallRun records five workflows whose figures can be worked out by hand.
func smallRun(t *testing.T, withMail bool) string {
	dir := t.TempDir()
	must(t, history.WriteWorkload(dir, []byte(file)), history.WriteManifest(dir, history.Manifest{
		Workload: "small", Start: start,
		Faults: []history.Fault{{Do: "kill", Target: "worker", Process: "w", At: at(4500), Undone: at(9000), LeaseExpired: at(7700)}},
		Samples: []history.Sample{
			{At: at(0)},
			{At: at(1000), RuntimeCPU: time.Second, WorkersCPU: time.Second, RSSBytes: 64 << 20, HeldEffects: 3},
			{At: at(9000), RuntimeCPU: 1002 * time.Millisecond, WorkersCPU: 1001 * time.Millisecond},
		},
	}))
	w, err := history.CreateWorkerLog(dir, "w")
	must(t, err)
	for id, ms := range []int{500, 1000, 1100, 1200, 1300} {
		must(t, w.Arrival(history.Arrival{Workflow: history.ID(id), Shape: "ship", Scheduled: at(ms)}))
	}
	run := history.RunID{Attempt: 1, Run: 1}
	must(t,
		w.End(history.End{Workflow: 0, Status: history.Failed, At: at(900), Code: "INVALID"}), // in the warm-up
		w.Run(history.Run{Workflow: 1, RunID: run, Qty: 2, Ending: history.Sealed, At: at(1990), Steps: []history.Step{
			{Verb: history.Restock, Key: "order/1", Amount: 2}, {Verb: history.Book, Key: "order/1"}, {Verb: history.Mail, Key: "order/1"}}}),
		w.Outcome(history.Outcome{Workflow: 1, Attempt: 1, Decision: history.Commit, Epoch: 1, Winner: run, At: at(2000)}),
		w.End(history.End{Workflow: 1, Status: history.Committed, At: at(2000), Think: 600 * time.Millisecond, StubWait: 370 * time.Millisecond, Repairs: 2, Rethinks: 1}),
		w.End(history.End{Workflow: 2, Status: history.Aborted, At: at(4000)}),
		w.End(history.End{Workflow: 3, Status: history.Failed, At: at(3000), Code: "OVERLOADED"}),
		w.Close()) // workflow 4 is lost
	recordStubs(t, dir, withMail)
	return dir
}

// recordStubs has the booking's first request go unanswered for 3.5 s, and its second take 200 ms.
func recordStubs(t *testing.T, dir string, withMail bool) {
	const booking, mail = "w1.t1.b0.s1", "w1.t1.b0.s2"
	for _, service := range workload.ServiceNames {
		s, err := history.CreateStubLog(dir, service)
		must(t, err)
		final := []history.State{{Key: "order/1", Value: 1}}
		switch {
		case service == workload.Inventory:
			final[0].Value = 2
			must(t, s.Effect(history.Effect{Kind: history.Write, Key: "order/1", Value: 2, Reached: at(2001), Applied: at(6500)}))
		case service == workload.Carrier:
			must(t, s.Request(history.Request{Memo: booking, Reached: at(2010), Silent: true}),
				s.Request(history.Request{Memo: booking, Reached: at(5510), Latency: 200 * time.Millisecond}),
				s.Effect(history.Effect{Kind: history.Booking, Key: "order/1", Memo: booking, Text: "B", Padding: 300, Reached: at(5510), Applied: at(5600)}))
		case service == workload.Email && withMail:
			must(t, s.Request(history.Request{Memo: mail, Reached: at(5720), Latency: time.Second}),
				s.Effect(history.Effect{Kind: history.Message, Key: "order/1", Memo: mail, Text: "book1=B", Padding: 300, Reached: at(5720), Applied: at(6000)}))
		default:
			final = nil
		}
		must(t, s.Finish(final))
	}
}

func TestEachPhaseOfTheLoadHasItsOwnFigures(t *testing.T) {
	dir := smallRun(t, true)
	must(t, history.WriteWorkload(dir, []byte(strings.Replace(file, `{ for = "5s"`, `{ for = "1100ms", rate = 2 }, { for = "3900ms"`, 1))))
	r, err := read(dir, check.Check)
	must(t, err)
	first, second := r.Phases[0], r.Phases[1]
	if first.Workflows != (Counts{Arrived: 1, Committed: 1}) || first.AddedWait.P99 != 30 || second.Workflows.Arrived != 3 || second.AddedWait.P50 != infinite {
		t.Errorf("the phases are %+v", r.Phases)
	}
}

func TestReport(t *testing.T) {
	r, err := read(smallRun(t, true), check.Check)
	must(t, err)
	must(t, r.Err())
	data, err := json.Marshal(r)
	must(t, err)
	var fields map[string]json.RawMessage
	must(t, json.Unmarshal(data, &fields))
	const counts = `{"arrived":4,"committed":1,"aborted":1,"declined":0,"failed":1,"lost":1}`
	const added = `{"p50":30,"p99":null,"p999":null,"max":null}`
	for name, want := range map[string]string{
		"workload": `"small"`, "violations": "0", "in_doubt": "0",
		"workflows":           counts,
		"added_wait_ms":       added,
		"release_lag_ms":      `{"p50":520,"p99":520,"p999":520,"max":520}`,
		"end_to_end_ms":       `{"p50":5500,"p99":5500,"p999":5500,"max":5500}`,
		"shapes":              `{"ship":{"workflows":` + counts + `,"added_wait_ms":` + added + `,"strict_added_wait_ms":` + added + `,"rethinks":1,"repairs_per_workflow":0.5}}`,
		"cpu_ms_per_workflow": `{"runtime":2,"workers":1}`,
		"peak_open":           "4", "peak_held_effects": "3", "peak_rss_mb": "64",
		"slowest_lease_expiry_ms": "3200", "slowest_recovery_ms": "0", "drain_s": "2.5",
		"failures":       `{"OVERLOADED":1}`,
		"busiest_record": `{"key":"order/1","commits_per_s":0.25}`,
		"timeline": `[{"arrivals":1,"commits":0,"p50":null,"p99":null},{"arrivals":4,"commits":0,"p50":30,"p99":null},` +
			`{"arrivals":0,"commits":1,"p50":0,"p99":0}]`,
	} {
		if got := string(fields[name]); got != want {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
	var back Report
	if must(t, json.Unmarshal(data, &back)); back.AddedWait != r.AddedWait {
		t.Errorf("read back %+v, wrote %+v", back.AddedWait, r.AddedWait)
	}
	if text := r.String(); !strings.Contains(text, "1 with OVERLOADED") || !strings.Contains(text, "0 violations") {
		t.Errorf("text:\n%s", text)
	}
}

func TestAViolationFailsTheRun(t *testing.T) {
	r, err := read(smallRun(t, false), check.Check)
	must(t, err)
	if !errors.Is(r.Err(), ErrViolated) || len(r.Evidence) != 1 || r.EndToEnd.P50 != infinite || r.ReleaseLag.P50 != infinite {
		t.Errorf("a mail is missing, but:\n%v", r)
	}
}

func TestPercentiles(t *testing.T) {
	var waits []Millis
	for n := 2000; n > 0; n-- {
		waits = append(waits, Millis(n))
	}
	if got, want := summarize(waits), (Waits{1000, 1980, 1998, 2000}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

// stalled has a commit every ms for 20 s, except that those due between two moments
// all come at the second.
func stalled(from, to int) *tally {
	t := &tally{Report: &Report{manifest: history.Manifest{Start: start}}}
	for ms := range 20_000 {
		if ms >= from && ms < to {
			ms = to
		}
		t.commits = append(t.commits, at(ms))
	}
	return t
}

func TestRecovery(t *testing.T) {
	for _, test := range []struct {
		name     string
		from, to int
		want     Millis
	}{
		{"no dip", 0, 0, 0},
		{"a stall that the burst after it makes up for", 10_002, 10_700, 700},
		{"a long stall", 10_000, 19_000, 9000},
	} {
		if got := stalled(test.from, test.to).recovery(at(10_000), at(10_000)); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestLeaseExpiry(t *testing.T) {
	run := stalled(10_000, 15_000)
	run.manifest.Faults = []history.Fault{{Target: "replicas", At: at(10_000), Undone: at(14_000)}}
	for name, test := range map[string]struct {
		stall history.Fault
		want  Millis
	}{
		"before the replicas went down": {history.Fault{At: at(1000), LeaseExpired: at(4000)}, 3000},
		"from the first commit after":   {history.Fault{At: at(9000), LeaseExpired: at(17_000)}, 2000},
		"long after":                    {history.Fault{At: at(16_000), LeaseExpired: at(19_000)}, 3000},
		"back in time":                  {history.Fault{At: at(1000), Undone: at(2000)}, 0},
		"back late, with its lease":     {history.Fault{At: at(1000), Undone: at(9000)}, 8000},
	} {
		if got := run.leaseExpiry(test.stall); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestAPausedWorkersWorkflowsAreLeftOutOfTheWaits(t *testing.T) {
	run := &tally{Report: &Report{manifest: history.Manifest{Start: start,
		Faults: []history.Fault{{Do: "pause", Target: "worker", Process: "w1", At: at(1000), Undone: at(2000)}}}}}
	for _, test := range []struct {
		log      string
		from, to int
		faulted  bool
	}{{"w1", 0, 900, false}, {"w1", 500, 2500, true}, {"w1", 2100, 2500, false}, {"w2", 500, 2500, false}} {
		before := len(run.waits)
		run.add(&history.Workflow{Log: test.log, Arrival: history.Arrival{Scheduled: at(test.from)},
			End: history.End{Status: history.Declined, At: at(test.to)}}, check.Delivery{})
		if left := len(run.waits) == before; left != test.faulted {
			t.Errorf("%+v: left out: %t", test, left)
		}
	}
}

func TestALeaseKeptThroughALongStallIsAViolation(t *testing.T) {
	dir := smallRun(t, true)
	m, err := history.ReadManifest(dir)
	must(t, err)
	m.Faults[0].LeaseExpired, m.Faults[0].Undone = 0, at(12_000)
	must(t, history.WriteManifest(dir, m))
	r, err := read(dir, check.Check)
	if must(t, err); r.Violations != 1 || r.Evidence[0].Kind != check.LeaseKept {
		t.Errorf("got:\n%v", r)
	}
}

func TestMemoryRisesFromAnOwnPeakBeforeTheFirstFault(t *testing.T) {
	sample := func(ms int, replica, gateway, stub uint64) history.Sample {
		return history.Sample{At: at(ms), Processes: []history.ProcessSample{
			{Name: "r", Role: "replica", RSSBytes: replica << 20},
			{Name: "g", Role: "gateway", RSSBytes: gateway << 20},
			{Name: "s", Role: "stub", RSSBytes: stub << 20},
		}}
	}
	run := tally{Report: &Report{manifest: history.Manifest{
		Faults:  []history.Fault{{At: at(3500)}, {At: at(2500)}},
		Samples: []history.Sample{sample(1000, 500, 100, 1), sample(2000, 400, 90, 1), sample(3000, 520, 170, 900), sample(4000, 510, 110, 900)},
	}}}
	if got := run.rssRise(); got != 70 {
		t.Errorf("the rise is %v MB", got)
	}
}

func TestAnIntentThatWaitsForADatabaseThatIsDownIsCountedApart(t *testing.T) {
	run := stalled(0, 0)
	run.manifest.Faults = []history.Fault{{Do: "kill", Target: "inventory", At: at(3000), Undone: at(8000)}}
	stall := history.Fault{Target: "worker", At: at(1000), LeaseExpired: at(4000), Outlived: []history.Time{at(8100), at(8200)}}
	if run.addFault(stall); run.WaitedForDatabase != 2 || run.SlowestLeaseExpiry != 3000 {
		t.Errorf("%d waited, and the slowest expiry took %v", run.WaitedForDatabase, run.SlowestLeaseExpiry)
	}
	stall = history.Fault{Target: "worker", At: at(10_000), LeaseExpired: at(13_000), Outlived: []history.Time{at(16_000)}}
	if run.addFault(stall); run.WaitedForDatabase != 2 || run.SlowestLeaseExpiry != 6000 {
		t.Errorf("with the database up, %d waited, and the slowest expiry took %v", run.WaitedForDatabase, run.SlowestLeaseExpiry)
	}
}

func TestAWaitThatNoStubBearsOutCountsAsAdded(t *testing.T) {
	w := &history.Workflow{End: history.End{Status: history.Committed, At: 50_000, StubWait: 40 * time.Millisecond}}
	if wait, _ := new(tally).addedWait(w, check.Delivery{Unconfirmed: 30 * time.Millisecond}); wait.plain != 40 {
		t.Errorf("the added wait is %v", wait)
	}
}

func TestTheStrictWaitSubtractsNothingForAStepThatNeedsNoService(t *testing.T) {
	const ms = time.Millisecond
	w := &history.Workflow{End: history.End{Status: history.Committed, At: 100_000, StubWait: 70 * ms}}
	for verb, served := range map[history.Verb]time.Duration{history.Get: 10 * ms, history.Restock: 20 * ms, history.Book: 40 * ms} {
		w.End.Waits = append(w.End.Waits, history.Wait{Verb: verb, Answered: 50_000, Served: served})
	}
	for reject, want := range map[float64]added{0: {30, 90}, 0.1: {30, 50}} { // A carrier that rejects offers a hold.
		run := tally{file: &workload.Workload{Services: map[string]workload.Service{workload.Carrier: {Reject: reject}}}}
		if got, _ := run.addedWait(w, check.Delivery{}); got != want {
			t.Errorf("with reject = %v the waits are %v, want %v", reject, got, want)
		}
	}
}

func TestRoundTripsLeaveOutTheTimeThatDoesNotGrowWithThem(t *testing.T) {
	var reports []*Report
	for _, rtt := range []Millis{2, 5, 10} {
		reports = append(reports, &Report{RTT: rtt, Shapes: map[string]*Group{"ship": {AddedWait: Waits{P50: 12 + 18*rtt}}}})
	}
	if table := RoundTrips(reports); reports[2].Shapes["ship"].RoundTrips != 18 {
		t.Errorf("want 18 round trips:\n%s", table)
	}
}

func TestReadChecksTheMeasurementsToo(t *testing.T) {
	r, err := Read(smallRun(t, true)) // Its arrivals and its stub wait are made up.
	if must(t, err); r.Verdict.Counts[check.WrongSchedule] == 0 || r.Verdict.Counts[check.FalseWait] == 0 {
		t.Errorf("got:\n%v", r)
	}
}
