package outbox

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Release 0.2.0 made a purchase's hold again for as long as the purchase was owed. `sluice upgrade finish` of 0.4.0 waits for the last of those renewals.

// renewalBit is in the id of such a renewal.
const renewalBit = 1 << 62

// requireNoRenewals stops a state machine, as wire.RequireLevel does, if its checkpoint is from before their end.
func (o *Outbox) requireNoRenewals(set *table.Set) {
	left := table.Resident[uint64, wire.PostponedRow](set, 'H').Len()+table.Resident[uint64, wire.LingeringRow](set, 'Y').Len() > 0
	for job := range o.jobs.All() {
		left = left || job.Effect&renewalBit != 0
	}
	for row := range o.postponed.All() {
		left = left || row.Effect&renewalBit != 0
	}
	if left {
		panic(&wire.LevelError{InForce: 3, Oldest: wire.OldestLevel, Newest: wire.Level})
	}
}

// Continue fills in a new effect with an undo that has been handed over. It keeps the key and the record of what has
// been sent under that, so the hold is undone once.
func (o *Outbox) Continue(e, handed *wire.Effect) {
	old := wire.Copy(handed)
	e.KeyId, e.KeyGeneration, e.KeyLeadership = old.Id, old.Generation, old.Leadership
	e.Undo, e.Payload, e.ConfigurationVersion, e.Detailed = true, old.Payload, old.ConfigurationVersion, old.Detailed
	e.References, e.RenewedHold = old.References, old.RenewedHold
	e.Grants, e.FirstWallMs, e.Failing = old.Grants, old.FirstWallMs, old.Failing
	e.Sends, e.HarmlessSends, e.DeadlineWallNs = old.Sends, old.HarmlessSends, old.DeadlineWallNs
	o.LimitUndo(e, old.HoldExpiresWallMs, 0)
}
