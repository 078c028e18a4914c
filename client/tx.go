package client

import (
	"context"

	"sluice/api"
)

// Tx is one function's part in a workflow. The workflow's function, each [Transactional] function and each
// function of [All] is given a Tx of its own, which ends when that function does.
//
// A Tx does one thing at a time. Goroutines may share it for reads, and any other overlap aborts the attempt.
type Tx struct {
	run      *run
	owner    string // the function that was given it, for messages
	layer    *layer
	strand   *strand
	readings *readings

	// Guarded by attempt.mu.
	state     txState
	users     int    // operations in progress
	busyWith  string // the last of them to begin
	reading   bool   // they are all reads, as far as is known
	together  int    // operations since it was last idle, each of which has overlapped another if there are two
	firstRead map[address]document
}

type txState int

const (
	running txState = iota
	returned
	failed
)

// ID is the workflow's id. That of a scheduled run ends with "@" and the time of its tick, as in RFC 3339.
func (tx *Tx) ID() string {
	w := tx.run.attempt.workflow
	if w.caller != nil { // a snapshot's own id is random
		return w.caller.workflow.ID
	}
	return w.ID
}

// Attempt says which attempt this run belongs to.
func (tx *Tx) Attempt() Attempt { return tx.run.attempt.info }

// Run is 1 in the first run of an attempt, and one more after each repair.
func (tx *Tx) Run() int { return int(tx.run.number) }

// Branch says which of the workflow's branches this is, from 0.
func (tx *Tx) Branch() int { return tx.run.attempt.info.Branch }

// Changes lists the last run's calls that would be answered differently now, each
// with a sentence for a model to read. It is empty in the first run.
func (tx *Tx) Changes() []*api.Change { return tx.run.changes }

// Cancel aborts the attempt, from any goroutine, also after the function has returned.
// [Run] still waits for the outcome, which says whether the commit came first.
//
// A [Tx.Fenced] run may be cancelling because of a value that never commits. So its Tx ends only that run, and returns an
// error. The function is then run again, unless the commit came first. To cancel from outside, end the context that Run was given.
func (tx *Tx) Cancel(cause error) error {
	t := tx.run.attempt
	if tx.Fenced() {
		tx.locked(func() {
			if !tx.run.sealed {
				tx.run.leftFence.Store(true)
			}
		})
		return errLeftFence
	}
	if t.fenced.Load() != nil {
		cause = errCancelled
	}
	t.cancel(cause)
	return nil
}

// hold takes the Tx for one operation, until release.
func (tx *Tx) hold(ctx context.Context, operation string, reads bool) error {
	if tx == nil {
		return errNoTx(operation)
	}
	t := tx.run.attempt
	t.mu.Lock()
	defer t.mu.Unlock()
	switch err := tx.run.usable(); {
	case err != nil:
		return err
	case tx.state == failed: // nothing of that function stands, so nothing is missing from it
		return api.Errorf(api.Error_INVALID, "%s was given the tx of %s, which has failed", operation, tx.owner)
	case tx.state == returned:
		return t.refuse("%s was given the tx of %s, which has returned: wait for all that you start", operation, tx.owner)
	case tx.users > 0 && !(reads && tx.reading):
		return t.refuseOverlap(operation, tx.busyWith)
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case tx.users == 0:
		tx.together = 0
	}
	tx.users++
	tx.together++
	tx.busyWith, tx.reading = operation, reads
	return nil
}

func (t *attempt) refuseOverlap(operation, other string) error {
	return t.refuse("%s was given a tx that is still busy with %s. Wait for that first, or use client.All to do both. "+
		"Inside a function, use that function's own tx", operation, other)
}

func errNoTx(operation string) error {
	return api.Errorf(api.Error_INVALID, "%s was called outside a workflow, with a nil Tx. To commit it alone, call it in client.Run", operation)
}

func (tx *Tx) release() { tx.locked(func() { tx.users-- }) }

func (tx *Tx) locked(f func()) {
	tx.run.attempt.mu.Lock()
	defer tx.run.attempt.mu.Unlock()
	f()
}

// end is called when the Tx's function has ended, with its error. Only a part of what that has left in progress could commit.
func (tx *Tx) end(err error) {
	t := tx.run.attempt
	t.mu.Lock()
	defer t.mu.Unlock()
	if tx.state = returned; err != nil {
		tx.state = failed
	}
	switch {
	case tx.users == 0:
	case err != nil:
		tx.run.fail(err)
	default:
		_ = t.refuse("%s returned while %s was in progress: wait for its goroutines, or use client.All", tx.owner, tx.busyWith)
	}
}
