package apiserver

import "sluice/api"

// noteBeginning has the snapshots of a submitted workflow's attempt wait until begun is called.
// A function may run ahead of its Begin's answer, and that may take longer than its snapshot's.
func (d *session) noteBeginning(r *api.BeginRequest) (begun func()) {
	if r.Grant == 0 {
		return func() {}
	}
	key, done := attemptKey{r.Workflow, r.Attempt}, make(chan struct{})
	d.beginning.Store(key, done)
	return func() {
		d.beginning.CompareAndDelete(key, done)
		close(done)
	}
}

// callerOf returns the attempt that takes a snapshot, or nil.
func (d *session) callerOf(r *api.BeginRequest) *openAttempt {
	if !r.Snapshot {
		return nil
	}
	key := attemptKey{r.Caller, r.CallerAttempt}
	if done, pending := d.beginning.Load(key); pending {
		select {
		case <-done.(chan struct{}):
		case <-d.ctx.Done():
		}
	}
	return d.find(key)
}
