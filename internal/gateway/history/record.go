package history

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// maxSteps bounds the model steps that are kept of one run.
const maxSteps = 256

// Attempt records the runs of one attempt. A nil Attempt records nothing.
type Attempt struct {
	keeper   *Keeper
	workflow string
	describe func(*api.Outcome) *api.HistoryRun

	mu           sync.Mutex
	input        string
	runs         int // that have been recorded
	began        time.Time
	tookSnapshot bool
}

// Begin starts to record an attempt. describe is gateway.Attempt.DescribeRun.
func (k *Keeper) Begin(r *api.BeginRequest, describe func(*api.Outcome) *api.HistoryRun) *Attempt {
	return &Attempt{keeper: k, workflow: r.Workflow, describe: describe, input: r.InputJson, began: time.Now()}
}

// NoteSnapshots sees from a commit whether the attempt's runs may quote a snapshot's answers, whose secrets are not known here.
// One that has read only tools with no resources has covered nothing, and shows only as an SDK's step.
func (t *Attempt) NoteSnapshots(r *api.CommitRequest) {
	isSnapshot := func(step *api.HistoryStep) bool { return step.GetName() == "(snapshot)" }
	if t == nil || len(r.Covered) == 0 && !slices.ContainsFunc(r.Steps, isSnapshot) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tookSnapshot = true
}

// EndRun records the present run, unless that has been done. It keeps the steps, and outcome may be nil.
func (t *Attempt) EndRun(outcome *api.Outcome, steps []*api.HistoryStep) {
	t.endRun(outcome, steps, false)
}

// AbandonRun is EndRun for a run that has brought no steps. If it may have had some, then its secrets are not all known.
func (t *Attempt) AbandonRun(outcome *api.Outcome, stepless bool) { t.endRun(outcome, nil, !stepless) }

func (t *Attempt) endRun(outcome *api.Outcome, steps []*api.HistoryStep, stepsUnknown bool) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	run, now := t.describe(outcome), time.Now()
	if run == nil {
		return
	}
	run.BeganMs, run.EndedMs, run.Steps = t.began.UnixMilli(), now.UnixMilli(), slices.Clone(steps[:min(len(steps), maxSteps)])
	q := queuedDetail{workflow: t.workflow, detail: &wire.Detail{Run: run}}
	f := fieldsOfDetail(q.detail)
	f.unknown = stepsUnknown || t.tookSnapshot
	if t.runs == 0 {
		run.InputJson = t.input
	} else {
		f.unstored = append(f.unstored, t.input)
	}
	for _, step := range steps[len(run.Steps):] {
		f.unstored = append(f.unstored, step.InputJson, step.ResultJson)
	}
	for _, step := range steps { // a worker leaves out what it has no room for
		f.unknown = f.unknown || step.InputJson == `"`+tooLarge+`"` || step.ResultJson == `"`+tooLarge+`"`
	}
	for _, c := range run.Calls {
		if strings.HasPrefix(c.ArgumentsJson, wire.Abridged) {
			c.ArgumentsJson, f.unknown = `"`+tooLarge+`"`, true
		}
	}
	t.began, t.runs = now, t.runs+1
	shortened := f.shorten() || len(t.input) > maxValueBytes
	if t.keeper.config.Catalog().History.Redact != nil {
		q.leftOut = f.leftOut
		if q.size() > maxLeftOutBytes {
			q.leftOut = leftOut{unknown: true}
		}
		if shortened && run.Outcome != nil {
			run.Outcome = asRecorded(run.Outcome, nil)
		}
	}
	t.keeper.add(q)
}

var deliveryResults = map[wire.Result_Kind]api.HistoryDelivery_Result{
	wire.Result_DONE: api.HistoryDelivery_DONE, wire.Result_REFUSED: api.HistoryDelivery_REFUSED,
	wire.Result_IN_DOUBT: api.HistoryDelivery_IN_DOUBT, wire.Result_EXTERNAL_WRITE: api.HistoryDelivery_EXTERNAL_WRITE,
}

// Delivered records the end of a job, for those of its effects whose workflows have details.
func (k *Keeper) Delivered(job *wire.Job, result *wire.Result, took time.Duration) {
	for _, e := range job.Effects {
		if !e.Detailed {
			continue
		}
		var payload wire.Payload
		_ = payload.UnmarshalVT(e.Payload) // if it cannot be read, the result says so
		if len(e.Writes) > 0 {
			payload.Arguments = DescribeWrites(e.Writes)
		}
		k.keep(e.Workflow, &wire.Detail{Delivery: &api.HistoryDelivery{
			Effect: e.Id, Round: e.Round(), EndedMs: time.Now().UnixMilli(), TookMs: uint32(took.Milliseconds()),
			EarlierFailures: e.Failing.GetCount(), LastError: e.Failing.GetReason(),
			Service: e.Service, Tool: payload.Tool, ArgumentsJson: string(payload.Arguments),
			Compensation: e.Undo, Result: deliveryResults[result.Kind], ValueJson: string(result.WholeValue()), Reason: result.Reason,
		}})
	}
}

func (k *Keeper) keep(workflow string, detail *wire.Detail) {
	fieldsOfDetail(detail).shorten()
	k.add(queuedDetail{workflow: workflow, detail: detail})
}

// DescribeWrites shows an effect's writes as JSON.
func DescribeWrites(writes []*wire.Write) []byte {
	type write struct {
		Resource string          `json:"resource"`
		Version  uint64          `json:"version"`
		Value    json.RawMessage `json:"value,omitempty"`
	}
	var list []write
	for _, w := range writes {
		list = append(list, write{w.Resource, w.Version, w.Value})
	}
	text, _ := json.Marshal(map[string]any{"writes": list})
	return text
}
