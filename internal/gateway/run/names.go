package run

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"sluice/api"
	"sluice/internal/jsonvalue"
)

// Four things are compared by a short signature: receipts, calls, answers and a workflow's input.
// Every signature is keyed with the cluster's secret, because a worker chooses arguments, and a customer
// may choose inputs and the values of records. With a hash that they could compute:
//
//   - A worker charges 90 in run 1, and in run 2 sends a charge of 10 with the same name. The gateway
//     takes it for the call that it has made already. An operator approves 10, and the service keeps 90.
//   - A workflow reads a record, and a customer overwrites it with a value that has the same tag.
//     The review finds no change, so the workflow commits on the old value.

// purpose keeps a signature of one kind from being used as one of another kind.
type purpose byte

const (
	forReceipt purpose = iota
	forName
	forTag
	forInput
	forPlaceholder
	forTrace
	forSeenRead
)

const signatureBytes = 16

type signature [signatureBytes]byte

// callName identifies an opaque read or a reversible call from one run of an attempt to the next.
type callName = signature

// signer is kept in a pool, with the memory that it needs.
type signer struct {
	mac    hash.Hash
	buffer []byte
}

func (rn *Runner) sign(p purpose, workflow string, attempt uint32, body []byte) signature {
	s, reused := rn.macs.Get().(*signer)
	if !reused {
		s = &signer{mac: hmac.New(sha256.New, rn.Secret)}
	}
	defer rn.macs.Put(s)
	s.mac.Reset()
	s.buffer = binary.BigEndian.AppendUint32(append(append(s.buffer[:0], workflow...), 0, byte(p)), attempt) // a workflow id has no NUL
	s.mac.Write(s.buffer)
	s.mac.Write(body)
	s.buffer = s.mac.Sum(s.buffer[:0])
	return signature(s.buffer)
}

func (t *Attempt) sign(p purpose, body []byte) signature {
	return t.runner.sign(p, t.id.Workflow, t.id.Attempt, body)
}

// name returns the name of an opaque read or a reversible call. A service's answer may depend on the
// run's earlier reversible calls on the same resources, so those that stand are part of the name.
func (t *Attempt) name(c *Call) callName {
	if c.named {
		return c.name
	}
	var repeats uint32
	for _, earlier := range t.calls[:c.index] {
		if earlier.digest == c.digest {
			repeats++
		}
	}
	c.name, c.named = t.sign(forName, binary.BigEndian.AppendUint32(t.withCallsBeneath(c), repeats)), true
	return c.name
}

// withCallsBeneath returns the digests of a call, and of the run's earlier reversible calls that stand on its resources.
func (t *Attempt) withCallsBeneath(c *Call) []byte {
	body := c.digest[:]
	for _, earlier := range t.calls[:c.index] {
		if earlier.reversible != nil && earlier.stands() && c.overlaps(earlier) {
			body = append(body, earlier.digest[:]...)
		}
	}
	return body
}

// tell records what the workflow is told of a call.
func (t *Attempt) tell(c *Call, told tag) {
	stood := c.stands()
	c.told = told
	if c.reversible != nil && c.stands() != stood {
		t.forgetNamesAfter(c.index)
	}
}

// forgetNamesAfter must follow any change to a call on which the names of later calls depend.
func (t *Attempt) forgetNamesAfter(index int) {
	for _, later := range t.calls[min(index+1, len(t.calls)):] {
		if later != nil {
			later.named = false
		}
	}
}

// underminesLaterCall reports whether putting c in place of the call at its index could change the name of a
// call that is in flight. That call could then be made on top of a pending call that its name leaves out, and
// a commit would keep the call while it undid the pending call beneath.
func (t *Attempt) underminesLaterCall(c *Call) bool {
	old := t.calls[c.index]
	counts := func(c *Call) bool { return c != nil && c.reversible != nil && c.stands() }
	if counts(old) == counts(c) && (!counts(c) || old.digest == c.digest) {
		return false
	}
	return slices.ContainsFunc(t.calls[c.index+1:], func(later *Call) bool { return later != nil && later.done != nil })
}

// tagValue adds an answer's value to its tag, which so far has only its kind.
func (t *Attempt) tagValue(answer *api.Answer) *api.Answer {
	switch {
	case answer.Tag == 0 || answer.Kind == api.Answer_HELD:
	case answer.Tag == uint64(okTag) && answer.ValueJson == "null" && answer.Status == nil && answer.Error == nil:
		answer.Tag = uint64(t.nullTag())
	default:
		answer.Tag = t.sumTag(answer)
	}
	return answer
}

func (t *Attempt) sumTag(answer *api.Answer) uint64 {
	told := []byte(answer.ValueJson)
	if answer.Status != nil {
		told = binary.BigEndian.AppendUint32(told, *answer.Status)
	}
	if answer.Error != nil {
		// A workflow may act on the reason, as in "only 3 left". No JSON has a zero byte.
		told = append(append(told, 0), answer.Error.GetMessage()...)
	}
	value := t.sign(forTag, told)
	return answer.Tag | binary.BigEndian.Uint64(value[:])<<2
}

// InputDigest stands for the input of a workflow id, and for the name under which it was submitted, if any. It is never 0.
// Without the name, a "refund" of an order under the id of its "charge" would be told that it had committed.
// A submission's list of unset fields has no part in it, since most workers begin with an input that lacks the list (F7).
func (rn *Runner) InputDigest(workflow, name, input string) uint64 {
	return rn.digestInput(workflow, name, canonical(input))
}

// InputDigests returns InputDigest, and an even number that two inputs share exactly if they are the same value. See wire.Digested.
func (rn *Runner) InputDigests(workflow, name, input string) (inexact, exact uint64) {
	old, normal := canonical(input), jsonvalue.Normal(input)
	inexact = rn.digestInput(workflow, name, old)
	exact = inexact
	if !bytes.Equal(old, normal) {
		exact = rn.digestInput(workflow, name, normal)
	}
	return inexact, exact&^1 | 2
}

func (rn *Runner) digestInput(workflow, name string, text []byte) uint64 {
	if name != "" {
		text = append(append(text, 0), name...) // no JSON has that byte
	}
	sum := rn.sign(forInput, workflow, 0, text)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
