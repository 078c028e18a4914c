package relay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// This file finds out what has become of the intents of a stopped lane. It first closes the lane in every database, so that the answer is final.

// intentFate is what the databases show of such an intent.
type intentFate int

const (
	inDoubt   intentFate = iota
	unapplied            // none has it
	inPart               // it was decided, and some database may lack its part
	whole
)

// fatesOf closes a lane, and returns the fates of its parked intents. end, if set, ends what the lane has left prepared in a participant.
func (c *Relay) fatesOf(ctx context.Context, l *wire.EndedLane, end func(lane string, participant databaseClient) error) ([]intentFate, error) {
	coordinator, err := c.database(l.Service)
	if err != nil {
		return nil, err
	}
	lane := c.laneName(l.Service, l.Incarnation)
	if _, answer := coordinator.Replicated.CloseLane(ctx, coordinator.deadline(), lane, &wire.StoppedIntent{}); answer.Kind != driver.Done {
		return nil, coordinator.errorOf(answer)
	}
	var numbers []uint64
	for _, intent := range l.Intents {
		numbers = append(numbers, intent.Number)
	}
	applied := map[string]map[uint64]bool{}
	for _, name := range l.Databases {
		db, err := c.database(name)
		if err == nil && name != l.Service && end != nil {
			err = end(lane, db)
		}
		if err == nil && name != l.Service {
			err = db.errorOf(db.CloseVote(ctx, db.deadline(), lane))
		}
		if err != nil {
			return nil, err
		}
		var answer driver.Answer
		if applied[name], answer = db.Applied(ctx, db.deadline(), lane, numbers); answer.Kind != driver.Done {
			return nil, db.errorOf(answer)
		}
	}
	lanes, answer := coordinator.Progress(ctx, coordinator.deadline())
	at, fates := lanes[lane], make([]intentFate, len(l.Intents))
	// A copy of this cluster may have used the same numbers.
	isOurs := at.Number <= l.Decided || at.Number-l.Decided <= uint64(len(l.Ids)) && l.Ids[at.Number-l.Decided-1] == at.ID
	for i, intent := range l.Intents {
		if isOurs || intent.Number <= l.Decided || intent.Number > at.Number {
			fates[i] = fateOf(intent, applied, l.Service, at.Number)
		}
	}
	return fates, coordinator.errorOf(answer)
}

// fateOf is given what each database has applied, and how far the coordinator has got.
func fateOf(intent *wire.EndedLane_Intent, applied map[string]map[uint64]bool, coordinator string, decided uint64) intentFate {
	having, lacking := 0, 0
	for _, database := range intent.Databases {
		if has, known := applied[database][intent.Number]; has {
			having++
		} else if known {
			lacking++
		}
	}
	accepted, known := applied[coordinator][intent.Number]
	turnedDown := known && !accepted && intent.Number <= decided
	switch {
	case lacking == len(intent.Databases):
		return unapplied
	case having == len(intent.Databases):
		return whole
	case having > 0 && !turnedDown:
		return inPart
	}
	return inDoubt
}

// endLane is for a replay. It waits for the lane's databases, and leaves out the intents that are in doubt.
func (c *Relay) endLane(ctx context.Context, l *wire.EndedLane) (*wire.Replay, error) {
	coordinator, err := c.awaitDatabase(ctx, l.Service)
	if err != nil {
		return nil, err
	}
	fates, err := c.fatesOf(ctx, l, func(lane string, participant databaseClient) error {
		if _, err := c.awaitDatabase(ctx, participant.service.Name); err != nil {
			return err
		}
		return coordinator.endPrepared(ctx, lane, participant)
	})
	settled := &wire.Replay{}
	for i, f := range fates {
		if f == unapplied {
			settled.Unapplied = append(settled.Unapplied, l.Intents[i].Effect)
		} else if f != inDoubt {
			settled.Applied = append(settled.Applied, l.Intents[i].Effect)
		}
	}
	return settled, err
}

// endPrepared tries until retry_timeout, since the lane's own relay may be ending the same, and hold its locks.
func (db databaseClient) endPrepared(ctx context.Context, lane string, participant databaseClient) error {
	for {
		answer := db.driver.(driver.Joiner).Finish(ctx, db.deadline(), lane, participant.driver.(driver.Joiner))
		if answer.Kind == driver.Mismatch { // what is still prepared has no decision, and can get none
			return participant.errorOf(participant.Abandon(ctx, participant.deadline(), lane))
		}
		if answer.Kind != driver.Retry || db.sleep(ctx, firstBackoff) != nil {
			return db.errorOf(answer)
		}
	}
}

// withdrawStopped settles, with no operator, those intents through which a barred database holds up others, as far as that is certain.
// It rolls back nothing, and commits nothing of which a part is missing.
func (c *Relay) withdrawStopped(ctx context.Context, name string) error {
	reply, err := c.askAudit(ctx, &wire.Audit{Database: name})
	for _, l := range reply.GetHoldingUp() {
		fates, err := c.fatesOf(ctx, l, nil)
		if err != nil {
			return err
		}
		step := &wire.Replay{Database: name, Step: wire.Replay_WITHDRAW}
		for i, intent := range l.Intents {
			if fates[i] == unapplied && intent.Number > l.Decided {
				step.Unapplied = append(step.Unapplied, intent.Effect)
			} else if fates[i] == whole {
				step.Applied = append(step.Applied, intent.Effect)
			} else {
				break // nothing passes it
			}
		}
		if len(step.Applied)+len(step.Unapplied) == 0 {
			continue
		}
		if _, err := c.logReplay(ctx, step); err != nil {
			return err
		}
	}
	return err
}

// emptyResult stands for that of a statement which an operator has made.
const emptyResult = `{"rows":[],"count":0}`

// LeaveReceipts precedes an operator's word that a lost entry or a stopped intent is done. A receipt is a key in each of its databases,
// by which an audit misses the operator's writes if those are lost in turn. A statement keeps its own key, so that no resend repeats it.
func (c *Relay) LeaveReceipts(ctx context.Context, effect uint64, databases []string, made *wire.Confirmed, result string) error {
	return c.storeAndLog(ctx, &wire.Replay{Step: wire.Replay_RECEIPTS, Only: effect}, databases, c.receiptFor(made), result)
}

// LeaveMendingReceipts is LeaveReceipts for a promise whose apply was turned down, and so has no place in a lane.
func (c *Relay) LeaveMendingReceipts(ctx context.Context, effect uint64, databases []string) error {
	return c.LeaveReceipts(ctx, effect, databases, &wire.Confirmed{Key: fmt.Sprint("receipt ", c.config.Cluster, " effect ", effect)}, "")
}

// LeaveMarkers commits a new key in each database, which an older dump then lacks: see txn/marker.go.
func (c *Relay) LeaveMarkers(ctx context.Context) error {
	key := fmt.Sprint("marker ", c.config.Cluster, " ", c.config.Clock.Now().UnixNano())
	return c.storeAndLog(ctx, &wire.Replay{Step: wire.Replay_MARKERS}, slices.Sorted(maps.Keys(c.Catalog().Services)), key, "")
}

// storeAndLog stores a key in the databases among some services, and logs a step with those receipts.
func (c *Relay) storeAndLog(ctx context.Context, step *wire.Replay, databases []string, key, result string) error {
	for _, name := range databases {
		if _, err := c.database(name); err != nil {
			continue // it is no database, or has left the configuration
		}
		db, err := c.awaitDatabase(ctx, name)
		if err != nil {
			return err
		}
		ends := db.TimeOfDay(db.now()).Add(db.service.KeyLifetime - db.service.ClockError)
		answer := db.awaitTimeline(ctx)
		if answer.Kind == driver.Done {
			answer = db.StoreAnswer(ctx, db.deadline(), key, []byte(cmp.Or(result, emptyResult)))
		}
		if answer.Kind != driver.Done {
			return db.errorOf(answer)
		}
		step.Receipts = append(step.Receipts, &wire.Confirmed{Databases: []string{name}, Server: answer.Server, Key: key, KeyEndsWallMs: ends.UnixMilli()})
	}
	_, err := c.logReplay(ctx, step)
	return err
}

// awaitTimeline precedes the storing of a receipt, since an old primary may still answer.
func (db databaseClient) awaitTimeline(ctx context.Context) driver.Answer {
	answer := db.checkTimeline(ctx)
	for answer.Kind != driver.Done && db.sleep(ctx, firstBackoff) == nil {
		answer = db.checkTimeline(ctx)
	}
	return answer
}

func (c *Relay) receiptFor(made *wire.Confirmed) string {
	return cmp.Or(made.Key, fmt.Sprint("receipt ", c.laneName(made.Lane, made.Incarnation), " ", made.Number))
}
