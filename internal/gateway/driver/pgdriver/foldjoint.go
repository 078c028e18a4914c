package pgdriver

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// A fold over several databases follows joint.go's protocol, in four round trips:
//
//  1. Every database locks and reads. One judge sees all their rows, so a refusal costs its neighbours no second pass.
//  2. Every database writes, and the participants prepare.
//  3. The coordinator commits.
//  4. The participants commit.

// inEach runs a phase in all parts at once, and returns the first error.
func (r *foldRun) inEach(phase func(*foldPart) error) (err error) {
	inEach(r.joint.parts, func(p *part) error { return phase(r.parts[slices.Index(r.joint.parts, p)]) })
	for _, p := range r.parts {
		err = cmp.Or(err, p.err)
	}
	return err
}

// connect gives the fold its parts.
func (r *foldRun) connect(ctx context.Context) error {
	subordinates := r.joint.parts[1:]
	for _, p := range subordinates {
		if err := p.createDecision(ctx); err != nil {
			return err
		}
	}
	inEach(subordinates, func(p *part) error { return p.within(ctx, 1, p.connect) })
	for _, p := range r.joint.parts {
		if p.err != nil {
			return p.err
		}
		r.parts = append(r.parts, newFoldPart(p))
	}
	return nil
}

func (r *foldRun) decideAcross(ctx context.Context) error {
	j, coordinator := r.joint, r.parts[0]
	if err := r.beginAcross(ctx); err != nil {
		return err
	}
	if err := r.settle(ctx); err != nil {
		return err
	}
	j.size = len(r.verdicts)
	for _, p := range r.parts {
		copy(p.verdicts, r.verdicts)
	}
	decision := append(j.decisions(), r.record()...)
	err := r.inEach(func(p *foldPart) error {
		if p == coordinator {
			return p.send(ctx, append(p.write(r.doubts, r.logged), decision...))
		}
		err := p.send(ctx, append(p.write(r.doubts, r.logged), p.ending()...))
		p.prepared = p.hasWritten() && (err == nil || errors.Is(err, errUnreplicated))
		return err
	})
	if err != nil {
		return err
	}
	err = coordinator.send(ctx, []query{{sql: "COMMIT"}})
	j.commitSubordinates(ctx, r.verdicts, err)
	return err
}

// beginAcross fails unless every vote is of the coordinator's last decision. joint.checkSubordinates then finds out why.
func (r *foldRun) beginAcross(ctx context.Context) error {
	follow := r.follow()
	for _, p := range r.parts[1:] {
		follow = append(follow, readRow(p.decisionName(), &p.decision))
	}
	err := r.inEach(func(p *foldPart) error {
		if p == r.parts[0] {
			return p.begin(ctx, r.fold, follow)
		}
		vote := query{sql: lockLaneSQL, params: texts(p.voteName()), onRow: func(_ []pgconn.FieldDescription, c [][]byte) { p.at = scanProgress(c) }}
		return p.begin(ctx, r.fold, append([]query{vote}, r.lookAround(p)...))
	})
	disagrees := func(p *foldPart) bool {
		return p.at == nil || p.decision == nil || p.at.grant > r.batch.Grant || p.at.intentID != p.decision.intentID
	}
	if err == nil && slices.ContainsFunc(r.parts[1:], disagrees) {
		return errUnfoldable
	}
	return err
}

// endSubordinates keeps the sessions that are still sound. The lane does not wait twice for a participant that is silent.
func (r *foldRun) endSubordinates(ctx context.Context) {
	for _, p := range r.joint.parts[1:] {
		if p.timedOut {
			p.driver.noteAbsence(p.driver.reason(context.DeadlineExceeded))
		} else if p.session != nil && !p.session.conn.IsClosed() {
			p.err = nil
		}
		if p.session != nil && p.session.conn.IsClosed() {
			p.session = nil
		}
	}
	r.joint.endSubordinates(ctx)
}
