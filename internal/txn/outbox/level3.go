package outbox

import "sluice/internal/transport/wire"

// sendsFollowersUnasked reports whether the later effects of a run go out when an earlier one is given up.
func (o *Outbox) sendsFollowersUnasked() bool { return o.owner.Level() < 4 }

// believesReportOutOfTurn reports whether an effect that still waits may be reported as made. A purchase may wait for just its renewal.
func (o *Outbox) believesReportOutOfTurn(e *wire.Effect) bool {
	return o.owner.Level() < 4 || e.Links.Blockers == 1 && o.awaitsRenewal(e)
}
