package pgdriver

import (
	"context"
	"errors"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
	"sluice/internal/transport/wire"
)

// A follower whose turn is far off judges its intents without the shared rows, and writes the rows that it is sure of **early**. That is a bet.
// In its turn it judges all over again, on locked rows, and commits only if each early row comes out just as it was written.
// So nothing here bears on a verdict, apart from mayBeEarly and checkBet. A wrong guess only loses the bet, and the batch is then sent alone.

// margin times as much as a fold adds to a shared row must fit in it, since the batches ahead add to it too.
const margin = 16

var errBetLost = errors.New("a shared row has changed a verdict whose writes were made early")

// workEarly sends the reads of the own rows, which are pending.
func (r *foldRun) workEarly(ctx context.Context) error {
	forecast, peeks := r.doubts, r.peeks()
	r.certain = false // the peeks may be surprised
	if err := r.inEach(func(p *foldPart) error { return p.send(ctx, p.probe(peeks.probes)) }); err != nil {
		return err
	}
	r.place.Reach(line.Begun, len(r.intents))
	isPass := func(in *foldedIntent) bool { return in.Pass.Kind != wire.Pass_ORDINARY }
	if r.place.Await(ctx, line.Committing, 0) >= line.Committing || slices.ContainsFunc(r.intents, isPass) {
		return nil
	}
	r.judgeBy(func(step *driver.Step, u *usage, row *foldedRow) error {
		if row.shared {
			return nil
		}
		return r.apply(step, u, row)
	})
	r.placeBet(peeks)
	doubts := slices.DeleteFunc(r.doubts, func(d doubt) bool { return d.row.early == nil })
	r.doubts = forecast
	return r.inEach(func(p *foldPart) error { return p.send(ctx, p.write(doubts, nil, isEarly)) })
}

func isEarly(r *foldedRow) bool  { return r.early != nil }
func isInTurn(r *foldedRow) bool { return r.early == nil }

// peeks are copies of the shared rows that the fold only adds to or checks. They are read with no lock.
type peeks struct {
	of     map[*foldedRow]*foldedRow
	probes []doubt
}

// peeks follows the forecast.
func (f *fold) peeks() peeks {
	type swing struct{ down, up int64 }
	swings := map[*foldedRow]swing{}
	for _, d := range f.doubts {
		if r := d.row; r.shared && r.bounded >= 0 {
			swings[r] = swing{min(swings[r].down, d.addedTo(r.bounded)), max(swings[r].up, d.addedTo(r.bounded))}
		}
	}
	all := peeks{of: map[*foldedRow]*foldedRow{}}
	for _, r := range f.rows {
		if !r.shared || !r.listed || r.now.added == nil || r.bounded < 0 {
			continue
		}
		s, peek := swings[r], &foldedRow{row: r.row, in: r.in, peek: true, assumption: r.assumption}
		all.of[r], peek.low, peek.high = peek, r.low-(margin-1)*s.down, r.high-(margin-1)*s.up
		for _, delta := range slices.Compact(slices.DeleteFunc([]int64{s.down, s.up}, func(n int64) bool { return n == 0 && s != swing{} })) {
			v := version{given: make(value, len(r.columns)), added: make([]int64, len(r.columns))}
			v.added[r.bounded] = margin * delta
			all.probes = append(all.probes, doubt{row: peek, version: v})
		}
	}
	return all
}

// isSteady reports whether a row is unlikely to refuse an add or a check.
func (all peeks) isSteady(r *foldedRow) bool {
	peek := all.of[r]
	return !r.shared && !r.flawed || peek != nil && peek.state == rowPresent && !peek.surprised
}

// placeBet marks the early rows. An intent is unsure if a late row may change its verdict, and all its rows are then late too.
func (f *fold) placeBet(all peeks) {
	late := map[*foldedRow]bool{}
	for _, d := range f.doubts {
		late[d.row] = late[d.row] || d.guessed || d.row.flawed || d.row.counter
	}
	for i, in := range f.intents {
		unsure := i >= len(f.verdicts)
		for n, r := range in.rows {
			step := &in.Steps[n]
			unsure = unsure || (r.shared || late[r]) && (step.Exact || step.Op.Refused || r.now.guessed || !all.isSteady(r))
		}
		for _, r := range in.rows {
			late[r] = late[r] || unsure
		}
	}
	for _, p := range f.parts {
		for _, t := range p.tables {
			inserts := t.mayInsertEarly()
			for _, r := range t.rows {
				if !late[r] && r.mayBeEarly() && (r.start != nil || inserts) {
					r.early = new(r.now)
				}
			}
		}
	}
}

// mayBeEarly reports whether nothing could tell that a row's write has come before those of the batches ahead.
// A logger or a sequence would show the order, and a guard looks for promises without a lock.
func (r *foldedRow) mayBeEarly() bool {
	t := r.in
	return !r.shared && r.relied && r.now.given != nil && !t.InOrder && (r.start != nil || !t.Numbered) &&
		t.promising == nil && !t.part.driver.service.MakesPromises()
}

// mayInsertEarly reports whether the fold inserts no row that the table's new rows could refer to.
func (t *foldedTable) mayInsertEarly() bool {
	return !slices.ContainsFunc(t.part.tables, func(parent *foldedTable) bool {
		return slices.ContainsFunc(t.References, func(key *reference) bool { return key.Parent == parent.OID }) &&
			slices.ContainsFunc(parent.rows, func(r *foldedRow) bool { return r.start == nil })
	})
}

// checkBet follows each pass of the turn. A version of an early row can no longer be evaluated, since the row is not as it was.
func (f *fold) checkBet() error {
	if slices.ContainsFunc(f.doubts, func(d doubt) bool { return isEarly(d.row) }) {
		return errBetLost
	}
	for _, r := range f.rows {
		if isEarly(r) && !slices.Equal(r.now.given, r.early.given) {
			return errBetLost
		}
	}
	return nil
}
