package intents

import (
	"fmt"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// A restore ends every promise, and forgets those that came after its backup. The call of any of them may stand,
// so their rows stay reserved until an operator has resolved a parked effect (I47). Otherwise:
//
//	a promise holds the last unit, and its call is accepted     the cluster is restored, and releases the unit
//	another workflow is promised that unit, and calls too

// noteLostPromises starts a restore of a log that is certain up to a position.
func (in *Table) noteLostPromises(certain uint64) *wire.LostPromises {
	lost := &wire.LostPromises{First: certain + 1, Before: in.log.Position}
	in.log.LostPromises = append(in.log.LostPromises, lost)
	return lost
}

// takeSearch takes a relay's count of the promises that a database has, and that a restore has forgotten.
func (in *Table) takeSearch(report *wire.Verdicts) {
	database := strings.Clone(report.Searched.Service)
	for _, lost := range in.log.LostPromises {
		isParked := func(p *wire.LostPromises_Parked) bool { return p.Database == database }
		switch {
		case lost.Before != report.Searched.Number, slices.Contains(lost.Settled, database), slices.ContainsFunc(lost.Parked, isParked):
		case report.LostPromises == 0:
			lost.Settled = append(lost.Settled, database)
		default:
			e := in.owner.NewEffect("(after the backup)", database)
			e.Links.Intent = lost.Before // at which no attempt was born
			in.outbox.Park(e, &wire.Result{Kind: wire.Result_IN_DOUBT, Reason: fmt.Sprintf("it has the reservations of workflows that began after the backup, "+
				"%d in all, whose deciding calls may have been made without their writes; look at its tables of pins, "+
				"and resolve this in any way, which releases those rows", report.LostPromises)})
			lost.Parked = append(lost.Parked, &wire.LostPromises_Parked{Effect: e.Id, Database: database})
		}
	}
}

// settleLostPromises follows the end of an effect whose attempt has ended in a restore.
func (in *Table) settleLostPromises(e *wire.Effect) {
	for _, lost := range in.log.LostPromises {
		i := slices.IndexFunc(lost.Parked, func(p *wire.LostPromises_Parked) bool { return p.Effect == e.Id })
		if i < 0 {
			continue
		}
		if database := lost.Parked[i].Database; database != "" {
			lost.Settled = append(lost.Settled, database)
		}
		lost.Parked = slices.Delete(lost.Parked, i, i+1)
	}
}

// lostPromises returns copies, for a relay.
func (in *Table) lostPromises() (all []*wire.LostPromises) {
	for _, lost := range in.log.LostPromises {
		all = append(all, wire.Copy(lost))
	}
	return all
}
