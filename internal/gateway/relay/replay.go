package relay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Replay applies a database's lost intents again, one at a time in the order of their commits, and then has its lane reopened.
// The database judges each as it did the first time, so one whose reads no longer hold stays parked.
//
// They go through a lane of their own, which the log numbers. So a replay may be interrupted, repeated or made twice at once.
// Unless only is 0, no more than that effect is replayed.
func (c *Relay) Replay(ctx context.Context, name string, only uint64, by string) (*api.ResolveResponse, error) {
	if !c.logKeepsTail() {
		return nil, api.Errorf(api.Error_INVALID, "nothing is remembered for a replay until `sluice upgrade finish`")
	}
	started, err := c.logReplay(ctx, &wire.Replay{Database: name, Step: wire.Replay_START, Only: only, By: by})
	if err != nil {
		return nil, err
	}
	if err := c.awaitVersion(ctx, started.ConfigurationVersion); err != nil {
		return nil, err
	}
	db, err := c.awaitDatabase(ctx, name)
	if err != nil {
		return nil, err
	}
	c.awaitServer(ctx, name, started.Replay.Server)
	counts := &api.ResolveResponse{}
	for _, l := range started.Replay.Lanes {
		settled, err := c.endLane(ctx, l)
		if err != nil {
			return nil, err
		}
		settled.Database, settled.Step, settled.Replayer = name, wire.Replay_SETTLE, started.Replay.Replayer
		if _, err := c.logReplay(ctx, settled); err != nil {
			return nil, err
		}
		counts.InDoubt += uint32(len(l.Intents) - len(settled.Applied) - len(settled.Unapplied))
	}
	if only == 0 {
		c.audited.Clear() // any participant may lack an intent that has just been settled
		if _, err := c.audit(ctx, name); err != nil {
			return nil, err
		}
	}
	return counts, db.replayAll(ctx, started.Replay.Replayer, only, counts)
}

// awaitServer gives this gateway a moment to reach the server on which another has found a loss. It may still
// be on the old primary. If it stays on another server, the operator has led it there.
func (c *Relay) awaitServer(ctx context.Context, name, server string) {
	const patience = 3 * time.Second
	for waited := time.Duration(0); server != "" && c.placeOf(name).server != server && waited < patience; waited += auditPoll {
		_ = c.Sleep(ctx, auditPoll) // the next request notices the end
	}
}

// awaitDatabase returns a database once it answers.
func (c *Relay) awaitDatabase(ctx context.Context, name string) (databaseClient, error) {
	db, err := c.database(name)
	if err != nil {
		return db, err
	}
	for db.giveUp = db.now().Add(db.service.RetryTimeout); ; {
		if _, err := db.reaches(ctx); err == nil || db.sleep(ctx, firstBackoff) != nil {
			return db, err
		}
	}
}

func (c *Relay) logReplay(ctx context.Context, step *wire.Replay) (*wire.Reply, error) {
	return c.do(ctx, &wire.Command{Body: &wire.Command_Replay{Replay: step}})
}

// endLane closes a lane in all its databases, and sorts its parked intents by what those then show.
// It leaves out one that a participant may have without its coordinator, and any of a lane that is not the log's.
func (c *Relay) endLane(ctx context.Context, l *wire.EndedLane) (*wire.Replay, error) {
	coordinator, err := c.awaitDatabase(ctx, l.Service)
	if err != nil {
		return nil, err
	}
	name := c.laneName(l.Service, l.Incarnation)
	isApplied := func(number uint64) (bool, error) {
		applied, answer := coordinator.Replicated.CloseLane(ctx, coordinator.deadline(), name, &wire.StoppedIntent{Decided: l.Decided, Ids: l.Ids, Number: number})
		return applied, coordinator.errorOf(answer)
	}
	if _, err := isApplied(0); err != nil {
		return nil, err
	}
	progress := map[string]driver.Progress{}
	for _, database := range l.Databases {
		if progress[database], err = coordinator.finalProgress(ctx, name, database); err != nil {
			return nil, err
		}
	}
	at := progress[l.Service]
	isOurs := at.Number > l.Decided && at.Number-l.Decided <= uint64(len(l.Ids)) && l.Ids[at.Number-l.Decided-1] == at.ID
	settled := &wire.Replay{}
	for _, intent := range l.Intents {
		passed := func(database string) bool { return intent.Number <= progress[database].Number }
		applied := false
		if passed(l.Service) {
			if applied, err = isApplied(intent.Number); err != nil {
				return nil, err
			}
		}
		turnedDown := passed(l.Service) && isOurs && intent.Number > l.Decided
		if applied {
			settled.Applied = append(settled.Applied, intent.Effect)
		} else if turnedDown || !slices.ContainsFunc(intent.Databases, passed) {
			settled.Unapplied = append(settled.Unapplied, intent.Effect)
		}
	}
	return settled, nil
}

// finalProgress returns how far a database has got in a lane that db has closed. It first ends what that has left prepared there.
func (db databaseClient) finalProgress(ctx context.Context, lane, name string) (driver.Progress, error) {
	other, err := db.awaitDatabase(ctx, name)
	if err == nil && name != db.service.Name {
		err = db.endPrepared(ctx, lane, other)
	}
	if err != nil {
		return driver.Progress{}, err
	}
	lanes, answer := other.Progress(ctx, other.deadline())
	return lanes[lane], other.errorOf(answer)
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

func (db databaseClient) replayAll(ctx context.Context, replayer, only uint64, counts *api.ResolveResponse) error {
	for step := (&wire.Replay{Database: db.service.Name, Step: wire.Replay_NEXT, Server: db.Server()}); ; {
		step.Replayer, step.Only = replayer, only
		reply, err := db.logReplay(ctx, step)
		if err != nil || reply.Replay == nil {
			return err
		}
		if step.Step == wire.Replay_DIVERGED {
			return db.failed(true, "it has changed during the replay: see what is parked, and replay again")
		} else if step.Step != wire.Replay_AGAIN {
			db.giveUp = db.now().Add(db.service.RetryTimeout)
		} else if db.sleep(ctx, 2*firstBackoff) != nil {
			return db.failed(true, "workflow %q cannot be replayed now: %s. Replay again, or first resolve effect %d",
				reply.Replay.Intent.GetWorkflow(), step.Reason, reply.Replay.Effect)
		}
		if step, err = db.replayOne(ctx, reply.Replay); err != nil {
			return err
		}
		switch step.Step {
		case wire.Replay_REPLAYED:
			counts.Replayed++
		case wire.Replay_FOUND:
			counts.Found++
		case wire.Replay_KEPT:
			counts.Kept++
		}
	}
}

func (db databaseClient) replayOne(ctx context.Context, next *wire.ReplayReply) (*wire.Replay, error) {
	reaches, err := db.reaches(ctx)
	if err != nil {
		return nil, err
	}
	step := &wire.Replay{Database: db.service.Name, Incarnation: next.Incarnation, Number: next.Number, Step: wire.Replay_KEPT}
	intent := driver.Intent{Number: next.Number, ID: next.Effect, Pass: db.passOf(next.Intent.GetPass())}
	if c := next.Intent; c != nil && c.Number <= c.ReachIn(db.service.Name).In(reaches).GetNumber() {
		step.Step = wire.Replay_FOUND
	} else if c != nil {
		var err error
		if intent.Steps, err = db.bindLost(c); err != nil {
			step.Reason = err.Error()
		}
	}
	intent.Revoked = len(intent.Steps) == 0 // it must use its number all the same, and an earlier try may have applied it
	batch := &driver.Batch{
		Lane: db.laneName(wire.ReplayLane(db.service.Name), next.Incarnation), Grant: 1,
		Logged: next.Number - 1, After: next.Number - 1, AfterID: next.AfterId, Intents: []driver.Intent{intent},
	}
	verdicts, answer := db.Decide(ctx, db.deadline(), batch)
	if answer.Kind == driver.Mismatch {
		step.Step = wire.Replay_DIVERGED
		return step, nil
	} else if answer.Kind != driver.Done {
		return nil, db.errorOf(answer)
	}
	switch v := verdicts[0]; {
	case v.Kind == wire.Verdict_ACCEPTED:
		step.Step = wire.Replay_REPLAYED
	case intent.Revoked && (intent.Pass.Kind != wire.Pass_PROMISE || step.Step == wire.Replay_FOUND):
	case v.Kind == wire.Verdict_BUSY, v.Kind == wire.Verdict_REVOKED && !intent.Revoked, v.Retryable:
		step.Step, step.Reason = wire.Replay_AGAIN, v.Reason
	case intent.Pass.Kind == wire.Pass_PROMISE: // Nothing is lost with it. Its second pass is judged by itself, and parked if it must be.
		step.Step = wire.Replay_REPLAYED
	case v.Kind == wire.Verdict_STALE:
		step.Reason = cmp.Or(nameOfStep(intent.Steps, v.Step), "something that it read") + " has changed"
	default:
		step.Reason = v.Reason
	}
	return step, nil
}

// bindLost returns the database's part of an intent, unless the configuration has given that another meaning.
// A pass that writes nothing only has its reservation restored or ended. What a promise read has been judged, and its call may have left.
func (db databaseClient) bindLost(c *wire.Confirmed) ([]driver.Step, error) {
	steps, err := db.partOf(c)
	if err != nil {
		return nil, err
	}
	if !c.Pass.Writes() {
		return db.bind(slices.DeleteFunc(steps, func(step *wire.Step) bool { return step.Reservation == wire.Reservation_UNRESERVED }))
	}
	for _, step := range steps {
		if tools := db.config.Catalog; c.ConfigurationVersion < tools.Version && !tools.Honors(step.Route(), c.ConfigurationVersion) {
			return nil, fmt.Errorf("%s has been dropped or changed in the configuration", step.Route())
		}
	}
	return db.bind(steps)
}

// nameOfStep names the record or the tool of a step, which is counted from 1, or returns "".
func nameOfStep(steps []driver.Step, number uint32) string {
	if number == 0 || int(number) > len(steps) {
		return ""
	}
	step := steps[number-1]
	if step.Call != nil {
		return "the result of " + step.Call.Tool.Name
	}
	return step.Records.Name + "/" + step.Key
}
