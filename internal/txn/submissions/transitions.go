package submissions

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

type state = api.Submission_State

// A submission is in one of these states from Add, which makes it asleep or waiting, until End, which may come in any.
// Before Add its id may have an unclaimed signal. Until its first grant, a stage hears in whichever state it is.
const (
	asleep           = -waiting                         // on the shelf, until it is woken. It is shown as waiting
	waiting          = api.Submission_WAITING           // for its due time and a worker
	running          = api.Submission_RUNNING           // under a grant
	awaitingApproval = api.Submission_AWAITING_APPROVAL // its seal waits for a person
	approved         = api.Submission_APPROVED          // its seal is being decided, with no worker
	paused           = api.Submission_PAUSED            // its question waits for an answer
	parked           = api.Submission_PARKED            // it needs an operator
	unfit            = -parked                          // or a worker with another schema. It is stored and shown as parked
)

func stateOf(row *Row) state {
	if row.State == parked && len(row.HandedBackBy) > 0 {
		return unfit
	}
	return row.State
}

type event int

const (
	granted     event = iota
	woke              // its delay or its timeout is over
	completed         // a stage has heard from all that it waits for
	rescheduled       // its due time moves
	interrupted       // by an outage, an exception with a try to spare, a lost attempt, or an input that is handed back
	asked             // a question
	answered
	askedForYes
	gotYes        // or its turn to ask for one
	foundStale    // after the yes
	fitsNobody    // every live schema has handed it back
	schemaOffered // one that has not
	gaveUp        // it is out of tries, attempts or answers, its request has expired, or another attempt is unsafe
	gaveUpAloud   // the same, with a listener. It fails before the next command, unless it has an intent
	unparked      // by an operator, or because its last loss is excused
)

var transitions = [...]struct {
	from []state
	to   state
}{
	granted:       {[]state{waiting}, running},
	woke:          {[]state{asleep}, waiting},
	completed:     {[]state{asleep}, waiting},
	rescheduled:   {[]state{waiting}, waiting},
	interrupted:   {[]state{running, awaitingApproval, approved}, waiting},
	asked:         {[]state{running}, paused},
	answered:      {[]state{paused}, waiting},
	askedForYes:   {[]state{running, approved}, awaitingApproval},
	gotYes:        {[]state{awaitingApproval}, approved},
	foundStale:    {[]state{approved}, waiting},
	fitsNobody:    {[]state{waiting}, unfit},
	schemaOffered: {[]state{unfit}, waiting},
	gaveUp:        {[]state{asleep, waiting, running, awaitingApproval, approved, paused, parked, unfit}, parked},
	gaveUpAloud:   {[]state{waiting, running, awaitingApproval, approved, paused, parked}, parked},
	unparked:      {[]state{parked, unfit}, waiting},
}

// transition is the only way in which a submission changes its state. change may set any other field.
func (s *Table) transition(row *Row, e event, change func()) {
	next := transitions[e]
	cluster.Assert(slices.Contains(next.from, stateOf(row)), "a submission changes its state only as its table allows")
	s.rows.Edit(row.Workflow)
	s.moveStepsToBlobs(row)
	s.unindex(row)
	s.deleteQuestion(row)
	if row.Branches > 1 {
		s.endedRaces = append(s.endedRaces, Race{row.Workflow, row.Grant})
	}
	if next.to != stateOf(row) {
		row.ShelvedAt, row.Woken = 0, false
	}
	row.State, row.Grant, row.Lease, row.Question = next.to, 0, 0, nil
	switch e {
	case fitsNobody:
		row.State = parked
	case gaveUp, gaveUpAloud, unparked:
		row.HandedBackBy = nil
	}
	row.Stalled, row.Excused, row.Branches, row.LostBranch = false, false, 0, ""
	change()
	s.index(row)
	if needsPerson(row) && e != gaveUpAloud {
		for _, w := range row.Watchers {
			s.owner.Tell(w, &wire.Reply{Submission: s.Describe(row)})
		}
		row.Watchers = nil
	}
}

func needsPerson(row *Row) bool { return row.State == paused || row.State == parked }

// shown is a state as callers know it.
func shown(in state) state { return max(in, -in) }
