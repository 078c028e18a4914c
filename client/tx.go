package client

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"sluice/api"
)

// Tx is one run of a workflow's function. It may be used from several goroutines,
// until the function returns.
type Tx struct {
	try        *try
	run        uint32
	transcript *transcript // nil in the first run
	changes    []*api.Change

	// Guarded by try.mu.
	calls      []*call
	unanswered int
	sealed     bool
}

type call struct {
	signature
	index    uint32
	answer   *api.Answer
	answered chan struct{} // nil if the SDK answered
	recalled bool          // from the transcript
	stream   *stream       // the last on which it was sent or reported
}

type signature struct{ tool, arguments string }

// Try identifies the try that this run belongs to.
func (tx *Tx) Try() Try { return tx.try.info }

// Run is 1 in the first run of a try, and one more after each repair.
func (tx *Tx) Run() int { return int(tx.run) }

// Branch says which of the workflow's branches this is, from 0.
func (tx *Tx) Branch() int { return tx.try.info.Branch }

// Changes lists the last run's calls that would be answered differently now, each
// with a sentence for a model to read. It is empty in the first run.
func (tx *Tx) Changes() []*api.Change { return tx.changes }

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
func Call[T any](ctx context.Context, tx *Tx, tool string, arguments any) (T, error) {
	var value T
	raw, err := json.Marshal(arguments)
	if err != nil {
		return value, fmt.Errorf("the arguments of %s: %w", tool, err)
	}
	answer, err := tx.Call(ctx, tool, raw)
	if err != nil || len(answer.Value) == 0 {
		return value, err
	}
	if err := json.Unmarshal(answer.Value, &value); err != nil {
		if answer.Kind == api.Answer_HELD {
			return value, fmt.Errorf("%s is held until the commit, so its answer is a client.Placeholder: %w", tool, err)
		}
		return value, fmt.Errorf("the answer of %s: %w", tool, err)
	}
	return value, nil
}

// Args is a convenient type for the arguments of [Call].
type Args = map[string]any

// Call is the untyped form of the function [Call].
//
// A [RefusedError] or a [CallError] comes with its Answer, and the function may
// carry on. An [AbortedError] means that the try is over. If ctx ends while the call
// is in flight the try aborts, since the function cannot know what the call did.
func (tx *Tx) Call(ctx context.Context, tool string, arguments json.RawMessage) (Answer, error) {
	if len(arguments) == 0 || string(arguments) == "null" {
		arguments = json.RawMessage("{}")
	}
	c, err := tx.start(ctx, signature{tool, string(arguments)})
	if err != nil {
		return Answer{}, err
	}
	if c.answered != nil {
		select {
		case <-c.answered:
		case <-tx.try.ctx.Done():
			return Answer{}, tx.try.aborted()
		case <-ctx.Done():
			tx.try.cancel(fmt.Errorf("a call of %s was abandoned: %w", tool, context.Cause(ctx)))
			return Answer{}, tx.try.aborted()
		}
	}
	return c.result()
}

func (tx *Tx) start(ctx context.Context, sig signature) (*call, error) {
	t := tx.try
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := tx.usable(ctx); err != nil {
		return nil, err
	}
	c := &call{signature: sig, index: uint32(len(tx.calls))}
	tx.calls = append(tx.calls, c)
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

func (tx *Tx) usable(ctx context.Context) error {
	switch {
	case tx.sealed:
		return api.Errorf(api.Error_SEALED, "run %d of workflow %q is over: its function has returned", tx.run, tx.try.workflow.ID)
	case tx.try.ctx.Err() != nil:
		return tx.try.aborted()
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

// seal refuses further calls, and waits for those in flight or for the try's end.
func (tx *Tx) seal() {
	tx.try.mu.Lock()
	tx.sealed = true
	settled := tx.unanswered == 0
	tx.try.mu.Unlock()
	if settled {
		return
	}
	for _, c := range tx.calls {
		if c.answered != nil {
			select {
			case <-c.answered:
			case <-tx.try.ctx.Done():
			}
		}
	}
}

func (c *call) result() (Answer, error) {
	a := Answer{Kind: c.answer.Kind, Value: json.RawMessage(c.answer.ValueJson), Index: int(c.index), FromTranscript: c.recalled}
	if !a.FromTranscript {
		a.Waits = c.answer.Waits
	}
	switch a.Kind {
	case api.Answer_OK, api.Answer_HELD:
		return a, nil
	case api.Answer_REFUSED:
		return a, &RefusedError{Tool: c.tool, Reason: c.answer.Error.GetMessage()}
	default:
		return a, &CallError{Tool: c.tool, Cause: c.answer.Error}
	}
}

// A step is one occurrence of a name and an input in a run.
type step struct {
	name, input string
	run         uint32 // the last that came to it
	result      []byte // nil until it has succeeded
}

// Step runs something slow or costly that has no effects, usually a model call,
// and remembers its result for the rest of the try. In a repair, the n-th step with
// the same name and input returns that result without calling fn. So input must
// hold everything that fn depends on. Both input and result must marshal to JSON.
// An error is not remembered.
func Step[T any](ctx context.Context, tx *Tx, name string, input any, fn func(context.Context) (T, error)) (T, error) {
	var value T
	inputJSON, err := json.Marshal(input)
	if err != nil {
		return value, fmt.Errorf("the input of step %s: %w", name, err)
	}
	index, result, err := tx.recall(ctx, name, string(inputJSON))
	if err != nil {
		return value, err
	}
	if result == nil {
		start := time.Now()
		fresh, err := fn(ctx)
		if err != nil {
			return value, err
		}
		if result, err = json.Marshal(fresh); err != nil {
			return value, fmt.Errorf("the result of step %s: %w", name, err)
		}
		tx.remember(index, result, time.Since(start))
	}
	// Every run decodes a copy of its own, so all of them see the same value.
	if err := json.Unmarshal(result, &value); err != nil {
		return value, fmt.Errorf("the result of step %s: %w", name, err)
	}
	return value, nil
}

// recall finds this occurrence of a step among the try's, and returns its result if that is known.
func (tx *Tx) recall(ctx context.Context, name, input string) (index int, result []byte, err error) {
	t := tx.try
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := tx.usable(ctx); err != nil {
		return 0, nil, err
	}
	if tx.run > 1 {
		for i := range t.steps {
			if s := &t.steps[i]; s.run != tx.run && s.name == name && s.input == input {
				s.run = tx.run
				return i, s.result, nil
			}
		}
	}
	t.steps = append(t.steps, step{name: name, input: input, run: tx.run})
	return len(t.steps) - 1, nil, nil
}

func (tx *Tx) remember(index int, result []byte, took time.Duration) {
	t := tx.try
	t.mu.Lock()
	defer t.mu.Unlock()
	t.steps[index].result = result
	t.slowestStep = max(t.slowestStep, took)
}
