package pgdriver

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/early"
	"sluice/internal/transport/wire"
)

// A release, a dump or a failover can take a promise's prepared transactions away. Its apply is then an ordinary intent: the lane makes
// all the steps that have no receipt, checks their reads, and inserts the receipts, in one commit. Otherwise:
//
//	a replay makes a lost promise's charge     its take no longer fits, and the operator who makes "its writes" charges again
//
// A paused relay may prepare or commit the same writes at any time. The receipt's key lets only one of the two in.
// Read locks that are still there stay until the verdict, since such a relay's writes would rest on them.

func (e *secondPass) writesEarlyIn(database *Driver) bool {
	return slices.ContainsFunc(e.earlySteps(database), writes)
}

// isGone reports whether a database lacks something that an apply needs. Reads need no lock once the early writes have committed.
func (s *settlement) isGone(e *secondPass) bool {
	var lacksReads, hasCommitted bool
	for _, database := range e.databases {
		switch state := s.stateOf(e, database); {
		case state.Committed:
			hasCommitted = true
		case e.writesEarlyIn(database) && state.Writes == "":
			return true
		case state.Writes == "" && state.Reads == "":
			lacksReads = true
		}
	}
	replaysNoWrite := e.Replay != nil && (e.Pass.LateMade || !slices.ContainsFunc(e.Steps, func(step driver.Step) bool { return step.ReservesRow() }))
	return lacksReads && !hasCommitted && !replaysNoWrite
}

// leaveToLane rolls back the early writes that are left, so that all are made or none.
func (s *settlement) leaveToLane(ctx context.Context, e *secondPass) *wire.Verdict {
	if e.Unbound != "" {
		return &wire.Verdict{Kind: wire.Verdict_REFUSED, Reason: "its prepared transaction is gone, and " + e.Unbound}
	}
	e.unmade = slices.DeleteFunc(slices.Clone(e.databases), func(database *Driver) bool { return s.stateOf(e, database).Committed })
	return s.inEachDatabase(ctx, e.unmade, func(ctx context.Context, database *Driver) error {
		return database.books.RollBack(ctx, s.stateOf(e, database).Writes)
	})
}

// unmadeSteps come before the late ones, since SQL reads precede all writes.
func (e *secondPass) unmadeSteps() (steps []driver.Step) {
	for _, database := range e.unmade {
		steps = append(steps, e.earlySteps(database)...)
	}
	return steps
}

// receiptSteps are stale if a receipt is there.
func (e *secondPass) receiptSteps() (steps []driver.Step) {
	for _, database := range e.unmade {
		if e.writesEarlyIn(database) {
			step := database.putOwnRow(early.ReceiptLane(e.Pass.Cluster), number(e.Pass.Promise), "RECEIPT", "", "")
			step.Exact = true
			steps = append(steps, step)
		}
	}
	return steps
}

// explain puts the lane's verdict on an apply in the terms of its promise. One that will be parked says which writes are missing.
func (s *settlement) explain(e *secondPass, v *wire.Verdict) {
	if v.Kind == wire.Verdict_ACCEPTED {
		return
	}
	var blamed *driver.Step
	if v.Step > 0 && int(v.Step) <= len(e.laneSteps) {
		blamed = &e.laneSteps[v.Step-1]
	}
	v.Step = 0
	switch {
	case v.Kind == wire.Verdict_BUSY || v.Retryable:
		return
	case v.Kind == wire.Verdict_STALE && blamed != nil && blamed.Records != nil && strings.HasPrefix(blamed.Records.Name, markersName):
		v.Kind, v.Reason = wire.Verdict_BUSY, "another relay has just committed its early writes"
		return
	case v.Kind == wire.Verdict_STALE && blamed != nil:
		v.Reason = blamed.Name() + " has changed"
	}
	v.Reason = cmp.Or(v.Reason, "the configuration of its records has changed") + ". " + s.whatIsMissing(e)
}

// whatIsMissing goes by the receipts.
func (s *settlement) whatIsMissing(e *secondPass) string {
	var missing, prepared []string
	var hasMade, lacksEarly bool
	for _, step := range e.Steps {
		isEarly := isEarlyStep(step)
		if step.Reservation = wire.Reservation_UNRESERVED; !step.Writes() {
			continue
		}
		database := s.lane.driverOf(s.batch, &step)
		switch {
		case !isEarly && e.Pass.LateMade, isEarly && (s.stateOf(e, database).Committed || slices.Contains(e.committed, database)):
			hasMade = true
		case isEarly && e.Replay != nil && e.Pass.LeavesEarlySteps(): // they are the next lost entry's
		case isEarly && s.stateOf(e, database).Writes != "" && len(e.unmade) == 0:
			prepared = append(prepared, "'"+s.stateOf(e, database).Writes+"' in service "+database.service.Name)
		default:
			missing, lacksEarly = append(missing, step.Name()), lacksEarly || isEarly
		}
	}
	text := "These writes are missing: "
	if hasMade && !lacksEarly {
		text = "Only its late writes may be missing: "
	} else if hasMade {
		text = "Only these writes are missing: "
	}
	text += cmp.Or(strings.Join(missing, ", "), "none")
	if len(prepared) > 0 {
		text += ". Before you say done, run COMMIT PREPARED for its others: " + strings.Join(slices.Compact(prepared), ", ")
	}
	return text
}
