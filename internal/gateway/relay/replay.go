package relay

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Replay applies a database's lost intents again, one at a time in the order of their commits, and then has its lane reopened.
// It stops at the first entry that it can neither find nor store as it was: see driver.Replay.
//
// They go through a lane of their own, which the log numbers. So a replay may be interrupted, repeated or made twice at once.
// If the request has an effect, no more than that is replayed.
func (c *Relay) Replay(ctx context.Context, name string, request *api.ResolveRequest) (*api.ResolveResponse, error) {
	word, err := c.wordOn(ctx, name, request.FirstMissing)
	if err != nil {
		return nil, err
	}
	started, err := c.logReplay(ctx, &wire.Replay{Database: name, Step: wire.Replay_START, Only: request.Effect, By: request.By})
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
		if started.Replay.Server != "" && !word.namesAMissingOne() && len(settled.Unapplied) > 0 {
			if blank, err := db.isBlank(ctx); err != nil {
				return nil, err
			} else if blank { // their verdicts may have gone with the tables
				settled.Unapplied = nil
			}
		}
		settled.Database, settled.Step, settled.Replayer = name, wire.Replay_SETTLE, started.Replay.Replayer
		if _, err := c.logReplay(ctx, settled); err != nil {
			return nil, err
		}
		counts.InDoubt += uint32(len(l.Intents) - len(settled.Applied) - len(settled.Unapplied))
	}
	c.audited.Clear() // any participant may lack an intent that has just been settled
	r := replayer{databaseClient: db, inexact: request.Inexact, word: word}
	if r.lanes, err = db.reaches(ctx); err != nil {
		return nil, err
	}
	if r.blank, err = db.isBlank(ctx); err != nil {
		return nil, err
	}
	if _, err = c.audit(ctx, name); err != nil {
		return nil, err
	}
	return counts, r.replayAll(ctx, started.Replay.Replayer, request.Effect, counts)
}

// replayer is one replay, after its audit.
type replayer struct {
	databaseClient
	inexact bool
	lanes   []*wire.Reach // all that the database had then. If it loses more, older commits must come first
	blank   bool          // see blank.go, as for the next
	word    operatorsWord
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

func (r replayer) replayAll(ctx context.Context, replayer, only uint64, counts *api.ResolveResponse) error {
	for step := (&wire.Replay{Database: r.service.Name, Step: wire.Replay_NEXT, Server: r.Server()}); ; {
		step.Replayer, step.Only = replayer, only
		reply, err := r.logReplay(ctx, step)
		if err != nil || reply.Replay == nil {
			return err
		}
		next := reply.Replay
		// At the first entry, what has diverged is only the lane of an earlier replay.
		if step.Step == wire.Replay_DIVERGED && (!next.Ordered || counts.Replayed+counts.Found > 0) {
			return r.failed(true, "it has changed during the replay: see what is parked, and replay again")
		} else if step.Step != wire.Replay_AGAIN && step.Step != wire.Replay_DIVERGED {
			r.giveUp = r.now().Add(r.service.RetryTimeout)
		} else if r.sleep(ctx, 2*firstBackoff) != nil {
			return r.failed(true, "workflow %q cannot be replayed now: %s. Replay again, or first resolve effect %d",
				next.Intent.GetWorkflow(), step.Reason, next.Effect)
		}
		if step, err = r.replayOne(ctx, next); err != nil {
			return err
		}
		switch {
		case step.Step == wire.Replay_FOUND, step.Step == wire.Replay_REPLAYED && r.vouchesFor(next):
			counts.Found++
		case step.Step == wire.Replay_REPLAYED:
			counts.Replayed++
		case step.Step == wire.Replay_KEPT:
			counts.Kept++
			if next.Ordered {
				counts.Stopped = fmt.Sprintf("effect %d: %s", next.Effect, cmp.Or(step.Reason, "the loss reaches back further than Sluice can replay: see `sluice lost --help`"))
			}
		}
	}
}

// find returns the copy of a lost entry that the database has, or nil.
func (r replayer) find(ctx context.Context, lost *wire.Confirmed) (*wire.Confirmed, error) {
	copies := append([]*wire.Confirmed{lost.Mark()}, lost.Copies...)
	if lost.IsIntent() && !lost.Surplus { // a restore may have lost the operator's word
		copies = append(copies, &wire.Confirmed{Server: r.Server(), Key: r.receiptFor(lost)})
	}
	for _, c := range copies {
		has, answer := false, driver.Answer{Kind: driver.Done}
		if c.IsIntent() {
			var applied map[uint64]bool
			db := r.formerly(lost.NameFor(c, r.service.Name))
			applied, answer = db.Applied(ctx, r.deadline(), r.laneName(c.Lane, c.Incarnation), []uint64{c.Number})
			has = len(applied) == 0 || applied[c.Number] // a verdict is forgotten only once the log has it
		} else if c.Key != "" {
			var unanswered []string
			unanswered, answer = r.Unanswered(ctx, r.deadline(), []driver.Key{{Name: c.Key, EndsWallMs: math.MaxInt64}})
			has = len(unanswered) == 0
		}
		if has || answer.Kind != driver.Done {
			return c, r.errorOf(answer)
		}
	}
	return nil, nil
}

func (r replayer) hasLaneFrom(gap *wire.Gap) bool {
	return slices.ContainsFunc(r.lanes, func(l *wire.Reach) bool { return l.Number > 0 && gap.From <= l.Incarnation && l.Incarnation < gap.To })
}

// plan returns the steps that replay a lost entry. If there are none, it says in step what becomes of the entry.
func (r replayer) plan(ctx context.Context, next *wire.ReplayReply, step *wire.Replay) ([]driver.Step, error) {
	c := next.Intent
	if c == nil || next.Overtaken {
		if next.Ordered {
			step.Step = wire.Replay_AGAIN
		}
		return nil, nil
	}
	found, err := r.find(ctx, c)
	switch {
	case err != nil:
		return nil, err
	case c.Surplus && found != nil:
		step.Reason = "an attempt did not commit, and the database has its writes: remove them, and resolve it as done"
	case c.Surplus, found != nil:
		step.Step, step.Found = wire.Replay_FOUND, found
	case r.vouchesFor(next) && c.Key != "": // no resend may repeat it
		answer := r.StoreAnswer(ctx, r.deadline(), c.Key, []byte(emptyResult))
		step.Step, step.Found = wire.Replay_FOUND, &wire.Confirmed{Server: answer.Server, Key: c.Key, KeyEndsWallMs: c.KeyEndsWallMs}
		return nil, r.errorOf(answer)
	case r.vouchesFor(next):
		step.Step = wire.Replay_REPLAYED
	case r.lacksWord() && c.IsIntent() && c.Pass.Writes():
		step.Reason = blankReason
	case c.Workflow == "": // it stands for all that is beyond the tail, and keeps its reason
	case !c.IsIntent(): // its key may have expired, or have been deleted
		step.Reason = "the database confirmed this, and no longer has its key: make it yourself unless it is there, and resolve it as done. " +
			"If it drew an id, first use setval to move the sequence past all the lost ids, which `sluice parked --json` shows under \"drew\""
	case c.Lane == wire.ReplayLane(r.service.Name) && len(c.Copies) == 0: // of level 4
		step.Reason = "the database has lost their replay, and may have the original"
	case slices.ContainsFunc(next.Gaps, r.hasLaneFrom):
		step.Reason = "Sluice has been restored since, and may have replayed them before that: make them unless they are there, and resolve it as done"
	default:
		steps, err := r.bindLost(c)
		if err != nil {
			step.Reason = err.Error()
		} else if len(steps) == 0 && next.Ordered {
			step.Step = wire.Replay_REPLAYED
		}
		return steps, nil
	}
	return nil, nil
}

func (r replayer) replayOne(ctx context.Context, next *wire.ReplayReply) (_ *wire.Replay, err error) {
	step := &wire.Replay{Database: r.service.Name, Incarnation: next.Incarnation, Number: next.Number, Step: wire.Replay_KEPT}
	intent := driver.Intent{Number: next.Number, ID: next.Effect, Pass: r.passOf(next.Intent.GetPass())}
	if intent.Steps, err = r.plan(ctx, next, step); err != nil {
		return nil, err
	}
	if next.Ordered {
		intent.Replay = &driver.Replay{Overwritten: next.Intent.GetOverwritten(), Inexact: r.inexact}
	}
	intent.Revoked = len(intent.Steps) == 0 // it must use its number all the same, and an earlier try may have applied it
	if step.Step == wire.Replay_REPLAYED && r.vouchesFor(next) {
		intent.Revoked, intent.Pass = false, r.passOf(nil) // the database accepts no steps, and so has a record of the entry again
	}
	batch := &driver.Batch{
		Lane: r.laneName(wire.ReplayLane(r.service.Name), next.Incarnation), Grant: 1,
		Floors: map[string]driver.Floor{r.service.Name: r.bindFloor(&wire.Floor{Reaches: r.lanes})},
		After:  next.Number - 1, AfterID: next.AfterId, Intents: []driver.Intent{intent},
	}
	verdicts, answer := r.Decide(ctx, r.deadline(), batch)
	if answer.Kind == driver.Mismatch {
		step.Step = wire.Replay_DIVERGED
		return step, nil
	} else if answer.Kind != driver.Done {
		return nil, r.errorOf(answer)
	}
	// Nothing is lost with a promise. Its second pass is judged by itself, and parked if it must be. Nor is anything with a release that the operator has found.
	mayFail := intent.Pass.Kind == wire.Pass_PROMISE || intent.Pass.Kind == wire.Pass_RELEASE && r.word.covers(next.Intent)
	switch v := verdicts[0]; {
	case v.Kind == wire.Verdict_ACCEPTED:
		step.Step = wire.Replay_REPLAYED
	case intent.Revoked && (!mayFail || step.Step != wire.Replay_KEPT || next.Intent.GetSurplus()):
	case mayFail && v.Readiness == wire.Readiness_NEEDED && !next.PromiseIsOpen: // the guard's new SQL may be waiting for a promise that a later entry ends
		step.Step = wire.Replay_REPLAYED
	case v.Kind == wire.Verdict_BUSY && v.Readiness != wire.Readiness_NEEDED, v.Kind == wire.Verdict_REVOKED && !intent.Revoked, v.Retryable:
		step.Step, step.Reason = wire.Replay_AGAIN, v.Reason
		r.rollBackEnded(ctx, r.service)
	case mayFail:
		step.Step = wire.Replay_REPLAYED
	case v.Kind == wire.Verdict_STALE && !intent.Pass.Prepares: // whose reason also says which writes are missing
		step.Reason = cmp.Or(nameOfStep(intent.Steps, v.Step), "something that it read") + " has changed"
	default:
		step.Reason = strings.TrimPrefix(v.Reason, "the request cannot be made: ")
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
		if step.Reservation == wire.Reservation_KEPT { // it only ends the guard's entries
			continue
		}
		if tools := db.config.Catalog; c.ConfigurationVersion < tools.Version && !tools.Honors(step.Route(), c.ConfigurationVersion) && !isStillARead(step, tools) {
			return nil, fmt.Errorf("%s has been dropped or changed in the configuration", step.Route())
		}
	}
	return db.bind(steps)
}

// isStillARead reports whether a step was a tool's read, and that tool still only reads. The log keeps no terms for such a tool.
// It needs none, since the replay stops unless the read gets the answer that it had.
func isStillARead(step *wire.Step, tools *catalog.Catalog) bool {
	name, isTool := strings.CutPrefix(step.Route(), wire.ToolRoute(""))
	tool := tools.Tools[name]
	return isTool && step.Result != nil && tool != nil && tool.Tier == catalog.Read
}

// nameOfStep names the record or the tool of a step, which is counted from 1, or returns "".
func nameOfStep(steps []driver.Step, number uint32) string {
	if number == 0 || int(number) > len(steps) {
		return ""
	}
	return steps[number-1].Name()
}
