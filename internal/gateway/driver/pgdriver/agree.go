package pgdriver

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Each database applies its steps of a joint batch by itself. Where one turns an intent down that another has accepted, the other
// applies the batch again without it. That may change its later verdicts, so this goes on until they agree on every intent:
//
//	the first takes A's debit, and finds too little left for B's     the second refuses A, and accepts B
//	without A, the first takes B's debit                             the second, which has left B out meanwhile, applies it again
//
// In the end each verdict has been reached after exactly the accepted intents before it.

const (
	// patientPasses is how often a whole batch is applied. It then ends with the first intent on which they disagree.
	patientPasses = 3
	// fewestTried bounds how small a lane's batches get, after one of which much was applied in vain.
	fewestTried = 8
)

func (j *joint) agree(ctx context.Context) error {
	lane := j.parts[0].session
	j.size = min(j.size, cmp.Or(lane.agreeable, j.size), holdable(j.batch.Intents[:j.size]))
	if err := j.fit(ctx); err != nil {
		return err
	}
	defer j.adaptSize(lane, j.size)
	return j.applyUntilAgreed(ctx)
}

// adaptSize keeps a lane from applying far more intents than its databases come to agree on. Under a backlog
// every pass would otherwise take the longer, and decide no more, so that the backlog would feed itself.
func (j *joint) adaptSize(lane *laneSession, tried int) {
	if j.size < tried {
		lane.agreeable = max(fewestTried, j.size)
	} else if tried == lane.agreeable {
		lane.agreeable += tried / 4
	}
}

func (j *joint) applyUntilAgreed(ctx context.Context) error {
	for pass := 1; ; pass++ {
		if pass > patientPasses {
			j.size = min(j.size, j.firstDisagreement()+1)
		}
		if !slices.ContainsFunc(j.parts, (*part).disagrees) {
			j.size = j.wellFounded()
		}
		chosen := map[*part][]int{}
		behind := slices.DeleteFunc(slices.Clone(j.parts), func(p *part) bool { return !p.disagrees() })
		if len(behind) == 0 {
			break
		}
		for _, p := range behind {
			chosen[p] = p.choose()
		}
		inEach(behind, func(p *part) error {
			return p.within(ctx, 2, func(ctx context.Context) error { return p.apply(ctx, chosen[p]) })
		})
		if err := j.failure(ctx); err != nil {
			return err
		}
		for _, p := range behind {
			j.cut(chosen[p], len(p.t.verdicts))
		}
	}
	inEach(j.parts, func(p *part) error { return p.within(ctx, 2, p.confirm) })
	return j.failure(ctx)
}

// fit cuts the batch to what every part's transaction can take.
func (j *joint) fit(ctx context.Context) error {
	for _, p := range j.parts {
		if p.singly {
			j.size = 1
		}
		p.err = p.within(ctx, 1, func(ctx context.Context) error {
			chosen := p.choose()
			attempts, err := p.t.admit(ctx, p.intentsAt(chosen))
			if err == nil {
				j.cut(chosen, min(len(attempts), p.confirmable(chosen)))
			}
			return err
		})
	}
	return j.failure(ctx)
}

// cut ends the batch before the first of a part's chosen intents that it has not taken.
func (j *joint) cut(chosen []int, taken int) {
	if taken < len(chosen) {
		j.size = min(j.size, chosen[taken])
	}
}

// turnedDown reports whether an intent cannot be accepted, as the parts stand.
func (j *joint) turnedDown(i int) bool {
	return i >= j.size || j.foregone[i] != nil || slices.ContainsFunc(j.parts, func(p *part) bool { return p.turnsDown(i) })
}

func (p *part) turnsDown(i int) bool { return p.verdicts[i] != nil && !p.accepted(i) }

// disagrees reports whether the part has applied an intent that cannot be accepted, or has left out one that can.
func (p *part) disagrees() bool { return !p.applied || p.firstDisagreement() < len(p.intents) }

func (p *part) firstDisagreement() int {
	for i, intent := range p.intents {
		if intent.Rehearsed && p.accepted(i) { // which has left nothing to undo
			continue
		}
		if len(intent.Steps) > 0 && p.accepted(i) == p.joint.turnedDown(i) {
			return i
		}
	}
	return len(p.intents)
}

func (j *joint) firstDisagreement() int {
	first := j.size
	for _, p := range j.parts {
		first = min(first, p.firstDisagreement())
	}
	return first
}

// choose returns the intents that the part must apply next. It judges again those that it has turned down itself.
func (p *part) choose() (chosen []int) {
	for i, intent := range p.intents[:p.joint.size] {
		if len(intent.Steps) > 0 && (!p.joint.turnedDown(i) || p.turnsDown(i)) {
			chosen = append(chosen, i)
		}
	}
	return chosen
}

func (p *part) intentsAt(chosen []int) (intents []driver.Intent) {
	for _, i := range chosen {
		intents = append(intents, p.intents[i])
	}
	return intents
}

// apply undoes the part's last pass, and decides as many of the chosen intents as it can.
func (p *part) apply(ctx context.Context, chosen []int) error {
	t, again := p.t, p.applied
	if again {
		t.pending = slices.Concat(t.pending, []query{{sql: "ROLLBACK TO pass"}}, t.reset(false))
	} else {
		t.pending = append(t.pending, query{sql: "SAVEPOINT pass"})
	}
	p.applied, t.verdicts, t.reported, t.began = true, nil, 0, time.Now()
	clear(p.verdicts)
	if len(chosen) == 0 {
		t.pending = append(t.pending, query{sql: "SAVEPOINT intent"})
		return nil
	}
	attempts, err := t.admit(ctx, p.intentsAt(chosen))
	if err == nil && (!again || t.undefined != "" || t.unwatched) {
		attempts, err = t.guardSession(ctx, attempts, p.joint.mayAge && p.session.replaced < maxReplaced)
	}
	if err == nil {
		err = t.decide(ctx, attempts)
	}
	switch {
	case errors.Is(err, errSettingDefined) && again: // by its own last pass, so a new session would fare no better
		return failedBatch{}
	case errors.Is(err, errCancelUnseen) && !p.session.conn.IsClosed():
		if len(attempts) == 1 {
			p.driver.noteBlocked(attempts[0].Steps, -1)
		}
		return failedBatch{p.driver.verdictFor(wire.Verdict_BUSY, -1, lockError{})}
	case err != nil:
		return err
	}
	var accepted []int
	for n, v := range t.verdicts {
		i := chosen[n]
		p.attempts[i], p.verdicts[i], p.judgedAfter[i] = attempts[n], v, accepted
		if p.accepted(i) {
			accepted = append(accepted, i)
		} else if v.Step > 0 {
			v.Step = uint32(p.places[i][v.Step-1] + 1)
		}
	}
	return nil
}

// wellFounded returns how many of the agreed verdicts can stand. A refusal is final, so none of the
// intent's earlier steps may be stale. A part that has left the intent out may not have checked that in its present state:
//
//	the first accepts A's credit, and then B's debit     the second refuses A, and B for a reason of its own
//	the first leaves both out                            B is refused for good, though its repair would have been told "too little"
func (j *joint) wellFounded() int {
	for i := 1; i < j.size; i++ {
		v := j.firstFailure(i)
		unchecked := func(p *part) bool { return p.verdicts[i] == nil && p.mayBeStale(i, precedence(v)) }
		if v.GetKind() == wire.Verdict_REFUSED && slices.ContainsFunc(j.parts, unchecked) {
			return i
		}
	}
	return j.size
}

// mayBeStale reports whether one of an intent's steps before a given one gave its run an answer, and the part has not checked
// that after the same intents as it now accepts. Only those count that use the step's row, unless the user's code may connect the two.
func (p *part) mayBeStale(i int, before uint32) bool {
	own := p.attempts[i]
	for n, step := range p.intents[i].Steps {
		answered := step.Exact || step.Result != nil || step.Op != nil && (step.Op.Min != nil || step.Op.Max != nil || step.Op.Refused)
		if !answered || uint32(p.places[i][n]) >= before {
			continue
		}
		if own == nil {
			return true
		}
		sameRow := func(other driver.Step) bool { return other.Records == step.Records && other.Key == step.Key }
		for place, earlier := range p.attempts[:i] {
			_, was := slices.BinarySearch(p.judgedAfter[i], place)
			if was != p.accepted(place) && (earlier.userSteps+own.userSteps > 0 || slices.ContainsFunc(earlier.Steps, sameRow)) {
				return true
			}
		}
	}
	return false
}

func isUnlockedRead(step driver.Step) bool { return step.ReadsCommitted() }

// confirmable returns how many of the chosen intents can share a transaction, for the reason of stepper.readCommitted.
func (p *part) confirmable(chosen []int) int {
	wrote := false
	for n, i := range chosen {
		intent := p.intents[i]
		if wrote && len(intent.Participants) > 0 && slices.ContainsFunc(intent.Steps, isUnlockedRead) {
			return n
		}
		wrote = wrote || slices.ContainsFunc(intent.Steps, writes)
	}
	return len(chosen)
}

// confirm repeats what the accepted joint intents have read without a lock, now that every database holds their locks. Otherwise:
//
//	the catalogue repeats a SQL read of a price     another program changes that price, and then the quote in the shop's database
//	the shop's database locks the quote             the intent overwrites it with the old price
func (p *part) confirm(ctx context.Context) error {
	var absent []query
	var reads []*driver.Step
	for i, a := range p.attempts {
		if !p.accepted(i) || len(a.Participants) == 0 {
			continue
		}
		unlocked := slices.Clone(a.foundAbsent)
		for _, n := range absences(a.Steps) {
			unlocked = append(unlocked, a.uses[n])
		}
		for _, u := range unlocked {
			absent = append(absent, u.build().query("SELECT sluice_unexpected() FROM "+u.Qualified+" t WHERE "+u.hasKey))
		}
		for n, step := range a.Steps {
			if isUnlockedRead(step) {
				reads = append(reads, &a.Steps[n])
			}
		}
	}
	switch err := p.readAgain(ctx, absent, reads); {
	case err != nil && ctx.Err() == nil:
		return failedBatch{&wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "what it read in service " + p.driver.service.Name + " could not be confirmed"}}
	case err != nil:
		return err
	case !p.driver.primary.has(p.session.conn):
		return errOldServer
	case p.session.notifiers.mayHaveMerged():
		return errRedo
	}
	return nil
}

// readAgain uses another session, which sees none of the batch's own writes.
func (p *part) readAgain(ctx context.Context, absent []query, reads []*driver.Step) error {
	if len(absent) > 0 {
		if err := p.driver.borrow(ctx, func(conn *pgconn.PgConn) error { return exchangeAndReset(ctx, conn, absent...) }); err != nil {
			return err
		}
	}
	if len(reads) == 0 {
		return nil
	}
	return p.driver.readApart(ctx, p.driver.longLimit(), func(other *transaction) error {
		for _, step := range reads {
			if err := other.repeatRead(ctx, step); err != nil {
				return err
			}
		}
		return nil
	})
}

// verdicts merges those of the parts, which agree.
func (j *joint) verdicts() []*wire.Verdict {
	verdicts := make([]*wire.Verdict, j.size)
	for i := range verdicts {
		v := cmp.Or(j.foregone[i], j.firstFailure(i), &wire.Verdict{Kind: wire.Verdict_ACCEPTED})
		if v.Kind == wire.Verdict_ACCEPTED && isJointRehearsal(j.batch.Intents[i]) {
			v = &wire.Verdict{Kind: wire.Verdict_STALE, Step: uint32(len(j.batch.Intents[i].Steps))}
		}
		for _, p := range j.parts {
			if p.accepted(i) && v.Kind == wire.Verdict_ACCEPTED {
				v.Rows = append(v.Rows, p.verdicts[i].Rows...)
				v.Overwritten = append(v.Overwritten, p.verdicts[i].Overwritten...)
			}
		}
		v.Number, verdicts[i] = j.batch.Intents[i].Number, v
	}
	return verdicts
}

// firstFailure returns nil if no part turns an intent down.
func (j *joint) firstFailure(i int) (first *wire.Verdict) {
	for _, p := range j.parts {
		if p.turnsDown(i) && (first == nil || precedence(p.verdicts[i]) < precedence(first)) {
			first = p.verdicts[i]
		}
	}
	return first
}

// precedence is least for the verdict that one database with all the steps would have given: that of the
// first step to fail, with deferred constraints last. One that says nothing of the earlier steps comes before all.
func precedence(v *wire.Verdict) uint32 {
	if v.Kind == wire.Verdict_ACCEPTED || v.Kind == wire.Verdict_BUSY || v.Retryable {
		return 0
	}
	return cmp.Or(v.Step, afterEveryStep)
}

const afterEveryStep = math.MaxUint32
