package wire

import (
	"net/url"
	"slices"
)

// Select returns what a pass needs of its intent's steps, in the same array. The pass may be nil.
func (p *Pass) Select(steps []*Step) []*Step {
	if p.GetKind() == Pass_ORDINARY || p.Kind == Pass_PROMISE {
		return steps
	}
	steps = slices.DeleteFunc(steps, func(s *Step) bool { return s.Reservation == Reservation_UNRESERVED })
	for i, s := range steps {
		switch {
		case s.Op == nil:
			steps[i] = &Step{Payload: s.Payload, Reservation: s.Reservation}
		case p.Kind == Pass_RELEASE, s.Reservation == Reservation_KEPT:
			steps[i] = &Step{Resource: s.Resource, Op: &Op{Kind: Op_GET}, Reservation: s.Reservation}
		}
	}
	return steps
}

// KeptRoutes returns the routes of those that are KEPT.
func (s *Steps) KeptRoutes() (routes []string) {
	for _, step := range s.Steps {
		if step.Reservation == Reservation_KEPT {
			routes = append(routes, step.Route())
		}
	}
	return routes
}

// Writes reports whether an accepted intent with this pass has made its run's writes. The pass may be nil.
func (p *Pass) Writes() bool { return p.GetKind().Writes() }

// Writes is Pass.Writes.
func (k Pass_Kind) Writes() bool { return k == Pass_ORDINARY || k == Pass_APPLY }

// TableResource names a table in Decider.TablesRead and TablesWritten. With no table it names all those of the database.
func TableResource(service, table string) string {
	if table == "" {
		return "(tables)/" + service
	}
	return "(tables)/" + service + "/" + url.PathEscape(table)
}

// Orphans returns the id below which a database's reservations may be released. It also returns lost promises that it has yet to settle, or nil.
func (in *Intents) Orphans(database string) (before uint64, unsettled *LostPromises) {
	before = in.OrphansBefore
	for _, lost := range slices.Backward(in.LostPromises) {
		if !slices.Contains(lost.Settled, database) {
			before, unsettled = min(before, lost.First), lost
		}
		for _, parked := range lost.Parked {
			if parked.Promise != 0 {
				before = min(before, parked.Promise)
			}
		}
	}
	return before, unsettled
}

// PassesIntents reports whether the seal is a snapshot's that only lanes validate.
func (s *Seal) PassesIntents() bool {
	return s.PassingPauseMs != 0 && s.Snapshot && s.Decider.GetKind() == Decider_LANE
}
