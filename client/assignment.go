package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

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
	branches uint32            // that its handler has, though fewer may run
	recorded map[string][]byte // by key
	freeSlot func()            // is called at a commit too, since what follows that may wait for a child, which needs the slot

	mu       sync.Mutex
	attempt  uint32 // the one whose end is the assignment's
	unsaved  []*unsavedStep
	question *api.Question
	number   uint32 // of the question in its run

	sawRefusal atomic.Bool // as in api.Release
}

// An unsavedStep is one that the cluster has not acknowledged.
type unsavedStep struct {
	api.RecordedStep
	sentOn *stream // last
}

// digestOf hashes what fmt's %q makes of its parts, as the keys of steps that are recorded already were made.
func digestOf(parts ...string) []byte {
	text := append(make([]byte, 0, 256), '[')
	for i, part := range parts {
		if i > 0 {
			text = append(text, ' ')
		}
		text = appendQuoted(text, part)
	}
	sum := sha256.Sum256(append(text, ']'))
	return sum[:keyBytes]
}

// appendQuoted is strconv.AppendQuote, but several times as quick for the JSON of a long prompt.
func appendQuoted(text []byte, s string) []byte {
	quoted := append(slices.Grow(text, len(s)+len(s)/8+2), '"')
	for i := range len(s) {
		switch c := s[i]; {
		case c < ' ' || c > '~':
			rest := strconv.AppendQuote(quoted, s[i:])
			return slices.Delete(rest, len(quoted), len(quoted)+1)
		case c == '"' || c == '\\':
			quoted = append(quoted, '\\', c)
		default:
			quoted = append(quoted, c)
		}
	}
	return append(quoted, '"')
}

// Submitted reports whether the workflow was submitted by name. Only then does it outlive its worker, and may pause.
func (tx *Tx) Submitted() bool { return tx.run.attempt.workflow.assignment != nil }

// record has a step's result sent to the cluster, if it fits. It is called with t.mu held.
func (t *attempt) record(key, result []byte) {
	a := t.workflow.assignment
	if len(result) > maxRecordedBytes {
		t.client.config.Logger.Warn("a step's result is too large to record", "workflow", a.Workflow, "bytes", len(result))
		return
	}
	a.mu.Lock()
	a.unsaved = append(a.unsaved, &unsavedStep{RecordedStep: api.RecordedStep{Key: key, ResultJson: string(result)}})
	a.mu.Unlock()
	t.advanceLocked()
}

func (a *assignment) hasUnsaved() bool { return a != nil && len(a.unsavedSteps()) > 0 }

func (a *assignment) unsavedSteps() []*unsavedStep {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.unsaved)
}

// saveOn queues the steps that a stream has not carried, ahead of the attempt's next request.
func (a *assignment) saveOn(s *stream) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, step := range a.unsaved {
		if step.sentOn == s {
			continue
		}
		step.sentOn = s
		_ = s.send(a.recording(step), func(*api.Response) { // it is not too large
			a.mu.Lock()
			defer a.mu.Unlock()
			if i := slices.Index(a.unsaved, step); i >= 0 {
				a.unsaved = slices.Delete(a.unsaved, i, i+1)
			}
		})
	}
}

func (a *assignment) recording(step *unsavedStep) *api.Request {
	r := &api.RecordSteps{Workflow: a.Workflow, Grant: a.Grant, Steps: []*api.RecordedStep{&step.RecordedStep}}
	return &api.Request{Body: &api.Request_RecordSteps{RecordSteps: r}}
}

var errPaused = api.Errorf(api.Error_SUSPENDED, "it is paused until its question is answered")

// pausing reports whether the attempt is to be left open for the workflow's next worker.
func (t *attempt) pausing() bool { return context.Cause(t.ctx) == error(errPaused) }

// Pause asks a person a question, and returns the answer that [Client.Answer] gave. If there is none yet, it returns an
// [AbortedError], which the function should return. The workflow then needs no worker, and keeps its reversible calls.
// Once answered it is run again from its recorded steps. Only a submitted workflow can pause.
func Pause[T any](ctx context.Context, tx *Tx, question any) (answer T, err error) {
	if err := tx.hold(ctx, "Pause", false); err != nil {
		return answer, err
	}
	defer tx.release()
	if !tx.Submitted() {
		return answer, api.Errorf(api.Error_INVALID, "only a workflow that was submitted by name can pause")
	}
	text, err := encode(question)
	if err != nil {
		return answer, fmt.Errorf("the question: %w", err)
	}
	t, source := tx.run.attempt, [3]string{"question", string(text)}
	t.mu.Lock()
	defer t.mu.Unlock()
	tx.run.questions++
	a, key := t.workflow.assignment, digestOf(string(digestOf("question", string(text))), tx.strand.place(source))
	if recorded := a.recorded[string(key)]; recorded != nil {
		tx.strand.hear(news{source: source, value: string(recorded)})
		return answer, decode(recorded, &answer)
	}
	if err := t.leaveFence(); err != nil {
		return answer, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.question != nil { // only one attempt can be left open
		t.cancel(errOtherBranchWaits)
	} else if t.cancel(errPaused); t.pausing() {
		a.question, a.number = &api.Question{Key: key, ValueJson: string(text)}, uint32(tx.run.questions)
	}
	return answer, t.aborted()
}

var errOtherBranchWaits = api.Errorf(api.Error_SUSPENDED, "another of its branches waits for a person")

// branchesToRun lists the branches that run under this grant.
func (a *assignment) branchesToRun() []int {
	switch {
	case a.Attempt != 0:
		return []int{int(a.Attempt % a.branches)}
	case a.Winner != nil:
		return []int{int(*a.Winner % a.branches)}
	}
	return upTo(int(a.branches))
}

// attemptOf returns an attempt's number, from which whoever adopts the attempt can tell its branch.
func (a *assignment) attemptOf(branch int) uint32 {
	return cmp.Or(a.Attempt, (rand.Uint32N(math.MaxUint32/a.branches-1)+1)*a.branches+uint32(branch))
}

// precedence orders the ends of branches, so that a workflow fails only if every branch says no.
var precedence = []api.Release_Kind{api.Release_PAUSE, api.Release_PARK, api.Release_RETRY, api.Release_HUNG, api.Release_RAISED, api.Release_FAIL}

// settle picks the end that counts, of branches of which none has committed.
func (a *assignment) settle(endings []ending) ending {
	rank := func(end ending) int {
		if errors.Is(end.err, errOtherBranchWaits) {
			return len(precedence)
		}
		return slices.Index(precedence, releaseKind(end.err))
	}
	end := slices.MinFunc(endings, func(x, y ending) int { return cmp.Compare(rank(x), rank(y)) })
	a.mu.Lock()
	defer a.mu.Unlock()
	a.attempt = end.attempt.ID
	return end
}

func releaseKind(failure error) api.Release_Kind {
	_, retryable := Retryable(failure)
	switch code := codeOf(failure); {
	case errors.Is(failure, errPaused):
		return api.Release_PAUSE
	case errors.Is(failure, errUnfit):
		return api.Release_UNFIT
	case retryable || code == api.Error_SUSPENDED || interrupted(failure):
		return api.Release_RETRY
	case isFinal(failure):
		return api.Release_FAIL
	case code == api.Error_DEADLINE:
		return api.Release_HUNG
	case code != api.Error_CODE_UNSPECIFIED && (errors.As(failure, new(*AbortedError)) || errors.As(failure, new(*CallError))):
		return api.Release_PARK
	}
	return api.Release_RAISED
}

// maxReleaseReasonBytes is more than an abort's, since this reason is all that the workflow's caller is told.
const maxReleaseReasonBytes = 2000

// releaseReason leaves out the words of an AbortedError, since the caller's error names the workflow itself.
func releaseReason(failure error) string {
	if aborted, ok := failure.(*AbortedError); ok {
		failure = aborted.Cause
	}
	return cutText(failure.Error(), maxReleaseReasonBytes)
}

// release says how the workflow's attempt ended, if that was not by its commit.
func (a *assignment) release(failure error) *api.Release {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.question != nil { // whatever its handler has made of that
		failure = errPaused
	}
	r := &api.Release{Workflow: a.Workflow, Grant: a.Grant, Attempt: a.attempt, Kind: releaseKind(failure), Reason: releaseReason(failure)}
	r.SawRefusal = a.sawRefusal.Load()
	switch after, _ := Retryable(failure); r.Kind {
	case api.Release_PAUSE:
		r.Question, r.QuestionNumber = a.question, a.number
	case api.Release_RETRY:
		r.RetryAfterMs = milliseconds(after)
	}
	return r
}
