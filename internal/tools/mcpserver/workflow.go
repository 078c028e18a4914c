package mcpserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/catalog/placeholder"
)

type verb int

const (
	doBegin verb = iota
	doCall
	doPreview
	doCommit
	doAbort
	doSnapshot
)

// A request is one MCP tool call on its way to its workflow.
type request struct {
	ctx    context.Context
	do     verb
	run    int // that its handle names
	call   call
	reads  []call   // of a snapshot
	named  manifest // of a commit
	result json.RawMessage
	reason string
	reply  chan reply
}

func (r *request) abortCause() error { return errors.New(cmp.Or(r.reason, "abort was called")) }

// A call is a call of one of the catalog's tools, and what the model was told.
type call struct {
	tool      catalogTool
	arguments json.RawMessage // as the model wrote them
	answer    client.Answer   // of a held call, its alias
	refusal   error

	sent        json.RawMessage    // the arguments, with the cluster's placeholders
	placeholder client.Placeholder // the cluster's, if the call is held
	alias       client.Placeholder // what the model knows that as
}

// A workflow is an attempt whose function is a model. It serves one request at a time.
type workflow struct {
	spec     client.Workflow
	requests chan *request
	ended    chan struct{}
	ending   reply // set before ended is closed

	timeout         time.Duration
	maxWait         time.Duration             // how long a request waits for the answer to a commit
	committingSince atomic.Pointer[time.Time] // set while a commit has no answer
	sealed          atomic.Pointer[handle]    // of the run that was last sent to commit
	tx              atomic.Pointer[client.Tx] // of the latest run

	// Only run's goroutine uses these.
	handle     handle
	deadline   time.Time
	calls      []call            // of this run
	nonce      placeholder.Nonce // once a call has been held
	snapshots  int               // that the model has asked for, in all runs
	committing *request          // the commit that has no answer yet
	givenUp    error             // an abort, a time-out or a cancellation, which no repair takes back
	stale      reply             // the news that came with this run's handle
}

func newWorkflow(spec client.Workflow, maxWait time.Duration) *workflow {
	return &workflow{spec: spec, maxWait: maxWait, timeout: spec.Timeout, requests: make(chan *request), ended: make(chan struct{}), deadline: time.Now().Add(spec.Timeout)}
}

func (w *workflow) ask(r *request) reply {
	r.reply = make(chan reply, 1)
	impatient := time.Tick(w.maxWait)
	for queue := w.requests; ; {
		if r.do == doAbort {
			w.withdraw(r.abortCause())
		}
		select {
		case queue <- r:
			queue = nil
		case <-impatient:
			if h, ok := w.handleOfCommit(); ok && len(r.reply) == 0 && r.do != doAbort {
				return waiting(h)
			}
		case answer := <-r.reply:
			return answer
		case <-w.ended:
			if len(r.reply) > 0 {
				return <-r.reply
			}
			return w.ending
		case <-r.ctx.Done():
			if r.do == doCall && w.committingSince.Load() == nil { // the model cannot know what the call did, even if it has just ended
				w.ask(&request{ctx: context.WithoutCancel(r.ctx), do: doAbort, reason: "a call was cancelled"})
			}
			return unknown(w.spec.ID, "the request was cancelled")
		}
	}
}

// run returns when the attempt is over. It calls begun once there is a handle.
func (w *workflow) run(ctx context.Context, c *client.Client, begun func()) {
	defer close(w.ended)
	defer w.committingSince.Store(nil) // before anybody hears of the end, and begins the id again
	out, err := client.Run(ctx, c, w.spec, func(ctx context.Context, tx *client.Tx) (_ json.RawMessage, err error) {
		defer func() {
			if err != nil { // the model has aborted or gone, so nobody would make a repair
				err = client.Abandon(err)
			}
		}()
		w.tx.Store(tx)
		w.handle = handle{attemptKey{w.spec.ID, tx.Attempt().ID}, tx.Run()}
		if tx.Run() == 1 {
			begun()
		} else if w.givenUp != nil {
			return nil, w.givenUp
		} else if same, err := w.repair(ctx, tx); same || err != nil {
			return w.committing.record(), err
		}
		start := time.Now()
		result, err := w.serve(ctx, c, tx)
		tx.ThoughtFor(time.Since(start)) // so that a repair's claims last while the model does it all again, and it gets no pending value
		w.givenUp = err
		return result, err
	})
	if e, ok := errors.AsType[*client.UnknownOutcomeError](err); ok && w.isOwnAbort(e.Cause) {
		err = e.Cause // only another attempt can still commit, of which confirmAbort tells
	}
	if _, doubt := errors.AsType[*client.UnknownOutcomeError](err); doubt {
		w.ending = unknown(w.spec.ID, err.Error())
	} else if err != nil {
		w.ending = aborted(w.spec.ID, err)
	} else {
		w.ending = committed(w.spec.ID, out.Epoch, out.Value, out.Repeat)
	}
}

// isOwnAbort reports whether an error shows that this attempt cannot commit: it never asked to, or its commit was withdrawn.
func (w *workflow) isOwnAbort(err error) bool {
	_, isAborted := errors.AsType[*client.AbortedError](err)
	return isAborted || w.givenUp != nil && errors.Is(err, w.givenUp)
}

// serve does what the model asks until that is to commit, and returns the result to commit with.
func (w *workflow) serve(ctx context.Context, cluster *client.Client, tx *client.Tx) (json.RawMessage, error) {
	w.stopCommitting()
	for overdue := w.overdue(); ; {
		var r *request
		select {
		case r = <-w.requests:
		case <-overdue:
			return nil, errTimedOut
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		switch {
		case r.do == doAbort:
			return nil, r.abortCause()
		case r.run > w.handle.run || r.run < 1:
			r.reply <- badHandle(handle{w.handle.attemptKey, r.run}.String())
		case r.run < w.handle.run:
			r.reply <- outdated(w.stale)
		case r.do == doBegin:
			r.reply <- begun(w.handle, w.timeout)
		case r.do == doPreview:
			doubt, err := w.checkOpen(r.ctx, cluster)
			if err != nil {
				return nil, err
			}
			preview := previewed(w.handle, w.calls, time.Until(w.deadline))
			preview.Message += doubt
			r.reply <- preview
		case r.do == doSnapshot:
			answer := w.snapshot(r, tx)
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			r.reply <- answer
		case r.do == doCommit && !r.named.describes(w.calls):
			r.reply <- mismatched(w.handle, r.named, w.calls)
		case r.do == doCommit && w.nonce.Count(string(r.result)) > 0: // a model means it as a value, and loses nothing by this refusal
			r.reply <- invalid(errors.New("a placeholder in the result would never be filled in. Commit again, with a result that has none"))
		case r.do == doCommit:
			w.committing = r
			w.startCommitting()
			return r.record(), nil
		default:
			var err error
			if r.call.sent, err = withoutAliases(r.call.arguments, w.calls); err != nil {
				r.reply <- invalid(err)
				continue
			}
			if first, found := tx.Repeated(r.call.tool.Name, r.call.sent); found {
				r.reply <- repeated(w.handle, w.calls[first.Index])
				continue
			}
			// If the caller gives up meanwhile the attempt aborts, since the model cannot know what the call did.
			c, err := w.make(r.ctx, tx, r.call)
			if err != nil {
				return nil, err
			}
			r.reply <- answered(w.handle, c)
		}
	}
}

// checkOpen returns an error if the cluster has ended the attempt, as an operator or the idle limit may.
// A gateway does not tell an attempt that is thinking of that.
// The cluster tells of only one attempt of an id. If it does not settle the question, doubt says so to the model.
func (w *workflow) checkOpen(ctx context.Context, cluster *client.Client) (doubt string, err error) {
	isLogged := slices.ContainsFunc(w.calls, func(c call) bool { return c.tool.Tier == tierReversible && c.answer.Kind == api.Answer_OK })
	switch outcome, err := outcomeOf(ctx, cluster, w.spec.ID); {
	case err != nil:
		return " The cluster did not answer, so this attempt may have aborted meanwhile. Commit would say so.", nil
	case outcome.State == api.Outcome_COMMITTED:
		return "", errors.New("another attempt has committed")
	case outcome.State == api.Outcome_ABORTED && outcome.Attempt == w.handle.attempt:
		return "", outcome.Error
	case outcome.State == api.Outcome_ABORTED && isLogged: // so no attempt of the id is open
		return "", errors.New("the cluster has ended this attempt")
	case outcome.State == api.Outcome_OPEN && outcome.Attempt != w.handle.attempt:
		return " The id has another open attempt, so this one may have aborted meanwhile. Commit would say so.", nil
	}
	return "", nil
}

// make adds a call to the run. It returns an error only if the attempt cannot go on.
func (w *workflow) make(ctx context.Context, tx *client.Tx, c call) (call, error) {
	c.answer, c.refusal = tx.Call(ctx, c.tool.Name, c.sent)
	if c.answer.Kind == api.Answer_KIND_UNSPECIFIED {
		return c, c.refusal
	}
	if c.placeholder = c.answer.Placeholder(); c.placeholder != "" {
		w.nonce = placeholder.NonceOf(string(c.placeholder))
		if c.alias == "" { // a repair's call keeps the one that the model knows
			c.alias = newAlias(w.nonce, len(w.calls))
		}
		c.answer.Value = encode(c.alias)
	}
	w.calls = append(w.calls, c)
	return c, nil
}

// gap takes the place of a call whose failure said nothing of any resource, so that placeholders keep their numbers.
// The call itself must not be made again: the model was told that it changed nothing,
// and may have made up for it since. No tool has this name.
var gap = call{tool: catalogTool{Tool: &api.Tool{Name: "(failed)"}}}

// repair makes the last run's calls again, up to the first that gets another answer.
// What the model did after that may rest on the old answer, so it is dropped and the
// model is told. If every answer is the same, the model need not hear of it.
func (w *workflow) repair(ctx context.Context, tx *client.Tx) (same bool, err error) {
	last := w.calls
	w.calls = nil
	for i, was := range last {
		if was.toldNothing() {
			was = gap
		}
		now, err := w.make(ctx, tx, was)
		if err != nil {
			return false, err
		}
		if was.tool != gap.tool && !now.toldSameAs(was) {
			w.stale = wentStale(w.handle, was, w.calls, last[i+1:])
			w.committing.reply <- w.stale
			return false, nil
		}
	}
	return true, nil
}

func (c call) failed() bool { return c.answer.Kind == api.Answer_FAILED }

// toldNothing reports whether a call has failed, and the model can have learned nothing from that.
func (c call) toldNothing() bool {
	return c.failed() && !c.answer.FailureCounts && !c.answer.FromTranscript
}

// toldSameAs compares all that the model was told, of which a refusal's reason is often the most.
func (c call) toldSameAs(other call) bool {
	return c.answer.Kind == other.answer.Kind && bytes.Equal(c.answer.Value, other.answer.Value) && c.reason() == other.reason()
}
