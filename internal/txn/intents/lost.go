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
	c.Pass = passOf(in.rows.Get(t.Born))
	c.Databases = append(c.Databases[:0], databasesOf(decider)...)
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
