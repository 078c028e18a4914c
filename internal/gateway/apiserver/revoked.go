package apiserver

import (
	"context"
	"log/slog"

	"sluice/api"
)

// endWithToken ends the unary session of a token that is no longer valid. Once the token is removed, it aborts the session's
// attempts, which have no lease to lose. Otherwise a charge would stand until its deadline, and a request could still be approved.
func (d *session) endWithToken(end context.CancelFunc) {
	d.mu.Lock()
	defer d.mu.Unlock()
	end() // under the lock, so that no attempt is added or forgotten meanwhile
	for key, t := range d.attempts {
		r := &api.AbortRequest{Workflow: key.workflow, Attempt: key.attempt, Grant: t.grant, Reason: "its token was removed"}
		context.AfterFunc(d.caller.Listed(), func() {
			if _, err := d.gateway.Runner.Abort(d.life, r); err != nil {
				slog.Warn("a workflow of a removed token could not be aborted", "workflow", r.Workflow, "error", err)
			}
		})
	}
}
