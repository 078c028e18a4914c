package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"sluice/api"
)

const (
	keyBytes = 16
	// maxRecordedBytes is the largest result of a step that the cluster keeps.
	maxRecordedBytes = 1 << 20
)

// An assignment is a submitted workflow on this worker.
type assignment struct {
	*api.Assignment
	attempt  uint32
	recorded map[string][]byte // by key

	mu       sync.Mutex
	unsaved  map[*api.RecordedStep]*stream // where each was last sent
	question *api.Question
	number   uint32 // of the question in its run
}

func digestOf(parts ...string) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return sum[:keyBytes]
}

// Submitted reports whether the workflow was submitted by name. Only then does it outlive its worker, and may pause.
func (tx *Tx) Submitted() bool { return tx.attempt.workflow.assignment != nil }

// record has a step's result sent to the cluster, if it fits. It is called with t.mu held.
func (t *attempt) record(key, result []byte) {
	a := t.workflow.assignment
	if len(result) > maxRecordedBytes {
		t.client.config.Logger.Warn("a step's result is too large to record", "workflow", a.Workflow, "bytes", len(result))
		return
	}
	a.mu.Lock()
	a.unsaved[&api.RecordedStep{Key: key, ResultJson: string(result)}] = nil
	a.mu.Unlock()
	t.advanceLocked()
}

func (a *assignment) hasUnsaved() bool { return a != nil && len(a.unsavedSteps()) > 0 }

func (a *assignment) unsavedSteps() []*api.RecordedStep {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Keys(a.unsaved))
}

// saveOn queues the steps that a stream has not carried, ahead of the attempt's next request.
func (a *assignment) saveOn(s *stream) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for step, sentOn := range a.unsaved {
		if sentOn == s {
			continue
		}
		a.unsaved[step] = s
		_ = s.send(a.recording(step), func(*api.Response) { // it is not too large
			a.mu.Lock()
			defer a.mu.Unlock()
			delete(a.unsaved, step)
		})
	}
}

func (a *assignment) recording(step *api.RecordedStep) *api.Request {
	r := &api.RecordSteps{Workflow: a.Workflow, Grant: a.Grant, Steps: []*api.RecordedStep{step}}
	return &api.Request{Body: &api.Request_RecordSteps{RecordSteps: r}}
}

var errPaused = api.Errorf(api.Error_SUSPENDED, "it is paused until its question is answered")

// pausing reports whether the attempt is to be left open for the workflow's next worker.
func (t *attempt) pausing() bool { return context.Cause(t.ctx) == error(errPaused) }

// Pause asks a person a question, and returns the answer that [Client.Answer] gave. If there is none yet, it returns an
// [AbortedError], which the function should return. The workflow then needs no worker, and keeps its reversible calls.
// Once answered it is run again from its recorded steps. Only a submitted workflow can pause.
func Pause[T any](ctx context.Context, tx *Tx, question any) (answer T, err error) {
	if !tx.Submitted() {
		return answer, api.Errorf(api.Error_INVALID, "only a workflow that was submitted by name can pause")
	}
	text, err := encode(question)
	if err != nil {
		return answer, fmt.Errorf("the question: %w", err)
	}
	t := tx.attempt
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := tx.usable(ctx); err != nil {
		return answer, err
	}
	key := tx.questionKey(string(text))
	if recorded := t.workflow.assignment.recorded[string(key)]; recorded != nil {
		tx.given.add(gift{source: [3]string{"question", string(text)}, value: string(recorded)})
		return answer, decode(recorded, &answer)
	}
	if t.cancel(errPaused); t.pausing() {
		a := t.workflow.assignment
		a.mu.Lock()
		defer a.mu.Unlock()
		a.question, a.number = &api.Question{Key: key, ValueJson: string(text)}, uint32(tx.pauses)
	}
	return answer, t.aborted()
}

// questionKey returns the key of the run's next occurrence of a question. It is called with the attempt's lock held.
func (tx *Tx) questionKey(question string) []byte {
	if tx.questions == nil {
		tx.questions = map[string]int{}
	}
	tx.questions[question]++
	tx.pauses++
	return digestOf(string(digestOf("question", question)), strconv.Itoa(tx.questions[question]))
}

// release says how the workflow's attempt ended, if that was not by its commit.
func (a *assignment) release(failure error) *api.Release {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := &api.Release{Workflow: a.Workflow, Grant: a.Grant, Attempt: a.attempt, Reason: reasonOf(failure)}
	after, retryable := Retryable(failure)
	switch code := codeOf(failure); {
	case a.question != nil:
		r.Kind, r.Question, r.QuestionNumber = api.Release_PAUSE, a.question, a.number
	case retryable || code == api.Error_SUSPENDED || interrupted(failure):
		r.RetryAfterMs = milliseconds(after)
	case code == api.Error_DEADLINE:
		r.Kind = api.Release_HUNG
	default:
		r.Kind = api.Release_FAIL
	}
	return r
}
