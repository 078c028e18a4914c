package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"

	"sluice/api"
)

const (
	// watchFor is how long one request waits for a submitted workflow.
	watchFor = 30 * time.Second
	// pollEvery is how often one that waits for a person is looked at.
	pollEvery = 500 * time.Millisecond
	// watchAgainAfter is the pause after a gateway has had no room for one more wait.
	watchAgainAfter = 5 * time.Second
)

// Submission asks that some worker run a workflow.
type Submission struct {
	// Name is one that a worker has offered with [Client.Serve], now or earlier.
	Name string
	// Input must marshal to JSON without loss.
	Input any
	// ID is the workflow's. An id that is known is not submitted again. By default it is random, or follows from its parent's.
	ID string
	// The workflow starts no sooner than At, nor than Delay from now.
	At    time.Time
	Delay time.Duration
	// FirstTried is a time before which nobody submitted ID. Give it if you may try again for longer than outcomes
	// are kept. A submission whose outcome may have been forgotten is then refused as FORGOTTEN, and does not run twice.
	FirstTried time.Time
	// Key says whose work it is, such as a customer's id. When workers are busy, keys take turns, and a higher Priority gets more.
	// A workflow that another submits has that one's by default.
	Key      string
	Priority api.Priority
	// After makes the workflow a stage, which sleeps until that has come: see [Tx.Woke].
	After After
	// Timeout, unless 0, is how long a stage waits before it runs without what has not come.
	Timeout time.Duration
}

func (s Submission) request() (*api.SubmitRequest, error) {
	r := &api.SubmitRequest{Workflow: s.ID, Name: s.Name, DelayMs: s.Delay.Milliseconds(), AtMs: unixMs(s.At), FirstTriedMs: unixMs(s.FirstTried)}
	r.Key, r.Priority = s.Key, s.Priority
	r.After, r.Children = s.After.kind, s.After.children
	if s.Timeout != 0 {
		r.TimeoutMs = max(s.Timeout.Milliseconds(), 1)
	}
	if s.Input == nil {
		return r, nil
	}
	input, err := encode(s.Input)
	if err != nil {
		return nil, fmt.Errorf("the input of %s: %w", s.Name, err)
	}
	r.InputJson = string(input)
	return r, nil
}

func unixMs(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// Submit returns a workflow's id once its submission is on a majority. It then runs whatever becomes of this process.
// If ctx ends first, it may have been submitted: submit the same id again.
func (c *Client) Submit(ctx context.Context, s Submission) (id string, err error) {
	if err := requireOutside(ctx, "Client.Submit", "use tx.Submit"); err != nil {
		return "", err
	}
	s.ID = cmp.Or(s.ID, s.Name+"/"+rand.Text())
	r, err := s.request()
	if err == nil {
		_, err = c.ask(ctx, func() *api.Request { return &api.Request{Body: &api.Request_Submit{Submit: r}} })
	}
	return s.ID, err
}

// Submit submits a workflow if, and only if, this run commits. It returns the id.
func (tx *Tx) Submit(ctx context.Context, s Submission) (id string, err error) {
	r, err := s.request()
	if err != nil {
		return "", err
	}
	if err := tx.hold(ctx, "Submit", false); err != nil {
		return "", err
	}
	defer tx.release()
	tx.locked(func() {
		place := tx.strand.path + strconv.Itoa(tx.strand.count([3]string{"submission"})-1)
		r.Workflow = cmp.Or(s.ID, s.Name+"/"+hex.EncodeToString(digestOf(tx.run.attempt.workflow.ID, r.InputJson, place)))
		r.Derived = s.ID == ""
		tx.layer.submissions = append(tx.layer.submissions, r)
		tx.run.keptBack++
	})
	return r.Workflow, nil
}

// Status says how a submitted workflow stands. It first waits, up to wait, for it to end or to be paused or parked.
func (c *Client) Status(ctx context.Context, id string, wait time.Duration) (*api.Submission, error) {
	resp, err := c.ask(ctx, func() *api.Request {
		return &api.Request{Body: &api.Request_Submission{Submission: &api.GetSubmissionRequest{Workflow: id, WaitMs: milliseconds(wait)}}}
	})
	return resp.GetSubmission(), err
}

// FailedError says that a submitted workflow has failed for good, or was cancelled or denied. Nothing of it has committed.
type FailedError struct {
	Workflow string
	Cause    *api.Error
}

func (e *FailedError) Error() string {
	return fmt.Sprintf("sluice: workflow %q has failed: %s", e.Workflow, e.Cause.Message)
}

func (e *FailedError) Unwrap() error { return e.Cause }

// ParkedError says that Sluice has given up on a submitted workflow, as when it has used its tries or no worker can parse its input.
// Nothing of it has committed, but it stays listed, and may yet commit if it is retried.
type ParkedError struct {
	Workflow string
	Reason   string
}

func (e *ParkedError) Error() string {
	return fmt.Sprintf("sluice: workflow %q is parked: %s", e.Workflow, e.Reason)
}

// Await waits for a submitted workflow, whoever submitted it, and returns its result, a [FailedError] or a [ParkedError].
func Await[T any](ctx context.Context, c *Client, id string) (value T, err error) {
	for {
		s, err := c.Status(ctx, id, watchFor)
		switch {
		case codeOf(err) == api.Error_OVERLOADED && ctx.Err() == nil:
			sleep(ctx, watchAgainAfter)
			continue
		case err != nil:
			return value, err
		case s.State == api.Submission_FAILED:
			return value, &FailedError{Workflow: id, Cause: s.Outcome.Error}
		case s.State == api.Submission_PARKED:
			return value, &ParkedError{Workflow: id, Reason: s.Reason}
		case s.State != api.Submission_COMMITTED:
			sleep(ctx, pollEvery)
			continue
		}
		if err := decode([]byte(cmp.Or(s.Outcome.ResultJson, "null")), &value); err != nil {
			return value, &CommittedError{Workflow: id, ResultJSON: s.Outcome.ResultJson, Cause: err}
		}
		return value, nil
	}
}

// Answer answers the question of a paused workflow, as [Client.Status] gave it. Some worker then runs the workflow again.
// An answer that does not count, because another came first or the workflow has ended, is NOT_FOUND. The one that did may be repeated.
func (c *Client) Answer(ctx context.Context, id string, question *api.Question, answer any) error {
	text, err := encode(answer)
	if err != nil {
		return fmt.Errorf("the answer: %w", err)
	}
	_, err = c.steer(ctx, &api.SteerRequest{Workflow: id, Action: api.SteerRequest_ANSWER, Key: question.GetKey(), AnswerJson: string(text)})
	return err
}

// Cancel ends a submitted workflow, and reports false if it had committed first.
func (c *Client) Cancel(ctx context.Context, id, reason string) (cancelled bool, err error) {
	s, err := c.steer(ctx, &api.SteerRequest{Workflow: id, Action: api.SteerRequest_CANCEL, Reason: reason})
	return s.GetState() == api.Submission_FAILED, err
}

func (c *Client) steer(ctx context.Context, r *api.SteerRequest) (*api.Submission, error) {
	resp, err := c.ask(ctx, func() *api.Request { return &api.Request{Body: &api.Request_Steer{Steer: r}} })
	return resp.GetSubmission(), err
}
