package admin

import (
	"context"

	"sluice/api"
)

// Replay has a database's lost commits applied again. It is recorded like a resolution.
func (o *Operator) Replay(ctx context.Context, service, by string, inexact bool, firstMissing string) error {
	resp, err := o.admin.Resolve(ctx, &api.ResolveRequest{Action: api.ResolveRequest_REPLAY, Service: service, By: by, Inexact: inexact, FirstMissing: firstMissing})
	if err != nil {
		return err
	}
	return o.show(resp, func(p *page) {
		if resp.Stopped != "" {
			p.line("Replayed %d workflows. %s had %d more after all.", resp.Replayed, service, resp.Found)
			p.line("The replay has stopped at %s.", resp.Stopped)
			p.line("Nothing uses %s meanwhile. Resolve that effect, which `sluice parked` shows, and replay again.", service)
			return
		}
		p.line("Replayed %d workflows. %s had %d more after all, and %d stay parked.", resp.Replayed, service, resp.Found, resp.Kept)
		if resp.InDoubt > 0 {
			p.line("%d that were being committed are in doubt. Their lane reopens once you have resolved them: see `sluice parked`.", resp.InDoubt)
		} else {
			p.line("Its lane is open.")
		}
	})
}
