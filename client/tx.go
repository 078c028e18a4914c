package client

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"

	"sluice/api"
)

// Tx is one run of a workflow's function. It may be used from several goroutines,
// but the function must wait for them: if it returns while a call or a step is in
// progress, the attempt aborts.
type Tx struct {
	attempt    *attempt
	run        uint32
	transcript *transcript // nil in the first run
	changes    []*api.Change
	inProgress atomic.Int32 // calls and steps that have not returned to the function

	// Guarded by attempt.mu.
	calls        []*call
	unanswered   int
	sealed       bool
	submissions  []*api.SubmitRequest
	notedSteps   []notedStep
	questions    map[string]int // how often the run has come to each
	pauses       int            // their sum
	stepUses     map[stepIdentity]stepUses
	runningSteps []*stepCall
	stepGroup    *stepGroup // the latest
	given        given
	documents    map[string]seenDocument // by resource, each record that the run has read
}

type call struct {
	signature
	decoded   any // see decodedArguments
	index     uint32
	answer    *api.Answer
	answered  chan struct{} // nil if the SDK answered
	recalled  bool          // from the transcript
	guessed   bool          // by rule 3 of api.Repair
	unchecked bool          // see checkLateRepeats
	stream    *stream       // the last on which it was sent or reported
}

type signature struct{ tool, arguments string }

// Attempt says which attempt this run belongs to.
func (tx *Tx) Attempt() Attempt { return tx.attempt.info }

// Run is 1 in the first run of an attempt, and one more after each repair.
func (tx *Tx) Run() int { return int(tx.run) }

// Branch says which of the workflow's branches this is, from 0.
func (tx *Tx) Branch() int { return tx.attempt.info.Branch }

// Changes lists the last run's calls that would be answered differently now, each
// with a sentence for a model to read. It is empty in the first run.
func (tx *Tx) Changes() []*api.Change { return tx.changes }

// Cancel aborts the attempt, from any goroutine, also after the function has returned.
// [Run] still waits for the outcome, which says whether the commit came first.
func (tx *Tx) Cancel(cause error) { tx.attempt.cancel(cause) }

// Answer is what a call was told.
type Answer struct {
	Kind  api.Answer_Kind
	Value json.RawMessage
	Index int // the call's place in its run, from 0
	// Waits are the requests to a service that the call waited for.
	Waits []*api.ServiceWait
	// FromTranscript is set if the SDK answered, in a repair, without asking a gateway.
	FromTranscript bool
}

// Placeholder returns what stands for the result of a held call. It is empty for any other answer.
func (a Answer) Placeholder() Placeholder {
	if a.Kind != api.Answer_HELD {
		return ""
	}
	return Placeholder(strings.Trim(string(a.Value), `"`))
}

// Placeholder stands for the result of a held call, which does not exist until
// after the commit. Put it in the arguments of a later held call of the same run,
// and Sluice fills it in on delivery.
type Placeholder string

// Ref stands for one part of the result, such as "reference" or "price.amount".
func (p Placeholder) Ref(path string) string {
	return strings.TrimSuffix(string(p), "}}") + "." + path + "}}"
}

// Call calls a tool with arguments that marshal to a JSON object, and unmarshals
// its answer. For a held tool T is [Placeholder]; use any to ignore an answer.
// Its errors are those of [Tx.Call].
//
// Arguments that JSON would lose, such as an unexported field, are an error, and no call is made.
// No number in the answer is rounded: if a float64 cannot hold one, an `any` gets a [json.Number].
// An answer that does not fit T aborts the attempt, because the call has been made.
func Call[T any](ctx context.Context, tx *Tx, tool string, arguments any) (T, error) {
	var value T
	raw, err := encode(arguments)
	if err != nil {
		return value, fmt.Errorf("the arguments of %s: %w", tool, err)
	}
	answer, err := tx.Call(ctx, tool, raw)
	if err != nil || len(answer.Value) == 0 {
		return value, err
	}
	if err = decode(answer.Value, &value); err == nil {
		return value, nil
	}
	if answer.Kind == api.Answer_HELD {
		err = fmt.Errorf("the tool is held until the commit, so its answer is a client.Placeholder: %w", err)
	}
	tx.attempt.cancel(api.Errorf(api.Error_INVALID, "the answer of %s does not fit a %T: %v", tool, value, err))
	return value, tx.attempt.aborted()
}

// Args is a convenient type for the arguments of [Call].
type Args = map[string]any

// Call is the untyped form of the function [Call].
//
// A [RefusedError] or a [CallError] comes with its Answer, and the function may
// carry on. An [AbortedError] means that the attempt is over. If ctx ends while the call
// is in flight the attempt aborts, since the function cannot know what the call did.
// To make the same change twice, see [Repeat].
func (tx *Tx) Call(ctx context.Context, tool string, arguments json.RawMessage) (Answer, error) {
	if len(arguments) == 0 || string(arguments) == "null" {
		arguments = json.RawMessage("{}")
	}
	tx.inProgress.Add(1)
	defer tx.inProgress.Add(-1)
	c, err := tx.start(ctx, signature{tool, string(arguments)})
	if err != nil {
		return Answer{}, err
	}
	if c.answered != nil {
		select {
		case <-c.answered:
		case <-tx.attempt.ctx.Done():
			return Answer{}, tx.attempt.aborted()
		case <-ctx.Done():
			tx.attempt.cancel(fmt.Errorf("a call of %s was abandoned: %w", tool, context.Cause(ctx)))
			return Answer{}, tx.attempt.aborted()
		}
	}
	if lost := c.answer.Lost; lost != "" {
		tx.attempt.cancel(api.Errorf(api.Error_INVALID, "%s has taken effect, but %s", tool, lost))
		return Answer{}, tx.attempt.aborted()
	}
	tx.giveAnswer(c)
	return c.result()
}

func (tx *Tx) start(ctx context.Context, sig signature) (*call, error) {
	t := tx.attempt
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := tx.usable(ctx); err != nil {
		return nil, err
	}
	c := &call{signature: sig, index: uint32(len(tx.calls))}
	if err := tx.checkRepeat(ctx, c); err != nil {
		t.cancel(err)
		return nil, t.aborted()
	}
	tx.calls = append(withRoom(tx.calls), c)
	if tx.transcript != nil {
		c.answer = tx.transcript.answer(c, t.client.tools[c.tool])
		c.recalled = c.answer != nil
	} else {
		tx.takeShortcut(c)
	}
	if c.answer == nil {
		c.answered = make(chan struct{})
		tx.unanswered++
		t.advanceLocked()
	}
	return c, nil
}

// withRoom gives a new list room for the calls or steps of a usual workflow, which spares copying it four times.
func withRoom[T any](list []T) []T {
	if list == nil {
		return make([]T, 0, 12)
	}
	return list
}

func (tx *Tx) usable(ctx context.Context) error {
	switch {
	case tx.sealed:
		return api.Errorf(api.Error_SEALED, "run %d of workflow %q is over: its function has returned", tx.run, tx.attempt.workflow.ID)
	case tx.attempt.ctx.Err() != nil:
		return tx.attempt.aborted()
	}
	return context.Cause(ctx)
}

func (tx *Tx) answer(c *call, answer *api.Answer) {
	c.answer = answer
	tx.unanswered--
	close(c.answered)
}

// unseenBy lists the answered calls that s has not carried, which it is about to.
func (tx *Tx) unseenBy(s *stream) []*api.MadeCall {
	var made []*api.MadeCall
	for _, c := range tx.calls {
		if c.answer != nil && c.stream != s {
			c.stream = s
			made = append(made, &api.MadeCall{Index: c.index, Tool: c.tool, ArgumentsJson: c.arguments, Tag: c.answer.Tag})
		}
	}
	return made
}

// seal refuses further calls. It aborts the attempt if the function has left work behind, of which
// only a part would commit, or has changed the input that its next run would start from.
func (tx *Tx) seal() {
	t := tx.attempt
	t.mu.Lock()
	tx.sealed = true
	unfinished := tx.inProgress.Load() > 0
	repeated := tx.checkLateRepeats()
	t.mu.Unlock()
	switch {
	case unfinished:
		t.cancel(errUnfinished)
	case repeated != nil:
		t.cancel(repeated)
	case t.workflow.inputChanged():
		t.cancel(errInputChanged)
	}
}

var (
	errUnfinished = api.Errorf(api.Error_INVALID,
		"the function returned while a call or a step was in progress: wait for its goroutines, or return an error")
	errInputChanged = api.Errorf(api.Error_INVALID,
		"Workflow.Input was changed, and a repair would start from that: change a copy")
)

func (c *call) result() (Answer, error) {
	a := Answer{Kind: c.answer.Kind, Value: json.RawMessage(c.answer.ValueJson), Index: int(c.index), FromTranscript: c.recalled}
	if !a.FromTranscript {
		a.Waits = c.answer.Waits
	}
	switch a.Kind {
	case api.Answer_OK, api.Answer_HELD:
		return a, nil
	case api.Answer_REFUSED:
		return a, &RefusedError{Tool: c.tool, Reason: c.answer.Error.GetMessage(), Body: c.answer.ValueJson, Status: int(c.answer.GetStatus())}
	default:
		return a, &CallError{Tool: c.tool, Cause: c.answer.Error}
	}
}
