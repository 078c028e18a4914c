package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"sluice/api"
)

// This file is the part of an attempt that runs on its function's goroutine, and may block.

// A run is one execution of a workflow's function. All the handles of that execution share it.
type run struct {
	attempt    *attempt
	number     uint32
	tools      map[string]*api.Tool // as the client had them when the run began
	transcript *transcript          // nil in the first run
	changes    []*api.Change
	replayed   *recordedReads // nil unless it is a snapshot's function that is run again
	unfenced   *run           // the last that was not fenced, if this one is
	leftFence  atomic.Bool

	// Guarded by attempt.mu.
	layer        layer // of the workflow's own function
	calls        []*call
	unanswered   int
	carriedBy    *stream
	carried      int // how many of the first calls that stream is known to have carried
	sealed       bool
	sawRefusal   bool  // as in api.CommitRequest
	failure      error // of a function that could not be dropped, which ends the workflow
	notedSteps   []notedStep
	questions    int
	usesRecords  bool
	unseen       []string             // as in api.CommitRequest
	skipped      []*api.SkippedRepeat // likewise
	keptBack     uint32               // counts the writes and submissions that were no calls when they were made
	moments      int                  // counts its readings
	documents    map[address]knownDocument
	changedAfter map[string]int // by collection, the number of calls up to the last tool that may have changed it
}

var (
	errNoReturn = errors.New("a function of the workflow panicked or ended its goroutine")
	errEnded    = errors.New("the workflow cannot go on after a failure that cannot be dropped")
)

// fail ends the workflow with a function's error. It is called with the attempt's lock held, as is usable.
func (r *run) fail(err error) { r.failure = cmp.Or(r.failure, err) }

func (r *run) usable() error {
	switch t := r.attempt; {
	case r.sealed:
		return api.Errorf(api.Error_SEALED, "run %d of workflow %q is over: its function has returned", r.number, t.workflow.ID)
	case t.ctx.Err() != nil:
		return t.aborted()
	case r.leftFence.Load():
		return errLeftFence
	case r.failure != nil:
		return fmt.Errorf("%w: %v", errEnded, r.failure)
	}
	return nil
}

// seal refuses further calls. It aborts the attempt if the function has changed the input that its next run would start from.
func (r *run) seal() {
	t := r.attempt
	t.mu.Lock()
	r.sealed = true
	t.mu.Unlock()
	if t.workflow.inputChanged() {
		t.cancel(api.Errorf(api.Error_INVALID, "Workflow.Input was changed, and a repair would start from that: change a copy"))
	}
}

func (w *workflow) runAttempt(ctx context.Context, info Attempt) ending {
	if w.Observe.Beginning != nil {
		w.Observe.Beginning(info)
	}
	t := &attempt{client: w.client, workflow: w, info: info, begun: make(chan struct{}), ended: make(chan struct{})}
	t.run = &run{attempt: t, number: 1, tools: *t.client.tools.Load()}
	limited := ctx
	if w.Timeout > 0 {
		var cancel context.CancelFunc
		t.deadline = time.Now().Add(w.Timeout)
		limited, cancel = context.WithDeadlineCause(ctx, t.deadline, errTimeout)
		defer cancel()
	}
	t.ctx, t.cancel = context.WithCancelCause(limited)
	defer t.cancel(errNoReturn)

	end := ending{attempt: info}
	if ahead := t.start(); ahead || t.awaitBegun() {
		end.value, end.err = t.runUntilDecided(ctx)
	}
	end.repairs = int(t.run.number) - 1
	end.outcome, end.err = t.await(ctx, end.err)
	if w.Observe.Ended != nil {
		w.Observe.Ended(info, end.outcome, end.err)
	}
	return end
}

var errTimeout = api.Errorf(api.Error_DEADLINE, "the attempt ran past Workflow.Timeout")

// openedBeforeAhead is how many Begins in a row must have opened an attempt before functions start ahead of theirs.
// So a worker that has just restarted, replays old ids or is being refused pays for almost no step in vain.
const openedBeforeAhead = 16

// start reports whether the function may run ahead of the answer to Begin.
func (t *attempt) start() (ahead bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unwatch = context.AfterFunc(t.ctx, t.advance)
	t.client.track(t)
	w, s := t.workflow, t.client.link.Load().stream
	claims := len(w.Scope) > 0 || s == nil || s.welcome.ClaimsAtBegin
	t.ahead = !w.BeginFirst && !claims && t.info.Number == 1 && t.client.opened.Load() >= openedBeforeAhead
	t.advanceLocked()
	t.ahead = t.ahead && t.stream == s
	return t.ahead
}

func (t *attempt) awaitBegun() bool {
	if !closed(t.begun) {
		t.hurryBegin()
	}
	select {
	case <-t.begun:
	case <-t.ctx.Done():
		return false
	}
	if !t.ahead {
		t.observeBegun()
	}
	return true
}

// hurryBegin has a patient Begin written, and answered, without waiting for company.
func (t *attempt) hurryBegin() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hurryBeginLocked()
}

func (t *attempt) hurryBeginLocked() {
	if t.patient && t.stream != nil {
		t.patient = false
		t.stream.hurry()
	}
}

func (t *attempt) observeBegun() {
	if begun := t.workflow.Observe.Begun; begun != nil {
		begun(t.info)
	}
}

// runUntilDecided runs the function, and again for each repair. It returns an
// error only if the function's own error is what ended the attempt.
func (t *attempt) runUntilDecided(ctx context.Context) (value any, err error) {
	for t.ctx.Err() == nil {
		var result []byte
		value, result, err = t.runOnce()
		if err == nil {
			t.run.seal()
		}
		if t.ahead && !t.awaitBegun() {
			return nil, nil // whatever the function made of it, it would not have run
		}
		if t.run.endsEarly(err) {
			t.run.sealToDecline()
			t.run.seal()
			err = errLeftFence
		} else if err != nil {
			if t.ctx.Err() != nil {
				return nil, nil // the function only noticed that the attempt was over
			}
			if !declines(err) || !t.run.sealToDecline() {
				if t.run.unfenced != nil { // which has changed the input
					err = errCancelled
				}
				t.cancel(err)
				return nil, err
			}
		}
		repair := t.commitRun(ctx, string(result), err)
		if repair == nil {
			if err != nil && t.declined() {
				return nil, err
			}
			break
		}
		tools := t.client.learnTools(repair.Tools)
		t.mu.Lock()
		t.startRepair(repair, tools)
		t.mu.Unlock()
	}
	return value, nil
}

func (t *attempt) runOnce() (value any, result []byte, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = &PanicError{Value: p, Stack: debug.Stack()}
		}
	}()
	tx := &Tx{run: t.run, owner: "the workflow's function", layer: &t.run.layer, strand: &strand{}, readings: &readings{}}
	if t.info.Branch > 0 { // the branches of a submitted workflow share its recorded steps
		tx.strand.path = fmt.Sprintf("branch %d/", t.info.Branch)
	}
	err = tx.enter(t.ctx, func(ctx context.Context, tx *Tx) (err error) {
		ctx, leave := inside(ctx)
		defer leave()
		value, err = t.workflow.fn(ctx, tx)
		return err
	})
	tx.locked(func() {
		if err == nil {
			tx.run.checkLateRepeats()
		}
		if err == nil || errors.Is(err, errEnded) {
			err = cmp.Or(tx.run.failure, err)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	if result, err = encode(value); err != nil {
		return nil, nil, fmt.Errorf("the workflow's result: %w", err)
	}
	return value, result, nil
}

// commitRun commits the sealed run, unless the attempt is over, and returns the repair
// if one is asked for before ctx ends. With the function's error, it declines instead.
func (t *attempt) commitRun(ctx context.Context, result string, own error) *api.Repair {
	c := &commit{result: result, repair: make(chan *api.Repair, 1)}
	if own != nil {
		c.decline = cmp.Or(reasonOf(own), "declined")
	} else if committing := t.workflow.Observe.Committing; committing != nil && t.ctx.Err() == nil {
		committing(t.info, int(t.run.number))
	}
	if !t.offer(c) {
		return nil
	}
	select {
	case repair := <-c.repair:
		return repair
	case <-t.ended:
	case <-ctx.Done():
	}
	return nil
}

// sealToDecline ends a run whose function has failed, and waits for its calls.
// It reports false if there is nothing to validate, or if the run cannot be repeated.
func (r *run) sealToDecline() bool {
	t := r.attempt
	t.mu.Lock()
	r.sealed = true
	t.mu.Unlock()
	for _, c := range r.calls {
		if c.answered != nil {
			select {
			case <-c.answered:
			case <-t.ctx.Done():
			}
		}
	}
	return len(r.calls) > 0 && !t.workflow.inputChanged()
}

func (t *attempt) declined() bool { return closed(t.ended) && t.outcome.GetDeclined() }

func (t *attempt) offer(c *commit) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.commit = c
	t.advanceLocked()
	return true
}

// await waits for the outcome while ctx lasts, and says what it means to the
// caller. An attempt that it leaves behind goes on to settle its commit or to abort.
func (t *attempt) await(ctx context.Context, own error) (*api.Outcome, error) {
	if closed(t.begun) || t.client.link.Load().stream != nil { // else a time-out would wait out the outage
		select {
		case <-t.ended:
		case <-ctx.Done():
			t.cancel(context.Cause(ctx)) // which may not have reached t.ctx yet
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advanceLocked() // so that an abort goes ahead of whatever the caller sends next
	outcome := t.outcome
	if s, ok := context.Cause(ctx).(*superseded); ok && outcome == nil && s.workflow == t.workflow {
		outcome = s.outcome
	}
	if abort := t.operatorsAbort(); abort != nil && t.workflow.assignment == nil {
		aborted := &AbortedError{Workflow: t.workflow.ID, Cause: abort}
		t.workflow.operatorsAbort.Store(aborted)
		if _, retryable := Retryable(cmp.Or(own, context.Cause(t.ctx))); retryable {
			return outcome, aborted
		}
	}
	switch {
	case outcome.GetState() == api.Outcome_COMMITTED:
		return outcome, nil
	case outcome == nil && t.mayCommit() && t.inputAccepted(context.Cause(t.ctx)):
		return nil, &UnknownOutcomeError{Workflow: t.workflow.ID, Cause: cmp.Or(context.Cause(ctx), context.Cause(t.ctx))}
	case own != nil:
		return outcome, own
	}
	return outcome, t.aborted()
}

func (t *attempt) aborted() error {
	return &AbortedError{Workflow: t.workflow.ID, Cause: t.client.explain(context.Cause(t.ctx))}
}

// refuseUnlessStale is refuse for what may follow from the values that the run has seen. If those are stale, it is repaired.
// It is called with the attempt's lock held.
func (r *run) refuseUnlessStale(cause error) error {
	r.fail(&AbortedError{Workflow: r.attempt.workflow.ID, Cause: cause})
	return fmt.Errorf("%w: %w", errEnded, r.failure)
}

// refuse aborts the attempt for a mistake in its code, whoever ignores the error that it returns.
func (t *attempt) refuse(format string, arguments ...any) error {
	return t.giveUp(api.Errorf(api.Error_INVALID, format, arguments...))
}
