package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice/api"
)

const (
	defaultMaxAttempts = 5
	firstBackoff       = 50 * time.Millisecond
	maxBackoff         = 5 * time.Second
)

// Workflow says what to run a function as.
type Workflow struct {
	// ID is the caller's own name for the work, and is required. An id commits at
	// most once: running it again returns the stored result.
	ID string
	// Input is what the workflow is asked to do, as anything that marshals to JSON without
	// loss. The same ID with other input is an error. So is a function that changes Input.
	Input any
	// Scope lists resources or prefixes on which this workflow takes effect before
	// any that begins later. Most workflows need none.
	Scope []string
	// BeginFirst keeps the function from starting until Sluice has said that the id is new and admitted.
	//
	// Otherwise a worker whose recent ids were all new starts it while the Begin is on the way. If this id has
	// committed after all, or Sluice is overloaded, the function is cancelled before any of its calls is sent.
	// Only a step that it began is wasted, but a model may charge for that.
	// It saves a model step that a repeated id might pay for in vain; that gain was not measured. It is off because it adds two round
	// trips to the 17 of a typical workflow. Turn it on if ids often repeat and the first step is costly. See journal/round-trips.md.
	BeginFirst bool
	// Timeout limits each attempt. Zero means the cluster's default.
	Timeout time.Duration
	// Branches is how many copies of the function race, 1 by default. The first to
	// commit wins. The others are cancelled, and leave nothing behind.
	Branches int
	// MaxAttempts is how often each branch may be tried while it fails for a retryable
	// reason. The default is 5, and 1 means never again. A repair is not an attempt.
	MaxAttempts int
	// Observe is told how the attempts go.
	Observe Observer

	assignment *assignment // set for a submitted workflow
	caller     *attempt    // set for a snapshot
}

// Attempt identifies one attempt of a workflow.
type Attempt struct {
	ID     uint32 // what the cluster knows it by, as in api.Outcome.Attempt
	Branch int    // from 0
	Number int    // from 1, within its branch
}

// Observer holds optional callbacks for measuring and recording. They are called
// on the goroutine that runs the attempt's function, so branches call them concurrently,
// and never after Run has returned.
type Observer struct {
	// Beginning is called before the attempt's first request is sent.
	Beginning func(Attempt)
	// Begun is called when that is acknowledged, before the function runs. If that has
	// started already (see Workflow.BeginFirst), it is called before any call is sent, on
	// a goroutine of the client's, and must neither block nor use the Tx.
	Begun func(Attempt)
	// Committing is called before the commit of a run is first sent.
	Committing func(attempt Attempt, run int)
	// Ended is called once for each Beginning. The outcome is nil if Run did not wait
	// to hear one, and is COMMITTED, with a nil error, whichever attempt of the id did.
	Ended func(attempt Attempt, outcome *api.Outcome, err error)
}

// Result is a committed workflow.
type Result[T any] struct {
	Value   T
	Epoch   uint64 // its place in the serial order
	Attempt uint32 // the id of the attempt that committed
	// Repeat is set if that attempt belongs to some other call of Run.
	Repeat bool
	// Branch is the one that committed, Attempts how many it took, and Repairs how
	// many those had in all. Attempts and Repairs are also set when Run fails.
	Branch, Attempts, Repairs int
	// Unchecked comes with the function's own error. It names the tools whose read failed, or whose answer another
	// program could have changed unseen. All the other answers that led to the error were true together.
	Unchecked []string
}

// Run runs fn as a workflow and returns once its commit is on a majority. The value
// that fn returns is stored with the outcome, and must marshal to JSON.
//
// If fn returns an error or panics, the attempt aborts, and Run returns that error once
// the abort is acknowledged. But if what fn saw was stale, fn is run again, as in any repair.
// Other errors are an [AbortedError], an
// [UnknownOutcomeError] or a [CommittedError]; when all of several branches fail, theirs are joined.
// Run never returns while fn is running.
func Run[T any](ctx context.Context, c *Client, w Workflow, fn func(context.Context, *Tx) (T, error)) (Result[T], error) {
	if err := requireOutside(ctx, "client.Run", "pass that workflow's Tx on instead"); err != nil {
		return Result[T]{}, err
	}
	prepared, err := prepare(c, w, func(ctx context.Context, tx *Tx) (any, error) { return fn(ctx, tx) })
	if err != nil {
		return Result[T]{}, err
	}
	if w.assignment == nil { // a submitted workflow must not fail for its worker's token
		ctx, prepared.giveUp = context.WithCancelCause(ctx)
		defer prepared.giveUp(nil)
	}
	end := prepared.race(ctx)
	result := Result[T]{Branch: end.attempt.Branch, Attempts: end.attempt.Number, Repairs: end.repairs}
	if end.err != nil {
		result.Unchecked = end.outcome.GetUnchecked()
		return result, end.err
	}
	result.Epoch, result.Attempt, result.Repeat = end.outcome.Epoch, end.outcome.Attempt, !end.won()
	if end.won() {
		result.Value, _ = end.value.(T) // not a T only if it is a nil interface
	} else if err := decode([]byte(cmp.Or(end.outcome.ResultJson, "null")), &result.Value); err != nil {
		return result, &CommittedError{Workflow: w.ID, ResultJSON: end.outcome.ResultJson, Cause: err}
	}
	return result, nil
}

// A workflow is one call of Run.
type workflow struct {
	Workflow
	client    *Client
	inputJSON string
	fn        func(context.Context, *Tx) (any, error)
	giveUp    context.CancelCauseFunc // ends the call as its caller could; may be nil

	operatorsAbort atomic.Pointer[AbortedError] // of any branch, after which none is tried again
}

// An ending is how an attempt, a branch or a workflow ended. The id has committed if err is nil.
type ending struct {
	attempt Attempt
	outcome *api.Outcome
	value   any // what the last run returned
	repairs int
	err     error
}

func (end ending) won() bool { return end.err == nil && end.outcome.Attempt == end.attempt.ID }

func (end ending) unknown() bool {
	_, ok := errors.AsType[*UnknownOutcomeError](end.err)
	return ok
}

func prepare(c *Client, w Workflow, fn func(context.Context, *Tx) (any, error)) (*workflow, error) {
	switch {
	case w.ID == "":
		return nil, api.Errorf(api.Error_INVALID, "Workflow.ID is required")
	case len(w.ID) > maxBatchBytes: // even its abort could not be sent
		return nil, api.Errorf(api.Error_TOO_LARGE, "Workflow.ID is %d bytes long", len(w.ID))
	case w.Timeout < 0 || w.Branches < 0 || w.MaxAttempts < 0:
		return nil, api.Errorf(api.Error_INVALID, "Workflow.Timeout, Branches and MaxAttempts must not be negative")
	}
	prepared := &workflow{Workflow: w, client: c, fn: fn}
	if w.assignment != nil {
		prepared.inputJSON, prepared.Input, prepared.Branches, prepared.MaxAttempts = w.assignment.InputJson, nil, 1, 1
	} else if w.Input != nil {
		input, err := encodeInput(w.Input)
		if err != nil {
			return nil, fmt.Errorf("Workflow.Input: %w", err)
		}
		prepared.inputJSON = input
	}
	return prepared, nil
}

func (w *workflow) inputChanged() bool {
	if w.Input == nil {
		return false
	}
	input, err := encodeInput(w.Input)
	return err != nil || input != w.inputJSON
}

// superseded is the cause with which branches are cancelled once their id has committed.
type superseded struct {
	workflow *workflow // a Run inside a branch sees this cause too
	outcome  *api.Outcome
}

func (superseded) Error() string { return errCommitted.Error() }

func (w *workflow) race(ctx context.Context) ending {
	branches := upTo(max(w.Branches, 1))
	if w.assignment != nil {
		branches = w.assignment.branchesToRun()
	}
	if len(branches) == 1 {
		return w.merge([]ending{w.runBranch(ctx, branches[0])})
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	endings := make([]ending, len(branches))
	run := func(i int) {
		endings[i].err = errNoReturn
		if endings[i] = w.runBranch(ctx, branches[i]); endings[i].err == nil {
			cancel(&superseded{w, endings[i].outcome})
		} else if w.assignment != nil && codeOf(endings[i].err) == api.Error_SUSPENDED {
			cancel(errOtherBranchWaits)
		}
	}
	var wg sync.WaitGroup
	for i := range branches {
		wg.Go(func() { run(i) })
	}
	wg.Wait()
	for i, end := range endings {
		// Another branch may have been the cause, and would be under every grant.
		if code := codeOf(end.err); w.assignment != nil && ctx.Err() == nil && (code == api.Error_DEADLOCK || code == api.Error_OVERLOADED) {
			run(i)
		}
	}
	return w.merge(endings)
}

func upTo(n int) []int {
	numbers := make([]int, n)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}

// merge picks what to tell the caller: a commit, else a doubt, else every failure.
func (w *workflow) merge(endings []ending) ending {
	committed := func(end ending) bool { return end.err == nil }
	for _, wanted := range []func(ending) bool{ending.won, committed, ending.unknown} {
		if i := slices.IndexFunc(endings, wanted); i >= 0 {
			return endings[i]
		}
	}
	if w.assignment != nil {
		return w.assignment.settle(endings)
	}
	merged := endings[0]
	for _, end := range endings[1:] {
		merged.err = errors.Join(merged.err, end.err)
	}
	// Only the last abort counts, since an earlier one may tell of a seal of these very branches.
	last := slices.MaxFunc(endings, func(a, b ending) int { return cmp.Compare(a.outcome.GetEpoch(), b.outcome.GetEpoch()) })
	if last.outcome.GetIdUndecided() {
		merged.err = &UnknownOutcomeError{Workflow: w.ID, Cause: merged.err}
	}
	return merged
}

// isCrowdedOut reports whether a branch has to wait for others of its id to end, which uses up none of its attempts.
func isCrowdedOut(err error) bool {
	var e *api.Error
	return errors.As(err, &e) && e.Code == api.Error_OVERLOADED && strings.HasSuffix(e.Message, " are open already")
}

func (w *workflow) runBranch(ctx context.Context, branch int) ending {
	repairs, backoff := 0, firstBackoff
	for number := 1; ; number++ {
		id := rand.Uint32N(math.MaxUint32) + 1
		if w.assignment != nil {
			id, number = w.assignment.attemptOf(branch), int(w.assignment.Start)
		}
		awaitStart()
		end := w.runAttempt(ctx, Attempt{ID: id, Branch: branch, Number: number})
		if end.err == nil && w.assignment != nil {
			w.assignment.freeSlot()
		}
		repairs += end.repairs
		end.repairs = repairs
		after, retryable := Retryable(end.err)
		if w.Branches > 1 && isCrowdedOut(end.err) {
			number--
		}
		if !retryable || raised(end.err) || end.unknown() || number >= cmp.Or(w.MaxAttempts, defaultMaxAttempts) || !sleep(ctx, after+jitter(backoff)) {
			return end
		}
		if aborted := w.operatorsAbort.Load(); aborted != nil {
			end.err = aborted
			return end
		}
		backoff = min(2*backoff, maxBackoff)
	}
}
