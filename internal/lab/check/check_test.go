package check

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

type (
	flow   = history.Workflow
	filter = func(*flow) bool
)

// last is the last workflow that passes every filter, had one run, and kept its worker.
func (s *story) last(filters ...filter) *flow {
	for _, w := range slices.Backward(s.workflows) {
		if len(w.Runs) == 1 && w.End.Status != history.Lost && !slices.ContainsFunc(filters, func(f filter) bool { return !f(w) }) {
			return w
		}
	}
	s.t.Fatal("the story has no such workflow")
	return nil
}

func shape(name string) filter           { return func(w *flow) bool { return w.Shape == name } }
func ended(status history.Status) filter { return func(w *flow) bool { return w.End.Status == status } }
func earlier(than *flow) filter          { return func(w *flow) bool { return w.Workflow < than.Workflow } }

// sharing passes the workflows whose i-th step has the same key as other's.
func sharing(other *flow, i int) filter {
	return func(w *flow) bool { return w.Runs[0].Steps[i].Key == other.Runs[0].Steps[i].Key }
}

func having(kind history.Kind) filter {
	return func(w *flow) bool { return effect(w, kind) != nil }
}

func (s *story) committed(name string, filters ...filter) *flow {
	return s.last(append([]filter{shape(name), ended(history.Committed)}, filters...)...)
}

// withLosingBranch is a committed workflow whose other branch made a charge.
func (s *story) withLosingBranch() *flow {
	return s.workflows[slices.IndexFunc(s.workflows, func(w *flow) bool {
		return w.Shape == "shop-around" && w.End.Status == history.Committed && effect(w, history.Reversal) != nil
	})]
}

// lost is a workflow that committed, and whose worker was killed.
func (s *story) lost() *flow {
	return s.workflows[slices.IndexFunc(s.workflows, func(w *flow) bool {
		return w.End.Status == history.Lost && w.Outcomes[0].Decision == history.Commit
	})]
}

// effect is the workflow's last effect of a kind, or nil.
func effect(w *flow, kind history.Kind) *history.Effect {
	for i := range slices.Backward(w.Effects) {
		if w.Effects[i].Kind == kind {
			return &w.Effects[i]
		}
	}
	return nil
}

func remove(w *flow, kind history.Kind) history.Effect {
	e := *effect(w, kind)
	w.Effects = slices.DeleteFunc(w.Effects, func(other history.Effect) bool { return other == e })
	return e
}

func repeat(w *flow, kind history.Kind) { w.Effects = append(w.Effects, *effect(w, kind)) }

func (s *story) park(service string, e history.Effect, compensation bool) {
	arguments := fmt.Sprintf(`{"memo":%q}`, e.Memo)
	if e.Kind == history.Write {
		arguments = fmt.Sprintf(`{"writes":[{"resource":"inventory/%s","value":%d}]}`, e.Key, e.Value)
	}
	s.manifest.Parked = append(s.manifest.Parked, history.Parked{Service: service, Compensation: compensation, Arguments: arguments})
}

// removeFrom removes w's and all later effects of a kind on a key, and counts them.
func (s *story) removeFrom(w *flow, kind history.Kind, key string) (n int) {
	for _, later := range s.workflows[w.Workflow-1:] {
		n += len(later.Effects)
		later.Effects = slices.DeleteFunc(later.Effects, func(e history.Effect) bool { return e.Kind == kind && e.Key == key })
		n -= len(later.Effects)
	}
	return n
}

// beginAt moves the begin of a workflow's only attempt.
func beginAt(w *flow, at history.Time) { w.Runs[0].BeginSent, w.Runs[0].BeginAcked = at, at+1 }

// overtake makes the last committed workflow of a shape begin before an earlier one on its first key.
func (s *story) overtake(name string) {
	w := s.committed(name)
	beginAt(w, s.committed(name, earlier(w), sharing(w, 0)).Runs[0].BeginSent-ms)
}

// discardFencedRun has an earlier run of an attempt read what nobody has committed, and what another attempt has tried to write.
func (s *story) discardFencedRun() *history.Run {
	w := s.last(shape("in-turn"), ended(history.Aborted))
	fenced, tried := w.Runs[0], w.Runs[0]
	fenced.Steps, fenced.Fenced, fenced.Ending = slices.Clone(fenced.Steps[:1]), true, history.Interrupted
	fenced.Steps[0].Value, fenced.At = tried.Steps[1].Amount, fenced.At-1
	tried.Attempt, tried.Ending, tried.At = tried.Attempt+1, history.Sealed, fenced.At-1
	w.Runs[0].Run++
	w.Runs, s.manifest.Chains = []history.Run{fenced, tried, w.Runs[0]}, true
	return &w.Runs[0]
}

// declineFalsely has a workflow refused by an account that was never short.
func (s *story) declineFalsely() {
	w := s.last(shape("buy"), ended(history.Declined), func(w *flow) bool { return len(w.Runs[0].Steps) == 3 })
	w.Runs[0].Steps = w.Runs[0].Steps[:2]
	w.Runs[0].Steps[1].Refused, w.Runs[0].Steps[1].Key = true, "customer/11"
}

func (s *story) misreadBalance() {
	w := s.committed("give-back")
	w.Runs[0].Steps[2].Value++
	effect(w, history.Message).Text = history.MailBody(w.Runs[0].Steps[:3], nil)
}

func (s *story) pauseWorkerOf(w *flow) {
	at := w.Runs[0].BeginAcked + ms/2
	s.manifest.Faults = []history.Fault{{Do: "pause", Target: "worker", Process: "worker", At: at, LeaseExpired: w.Runs[0].At - ms/2}}
}

var planted = []struct {
	name  string
	want  []Kind // exactly these
	plant func(s *story)
}{
	{"an amount that ignores the price", []Kind{WrongShape}, func(s *story) {
		s.last(shape("buy"), ended(history.Aborted)).Runs[0].Steps[1].Amount++
	}},
	{"a sealed run that skipped a step", []Kind{WrongShape, StrayEffect}, func(s *story) {
		run := &s.committed("give-back").Runs[0]
		run.Steps = run.Steps[:3]
	}},
	{"two commits of one id", []Kind{Disagreement}, func(s *story) {
		w := s.withLosingBranch()
		second := w.Outcomes[0]
		second.Branch, second.Epoch, second.Winner = 1, second.Epoch+1, w.Runs[0].RunID
		w.Outcomes = append(w.Outcomes, second)
	}},
	{"a committed attempt told that it aborted", []Kind{Disagreement}, func(s *story) {
		w := s.committed("buy")
		w.Outcomes = append(w.Outcomes, history.Outcome{Workflow: w.Workflow, Attempt: 1, Decision: history.Abort, At: w.End.At})
	}},
	{"a commit that the cluster forgot", []Kind{Disagreement}, func(s *story) {
		w := s.committed("buy")
		w.Outcomes = append(w.Outcomes, history.Outcome{Workflow: w.Workflow, At: w.End.At + ms})
	}},
	{"a commit of a run that withdrew", []Kind{Disagreement}, func(s *story) {
		w := s.last(shape("in-turn"), ended(history.Aborted))
		w.Outcomes[0].Decision, w.Outcomes[0].Winner, w.End.Status = history.Commit, w.Runs[0].RunID, history.Committed
	}},
	{"a commit that stays open", []Kind{Unsettled}, func(s *story) {
		w := s.last(shape("in-turn"), ended(history.Aborted))
		w.Runs[0].Ending, w.End.Status = history.Sealed, history.Lost
		w.Outcomes[0] = history.Outcome{Workflow: w.Workflow, Decision: history.Open}
	}},
	{"a commit after the lease expired", []Kind{Unfenced}, func(s *story) { s.pauseWorkerOf(s.committed("buy")) }},
	{"a drain that stopped", []Kind{Stuck}, func(s *story) { s.manifest.Stuck = []string{"3 effects are still owed"} }},
	{"a shared epoch", []Kind{SharedEpoch}, func(s *story) {
		w := s.last(ended(history.Committed))
		w.Outcomes[0].Epoch -= 10
		for before := w.Workflow - 2; s.workflows[before].Outcomes[len(s.workflows[before].Outcomes)-1].Decision != history.Commit; before-- {
			w.Outcomes[0].Epoch -= 10
		}
	}},
	{"an acknowledgement before a lower epoch's request", []Kind{RealTime}, func(s *story) {
		w := s.committed("buy")
		w.Runs[0].At -= 30 * ms
		w.Outcomes[0].At -= 30 * ms
	}},
	{"a declared attempt overtaken", []Kind{DeclaredOrder}, func(s *story) { s.overtake("in-turn") }},
	{"any attempt overtaken, when all claim at begin", []Kind{DeclaredOrder}, func(s *story) {
		s.manifest.Claims = "begin"
		s.overtake("reprice")
	}},
	{"a commit that did not wait for an older claim to abort", []Kind{DeclaredOrder}, func(s *story) {
		w := s.committed("in-turn")
		holder := s.last(shape("in-turn"), ended(history.Aborted), earlier(w), sharing(w, 0))
		beginAt(holder, holder.Runs[0].BeginSent)
		holder.Runs[0].At = w.End.At + ms
	}},
	{"a balance that was never committed", []Kind{NotSerial}, (*story).misreadBalance},
	{"a lost update", []Kind{NotSerial}, func(s *story) {
		w := s.committed("in-turn")
		steps := w.Runs[0].Steps
		steps[0].Value = s.committed("in-turn", earlier(w), sharing(w, 0)).Runs[0].Steps[0].Value
		steps[1].Amount = (31*steps[0].Value + w.Runs[0].Qty) % 1_000_003
		effect(w, history.Write).Value = steps[1].Amount
		effect(w, history.Message).Text = history.MailBody(steps[:2], nil)
		s.workflows = s.workflows[:w.Workflow]
	}},
	{"a false refusal that was acted on", []Kind{NotSerial}, func(s *story) {
		w := s.committed("apologise", having(history.Entry))
		w.Runs[0].Steps[1].Refused = true
		remove(w, history.Entry)
		effect(w, history.Message).Text = history.MailBody(w.Runs[0].Steps[:5], nil)
		s.workflows = s.workflows[:w.Workflow]
	}},
	{"a read of an uncommitted write", []Kind{DirtyRead}, func(s *story) {
		s.last(shape("buy"), ended(history.Aborted)).Runs[0].Steps[0].Value += 10_000_000
	}},
	{"a fenced run where nothing chains", []Kind{DirtyRead, BrokenFence}, func(s *story) {
		run := &s.last(shape("buy"), ended(history.Aborted)).Runs[0]
		run.Steps[0].Value, run.Fenced = run.Steps[0].Value+10_000_000, true
	}},
	{"a fenced run that has asked a model", []Kind{DirtyRead, BrokenFence}, func(s *story) { s.discardFencedRun().Outward = true }},
	{"a fenced run that read what nobody tried to write", []Kind{DirtyRead}, func(s *story) { s.discardFencedRun().Steps[0].Value++ }},
	{"a run that is not fenced, where records chain", []Kind{DirtyRead}, func(s *story) { s.discardFencedRun().Fenced = false }},
	{"a fenced decline that was told to its caller", []Kind{DirtyRead}, func(s *story) {
		w := s.last(shape("buy"), ended(history.Aborted))
		w.Runs[0].Steps[0].Value, w.Runs[0].Fenced, w.Outcomes[0].Code = w.Runs[0].Steps[0].Value+10_000_000, true, "REQUESTED"
		s.manifest.Chains = true
	}},
	{"a refusal that was never true", []Kind{FalseRefusal}, (*story).declineFalsely},
	{"a refusal that was true only before its attempt began", []Kind{FalseRefusal}, func(s *story) {
		w := s.last(shape("buy"), ended(history.Declined), func(w *flow) bool { return len(w.Runs[0].Steps) == 3 })
		g := generator{file: loadWorkload(s.t, mix), values: map[string]int64{}}
		for n := range uint64(w.Workflow) {
			g.workflow(n + 1)
		}
		s.workflows = s.workflows[:w.Workflow]
		for check := w.Runs[0].Steps[2]; g.value(check.Key) < check.Amount; {
			s.workflows = append(s.workflows, g.workflow(uint64(len(s.workflows)+1)))
		}
		beginAt(w, g.now+2000*ms)
		w.Runs[0].At = g.now + 2001*ms
	}},
	{"a carrier's refusal that the carrier never gave", []Kind{FalseRefusal}, func(s *story) {
		remove(s.last(having(history.Refusal)), history.Refusal)
	}},
	{"a dropped write", []Kind{MissingEffect, FinalState}, func(s *story) {
		w := s.committed("in-turn")
		s.removeFrom(w, history.Write, effect(w, history.Write).Key)
	}},
	{"two writes merged", []Kind{WrongContent}, func(s *story) {
		w := s.committed("reprice")
		w.Effects = w.Effects[1:]
	}},
	{"a write applied twice", []Kind{DuplicateEffect}, func(s *story) { repeat(s.committed("in-turn"), history.Write) }},
	{"a write of an aborted workflow", []Kind{StrayEffect, FinalState}, func(s *story) {
		w := s.last(shape("in-turn"), ended(history.Aborted))
		w.Effects = append(w.Effects, history.Effect{Kind: history.Write, Key: "slot/1", Value: -1, Applied: start + 9000*ms})
	}},
	{"a write before its commit", []Kind{EarlyEffect}, func(s *story) {
		w := s.committed("in-turn")
		effect(w, history.Write).Reached = w.Runs[0].At - 1
	}},
	{"a dropped entry", []Kind{MissingEffect, FinalState}, func(s *story) { remove(s.committed("buy"), history.Entry) }},
	{"an entry applied twice", []Kind{DuplicateEffect, FinalState}, func(s *story) { repeat(s.committed("buy"), history.Entry) }},
	{"an entry of the wrong amount", []Kind{MissingEffect, NotCompensated, FinalState}, func(s *story) {
		effect(s.committed("buy"), history.Entry).Amount++
	}},
	{"a charge that reaches the ledger after its workflow's mail", []Kind{DeferredCall}, func(s *story) {
		w := s.committed("buy")
		effect(w, history.Entry).Applied = effect(w, history.Message).Applied + 1
	}},
	{"a charge made after its step, but before the commit", []Kind{DeferredCall}, func(s *story) {
		w := s.committed("buy")
		effect(w, history.Entry).Applied = w.Runs[0].At - 1
	}},
	{"a hold made after its step", []Kind{DeferredCall}, func(s *story) {
		w := s.committed("buy")
		effect(w, history.Hold).Applied = w.Runs[0].At - 1
	}},
	{"an abort that keeps its entry", []Kind{NotCompensated, FinalState}, func(s *story) {
		remove(s.last(having(history.Reversal)), history.Reversal)
	}},
	{"a losing branch that keeps its entry", []Kind{NotCompensated, FinalState}, func(s *story) {
		remove(s.withLosingBranch(), history.Reversal)
	}},
	{"an entry reversed twice", []Kind{WrongCompensation, FinalState}, func(s *story) {
		repeat(s.last(having(history.Reversal)), history.Reversal)
	}},
	{"a reversal that overtook its entry", []Kind{WrongCompensation, NotCompensated}, func(s *story) {
		effect(s.last(having(history.Reversal)), history.Reversal).Applied -= 10 * ms
	}},
	{"a hold left standing", []Kind{NotCompensated}, func(s *story) {
		remove(s.last(having(history.Cancellation)), history.Cancellation)
	}},
	{"a dropped mail", []Kind{MissingEffect}, func(s *story) { remove(s.committed("buy"), history.Message) }},
	{"a dropped effect of a lost workflow", []Kind{MissingEffect}, func(s *story) { remove(s.lost(), history.Message) }},
	{"a booking made twice", []Kind{DuplicateEffect}, func(s *story) { repeat(s.committed("buy"), history.Booking) }},
	{"a mail with its placeholder unfilled", []Kind{WrongContent}, func(s *story) {
		w := s.committed("buy")
		effect(w, history.Message).Text = history.MailBody(w.Runs[0].Steps[:7], history.Reference)
	}},
	{"a booking cut short", []Kind{WrongContent}, func(s *story) { effect(s.committed("buy"), history.Booking).Padding-- }},
	{"a mail of an aborted workflow", []Kind{StrayEffect}, func(s *story) {
		w := s.last(shape("in-turn"), ended(history.Aborted))
		w.Effects = append(w.Effects, history.Effect{Kind: history.Message, Key: "slot/1", Memo: w.Runs[0].Memo(2).String()})
	}},
	{"a losing branch's booking, which the carrier lost", []Kind{StrayEffect}, func(s *story) {
		w := s.withLosingBranch()
		w.Requests = append(w.Requests, history.Request{Memo: w.Runs[0].Memo(2).String(), Reached: w.End.At, Silent: true})
	}},
	{"a booking of no workflow", []Kind{StrayEffect}, func(s *story) {
		s.workflows[0].Effects = append(s.workflows[0].Effects, history.Effect{Kind: history.Booking, Memo: "w9999.t1.b0.s5"})
	}},
	{"a booking before its commit", []Kind{EarlyEffect}, func(s *story) {
		w := s.committed("buy")
		w.Requests[0].Reached = w.Runs[0].At - 1
	}},
	{"a booking before an earlier commit", []Kind{EarlyEffect}, func(s *story) {
		w := s.committed("buy")
		w.Runs[0].At -= 30 * ms
		w.Requests[0].Reached = w.Runs[0].At + 1
	}},
	{"a mail ahead of its booking", []Kind{EffectOrder}, func(s *story) {
		w := s.committed("buy")
		effect(w, history.Booking).Applied = effect(w, history.Message).Applied + 1
	}},
	{"mails about one subject out of order", []Kind{EffectOrder}, func(s *story) {
		w := s.committed("in-turn")
		effect(s.committed("in-turn", earlier(w), sharing(w, 0)), history.Message).Applied = effect(w, history.Message).Applied + 1
	}},
	{"a mail that passed a parked one", []Kind{EffectOrder}, func(s *story) {
		w := s.committed("in-turn")
		s.park(workload.Email, remove(s.committed("in-turn", earlier(w), sharing(w, 0)), history.Message), false)
	}},
	{"a mail missing ahead of a parked one", []Kind{MissingEffect}, func(s *story) {
		w := s.committed("in-turn")
		before := s.committed("in-turn", earlier(w), sharing(w, 0))
		s.park(workload.Email, *effect(w, history.Message), false)
		remove(before, history.Message)
	}},
	{"a parked mail sent twice", []Kind{DuplicateEffect}, func(s *story) {
		w := s.committed("buy")
		s.park(workload.Email, *effect(w, history.Message), false)
		repeat(w, history.Message)
	}},
}

func kindsOf(v *Verdict) []Kind { return slices.Sorted(maps.Keys(v.Counts)) }

func TestPlantedViolationsAreCaught(t *testing.T) {
	for _, test := range planted {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t)
			test.plant(s)
			if v := Check(s.load()); !slices.Equal(kindsOf(v), slices.Sorted(slices.Values(test.want))) {
				t.Errorf("want %q, but %v", test.want, v)
			}
		})
	}
}

func TestEachServicesFinalStateIsChecked(t *testing.T) {
	for service, key := range map[string]string{
		workload.Inventory: "price/1", workload.Ledger: "revenue/1", workload.Carrier: "order/1", workload.Email: "order/1",
	} {
		s := newStory(t)
		s.skew = map[string]map[string]int64{service: {key: 1}}
		if v := Check(s.load()); v.Violations() != 1 || v.Counts[FinalState] != 1 {
			t.Errorf("%s: %v", service, v)
		}
	}
}

// Each case returns how many effects it leaves in doubt.
var allowed = map[string]func(s *story) int{
	"as generated":                      func(*story) int { return 0 },
	"as generated, claiming at begin":   func(s *story) int { s.manifest.Claims = "begin"; return 0 },
	"an undeclared attempt overtaken":   func(s *story) int { s.overtake("reprice"); return 0 },
	"a fenced run that was discarded":   func(s *story) int { s.discardFencedRun(); return 0 },
	"a commit after its worker gave up": func(s *story) int { s.committed("buy").End.Status = history.Failed; return 0 },
	"an effect early by less than the clock error": func(s *story) int {
		s.manifest.ClockError = time.Millisecond
		w := s.committed("buy")
		w.Requests[0].Reached = w.Runs[0].At - ms
		return 0
	},
	"a parked booking, with its mail and the later mails behind it": func(s *story) int {
		w := s.committed("buy", earlier(s.workflows[200]))
		s.park(workload.Carrier, remove(w, history.Booking), false)
		return 1 + s.removeFrom(w, history.Message, effect(w, history.Message).Key)
	},
	"a parked mail that did arrive": func(s *story) int {
		s.park(workload.Email, *effect(s.committed("buy"), history.Message), false)
		return 1
	},
	"a parked write, with the later writes behind it": func(s *story) int {
		w := s.committed("in-turn", earlier(s.workflows[200]))
		s.park(workload.Inventory, *effect(w, history.Write), false)
		return s.removeFrom(w, history.Write, effect(w, history.Write).Key)
	},
	"a parked reversal": func(s *story) int {
		s.park(workload.Ledger, remove(s.last(having(history.Reversal)), history.Reversal), true)
		return 1
	},
}

func TestCorrectHistoriesPass(t *testing.T) {
	for name, change := range allowed {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			inDoubt := change(s)
			if v := Check(s.load()); v.Violations() != 0 || v.InDoubt != inDoubt || v.Committed < 200 {
				t.Errorf("want no violation and %d in doubt, but %v", inDoubt, v)
			}
		})
	}
}

func TestEvidenceIsBoundedAndNamesTheWorkflow(t *testing.T) {
	s := newStory(t)
	n := s.removeFrom(s.workflows[0], history.Message, "slot/1")
	v := Check(s.load())
	if n <= examplesPerKind || v.Counts[MissingEffect] != n || len(v.Examples) != examplesPerKind {
		t.Fatalf("%d mails are missing, but %v", n, v)
	}
	if e := v.Examples[0].Evidence; !strings.HasPrefix(e, "workflow ") || !strings.Contains(e, "slot/1") {
		t.Errorf("evidence: %s", e)
	}
}

func TestPorcupine(t *testing.T) {
	for name, test := range map[string]struct {
		want  Opinion
		plant func(*story)
	}{
		"a correct history": {Serializable, func(*story) {}},
		"wrong epochs":      {Serializable, func(s *story) { s.committed("buy").Outcomes[0].Epoch = 1 }},
		"a wrong read":      {NotSerializable, func(s *story) { s.committed("give-back").Runs[0].Steps[2].Value += 1000 }},
		"a false refusal":   {NotSerializable, (*story).declineFalsely},
		"a wrong final state": {NotSerializable, func(s *story) {
			s.skew = map[string]map[string]int64{workload.Ledger: {"revenue/1": 1}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.workflows = s.workflows[:100]
			test.plant(s)
			h, file := s.load()
			if got, err := Porcupine(h, file, 0); got != test.want || err != nil {
				t.Errorf("got %q, %v; want %q", got, err, test.want)
			}
		})
	}
}

var (
	benchWorkflows = flag.Uint64("workflows", 100_000, "how many workflows BenchmarkCheck generates")
	benchDir       = flag.String("keep", "", "a new directory in which BenchmarkCheck leaves its history")
)

// BenchmarkCheck loads and checks a generated run of tidewater.toml.
func BenchmarkCheck(b *testing.B) {
	dir := *benchDir
	if dir == "" {
		dir = b.TempDir()
	}
	r := newRecorder(b, dir, "../../../workloads/tidewater.toml", history.Manifest{Start: start, Claims: "begin"})
	g := generator{file: r.file, values: map[string]int64{}}
	for n := range *benchWorkflows {
		w := g.workflow(n + 1)
		r.workflow(w)
		for _, e := range w.Effects {
			r.effect(e)
		}
	}
	r.finish()
	for b.Loop() {
		h, err := history.Load(dir)
		must(b, err)
		if v := Check(h, r.file); v.Violations() > 0 {
			b.Fatal(v)
		}
		must(b, h.Close())
	}
}
