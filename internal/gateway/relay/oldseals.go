package relay

import (
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// refuseUnkeptReads turns down the first pass of a promise that a gateway of 0.4.0 has sealed, if it counts on its guard to keep its reads.
// Such a seal can wait for a person through any number of upgrades. No guard ever kept documents, and 0.5.0 seals their reads in the same way.
func refuseUnkeptReads(intent *driver.Intent) {
	isUnkept := func(step driver.Step) bool {
		if step.Call != nil {
			return step.Call.Tool.ReadsWhatOthersWrite() && !step.Call.Tool.ScansDocuments
		}
		return step.Reservation == wire.Reservation_KEPT || !step.ReservesRow() && step.Records.OthersMayWrite() && !step.Records.Documents
	}
	if intent.Pass.Kind == wire.Pass_PROMISE && !intent.Revoked && slices.ContainsFunc(intent.Steps, isUnkept) {
		intent.Revoked, intent.Instead = true, &wire.Verdict{Kind: wire.Verdict_REFUSED, Retryable: true,
			Reason: "an old release has sealed it, and nothing would keep what it has read while its deciding call is out"}
	}
}
