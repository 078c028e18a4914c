package intents

import (
	"cmp"
	"iter"

	"sluice/api"
	"sluice/internal/txn/claims"
)

// State is whether a lane takes new work.
type State int

const (
	Open    State = iota
	Full          // it moves, but a new seal would wait for longer than repair_queue
	Stalled       // its database has kept an intent, or another lane, waiting for that long
	Stopped       // for an operator
)

// State says whether a database's lane takes new work.
func (in *Table) State(service string) State {
	l := in.lanes.Get(service)
	waitUs, _ := in.Pace(service)
	switch {
	case l == nil:
		return Open
	case l.Stopped:
		return Stopped
	case in.silentUs(l) > in.log.Settings.QueueUs:
		return Stalled
	case waitUs > in.log.Settings.QueueUs:
		return Full
	}
	return Open
}

// Halted reports whether a lane does not move: it is stalled or stopped.
func (in *Table) Halted(service string) bool {
	l := in.lanes.Get(service)
	return l != nil && (l.Stopped || in.silentUs(l) > in.log.Settings.QueueUs)
}

// Pace returns how long a new seal can expect to wait for room in a lane, and how long the lane takes for each intent.
func (in *Table) Pace(service string) (waitUs, turnUs int64) {
	l := in.lanes.Get(service)
	if l == nil {
		return 0, 0
	}
	return in.countWaiting(l) * l.TurnUs, l.TurnUs
}

func (in *Table) countWaiting(l *lane) int64 {
	length, _ := in.claims.ServiceQueue(laneQueue + l.Service)
	seals := int64(length)
	// Behind a slow lane, most seals wait for each other's records. Behind a quick one, a crowded record must hold up nobody else.
	if in.FilledWithin(l.Service, 2*windowUs) {
		seals += l.SealsAtGate
	}
	return seals
}

// FilledWithin reports whether a lane has lately had no room.
func (in *Table) FilledWithin(service string, us int64) bool {
	l := in.lanes.Get(service)
	return l != nil && (l.FilledUs != 0 && in.log.ClockUs-l.FilledUs <= us || !in.hasRoom(l))
}

// CountSealsAtGate looks at every wait, so it is done only once a second.
// It leaves out those that follow in a record's queue, which come one in each of the record's turns, however quick the lane is.
func (in *Table) CountSealsAtGate() {
	if in.lanes.Len() == 0 {
		return
	}
	seals := map[string]int64{}
	for w := range in.claims.Waiting() {
		if w.AtGate && !claims.Follows(w) {
			seals[w.Command.GetSeal().GetDecider().GetService()]++
		}
	}
	for _, l := range in.allLanes() {
		if l.SealsAtGate != seals[l.Service] {
			in.lanes.Edit(l.Service).SealsAtGate = seals[l.Service]
		}
	}
}

// WaitingFor yields, in no order, the workflows whose seals are in a lane, or need it next.
func (in *Table) WaitingFor(service string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for t := range in.claims.InServiceQueue(laneQueue + service) {
			if !yield(t.Id.Workflow) {
				return
			}
		}
		for w, t := range in.claims.Waiting() {
			if w.Command.GetSeal().GetDecider().GetService() == service && !claims.Follows(w) && !yield(t.Id.Workflow) {
				return
			}
		}
	}
}

// Refusal says why a lane that is not open takes no new work.
func (in *Table) Refusal(service string) *api.Error {
	l := cmp.Or(in.lanes.Get(service), &lane{})
	if l.Stopped {
		return api.Errorf(api.Error_SERVICE_FAILED, "commits on service %s have stopped; see the parked effects: %s", service, l.Trouble)
	}
	waitUs, _ := in.Pace(service)
	return api.Errorf(api.Error_OVERLOADED, "commits have been waiting for service %s for %d ms: %s",
		service, max(waitUs, in.silentUs(l))/1000, cmp.Or(l.Trouble, "it does not keep up"))
}

// Lanes returns the databases that have lanes, in order.
func (in *Table) Lanes() (services []string) {
	for _, l := range in.allLanes() {
		services = append(services, l.Service)
	}
	return services
}

// silentUs is for how long a lane's database has owed a verdict, or an answer to a probe or as another lane's participant.
func (in *Table) silentUs(l *lane) int64 {
	us := in.oldestAgeUs(l)
	if l.ProbedUs != 0 {
		us = max(us, in.log.ClockUs-l.ProbedUs)
	}
	for other := range in.lanes.All() {
		if p := other.awaited(l.Service); p != nil {
			us = max(us, in.log.ClockUs-p.FirstUs)
		}
	}
	return us
}

func (in *Table) oldestAgeUs(l *lane) int64 {
	if len(l.intents) == 0 {
		return 0
	}
	return in.log.ClockUs - in.rows.Get(l.intents[0].Born).SinceUs
}
