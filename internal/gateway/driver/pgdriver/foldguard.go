package pgdriver

import (
	"context"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// The coordinator frees its rows when it commits, and a participant only a round trip later. So a follower does not wait to read
// the participant's shared rows, if it only adds to them. It judges as a forecast does, and sends its writes behind a **guard**:
//
//	batch ahead     COMMIT          | COMMIT PREPARED
//	follower        lane's row, read | lock the vote and those rows, test them, write, PREPARE
//
// The server tests all that the verdicts have assumed, on locked rows. If that fails nothing is prepared, and the follower gives way.

const (
	// sameVoteSQL locks a vote, and fails unless that is of a decision and has no later grant.
	sameVoteSQL = `SELECT CASE WHEN intent_id = $2 AND last_grant <= $3 THEN 0 ELSE sluice_unexpected()::int END
		FROM (SELECT) one LEFT JOIN (` + lockLaneSQL + `) vote ON true`
)

// partToGuard returns nil if a read would cost no more. A second participant could free its rows before this one had locked its own.
func (r *foldRun) partToGuard(ctx context.Context) *foldPart {
	if len(r.parts) != 2 || r.isCareful() || slices.ContainsFunc(r.intents, isPass) || r.place.Await(ctx, line.Committed, 0) >= line.Committed {
		return nil
	}
	// A row that is only checked may need a lock holder, which must come after the part's own lock.
	if r.parts[1].hasSharedRow(func(row *foldedRow) bool { return row.now.added == nil || !row.writes || row.in.promising != nil }) {
		return nil
	}
	return r.parts[1]
}

func (p *foldPart) hasSharedRow(such func(*foldedRow) bool) bool {
	return slices.ContainsFunc(p.tables, func(t *foldedTable) bool {
		return slices.ContainsFunc(t.rows, func(r *foldedRow) bool { return r.shared && such(r) })
	})
}

// dropGuard reads the rows after all.
func (r *foldRun) dropGuard(ctx context.Context) error {
	p := r.guarded
	r.guarded = nil
	p.awaitHandOver()
	p.lockVote()
	if err := p.read(ctx, r.fold, isShared); err != nil {
		return err
	}
	return r.checkVotes()
}

// judgeInTurn is judge for a fold that may have a guard. It drops that if the server could not test some step.
func (r *foldRun) judgeInTurn(ctx context.Context) error {
	if r.guarded != nil {
		r.certain = true
		if r.judgeBy(r.applyOrAssume, false); r.certain {
			isAssumed := func(d doubt) bool { return d.row.state == 0 }
			r.assumed = slices.DeleteFunc(slices.Clone(r.doubts), func(d doubt) bool { return !isAssumed(d) })
			r.doubts = slices.DeleteFunc(r.doubts, isAssumed)
			r.guarded.at = r.guarded.decision
			return nil
		}
		r.doubts = nil
		if err := r.dropGuard(ctx); err != nil {
			return err
		}
	}
	r.judge()
	return nil
}

func (f *fold) applyOrAssume(step *driver.Step, u *usage, r *foldedRow) error {
	switch {
	case r.state != 0:
		return f.apply(step, u, r)
	case step.Exact || step.Op.Kind != wire.Op_ADD && step.Op.Kind != wire.Op_CHECK:
		f.certain = false
		return errUnfoldable
	}
	return f.foresee(step, u, r)
}

// sendGuarded is send for the guarded part's last writes.
func (r *foldRun) sendGuarded(ctx context.Context, writes []query) error {
	p := r.guarded
	p.awaitHandOver()
	p.pending = append(p.pending, query{sql: sameVoteSQL, params: texts(p.voteName(), number(p.decision.intentID), number(r.batch.Grant))})
	p.pending = append(p.pending, query{sql: forgetSurprisesSQL})
	probed := &fold{doubts: findCounters(slices.Clone(r.assumed))}
	counters, _ := p.checkCounters(r.assumed)
	return p.read(ctx, probed, isShared, slices.Concat([]query{{sql: unsurprisedSQL, guards: errSurprised}}, counters, writes)...)
}

// describeGuarded follows the guard, whose probes have read its rows. It gives the verdicts their rows while the fold commits, until wait returns.
func (r *foldRun) describeGuarded() (wait func() error) {
	if r.guarded == nil {
		return func() error { return nil }
	}
	committed, described := r.verdicts, make(chan error, 1)
	go func() { described <- r.describeCommitted() }()
	return func() error {
		err := <-described
		for i := 0; err == nil && i < len(committed); i++ {
			r.verdicts[i].Awaited = committed[i].Awaited
		}
		return err
	}
}
