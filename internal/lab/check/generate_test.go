package check

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const (
	start = history.Time(1_800_000_000_000_000)
	ms    = history.Time(1000)
)

// generator makes a correct history by running workflows one at a time. The n-th asks
// to commit n ms into the run, some 50 ms after it began, and is told 5 ms later.
// Some have a failed attempt or a stale run first, and some lose their worker.
type generator struct {
	file   *workload.Workload
	values map[string]int64
	w      *history.Workflow
	now    history.Time
}

func (g *generator) value(key string) int64 {
	if value, ok := g.values[key]; ok {
		return value
	}
	return g.file.KeyspaceOf(key).Initial
}

// workflow returns the next workflow, with its writes among its effects.
func (g *generator) workflow(n uint64) *history.Workflow {
	plan := g.file.Plan(1, n, 0)
	g.now = start + history.Time(n)*ms
	g.w = &history.Workflow{Arrival: history.Arrival{Workflow: history.ID(n), Shape: plan.Shape.Name, Scheduled: g.now - 60*ms}}
	id := history.RunID{Attempt: 1, Run: 1}
	switch {
	case plan.Shape.Branches > 1:
		g.drop(g.run(g.file.Plan(1, n, 1), history.RunID{Attempt: 1, Branch: 1, Run: 1}))
	case n%17 == 0:
		g.drop(g.run(plan, id))
		g.tell(id, history.Outcome{Decision: history.Abort, Code: "DEADLOCK"})
		id.Attempt++
	case n%13 == 0:
		g.drop(g.run(plan, id))
		id.Run++
	}
	g.end(g.run(plan, id))
	if n%19 == 0 {
		g.loseWorker()
	}
	return g.w
}

// run makes the plan's steps on the committed values, and returns what it would write.
func (g *generator) run(plan workload.Plan, id history.RunID) (history.Run, []history.Effect) {
	run := history.Run{Workflow: g.w.Workflow, RunID: id, Qty: plan.Qty, Ending: history.Sealed,
		BeginSent: g.now - 50*ms, BeginAcked: g.now - 45*ms, At: g.now}
	if plan.Shape.Declared {
		run.Declared = plan.Keys
	}
	if plan.Abort {
		run.Ending = history.Withdrawn
	}
	var changes []history.Effect
	for i, step := range plan.Shape.Steps {
		s := history.Step{Verb: history.ParseVerb(string(step.Verb)), Key: plan.Key(step),
			Sent: g.now - 2*ms, Answered: g.now - ms/2}
		s.Amount, _ = amountOf(s, run.Steps, plan.Qty, plan.Shape.Priced)
		changes = g.call(&s, run.Memo(i), changes)
		if run.Steps = append(run.Steps, s); s.Refused && !step.Optional {
			run.Ending = history.Refused
			break
		}
	}
	g.w.Runs = append(g.w.Runs, run)
	return run, changes
}

func (g *generator) call(s *history.Step, memo history.Memo, changes []history.Effect) []history.Effect {
	if !hasValue(s.Verb) {
		if reject := g.file.Services[workload.Carrier].Reject; s.Verb == history.Book && reject > 0 {
			r := workload.NewRand(1, memo.String())
			s.Refused = r.Float64() < reject
			kind := map[bool]history.Kind{false: history.Hold, true: history.Refusal}[s.Refused]
			g.apply(history.Effect{Kind: kind, Key: s.Key, Memo: memo.String()}, -ms)
		}
		return changes
	}
	before := g.value(s.Key)
	for _, change := range changes {
		if change.Key == s.Key {
			before = change.Value
		}
	}
	if isExactRead(s.Verb) {
		s.Value = before
	}
	s.Refused = isRefusable(s.Verb) && before < s.Amount
	if !writes(*s) {
		return changes
	}
	change := history.Effect{Kind: history.Write, Key: s.Key}
	if change.Value, _ = perform(*s, before); isEntry(s.Verb) {
		change.Kind, change.Memo, change.Amount = history.Entry, memo.String(), change.Value-before
		if !g.file.InPostgres(workload.Ledger) {
			g.apply(change, -ms)
		}
	}
	return append(changes, change)
}

func (g *generator) apply(e history.Effect, after history.Time) {
	e.Reached = g.now + after + history.Time(2*len(g.w.Effects))
	e.Applied = e.Reached + 1
	g.w.Effects = append(g.w.Effects, e)
	if e.Kind == history.Booking || e.Kind == history.Message {
		g.w.Requests = append(g.w.Requests, history.Request{Memo: e.Memo, Reached: e.Reached, Latency: time.Microsecond})
	}
}

// drop undoes a run's entries and holds.
func (g *generator) drop(run history.Run, changes []history.Effect) {
	for _, e := range changes {
		if e.Kind == history.Entry && !g.file.InPostgres(workload.Ledger) {
			g.apply(history.Effect{Kind: history.Reversal, Key: e.Key, Memo: e.Memo, Amount: -e.Amount}, -ms)
		}
	}
	for i, s := range run.Steps {
		if g.held(s) {
			g.apply(history.Effect{Kind: history.Cancellation, Key: s.Key, Memo: run.Memo(i).String()}, -ms)
		}
	}
}

func (g *generator) held(s history.Step) bool {
	return s.Verb == history.Book && !s.Refused && g.file.Services[workload.Carrier].Reject > 0
}

func (g *generator) tell(id history.RunID, o history.Outcome) {
	o.Workflow, o.Attempt, o.Branch, o.At = g.w.Workflow, id.Attempt, id.Branch, g.now+5*ms
	g.w.Outcomes = append(g.w.Outcomes, o)
}

func (g *generator) end(run history.Run, changes []history.Effect) {
	g.w.End = history.End{Workflow: run.Workflow, At: g.now + 5*ms, Status: map[history.Ending]history.Status{
		history.Sealed: history.Committed, history.Withdrawn: history.Aborted, history.Refused: history.Declined}[run.Ending]}
	abort := history.Outcome{Decision: history.Abort, Code: "REQUESTED"}
	exceeds := func(e history.Effect) bool { return g.file.KeyspaceOf(e.Key).Exceeds(e.Value) }
	if run.Ending == history.Sealed && slices.ContainsFunc(changes, exceeds) {
		g.w.End.Status, abort.Code = history.Declined, history.RefusedAtCommit
	}
	if g.w.End.Status != history.Committed {
		g.drop(run, changes)
		g.tell(run.RunID, abort)
		return
	}
	g.tell(run.RunID, history.Outcome{Decision: history.Commit, Epoch: 10 * uint64(run.Workflow), Winner: run.RunID})
	for _, e := range changes {
		if e.Reached, e.Applied = g.now+ms/10, g.now+ms/10; g.inPostgres(e.Key) {
			g.w.Effects = append(g.w.Effects, g.rowsOf(e)...)
		} else if e.Kind == history.Write {
			g.apply(e, 10*ms)
		}
		g.values[e.Key] = e.Value
	}
	reference := func(step int) string { return fmt.Sprint("BK-", run.Workflow, "-", step) }
	for i, s := range run.Steps {
		if isIrreversible(s.Verb) {
			e := history.Effect{Kind: kindOf(s.Verb), Key: s.Key, Memo: run.Memo(i).String(), Text: reference(i), Padding: 300, Held: g.held(s)}
			if s.Verb == history.Mail {
				e.Text = history.MailBody(run.Steps[:i], reference)
			}
			g.apply(e, 10*ms)
		}
	}
}

func (g *generator) inPostgres(key string) bool {
	return g.file.InPostgres(g.file.KeyspaceOf(key).Kind.Service())
}

// rowsOf is all that a service logs of a change which is about to be made.
func (g *generator) rowsOf(e history.Effect) []history.Effect {
	other := history.Effect{Key: e.Key, Value: e.Value, Reached: e.Reached, Applied: e.Applied}
	switch {
	case e.Kind == history.Entry && g.inPostgres(e.Key):
		other.Kind = history.Write
		if _, outside := history.ParseChangeID(e.Memo); outside {
			other.Memo = e.Memo
		}
	case e.Kind == history.Write && g.file.Schema == workload.Audited && (e.Memo != "" || e.Value != g.value(e.Key)):
		other.Kind, other.Amount = history.Audit, e.Value-g.value(e.Key)
	default:
		return []history.Effect{e}
	}
	return []history.Effect{e, other}
}

// loseWorker leaves only the bench's answer.
func (g *generator) loseWorker() {
	answer := g.w.Outcomes[len(g.w.Outcomes)-1]
	answer.Attempt, answer.Branch, answer.At = 0, 0, g.now+1000*ms
	g.w.Outcomes, g.w.End = []history.Outcome{answer}, history.End{}
}

// recorder writes a run directory.
type recorder struct {
	t      testing.TB
	file   *workload.Workload
	worker *history.WorkerLog
	stubs  map[string]*history.StubLog
	final  map[string]map[string]int64 // by service and key
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func newRecorder(t testing.TB, dir, workloadPath string, m history.Manifest) *recorder {
	content, err := os.ReadFile(workloadPath)
	must(t, err, history.WriteWorkload(dir, content), history.WriteManifest(dir, m))
	r := &recorder{t: t, file: loadWorkload(t, workloadPath), stubs: map[string]*history.StubLog{}, final: map[string]map[string]int64{}}
	r.worker, err = history.CreateWorkerLog(dir, "worker")
	must(t, err)
	for _, service := range workload.ServiceNames {
		r.stubs[service], err = history.CreateStubLog(dir, service)
		r.final[service] = map[string]int64{}
		must(t, err)
	}
	return r
}

func loadWorkload(t testing.TB, path string) *workload.Workload {
	file, err := workload.Load(path)
	must(t, err)
	return file
}

// workflow writes all but the effects. A log keeps its first error for finish.
func (r *recorder) workflow(w *history.Workflow) {
	_ = r.worker.Arrival(w.Arrival)
	for _, run := range w.Runs {
		_ = r.worker.Run(run)
	}
	for _, o := range w.Outcomes {
		_ = r.worker.Outcome(o)
	}
	if w.End.Status != history.Lost {
		_ = r.worker.End(w.End)
	}
	for _, request := range w.Requests {
		_ = r.stubs[workload.Carrier].Request(request)
	}
}

// effect writes an effect, and changes the final state as a stub would.
func (r *recorder) effect(e history.Effect) {
	service := workload.Carrier
	switch e.Kind {
	case history.Write:
		service = r.file.KeyspaceOf(e.Key).Kind.Service()
		r.final[service][e.Key] = e.Value
	case history.Audit:
		service = workload.Inventory
	case history.Entry, history.Reversal:
		service = workload.Ledger
		if r.file.InPostgres(service) {
			break
		}
		if _, touched := r.final[service][e.Key]; !touched {
			r.final[service][e.Key] = r.file.KeyspaceOf(e.Key).Initial
		}
		r.final[service][e.Key] += e.Amount
	case history.Message:
		service = workload.Email
		r.final[service][e.Key]++
	case history.Booking:
		r.final[service][e.Key]++
	}
	_ = r.stubs[service].Effect(e)
}

func (r *recorder) finish() {
	for service, log := range r.stubs {
		var final []history.State
		for key, value := range r.final[service] {
			final = append(final, history.State{Key: key, Value: value})
		}
		must(r.t, log.Finish(final))
	}
	must(r.t, r.worker.Close())
}

// story is a history in memory, for a test to tamper with.
type story struct {
	t         *testing.T
	path      string // of its workload
	manifest  history.Manifest
	changes   []*outsideChange
	served    map[string][]history.Served // by service
	workflows []*history.Workflow
	skew      map[string]map[string]int64 // added to the final state, by service and key
}

const mix = "testdata/mix.toml"

func newStory(t *testing.T) *story {
	s := &story{t: t, path: mix, manifest: history.Manifest{Start: start, Claims: "lazy"}}
	g := generator{file: loadWorkload(t, mix), values: map[string]int64{}}
	for n := range uint64(400) {
		s.workflows = append(s.workflows, g.workflow(n+1))
	}
	return s
}

// load writes the story to a run directory and reads it back.
func (s *story) load() (*history.History, *workload.Workload) {
	dir := s.t.TempDir()
	r := newRecorder(s.t, dir, s.path, s.manifest)
	var effects []history.Effect
	for _, w := range s.workflows {
		r.workflow(w)
		effects = append(effects, w.Effects...)
	}
	outsiders, err := history.CreateOutsiderLog(dir)
	must(s.t, err)
	for _, change := range s.changes {
		must(s.t, outsiders.Change(change.Change))
		effects = append(effects, change.effects...)
	}
	must(s.t, outsiders.Close())
	for service, requests := range s.served {
		for _, request := range requests {
			must(s.t, r.stubs[service].Served(request))
		}
	}
	slices.SortStableFunc(effects, func(a, b history.Effect) int { return cmp.Compare(a.Applied, b.Applied) })
	for _, e := range effects {
		r.effect(e)
	}
	for service, keys := range s.skew {
		for key, by := range keys {
			r.final[service][key] += by
		}
	}
	r.finish()
	h, err := history.Load(dir)
	must(s.t, err)
	s.t.Cleanup(func() { must(s.t, h.Close()) })
	return h, r.file
}
