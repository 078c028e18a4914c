package gateway

import (
	"encoding/binary"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A failure that a service gives in answer to an opaque read may tell of its state, and a workflow may catch it and go on:
//
//	A reads an order, and the function raises because there is none     B opens the order, sets a record, and commits
//	A reads that record, and commits "set, but with no order"           no serial order gives that
//
// So the attempt keeps such a **failed read** among its opaque reads, and the log validates it with them. It never answers
// a call, since the cause may as well be an outage behind the service. If it is stale or gone, the run is repaired, and
// the next run asks again. A read that got no answer says nothing of any state, and is not validated.

// failedResult is what a failed read has in place of a result.
func failedResult(failure *api.Error) *wire.Result {
	return &wire.Result{Kind: wire.Result_IN_DOUBT, Reason: failure.Message}
}

func (l *opaqueRead) failed() bool { return l.result.GetKind() == wire.Result_IN_DOUBT }

// ofFailedRead reports whether a tag is that of a failed read, which alone among failures has a hash.
func (t tag) ofFailedRead() bool { return t.kind() == failedTag && t > invalidTag }

func (t *Attempt) failureTag(message string) tag {
	hash := t.sign(forTag, []byte(message))
	return tag(binary.BigEndian.Uint64(hash[:])|1<<3) | failedTag
}

// failedRead returns the failed read that gives a call a tag, or nil.
func (t *Attempt) failedRead(c *Call, told tag) *opaqueRead {
	if c.invalid != nil || !told.ofFailedRead() {
		return nil
	}
	if l := t.opaqueReads[t.name(c)]; l != nil && l.failed() && t.failureTag(l.result.Reason) == told {
		return l
	}
	return nil
}

// failedAnswer is the answer of a call that has just failed.
func (t *Attempt) failedAnswer(c *Call, failure *api.Error) *api.Answer {
	answer := c.failed(failure)
	if told := t.failureTag(failure.Message); t.failedRead(c, told) != nil {
		answer.Tag = uint64(told)
	}
	return answer
}
