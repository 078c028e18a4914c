package run

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
)

// Another program may change what an opaque read returned while a person thinks, so such reads are made again after a yes.
//
// But the run's own later calls may have changed the answer too: it reads a customer, and then opens an order for them.
// To undo the order for the read would give it a new id, and the person would be asked again, for ever. So such a read
// is repeated with those calls in place, once before the approval request and once after the yes. A digest of the first
// result is kept in the log with the approval request. If the second result has the same digest, the read stands.
//
// A submitted workflow is adopted after its wait, by a gateway that never made the read. So the log also keeps such a
// **buried** read itself, over an approval and over a pause alike, and that gateway compares when the run makes the read.

// maxBuriedBytes bounds an attempt's buried reads. One that does not fit is made anew, and the calls on top of it too.
const maxBuriedBytes = wire.PageBytes

// addReadDigests prepares a seal that needs approval.
func (t *Attempt) addReadDigests(ctx context.Context, seal *wire.Seal) error {
	if seal.Ask == nil || len(t.opaqueReads) == 0 {
		return nil
	}
	if len(t.opaqueReadsToForget()) > 0 {
		seal.RereadAfter = new(t.rereadAfter)
	}
	if seal.Ask.Digest == t.approved {
		return nil // Nobody will be asked. Were that wrong, the reads would be made anew after the next yes.
	}
	if t.keepsBuriedReads() {
		var err error
		if seal.BuriedReads, err = t.bury(ctx, min(maxBuriedBytes, (maxSealBytes-seal.SizeVT())/2)); err != nil {
			return err
		}
	}
	for _, c := range t.shadowedReads() {
		readDigest, err := t.readDigest(ctx, c)
		if err != nil {
			return err
		}
		seal.ReadDigests = append(seal.ReadDigests, readDigest)
	}
	return nil
}

// keepsBuriedReads reports whether the attempt leaves this gateway when it waits for a person.
func (t *Attempt) keepsBuriedReads() bool {
	return t.id.Grant != 0
}

// ReadsToKeepOverPause returns the buried reads of a run that has paused. A service that is down does not stop the pause.
func (t *Attempt) ReadsToKeepOverPause(ctx context.Context) []*wire.BuriedRead {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.keepsBuriedReads() || t.outcome != nil || t.sealed {
		return nil
	}
	reads, _ := t.bury(ctx, maxBuriedBytes)
	return reads
}

// bury repeats each of the run's buried reads that fits in a number of bytes, and returns those that it has repeated.
func (t *Attempt) bury(ctx context.Context, room int) (reads []*wire.BuriedRead, err error) {
	for _, c := range t.calls[:t.placed()] {
		if c.done != nil || !c.opaqueRead() || !t.buried(c) {
			continue
		}
		name := t.name(c)
		first := t.opaqueReads[name]
		if first == nil {
			continue
		}
		second, digest, err := t.readInPlace(ctx, c)
		if err != nil {
			return reads, err
		}
		read := &wire.BuriedRead{Name: name[:], OpaqueRead: &wire.OpaqueRead{Resources: first.Resources, Since: first.Since}, Digest: digest}
		if !sameResult(first.result, second) {
			read.Result = first.result
		}
		if size := read.SizeVT(); size <= room {
			reads, room = append(reads, read), room-size
		}
	}
	return reads, nil
}

// buried reports whether making a read anew would undo a call that stands.
func (t *Attempt) buried(c *Call) bool {
	earlier := t.wanted(c.index)
	return slices.ContainsFunc(t.pendingCalls.list, func(p *wire.PendingCall) bool { return !earlier[p] && standsOn(p, c) })
}

func standsOn(p *wire.PendingCall, c *Call) bool {
	return (p.Result == nil || p.Result.Kind == wire.Result_DONE) && overlap.Any(p.Resources, c.Resources)
}

func sameResult(a, b *wire.Result) bool {
	return a.Kind == b.Kind && a.Status == b.Status && a.Reason == b.Reason && bytes.Equal(a.Value, b.Value)
}

// readInPlace makes a read with the attempt's calls in place. Two digests are equal only if the same calls were.
func (t *Attempt) readInPlace(ctx context.Context, c *Call) (result *wire.Result, digest []byte, err error) {
	var effects []uint64
	for _, p := range t.pendingCalls.list {
		if standsOn(p, c) {
			effects = append(effects, p.Effect)
		}
	}
	slices.Sort(effects)
	if result, err = t.readAgain(ctx, c); err != nil {
		return nil, nil, err
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%v %d %d %q %s", effects, result.Kind, result.Status, result.Reason, result.Value))
	return result, sum[:], nil
}

// takeWhatWasKept takes the reply to the Begin of an attempt that may have been adopted.
func (t *Attempt) takeWhatWasKept(reply *wire.Reply) {
	t.takeRefusals(reply)
	t.isDisturbed = reply.Standing != nil
	for _, read := range reply.BuriedReads {
		if read.Provisional { // 0.2.0 kept it over an outage, so it must be made anew
			continue
		}
		if t.buriedReads == nil {
			t.buriedReads = map[callName]*wire.BuriedRead{}
		}
		t.buriedReads[callName(read.Name)] = read
	}
	if len(t.opaqueReads) == 0 { // no receipt has brought one, so every read will be made or compared after the yes
		t.rereadAfter = reply.ApprovedAt
	}
}

// buriedReadStands gives a read the result that it had before the wait, if the service still answers as it did then.
// The read keeps its position, so the log still validates it against other workflows.
func (t *Attempt) buriedReadStands(ctx context.Context, c *Call) (bool, error) {
	if len(t.buriedReads) == 0 {
		return false, nil
	}
	name := t.name(c)
	read := t.buriedReads[name]
	if read == nil || !t.buried(c) {
		delete(t.buriedReads, name)
		return false, nil
	}
	result, digest, err := t.readInPlace(ctx, c)
	if err != nil {
		return false, err
	}
	delete(t.buriedReads, name)
	if !bytes.Equal(digest, read.Digest) {
		return false, nil
	}
	t.keepOpaqueRead(name, &opaqueRead{OpaqueRead: read.OpaqueRead, result: cmp.Or(read.Result, result)})
	return true, nil
}

// returnAfterYes has the log send a seal back once it is approved, as it does one with reads to repeat. A submitted
// workflow is then given a worker, which is there at the commit. Otherwise:
//
//	an agent pays, and is to store its history after the commit     the yes commits it with no worker
//	the next message finds a history without the payment            the agent pays again
func (t *Attempt) returnAfterYes(seal *wire.Seal) {
	if seal.Ask != nil {
		seal.RereadAfter = new(t.rereadAfter)
	}
}

// reread forgets the opaque reads from before a yes, so that the review makes them again.
func (t *Attempt) reread(ctx context.Context, seal *wire.Seal, stale *wire.Stale) error {
	if stale.Yes == 0 {
		return nil
	}
	forget := t.opaqueReadsToForget()
	for _, c := range t.shadowedReads() {
		if stale.Undone {
			break // The calls that buried the reads are gone, so every read is made again.
		}
		readDigest, err := t.readDigest(ctx, c)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(stale.ReadDigests, func(old []byte) bool { return bytes.Equal(old, readDigest) }) {
			delete(forget, t.name(c))
		}
	}
	maps.DeleteFunc(t.opaqueReads, func(name callName, _ *opaqueRead) bool { return forget[name] })
	t.rereadAfter, t.approved = stale.Yes, seal.Ask.GetDigest()
	return nil
}

// opaqueReadsToForget returns the reads, of any run, that have resources and that no decider is about to make again.
func (t *Attempt) opaqueReadsToForget() map[callName]bool {
	names := map[callName]bool{}
	for name, l := range t.opaqueReads {
		if len(l.Resources) > 0 {
			names[name] = true
		}
	}
	for _, c := range t.calls {
		if c.opaqueRead() && c.Tool.Rechecked {
			delete(names, t.name(c))
		}
	}
	return names
}

func (c *Call) opaqueRead() bool {
	return c.counts() && c.Op == nil && c.Search == nil && c.Tool.Tier == catalog.Read
}

// shadowedReads returns the run's opaque reads on whose resources it has since made a reversible call.
func (t *Attempt) shadowedReads() (reads []*Call) {
	for i, c := range t.calls {
		buries := func(later *Call) bool { return later.stands() && later.reversible != nil && c.overlaps(later) }
		if c.opaqueRead() && !c.Tool.Rechecked && slices.ContainsFunc(t.calls[i+1:], buries) {
			reads = append(reads, c)
		}
	}
	return reads
}

// readAgain makes an opaque read without waiting for its resources to be quiet, and keeps nothing of it.
func (t *Attempt) readAgain(ctx context.Context, c *Call) (result *wire.Result, err error) {
	err = t.callService(ctx, c, func() (waits []*api.ServiceWait, err *api.Error) {
		result, waits, err = t.readerOf(c).Read(t.asCaller(ctx, c.Call), c.Call)
		return waits, err
	})
	return result, err
}

func (t *Attempt) readDigest(ctx context.Context, c *Call) ([]byte, error) {
	result, err := t.readAgain(ctx, c)
	if err != nil {
		return nil, err
	}
	told := slices.Concat(c.digest[:], []byte{byte(result.Kind)}, result.Value)
	if result.Kind != wire.Result_DONE {
		told = fmt.Appendf(told, "\x00%d %s", result.Status, result.Reason) // no JSON has a zero byte
	}
	digest := sha256.Sum256(told)
	return digest[:], nil
}

// checkUndisturbed fails an attempt that has been paused ever since 0.2.0 undid one of its calls to validate a decline.
func (t *Attempt) checkUndisturbed() *api.Error {
	if !t.isDisturbed {
		return nil
	}
	err := api.Errorf(api.Error_SERVICE_FAILED, "release 0.2.0 undid a call of workflow %q, which may since have seen the trace of that: run it again", t.id.Workflow)
	err.Retryable = false
	return err
}
