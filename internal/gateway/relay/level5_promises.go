package relay

import (
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// takesOldGuards is true at level 5, where a gateway of 0.4.0 may still need its guard and its pins as they are.
func (c *Relay) takesOldGuards() bool { return c.config.AtLevel != nil && !c.config.AtLevel(6) }

// refuseUnkeptReads turns down the first pass of a promise that a gateway of 0.4.0 has sealed, if it counts on that guard to keep its reads.
func refuseUnkeptReads(intent *driver.Intent) {
	isUnkept := func(step driver.Step) bool {
		if step.Call != nil {
			return step.Call.Tool.ReadsWhatOthersWrite() && !step.Call.Tool.ScansDocuments
		}
		return step.Reservation == wire.Reservation_KEPT || !step.ReservesRow() && step.Records.OthersMayWrite()
	}
	if intent.Pass.Kind == wire.Pass_PROMISE && !intent.Revoked && slices.ContainsFunc(intent.Steps, isUnkept) {
		intent.Revoked, intent.Instead = true, &wire.Verdict{Kind: wire.Verdict_REFUSED, Retryable: true,
			Reason: "its deciding call cannot be sent until `sluice upgrade finish`, since nothing would keep what it has read"}
	}
}
