package apiserver

import (
	"slices"

	"sluice/api"
)

// These are all the requests that can speak for an attempt, and what becomes of each while its run is fenced (I55):
//
//	Call, Note, Commit     package run judges them: see run/fence.go
//	Abort                  ends the attempt, and its reason is withheld
//	Begin of a snapshot    is refused
//	RecordSteps            is refused
//	Release                has the workflow tried again, whatever it says, also after an Abort
//
// An SDK sends the last four only for a cause from outside the run, such as a time-out.

var errFenced = api.Errorf(api.Error_INVALID, "a fenced run may take no snapshot, and record no step")

func (t *openAttempt) hasPending() bool { return t != nil && t.HasPending() }

// noteFence follows each request that may give an attempt a pending value.
func (d *session) noteFence(key attemptKey, t *openAttempt) {
	if t.grant == 0 || !t.hasPending() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.attempts[key] == t && !slices.Contains(d.fenced[key.workflow], t) {
		d.fenced[key.workflow] = append(d.fenced[key.workflow], t)
	}
}

// forgetFenceLocked is for an attempt that leaves the session. One that its worker has aborted in a fenced run stays until its Release.
func (d *session) forgetFenceLocked(workflow string, t *openAttempt) {
	if all := d.fenced[workflow]; all != nil && !t.abortedInFence.Load() {
		if d.fenced[workflow] = slices.DeleteFunc(all, func(other *openAttempt) bool { return other == t }); len(d.fenced[workflow]) == 0 {
			delete(d.fenced, workflow)
		}
	}
}

// mayRecordSteps lets the steps pass if a branch that is not fenced may have made them.
func (d *session) mayRecordSteps(r *api.RecordSteps) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.ContainsFunc(d.fenced[r.Workflow], func(t *openAttempt) bool { return t.grant == r.Grant && t.hasPending() }) {
		return true
	}
	for key, t := range d.attempts {
		if key.workflow == r.Workflow && t.grant == r.Grant && !t.hasPending() {
			return true
		}
	}
	return false
}

// withholdRelease replaces a release that may follow from a pending value. A run that hangs still counts as that, or it could do so for ever.
func (d *session) withholdRelease(r *api.Release) *api.Release {
	d.mu.Lock()
	defer d.mu.Unlock()
	isEnding := func(t *openAttempt) bool { return t.grant <= r.Grant }
	withheld := slices.ContainsFunc(d.fenced[r.Workflow], func(t *openAttempt) bool {
		return t.grant == r.Grant && (r.Attempt == 0 || r.Attempt == t.number) && t.hasPending()
	})
	if later := slices.DeleteFunc(d.fenced[r.Workflow], isEnding); len(later) > 0 {
		d.fenced[r.Workflow] = later
	} else {
		delete(d.fenced, r.Workflow)
	}
	if !withheld {
		return r
	}
	retry := &api.Release{Workflow: r.Workflow, Grant: r.Grant, Attempt: r.Attempt, SawRefusal: r.SawRefusal, Reason: "its worker gave it up in a fenced run"}
	if r.Kind == api.Release_HUNG {
		retry.Kind = r.Kind
	}
	return retry
}
