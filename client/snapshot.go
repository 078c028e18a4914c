package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
)

const snapshotStep = "(snapshot)"

// Snapshot runs fn as a workflow of its own, which may only read, and has no steps. All its reads are of one moment, and hold up no writer afterwards.
//
// Its result is input to the calling workflow, which commits even if that has changed since. To overwrite a record that fn has read, get it again with tx.
//
// Its reads are recorded as a [Step]'s result is. A later run calls fn with those answers, and takes a new snapshot if fn makes any other read.
func Snapshot[T any](ctx context.Context, tx *Tx, fn func(context.Context, *Tx) (T, error)) (value T, err error) {
	var taken snapshot
	body := func(ctx context.Context, tx *Tx) (_ any, err error) {
		value, err = fn(ctx, tx)
		return nil, err
	}
	err = tx.step(ctx, declaredStep{name: snapshotStep}, "reads", func(_ string, recorded []byte) (result, record []byte, err error) {
		if err := tx.run.attempt.leaveFence(); err != nil { // also for a replay, whose Tx knows of no fence
			return nil, nil, err
		}
		if recorded == nil || json.Unmarshal(recorded, &taken) != nil || !replaySnapshot(ctx, tx.run.attempt, taken.Reads, body) {
			if taken, err = takeSnapshot(ctx, tx.run.attempt, body); err != nil {
				return nil, nil, err
			}
			record, _ = json.Marshal(taken) // strings and bytes always have JSON
		}
		value, result, err = copyResult(snapshotStep, value)
		return result, record, err
	})
	tx.locked(func() {
		t := tx.run.attempt
		t.covered = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.covered, taken.Covered))))
		if err != nil { // which may quote a secret, so the history must know of the snapshot
			tx.run.noteStep(notedStep{name: snapshotStep, afterCalls: len(tx.run.calls)})
		}
	})
	if err != nil {
		return *new(T), err
	}
	return value, nil
}

// snapshot is what is recorded of one. That has no result. A closure has no name and no input, so only its place finds the record,
// and a loop over a map may put Bob's snapshot in the place of Ada's.
type snapshot struct {
	Covered []string `json:"covered"`
	Reads   []byte   `json:"reads"` // see packReads
}

func takeSnapshot(ctx context.Context, caller *attempt, fn func(context.Context, *Tx) (any, error)) (taken snapshot, err error) {
	spec := Workflow{ID: "snapshot/" + rand.Text(), BeginFirst: true, caller: caller}
	var last *run
	w, err := prepare(caller.client, spec, func(ctx context.Context, tx *Tx) (any, error) {
		last = tx.run
		return fn(ctx, tx)
	})
	if err != nil {
		return taken, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(caller.ctx, func() { cancel(context.Cause(caller.ctx)) })()
	end := w.race(ctx)
	if doubt, ok := errors.AsType[*UnknownOutcomeError](end.err); ok { // which would say that the caller's own outcome is in doubt
		return taken, &AbortedError{Workflow: spec.ID, Cause: doubt.Cause}
	}
	if end.err != nil {
		return taken, end.err
	}
	if taken.Reads, err = packReads(last.calls); err != nil {
		return taken, err
	}
	err = decode([]byte(end.outcome.ResultJson), &taken.Covered)
	return taken, err
}
