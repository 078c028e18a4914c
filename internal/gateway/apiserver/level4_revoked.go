package apiserver

import (
	"context"
	"log/slog"

	"sluice/api"
)

// endWithToken ends the unary session of a token that is no longer valid. Once the token is removed, it aborts the session's
// attempts that began at level 4. The log sees to the others: see txn/tokens.go.
func (d *session) endWithToken(end context.CancelFunc) {
	d.mu.Lock()
	defer d.mu.Unlock()
	end() // under the lock, so that no attempt is added or forgotten meanwhile
	for key, t := range d.attempts {
		if t.LogsItsToken() {
			continue
		}
		r := &api.AbortRequest{Workflow: key.workflow, Attempt: key.attempt, Grant: t.grant, Reason: "its token was removed"}
		context.AfterFunc(d.caller.Listed(), func() {
			if d.isOpenForAnotherToken(key) {
				return
			}
			if _, err := d.gateway.Runner.Abort(d.life, r); err != nil {
				slog.Warn("a workflow of a removed token could not be aborted", "workflow", r.Workflow, "error", err)
			}
		})
	}
}

// isOpenForAnotherToken reports whether a token that is still listed has begun the attempt too, as when it replaces d's.
func (d *session) isOpenForAnotherToken(key attemptKey) bool {
	for _, known := range d.callers.Range {
		if c := known.(*caller); c.Listed().Err() == nil && c.unary.find(key) != nil {
			return true
		}
	}
	return false
}
