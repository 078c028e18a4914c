// Package outcome remembers how workflows ended, so that an id commits at most once and an attempt that has ended never
// reopens.
//
// A home keeps the outcomes of its share of the ids for outcome_memory, in a Store. The orderer also keeps the last
// few seconds' in a Recent, which covers the time that a decision takes to reach its home. Both are a Source.
// One id may have rows in several sources, and an attempt has ended if any of them says so: see Merge.
//
// Like the state machines that call it, it has no I/O, clock or goroutine.
package outcome

import (
	"cmp"
	"encoding/binary"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// Source is some of the rows.
type Source interface {
	// Get returns a row that is still remembered, or nil. The caller must not change it.
	Get(key string) *wire.OutcomeRow
	put(key string, row *wire.OutcomeRow)
}

// Remember writes a decision down. An id's row has its last one, and an earlier
// abort moves to a row of its own, so that a late command can never reopen that attempt.
func Remember(s Source, workflow string, row *wire.OutcomeRow) {
	if last := s.Get(workflow); last != nil {
		row.Digest, row.ExactDigest = cmp.Or(row.Digest, last.Digest), cmp.Or(row.ExactDigest, last.ExactDigest)
		earlier := &wire.OutcomeRow{Outcome: last.Outcome, Digest: last.Digest, ExpiresUs: row.ExpiresUs}
		s.put(attemptKey(workflow, last.Outcome.Attempt), earlier)
	}
	s.put(workflow, row)
}

// LeaveRetryState adds a retry state to an id's row, if it has one.
func LeaveRetryState(s Source, workflow string, retryState *wire.RetryState) {
	if row := s.Get(workflow); row != nil {
		s.put(workflow, &wire.OutcomeRow{
			Outcome: row.Outcome, Digest: row.Digest, ExactDigest: row.ExactDigest, ExpiresUs: row.ExpiresUs, LastEffect: row.LastEffect, RetryState: retryState,
		})
	}
}

// attemptKey cannot be a workflow id, since those have no NUL.
func attemptKey(workflow string, attempt uint32) string {
	return string(binary.BigEndian.AppendUint32(append([]byte(workflow), 0), attempt))
}

// Ended returns the reply for an attempt that may not be opened, or nil if the source has nothing against it.
func Ended(s Source, id *wire.Attempt) *wire.Reply {
	row := s.Get(id.Workflow)
	switch {
	case row == nil:
		return nil
	case wire.InputsDiffer(row, id):
		return Reused(id)
	case row.Outcome.State == api.Outcome_COMMITTED && id.Digest == 0:
		// The gateway has lost the attempt, so only the client can tell whether this commit is of its input.
		return &wire.Reply{Outcome: WithInputDigest(row)}
	case !Final(row.Outcome) && row.Outcome.Attempt != id.Attempt:
		row = s.Get(attemptKey(id.Workflow, id.Attempt))
		if row == nil {
			return nil
		}
	}
	return &wire.Reply{Outcome: row.Outcome}
}

// Final reports whether an outcome holds for every attempt of its id. That is so of a commit, and of a person's no:
// if a no ended only one attempt, a branch or a retry would ask again, or commit by another road.
// It is also so of a submitted workflow's failure, which its caller may have been told.
func Final(o *api.Outcome) bool {
	code := o.GetError().GetCode()
	return o.GetState() == api.Outcome_COMMITTED || code == api.Error_DENIED || code == api.Error_FAILED
}

// Undecided returns a copy of an attempt's abort which says that its id may yet commit. Any other outcome is returned as it is.
func Undecided(o *api.Outcome) *api.Outcome {
	if o.GetState() != api.Outcome_ABORTED || Final(o) {
		return o
	}
	marked := wire.Copy(o)
	marked.IdUndecided = new(true)
	return marked
}

// Merge returns the reply that counts, of two that sources gave about one attempt. Either may be nil, or say nothing.
func Merge(a, b *wire.Reply) *wire.Reply {
	rank := func(r *wire.Reply) int {
		switch {
		case r.GetError().GetCode() == api.Error_ID_REUSED:
			return 5
		case Final(r.GetOutcome()):
			return 4
		case r.GetError().GetCode() == api.Error_FORGOTTEN:
			return 3
		case r.GetOutcome() != nil:
			return 2
		case r.GetError() != nil:
			return 1
		}
		return 0
	}
	takesBack := Final(a.GetOutcome()) && Final(b.GetOutcome()) && b.Outcome.Epoch > a.Outcome.Epoch // see package unconfirmed
	if a == nil || rank(b) > rank(a) || takesBack {
		return b
	}
	return a
}

// Latest returns the outcome that counts, of two that sources gave for one id. Either may be nil or empty.
func Latest(a, b *api.Outcome) *api.Outcome {
	switch {
	case a.GetState() == api.Outcome_OPEN:
		return a
	case a == nil || b.GetState() == api.Outcome_OPEN || b.GetEpoch() > a.Epoch:
		return b
	}
	return a
}

// WithInputDigest returns a copy of a row's outcome that says which input it is for.
func WithInputDigest(row *wire.OutcomeRow) *api.Outcome {
	encoded, _ := row.Outcome.MarshalVT()
	outcome := &api.Outcome{InputDigest: new(row.Digest)}
	_ = outcome.UnmarshalVT(encoded) // it merges
	return outcome
}

// Reused is the reply to an attempt whose id has been used with other input.
func Reused(id *wire.Attempt) *wire.Reply {
	return &wire.Reply{Error: api.Errorf(api.Error_ID_REUSED, "workflow id %q is already in use with other input", id.Workflow)}
}
