package load

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// Session is one run of a workflow's function, on whatever system is measured.
type Session interface {
	// Call calls a tool with a JSON object. A refusal is an answer, not an error.
	// An error may come with the waits that led to it.
	Call(ctx context.Context, tool string, arguments []byte) (Answer, error)
	// Model runs a model step, unless the system remembers one of that name from
	// an earlier run of the same attempt.
	Model(ctx context.Context, name string, think func(context.Context) error) error
}

// Answer is what a tool call was told.
type Answer struct {
	Value   []byte // JSON
	Refused bool
	Waits   []Wait // the requests to a stub that the call waited for, in order
}

// Wait is one request to a stub.
type Wait = history.StubRequest

// Account is what a branch has paid, over all its attempts and runs.
type Account struct {
	// Think and StubWait are the model's and the stubs' time, which the added wait leaves out.
	Think, StubWait time.Duration
	Repairs         uint32
	Rethinks        uint32
	RepeatedSteps   uint32 // model steps that ran twice in one attempt
}

// Script interprets the steps of one branch of one workflow, as workloads/README.md
// defines them. It knows nothing of the system that it drives.
type Script struct {
	Account
	// Waits are the parts of StubWait.
	Waits []history.Wait
	// Databases names the services that are in PostgreSQL. Their keys are rows, such as {"n": value}, and no wait for one is a stub's.
	Databases []string
	// Paid, if set, is told of each pause before a step, once that is over.
	Paid func(step int, took time.Duration)

	workflow history.ID
	plan     workload.Plan
	steps    []stepState
	last     history.Run    // the present run, or else the one before it
	seen     []history.Step // what the attempt's last run that was not fenced has been told
}

type stepState struct {
	thoughtInAttempt uint32 // the last attempt that finished its pause, or 0
	called           bool
	placeholder      string // what a booking was last answered with, if the system gave one
}

// NewScript returns the script of a branch that has not run yet.
func NewScript(workflow history.ID, plan workload.Plan) *Script {
	return &Script{workflow: workflow, plan: plan, steps: make([]stepState, len(plan.Shape.Steps))}
}

// Run makes one pass over the steps. Unless there is an error, the run's Ending
// says whether to commit. The caller fills in what it knows of the attempt's begin.
func (s *Script) Run(ctx context.Context, session Session, id history.RunID) (history.Run, error) {
	if s.last.Attempt != id.Attempt {
		s.seen = nil
	} else if s.Repairs++; !s.last.Fenced {
		s.seen = s.last.Steps
	}
	s.last = history.Run{Workflow: s.workflow, RunID: id, Qty: s.plan.Qty, Steps: make([]history.Step, 0, len(s.steps))}
	if f, hasFence := session.(interface{ Fenced() bool }); hasFence {
		s.last.Fenced = f.Fenced()
	}
	ending, err := s.pass(ctx, session, s.seen)
	s.last.Ending, s.last.At = ending, history.Now()
	return s.last, err
}

// pass makes the steps of the present run. seen holds what the attempt's last run was told.
func (s *Script) pass(ctx context.Context, session Session, seen []history.Step) (history.Ending, error) {
	mayRethink := s.plan.Shape.Rethink
	for i, step := range s.plan.Shape.Steps {
		if err := s.think(ctx, session, i); err != nil {
			return history.Interrupted, err
		}
		made, err := s.call(ctx, session, i)
		if err != nil {
			return history.Interrupted, err
		}
		s.last.Steps = append(s.last.Steps, made)
		if mayRethink && i < len(seen) && (made.Value != seen[i].Value || made.Refused != seen[i].Refused) {
			mayRethink = false // One repair replaces its results together.
			if err := s.rethink(ctx, session); err != nil {
				return history.Interrupted, err
			}
		}
		if made.Refused && !step.Optional {
			return history.Refused, nil
		}
	}
	if s.plan.Abort {
		return history.Withdrawn, nil
	}
	return history.Sealed, nil
}

func (s *Script) think(ctx context.Context, session Session, index int) error {
	if s.plan.Shape.Think.High == 0 {
		return nil
	}
	attempt, state := s.last.Attempt, &s.steps[index]
	return session.Model(ctx, strconv.Itoa(index), func(ctx context.Context) error {
		s.last.Outward = true
		pause := s.plan.Think(int(attempt), index)
		if err := sleep(ctx, pause); err != nil {
			return err
		}
		if s.Paid != nil {
			s.Paid(index, pause)
		}
		switch state.thoughtInAttempt {
		case 0:
			s.Think += pause
		case attempt:
			s.RepeatedSteps++
		}
		state.thoughtInAttempt = attempt
		return nil
	})
}

func (s *Script) rethink(ctx context.Context, session Session) error {
	return session.Model(ctx, fmt.Sprint("rethink ", s.last.Run), func(ctx context.Context) error {
		s.Rethinks++
		s.last.Outward = true
		return sleep(ctx, s.plan.Rethink(int(s.last.Attempt), int(s.last.Run)))
	})
}

func (s *Script) call(ctx context.Context, session Session, index int) (history.Step, error) {
	made := s.prepare(index)
	tool, arguments := s.request(made, index)
	made.Sent = history.Now()
	answer, err := session.Call(ctx, tool, arguments)
	if err == nil && !answer.Refused && (made.Verb == history.Charge || made.Verb == history.Credit) && s.inDatabase(made.Verb) {
		err = s.enter(ctx, session, made, index)
	}
	made.Answered, s.last.Outward = history.Now(), s.last.Outward || len(answer.Waits) > 0
	if state := &s.steps[index]; !state.called {
		state.called = true
		s.noteWait(index, made, answer.Waits)
	}
	if made.Refused = answer.Refused; err != nil || made.Refused {
		return made, err
	}
	if made.Verb == history.Book && bytes.HasPrefix(answer.Value, []byte(`"{{`)) {
		s.steps[index].placeholder = string(bytes.Trim(answer.Value, `"`))
	}
	if made.Value, err = s.valueOf(made.Verb, answer.Value); err != nil {
		return made, fmt.Errorf("%s %s was answered %s: %w", tool, arguments, answer.Value, err)
	}
	return made, nil
}

func (s *Script) inDatabase(verb history.Verb) bool {
	return slices.Contains(s.Databases, verb.Service())
}

// enter inserts the entry that goes with a change to a balance.
func (s *Script) enter(ctx context.Context, session Session, made history.Step, index int) error {
	answer, err := session.Call(ctx, "enter", s.entry(made, index))
	if answer.Refused {
		return fmt.Errorf("the entry %v was refused: %s", s.last.Memo(index), answer.Value)
	}
	return err
}

func (s *Script) noteWait(index int, made history.Step, waits []Wait) {
	if len(waits) == 0 || s.inDatabase(made.Verb) {
		return
	}
	wait := history.Wait{Verb: made.Verb, Key: made.Key, Sent: made.Sent, Answered: made.Answered}
	wait.Served, wait.Failed = history.StubTime(waits)
	s.Waits = append(s.Waits, wait)
	s.StubWait += wait.Total()
}

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return context.Cause(ctx)
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
