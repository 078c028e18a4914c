package pgdriver

import (
	"context"
	"errors"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Before its turn a follower judges each slice of its intents without the shared rows, and writes the rows that it is sure of **early**. That is a bet.
// In its turn it judges all over again, on locked rows, and commits only if each early row passes through just what was written.
// So nothing here bears on a verdict, apart from mayBeEarly, mayBeInserted and checkBet. A wrong guess only loses the bet, and the batch is then sent alone.

// margin times as much as a fold adds to a shared row must fit in it, since the batches ahead add to it too.
const margin = 16

var errBetLost = errors.New("a shared row has changed a verdict whose writes were made early")

// bet is what a follower keeps of a row from one slice to the next.
type bet struct {
	sliced *version // as the slices so far leave it, or nil
	steady bool     // it is shared, and unlikely to refuse an add or a check
	late   bool     // an intent that uses it may yet get another verdict
	early  *version // as it has been written, or nil. It is written early only once
	// passedEarly says that an intent of the latest pass has left it so.
	passedEarly bool
}

// workEarly makes one round trip. That has the last slice's writes, which are pending, and reads the own rows of the next.
func (r *foldRun) workEarly(ctx context.Context) error {
	r.certain = false // the peeks may be surprised
	r.spareProbes()
	slice := r.intents[r.sliced:]
	var peeks peeks
	if len(slice) > 0 {
		peeks = r.peeks(isShared)
	}
	err := r.inEach(func(p *foldPart) error {
		if len(slice) == 0 {
			return p.send(ctx, nil)
		}
		return p.read(ctx, r.fold, isOwn, p.probe(peeks.probes)...)
	})
	if r.written, r.sliced = r.sliced, len(r.intents); err != nil {
		return err
	}
	r.sayIfBegun()
	peeks.learn()
	forecast := slices.DeleteFunc(r.doubts, func(d doubt) bool { return !d.row.shared })
	r.betOn(slice)
	r.doubts = forecast
	return nil
}

func isPass(in *foldedIntent) bool { return in.Pass.Kind != wire.Pass_ORDINARY }

// betOn judges a slice whose own rows have been read, and leaves its early writes pending. The shared rows stay as the forecast has them.
func (f *fold) betOn(slice []*foldedIntent) {
	eachOwnRow(slice, func(r *foldedRow) {
		if r.sliced == nil {
			r.startAt(r.start)
		} else {
			r.now = *r.sliced
		}
	})
	f.verdicts, f.doubts, f.logged, f.children = f.verdicts[:0], nil, nil, nil
	f.forgetPasses()
	f.bets = true
	for _, in := range slice {
		if !f.judgeIntent(in, f.applyToOwn) {
			break
		}
	}
	f.bets = false
	f.findLate(slice)
	written := map[*foldedRow]bool{}
	eachOwnRow(slice, func(r *foldedRow) {
		if r.sliced = new(r.now); r.early == nil && !r.late && r.mayBeEarly() && (r.start != nil || r.in.insertsEarly) {
			r.early, written[r] = r.sliced, true
		}
	})
	doubts := slices.DeleteFunc(f.doubts, func(d doubt) bool { return !written[d.row] })
	for _, p := range f.parts {
		p.pending = append(p.pending, p.write(doubts, nil, func(r *foldedRow) bool { return written[r] })...)
	}
}

func eachOwnRow(intents []*foldedIntent, visit func(*foldedRow)) {
	for _, in := range intents {
		for _, u := range in.distinct {
			if r := in.rows[u.firstStep]; !r.shared {
				visit(r)
			}
		}
	}
}

func (f *fold) applyToOwn(step *driver.Step, u *usage, r *foldedRow) error {
	if r.shared {
		return nil
	}
	return f.apply(step, u, r)
}

// findLate follows a slice's pass. An intent is unsure if a late row may change its verdict, and all its rows are then late too.
func (f *fold) findLate(slice []*foldedIntent) {
	for _, d := range f.doubts {
		d.row.late = d.row.late || d.guessed || d.row.flawed || d.row.counter
	}
	for i, in := range slice {
		unsure := i >= len(f.verdicts)
		for n, r := range in.rows {
			step, steady := &in.Steps[n], r.steady || !r.shared && !r.flawed
			unsure = unsure || (r.shared || r.late) && (step.Exact || step.Op.Refused || r.now.guessed || !steady)
		}
		for _, r := range in.rows {
			r.late = r.late || unsure
		}
	}
	for _, p := range f.parts {
		for _, t := range p.tables {
			t.insertsEarly = t.mayInsertEarly()
		}
	}
}

func (r *foldedRow) isAsWrittenEarly() bool {
	return r.early != nil && (r.now.given != nil && r.now.address() == r.early.address() || slices.Equal(r.now.given, r.early.given))
}

func isInTurn(r *foldedRow) bool { return !r.isAsWrittenEarly() }

// mayBeInserted reports whether a slice has found or taken a row to be absent. No later slice may use that, since no probe would find it as it was.
func (r *foldedRow) mayBeInserted() bool { return r != nil && r.state != 0 && r.start == nil }

// peeks are copies of shared rows that the fold only adds to or checks. They are read with no lock.
type peeks struct {
	of     map[*foldedRow]*foldedRow
	probes []doubt
}

// peeks follows the forecast. It takes those of some shared rows that the intents after the last slice use.
func (f *fold) peeks(takes func(*foldedRow) bool) peeks {
	type swing struct{ down, up int64 }
	swings := map[*foldedRow]swing{}
	for _, d := range f.doubts {
		if r := d.row; r.shared && r.bounded >= 0 {
			swings[r] = swing{min(swings[r].down, d.addedTo(r.bounded)), max(swings[r].up, d.addedTo(r.bounded))}
		}
	}
	all := peeks{of: map[*foldedRow]*foldedRow{}}
	for _, in := range f.intents[f.sliced:] {
		for _, r := range in.rows {
			if !r.shared || !takes(r) || all.of[r] != nil {
				continue
			}
			if r.steady = false; r.now.added == nil || r.bounded < 0 {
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
	}
	return all
}

// learn follows their round trip.
func (all peeks) learn() {
	for r, peek := range all.of {
		r.steady = peek.state == rowPresent && !peek.surprised
	}
}

// mayBeEarly reports whether nothing could tell that a row's write has come before those of the batches ahead.
// A logger or a sequence would show the order, and the guard of an update looks for promises without a lock.
func (r *foldedRow) mayBeEarly() bool {
	t := r.in
	return !r.shared && r.relied && r.now.given != nil && !t.InOrder && (r.start != nil || !t.Numbered) &&
		(r.start == nil || t.promising == nil && !t.part.driver.service.MakesPromises())
}

// mayInsertEarly reports whether the fold inserts no row that the table's new rows could refer to.
func (t *foldedTable) mayInsertEarly() bool {
	return !slices.ContainsFunc(t.part.tables, func(parent *foldedTable) bool {
		return slices.ContainsFunc(t.References, func(key *reference) bool { return key.Parent == parent.OID }) &&
			slices.ContainsFunc(parent.rows, func(r *foldedRow) bool { return r.start == nil })
	})
}

// checkBet follows each pass of the turn.
func (f *fold) checkBet() error {
	if slices.ContainsFunc(f.doubts, func(d doubt) bool { return !d.row.mayFollowEarly(d.version) }) {
		return errBetLost
	}
	for _, r := range f.rows {
		if r.early != nil && !r.isAsWrittenEarly() && !(r.passedEarly && r.mayFollowEarly(r.now)) {
			return errBetLost
		}
	}
	return nil
}

// mayFollowEarly reports whether a version can be evaluated or written although the row is no longer as it was. It must replace all that has been written.
func (r *foldedRow) mayFollowEarly(v version) bool {
	if r.early == nil {
		return true
	}
	for i, member := range r.early.given {
		if member != "" && v.givenTo(i) == "" && v.value != nil {
			return false
		}
	}
	return r.start != nil
}
