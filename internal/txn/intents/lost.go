package intents

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// Describe fills in what the tail keeps of an attempt's intent, which must be in a lane.
func (in *Table) Describe(t *attempts.Attempt, c *wire.Confirmed) {
	decider := t.Seal().Decider
	c.Workflow, c.Steps, c.ConfigurationVersion = t.Id.Workflow, decider.Steps, t.Seal().ConfigurationVersion
	c.Lane, c.Incarnation, c.Number = decider.Service, in.lanes.Get(decider.Service).Incarnation, in.rows.Get(t.Born).Number
	c.Pass = in.passOf(in.rows.Get(t.Born), t.Seal())
	c.Databases = append(c.Databases[:0], databasesOf(decider)...)
}

// BrokenApply describes the writes for which a parked effect stands, or returns nil unless that is an apply which was turned down.
func (in *Table) BrokenApply(e *wire.Effect) *wire.Confirmed {
	intent := in.rows.Get(e.GetLinks().GetIntent())
	if p := intent.GetPromise(); p.GetStage() != wire.Promise_BROKEN || p.Verdict != nil || intent.Effect != e.Id || !in.keepsMendedApplies() {
		return nil
	}
	t := in.attempts.BornAt(e.Links.Intent)
	decider := t.Seal().Decider
	return &wire.Confirmed{Workflow: t.Id.Workflow, Steps: decider.Steps, ConfigurationVersion: t.Seal().ConfigurationVersion, Databases: slices.Clone(databasesOf(decider)),
		Pass: &wire.Pass{Kind: wire.Pass_APPLY, Promise: intent.Promise.Id, Prepares: decider.Prepares, LateFirst: intent.Promise.LateMade, LateMade: intent.Promise.LateMade}}
}

// Grant returns that of a database's lane, or 0 if no relay may use it.
func (in *Table) Grant(service string) uint64 {
	if l := in.lanes.Get(service); l != nil && !l.Stopped {
		return l.Grant
	}
	return 0
}

// EndLane sees to it that one incarnation of a lane gets no more intents.
func (in *Table) EndLane(service string, incarnation uint64, trouble string) {
	switch l := in.lanes.Edit(service); {
	case l == nil || l.Stopped || l.Incarnation != incarnation:
	case len(l.intents)+len(l.held) == 0:
		in.restartLane(l)
	default:
		l.Trouble = trouble
		in.stopLane(l)
	}
}

// Bar stops a database's lane, and so every new commit that uses that database, until Unbar.
// It also stops each lane that has an intent on its way there.
func (in *Table) Bar(service, trouble string) {
	l := in.lane(service)
	l.Trouble, l.Barred = trouble, true
	uses := func(t *attempts.Attempt) bool { return slices.Contains(t.Seal().Decider.Databases, service) }
	for _, other := range in.allLanes() {
		if !other.Stopped && (other.Service == service || slices.ContainsFunc(other.intents, uses)) {
			other = in.lane(other.Service)
			other.Trouble = trouble
			in.stopLane(other)
		}
	}
}

// Unbar lets the lane start afresh, once it has no parked intent.
func (in *Table) Unbar(service string) {
	l := in.lane(service)
	l.Barred = false
	if len(l.intents) == 0 {
		in.restartLane(l)
	}
}

// StoppedLanes describes those that are a database's own, or have an intent that uses it.
// Its own comes first, since closing that makes Sluice's tables if the database has lost those too.
func (in *Table) StoppedLanes(database string) (lanes []*wire.EndedLane) {
	for _, l := range in.allLanes() {
		if !l.Stopped {
			continue
		}
		ended, concerned := &wire.EndedLane{Service: l.Service, Incarnation: l.Incarnation, Decided: l.Decided, Ids: l.StoppedIds}, false
		for _, t := range l.intents {
			intent, databases := in.rows.Get(t.Born), databasesOf(t.Seal().Decider)
			ended.Intents = append(ended.Intents, &wire.EndedLane_Intent{Effect: intent.Effect, Number: intent.Number, Databases: databases})
			concerned = concerned || slices.Contains(databases, database)
		}
		if l.Service == database {
			lanes = slices.Insert(lanes, 0, ended)
		} else if concerned {
			lanes = append(lanes, ended)
		}
	}
	return lanes
}

// HoldingUp returns those of StoppedLanes that keep another database waiting.
func (in *Table) HoldingUp(database string) []*wire.EndedLane {
	lanes := slices.DeleteFunc(in.StoppedLanes(database), func(l *wire.EndedLane) bool {
		return !in.reachesBeyond(in.lanes.Get(l.Service), database)
	})
	for _, l := range lanes {
		l.ListDatabases(database)
	}
	return lanes
}

// reachesBeyond reports whether a lane has an intent that keeps its turn in another database than this one.
func (in *Table) reachesBeyond(l *lane, database string) bool {
	return slices.ContainsFunc(l.intents, func(t *attempts.Attempt) bool {
		return !in.HasGivenUpTurn(t) && !slices.Equal(databasesOf(t.Seal().Decider), []string{database})
	})
}

// GiveUpTurn lets other lanes use the databases of a stopped intent that none of those has, or can still get. It keeps its locks.
func (in *Table) GiveUpTurn(t *attempts.Attempt) {
	l := in.lane(t.Seal().Decider.Service)
	in.count(l, t, -1)
	intent := in.rows.Edit(t.Born)
	if intent.SetAside {
		in.unindexAside(t)
	}
	intent.Withdrawn, intent.SetAside = true, false
	in.count(l, t, +1)
}

// HasGivenUpTurn reports whether others may have passed a stopped intent.
func (in *Table) HasGivenUpTurn(t *attempts.Attempt) bool { return in.rows.Get(t.Born).Withdrawn }

// Overwritten returns that of a stopped intent's verdict, if the log has had one.
func (in *Table) Overwritten(t *attempts.Attempt) []uint64 { return in.rows.Get(t.Born).Overwritten }

// contest follows a change of server. Both the old and the new one may judge the intents that a lane has now.
func (in *Table) contest(l *lane) {
	l.Contested = l.Decided + uint64(len(l.intents))
}

// IsContested reports whether an attempt's intent, which must be in a lane, is one of those.
func (in *Table) IsContested(t *attempts.Attempt) bool {
	return in.rows.Get(t.Born).Number <= in.lanes.Get(t.Seal().Decider.Service).Contested
}

// floorsFor returns copies of the floors of the databases that some intents use.
// It leaves out a floor that is in the lane itself, whose own count and votes prove more.
func (in *Table) floorsFor(l *lane, attempts []*attempts.Attempt) (floors []*wire.Floor) {
	isElsewhere := func(r *wire.Reach) bool { return r.Lane != l.Service || r.Incarnation != l.Incarnation }
	seen := make([]string, 0, 4)
	for _, t := range attempts {
		for _, database := range databasesOf(t.Seal().Decider) {
			if slices.Contains(seen, database) {
				continue
			}
			seen = append(seen, database)
			if floor := in.owner.Floor(database); len(floor.GetStatements())+len(floor.GetFormer()) > 0 || slices.ContainsFunc(floor.GetReaches(), isElsewhere) {
				floors = append(floors, wire.Copy(floor))
			}
		}
	}
	return floors
}
