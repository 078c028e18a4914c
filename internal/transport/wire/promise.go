package wire

import (
	"net/url"
	"slices"
)

// Select returns what a pass through the lane needs of its intent's steps, in the same array. The pass may be nil.
func (p *Pass) Select(steps []*Step) []*Step {
	if p.GetKind() == Pass_ORDINARY {
		return steps
	}
	steps = slices.DeleteFunc(steps, func(s *Step) bool { return !p.has(s.Reservation) })
	for i, s := range steps {
		switch {
		case p.Kind == Pass_PROMISE, s.Reservation == Reservation_EARLY:
		case s.Op == nil:
			steps[i] = &Step{Payload: s.Payload, Reservation: s.Reservation}
		case p.Kind == Pass_RELEASE, s.Reservation == Reservation_KEPT:
			steps[i] = &Step{Resource: s.Resource, Op: &Op{Kind: Op_GET}, Reservation: s.Reservation}
		}
	}
	return steps
}

func (p *Pass) has(r Reservation) bool {
	switch r {
	case Reservation_UNRESERVED:
		return p.Kind == Pass_PROMISE
	case Reservation_EARLY:
		return p.Kind == Pass_APPLY
	}
	return true
}

// IsLate reports whether a row is reserved before the call, and written after it.
func (r Reservation) IsLate() bool { return r == Reservation_SHARED || r == Reservation_EXCLUSIVE }

// KeptRoutes returns those of the EARLY steps that have no record, and so no access in their seal.
func (s *Steps) KeptRoutes() (routes []string) {
	for _, step := range s.Steps {
		if step.Reservation == Reservation_EARLY && step.Op == nil {
			routes = append(routes, step.Route())
		}
	}
	return routes
}

// Writes reports whether an accepted intent with this pass has made its run's writes. The pass may be nil.
func (p *Pass) Writes() bool { return p.GetKind().Writes() }

// LeavesEarlySteps reports whether the pass is the first of two applies. The pass may be nil.
func (p *Pass) LeavesEarlySteps() bool {
	return p.GetKind() == Pass_APPLY && p.LateFirst && !p.LateMade
}

// LeavesToOtherApply reports whether a step is not this pass's, since its promise has two applies. The pass may be nil.
func (p *Pass) LeavesToOtherApply(r Reservation) bool {
	return p.GetKind() == Pass_APPLY && p.LateFirst && p.LateMade == r.IsLate()
}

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

// Has reports whether a promise that a database has is among them, and is not settled.
func (l *LostPromises) Has(database string, promise uint64) bool {
	isForgotten := l.First <= promise && promise < l.Before
	isParked := func(p *LostPromises_Parked) bool { return p.Promise == promise }
	return isForgotten && !slices.Contains(l.Settled, database) || slices.ContainsFunc(l.Parked, isParked)
}
