package figures

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"sluice/internal/lab/check"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// silenceCap is the most that an unanswered request counts as the stub's time.
const silenceCap = 3 * time.Second

// tally gathers the figures, one workflow at a time.
type tally struct {
	*Report
	file    *workload.Workload
	warm    history.Time // the end of the warm-up
	loadEnd history.Time

	releaseLags, endToEnds []Millis
	calmWaits              []Millis
	splits                 []split
	opened, closed         []history.Time
	commits                []history.Time // every acknowledgement of one to a worker
	lastOutcome            history.Time
	lastEffect             history.Time

	pausesOnKilled, pausesRepeated int
	attempts                       int

	fullStop history.Fault // the last fault on all replicas that has a Recovery
}

// Compute works out the figures of a run that has been checked.
func Compute(h *history.History, file *workload.Workload, verdict *check.Verdict) *Report {
	m := h.Manifest
	file = m.AsRun(file)
	t := &tally{
		Report: &Report{
			Workload: m.Workload, Seed: m.Seed, Scale: m.Scale, Cores: m.Cores, Claims: m.Claims,
			SDK: cmp.Or(m.SDK, "go"), RTT: millis(m.RTT),
			InDoubt: verdict.InDoubt, Verdict: verdict, manifest: m,
			Overdue: millis(verdict.Overdue), OverdueLimit: millis(verdict.OverdueLimit), Throttled: verdict.Throttled,
			Shapes: map[string]*Group{}, Failures: map[string]int{},
		},
		file: file, warm: m.Start.Add(file.Warmup), loadEnd: m.Start.Add(file.Duration()),
	}
	t.Held = newHeld(m.Ramp, file)
	for _, shape := range file.Shapes {
		t.Shapes[shape.Name] = new(Group)
	}
	end := m.Start
	for _, phase := range file.Load {
		end = end.Add(phase.For)
		t.Phases = append(t.Phases, Phase{Rate: phase.Rate, end: end})
	}
	var w history.Workflow
	for number := range h.Len() {
		h.Read(number, &w)
		t.add(&w, verdict.Deliveries[number])
	}
	t.finishWorkflows()
	t.finishRun()
	t.Violations, t.Evidence = verdict.Violations(), verdict.Examples
	return t.Report
}

func (t *tally) add(w *history.Workflow, delivery check.Delivery) {
	closed, faulted := t.span(w)
	t.opened, t.closed = append(t.opened, w.Scheduled), append(t.closed, closed)
	t.lastOutcome, t.lastEffect = max(t.lastOutcome, w.End.At), max(t.lastEffect, delivery.Last)
	committed := w.End.Status == history.Committed
	if committed {
		t.commits = append(t.commits, w.End.At)
		t.second(w.End.At).Commits++
	}
	wait, waited := t.addedWait(w, delivery)
	waited = waited && !faulted
	second := t.second(w.Scheduled)
	second.Arrivals++
	if waited {
		second.waits = append(second.waits, wait.plain)
	}
	if w.Scheduled < t.warm {
		return
	}
	t.Group.add(w.End, wait, waited)
	if waited {
		t.addWait(w.Scheduled, closed, wait.plain)
	}
	if shape := t.Shapes[w.Shape]; shape != nil {
		shape.add(w.End, wait, waited)
	}
	if i := slices.IndexFunc(t.Phases, func(p Phase) bool { return w.Scheduled < p.end }); i >= 0 {
		t.Phases[i].add(w.End, wait, waited)
	}
	if t.Held != nil {
		t.addToRamp(w, wait.plain, waited)
	}
	t.attempts += int(w.End.Attempts)
	t.RepeatedModelSteps += int(w.End.RepeatedSteps)
	finished, repeated := w.PausesOnKilledWorkers()
	t.pausesOnKilled += finished
	t.pausesRepeated += repeated
	if w.End.Status == history.Failed {
		t.Failures[strings.Clone(w.End.Code)]++
	}
	if committed && !faulted {
		t.addDelivery(w, delivery)
		t.addParts(w, wait.plain)
	}
}

// span says when a workflow stopped being open, and whether a fault hit its worker
// meanwhile. A lost one was open until its worker was killed. A submitted one is its caller's, whom no fault hits.
func (t *tally) span(w *history.Workflow) (closed history.Time, faulted bool) {
	closed, faulted = w.End.At, w.End.Faulted
	for _, f := range t.manifest.Faults {
		switch {
		case !f.Hits(w.Log) || f.Undone != 0 && f.Undone < w.Scheduled:
		case w.End.Status != history.Lost:
			faulted = faulted || f.At <= w.End.At
		case f.Do == string(workload.Kill) && (closed == 0 || f.At < closed):
			closed = f.At
		}
	}
	return max(closed, w.Scheduled), faulted
}

// added is one workflow's added wait, by both definitions.
type added struct{ plain, strict Millis }

// addedWait is the wait that the runtime added, for a workflow that counts towards it.
func (t *tally) addedWait(w *history.Workflow, delivery check.Delivery) (wait added, counts bool) {
	switch w.End.Status {
	case history.Committed, history.Declined:
		rest := w.End.At.Sub(w.Scheduled) - w.End.Think - w.End.StubWait - t.decidingTime(w)
		var needless time.Duration
		for _, wait := range w.End.Waits {
			if !wait.Verb.NeedsService(t.file) {
				needless += wait.Total()
			}
		}
		return added{millis(rest + delivery.Unconfirmed), millis(rest + needless + delivery.UnconfirmedStrict)}, true
	case history.Failed:
		return added{infinite, infinite}, true
	}
	return added{}, false
}

// decidingTime is how long a carrier that decides has kept a workflow waiting for its outcome.
func (t *tally) decidingTime(w *history.Workflow) time.Duration {
	if len(w.Requests) == 0 || !t.file.CarrierDecides() {
		return 0
	}
	bookings := slices.DeleteFunc(slices.Clone(w.Requests), func(r history.Request) bool {
		memo, _ := history.ParseMemo(r.Memo) // it has been filed under its workflow
		books := func(run history.Run) bool {
			return int(memo.Step) < len(run.Steps) && run.Steps[memo.Step].Verb == history.Book
		}
		return r.Reached > w.End.At || !slices.ContainsFunc(w.Runs, books)
	})
	slices.SortFunc(bookings, byReached)
	return imposed(bookings, w.End.At)
}

func byReached(a, b history.Request) int { return cmp.Compare(a.Reached, b.Reached) }

// imposed is the time that the stubs took over some requests, up to a moment. Each counts until it was answered
// or the next one came, so that requests which overlap are not subtracted twice.
func imposed(requests []history.Request, until history.Time) (total time.Duration) {
	for _, r := range slices.Backward(requests) {
		took := r.Latency
		if r.Silent {
			took = silenceCap
		}
		total, until = total+min(took, until.Sub(r.Reached)), r.Reached
	}
	return total
}

func (g *Group) add(end history.End, wait added, waited bool) {
	n := &g.Workflows
	n.Arrived++
	switch end.Status {
	case history.Committed:
		n.Committed++
	case history.Aborted:
		n.Aborted++
	case history.Declined:
		n.Declined++
	case history.Failed:
		n.Failed++
	case history.Lost:
		n.Lost++
	}
	g.Rethinks += int(end.Rethinks)
	g.repairs += int(end.Repairs)
	if waited {
		g.waits, g.strictWaits = append(g.waits, wait.plain), append(g.strictWaits, wait.strict)
	}
}

func (g *Group) finish() {
	g.AddedWait, g.waits = summarize(g.waits), nil
	g.StrictAddedWait, g.strictWaits = summarize(g.strictWaits), nil
	g.RepairsPerWorkflow = float64(g.repairs) / float64(max(g.Workflows.Arrived, 1))
}

func (t *tally) addDelivery(w *history.Workflow, delivery check.Delivery) {
	endToEnd := millis(max(delivery.Last, w.End.At).Sub(w.Scheduled))
	if delivery.Incomplete {
		endToEnd = infinite
	}
	t.endToEnds = append(t.endToEnds, endToEnd)
	if lag, ok := releaseLag(w); ok {
		t.releaseLags = append(t.releaseLags, lag)
	}
}

// releaseLag is the lag of a committed workflow, if it has an irreversible effect.
func releaseLag(w *history.Workflow) (Millis, bool) {
	last, ok := lastIrreversible(w)
	if !ok {
		return 0, false
	}
	slices.SortFunc(w.Requests, byReached)
	first := slices.IndexFunc(w.Requests, func(r history.Request) bool { return r.Memo == last })
	if first < 0 {
		return infinite, true
	}
	return millis(w.Requests[first].Reached.Sub(w.End.At) - imposed(w.Requests[:first], w.Requests[first].Reached)), true
}

// lastIrreversible is the memo of the last booking or mail that a workflow committed.
func lastIrreversible(w *history.Workflow) (memo string, ok bool) {
	if run := w.Winner(); run != nil {
		for i, s := range slices.Backward(run.Steps) {
			if (s.Verb == history.Book || s.Verb == history.Mail) && !s.Refused {
				return run.Memo(i).String(), true
			}
		}
	}
	return "", false
}

// second finds or adds the second of the timeline in which a moment falls.
func (t *tally) second(at history.Time) *Second {
	const longestRun = 24 * time.Hour // a wild clock must not use up the memory
	n := int(min(max(at.Sub(t.manifest.Start), 0), longestRun) / time.Second)
	if missing := n + 1 - len(t.Timeline); missing > 0 {
		t.Timeline = append(t.Timeline, make([]Second, missing)...)
	}
	return &t.Timeline[n]
}

func (t *tally) finishWorkflows() {
	t.Group.finish()
	t.AttemptsPerWorkflow = float64(t.attempts) / float64(max(t.Workflows.Arrived, 1))
	t.finishParts()
	for i := range t.Phases {
		t.Phases[i].finish()
	}
	for _, shape := range t.Shapes {
		shape.finish()
	}
	for i := range t.Timeline {
		second := &t.Timeline[i]
		waits := summarize(second.waits)
		second.P50, second.P99, second.waits = waits.P50, waits.P99, nil
	}
	if t.manifest.Durable {
		t.RepeatedSteps, t.PausesOnKilledWorkers = new(float64(t.pausesRepeated)/float64(max(t.pausesOnKilled, 1))), t.pausesOnKilled
	}
	t.CalmAddedWait = summarize(t.calmWaits)
	t.ReleaseLag, t.EndToEnd = summarize(t.releaseLags), summarize(t.endToEnds)
}
