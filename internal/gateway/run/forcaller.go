package run

import (
	"maps"
	"slices"

	"sluice/internal/transport/wire"
)

// A snapshot acts for its caller (W8). If that is a submitted workflow, an outage that the snapshot meets is the caller's own:
// it is retried, it loses no attempt, and it is the caller's obstacle. Otherwise:
//
//	a workflow charges, and takes a snapshot of a service that is down     the workflow's own attempt has no call that waits
//	each of its attempts charges, and is taken for hung                    after five it has failed for good

// ActFor gives a snapshot its caller's attempt. Call it before the snapshot's first call.
func (t *Attempt) ActFor(caller *Attempt) {
	if t.snapshot == nil || caller.id.Grant == 0 {
		return
	}
	t.submittedCaller = caller
	t.id = wire.Copy(t.id)
	t.id.ForSubmission = true
}

// submitted returns the attempt of a submitted workflow that this one is, or acts for. It returns nil if there is none.
func (t *Attempt) submitted() *Attempt {
	if t.id.Grant != 0 {
		return t
	}
	return t.submittedCaller
}

// snapshotOutages has, by their ids, the snapshots of an attempt that are stalled or have last met an outage, each with its read if it has one.
// A snapshot stays there between its own attempts, where its caller's deadline may fall.
type snapshotOutages map[string]snapshotOutage

type snapshotOutage struct {
	read    *wire.Payload
	stalled bool
}

func (o snapshotOutages) read() *wire.Payload {
	for _, id := range slices.Sorted(maps.Keys(o)) {
		if o[id].read != nil {
			return o[id].read
		}
	}
	return nil
}

func (o snapshotOutages) forgetFailed() {
	maps.DeleteFunc(o, func(_ string, outage snapshotOutage) bool { return !outage.stalled })
}

// tellCaller follows each stall of a snapshot, and each answer. A snapshot's lock is taken before its caller's.
func (t *Attempt) tellCaller() {
	caller, read := t.submittedCaller, t.readInOutage()
	caller.mu.Lock()
	defer caller.mu.Unlock()
	_, listed := caller.snapshotOutages[t.id.Workflow]
	switch {
	case read != nil || t.stalls > 0:
		if caller.snapshotOutages == nil {
			caller.snapshotOutages = snapshotOutages{}
		}
		caller.snapshotOutages.forgetFailed() // the run has caught those
		caller.snapshotOutages[t.id.Workflow] = snapshotOutage{read, t.stalls > 0}
		caller.reportStall(true)
	case listed && t.outcome.GetError() == nil:
		delete(caller.snapshotOutages, t.id.Workflow)
		caller.reportStall(false)
	}
}

// forgetFailedSnapshots precedes each call, which shows that the run has gone on without them.
func (t *Attempt) forgetFailedSnapshots() {
	listed := len(t.snapshotOutages)
	t.snapshotOutages.forgetFailed()
	if len(t.snapshotOutages) < listed {
		t.reportStall(false)
	}
}
