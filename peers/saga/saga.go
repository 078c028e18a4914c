// Package saga is a workload's workflow as one writes it for a durable execution
// engine: each call is a recorded step, calls carry idempotency keys, an
// abort compensates newest first, and what cannot be taken back comes last.
//
// Both peers run this same code behind [Engine], so they differ only in the engine.
package saga

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/load"
)

// Step is a call, or the compensation of one.
type Step = func(context.Context) (Reply, error)

// Engine records what a workflow does, or returns what it has recorded.
type Engine struct {
	Step func(name string, step Step) (Reply, error)
	// Transact, unless it is nil, makes a write and its record in one transaction.
	Transact func(name string, write Statement) (Reply, error)
}

// Reply is a step's recorded result.
type Reply struct {
	Value   string        `json:"v,omitempty"` // JSON, or a booking's reference
	Refused bool          `json:"r,omitempty"`
	Waited  time.Duration `json:"w,omitempty"` // the stub's time
}

// Result is what a workflow returns to its caller.
type Result struct {
	Status          history.Status
	Think, StubWait time.Duration
}

// call is a tool call, with the arguments that [load.Script] gives it.
type call struct {
	tool      string
	step      int
	arguments []byte

	Key     string `json:"key"`
	Qty     int64  `json:"qty"`
	Value   int64  `json:"value"`
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
	Memo    string `json:"memo"`
}

// execution is a [load.Session] on an engine.
type execution struct {
	*Worker
	engine Engine
	calls  int
	undos  []func() (Reply, error)
	held   []call // bookings and mails, which wait until nothing can abort the workflow
}

var onlyRun = history.RunID{Attempt: 1, Run: 1}

// Run is the body of the workflow with that arrival index.
func (w *Worker) Run(ctx context.Context, engine Engine, index uint64) (Result, error) {
	script := load.NewScript(idOf(index), w.workload.Plan(w.seed, index, 0))
	e := &execution{Worker: w, engine: engine}
	run, err := script.Run(ctx, e, onlyRun)
	if err != nil {
		return Result{}, err
	}
	if err := w.log.Run(run); err != nil {
		return Result{}, err
	}
	status, finish := history.Committed, e.release
	switch run.Ending {
	case history.Refused:
		status, finish = history.Declined, e.compensate
	case history.Withdrawn:
		status, finish = history.Aborted, e.compensate
	}
	waited, err := finish()
	return Result{Status: status, Think: script.Think, StubWait: script.StubWait + waited}, err
}

func idOf(index uint64) history.ID { return history.ID(index + 1) }

func (e *execution) Model(ctx context.Context, _ string, think func(context.Context) error) error {
	if !e.workload.Durable {
		return think(ctx)
	}
	_, err := e.engine.Step("model", func(ctx context.Context) (Reply, error) { return Reply{}, think(ctx) })
	return err
}

func (e *execution) Call(_ context.Context, tool string, arguments []byte) (load.Answer, error) {
	c := call{tool: tool, step: e.calls, arguments: arguments}
	e.calls++
	if tool == "book" || tool == "email" {
		e.held = append(e.held, c)
		return load.Answer{}, nil
	}
	if err := json.Unmarshal(arguments, &c); err != nil {
		return load.Answer{}, err
	}
	reply, err := e.make(c)
	if err != nil {
		return load.Answer{}, err
	}
	waits := []load.Wait{{Answered: true, Reported: reply.Waited}}
	return load.Answer{Value: []byte(reply.Value), Refused: reply.Refused, Waits: waits}, nil
}

// make notes the call's compensation, if it needs one.
func (e *execution) make(c call) (Reply, error) {
	statement, writes, inDatabase := e.Pools.statementOf(c)
	switch {
	case !inDatabase:
		reply, err := e.engine.Step(c.tool, func(ctx context.Context) (Reply, error) { return e.services.do(ctx, c) })
		if undo := e.services.undoOf(c, reply); undo != nil {
			e.undos = append(e.undos, func() (Reply, error) { return e.engine.Step("undo", undo) })
		}
		return reply, err
	case !writes:
		return e.engine.Step(c.tool, e.Pools.Step(statement))
	}
	reply, err := e.write(c.tool, statement)
	if !reply.Refused {
		e.undos = append(e.undos, func() (Reply, error) { return e.write("undo", reversalOf(c, reply)) })
	}
	return reply, err
}

func (e *execution) write(name string, statement Statement) (Reply, error) {
	if e.engine.Transact == nil {
		return e.engine.Step(name, e.Pools.Step(statement))
	}
	return e.engine.Transact(name, statement)
}

func (e *execution) compensate() (waited time.Duration, err error) {
	for _, undo := range slices.Backward(e.undos) {
		reply, err := undo()
		if err != nil {
			return 0, err
		}
		waited += reply.Waited
	}
	return waited, nil
}

// release sends the bookings and mails in order. A mail quotes the references so far.
func (e *execution) release() (waited time.Duration, err error) {
	var references []string
	for _, c := range e.held {
		for pair := range slices.Chunk(references, 2) {
			c.arguments = []byte(strings.ReplaceAll(string(c.arguments), pair[0], pair[1]))
		}
		reply, err := e.engine.Step(c.tool, func(ctx context.Context) (Reply, error) { return e.services.release(ctx, c) })
		if err != nil {
			return 0, fmt.Errorf("%s: %w", c.tool, err)
		}
		if c.tool == "book" {
			references = append(references, history.Reference(c.step), reply.Value)
		}
		waited += reply.Waited
	}
	return waited, nil
}
