package run

import (
	"context"
	"errors"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// No name says which records a SQL tool uses, or which columns. So where a write in a database may rest on a snapshot's
// read, the commit makes that read again. The write fails only if the read now finds something else (I52).

// readState is what the last review has made of a snapshot's read on which a write may rest.
type readState int

const (
	// beforeInserts was not made again, since those writes are of records that it has not seen, and that do not exist. The lane checks that instead.
	beforeInserts readState = iota
	// unchanged has found the same, and is among the lane's steps.
	unchanged
	// spared has found something else, in a record that only a cascade could have reached. A rehearsal shows that none does.
	spared
	// outdated has found something else, or cannot be made again.
	outdated
)

// reviewSnapshots makes those reads.
func (t *Attempt) reviewSnapshots(ctx context.Context) error {
	if t.ending.decline != nil {
		t.restedOn = slices.DeleteFunc(t.restedOn, func(read *snapshotRead) bool { return read.state == unchanged })
		return nil
	}
	t.restedOn = nil
	if !t.followsASnapshot(len(t.calls)) {
		return nil
	}
	t.cells = map[string][]driver.Cells{}
	for _, c := range t.calls {
		if c.counts() && c.writesRows() {
			t.askCells(ctx, c)
		}
	}
	writes := slices.DeleteFunc(slices.Clone(t.calls), func(c *Call) bool { return !c.counts() || !t.mayOverwriteRows(c) })
	if len(writes) == 0 {
		return nil
	}
	for _, read := range t.snapshotReads() {
		var resting []*Call
		for _, c := range writes {
			t.askCellsFor(ctx, c, read.Call)
			if t.mayRestOn(c, read) {
				resting = append(resting, c)
			}
		}
		if len(resting) == 0 {
			continue
		}
		var err error
		if read.state, err = t.stateOf(ctx, read, resting); err != nil {
			return err
		}
		t.restedOn = append(t.restedOn, read)
	}
	return nil
}

func (t *Attempt) stateOf(ctx context.Context, read *snapshotRead, writes []*Call) (readState, error) {
	onlyInserts := true
	for _, c := range writes {
		if c.Op != nil && t.bases[c.Resources[0]] == nil {
			if err := t.loadDecided(ctx, c); err != nil {
				return outdated, err
			}
		}
		onlyInserts = onlyInserts && t.restsOnlyIfItExists(read, c) && len(t.baseValue(c)) == 0
	}
	if onlyInserts {
		return beforeInserts, nil
	}
	if !read.bound || !t.mayValidate(read, writes) {
		return outdated, nil
	}
	err := t.fetchAgain(ctx, read.Call)
	if _, fromService := errors.AsType[readFailure](err); fromService {
		return outdated, nil
	}
	switch found, known := t.foundBy(read.Call); {
	case known && found == read.seen.found:
		return unchanged, nil
	case err != nil:
		return outdated, err
	case read.Op != nil && !slices.ContainsFunc(writes, func(c *Call) bool { return !t.cascadeSpares(ctx, c, read) }):
		return spared, nil
	}
	return outdated, nil
}

// cascadeSpares asks the database whether a read's record outlasts a delete, since no text says to which parent that belongs.
func (t *Attempt) cascadeSpares(ctx context.Context, c *Call, read *snapshotRead) bool {
	if !c.Tool.InLane() || slices.ContainsFunc(t.restingRows(c, read), func(r rows) bool { return r.Cause != driver.Swept || !r.Gone }) {
		return false
	}
	steps := t.rehearsalOf(&Call{Call: read.Call.Call, index: c.index + 1})
	var value []byte
	t.unlocked(func() { value, _, _ = t.runner.Relay.Rehearse(ctx, c.Tool.Service, steps) })
	return len(value) > 0
}

// mayValidate is false if a reversible statement may have hidden a change already, or the run cannot have the read's database decide.
// An insert or an add is taken to hide nothing through code whose text does not show its tables.
func (t *Attempt) mayValidate(read *snapshotRead, writes []*Call) bool {
	overwrites := func(c *Call) bool {
		return t.writing(c) != harmless || slices.ContainsFunc(t.restingRows(c, read), func(r rows) bool { return r.Table != "" })
	}
	hides := func(c *Call) bool {
		return c.reversible != nil && overwrites(c) && (read.Op == nil || c.isGivenKeyOf(read.Call))
	}
	inLane := func(c *Call) bool { return c.counts() && c.Tool.Decider() == read.Tool.Decider() }
	decides := func(c *Call) bool { return c.counts() && c.Tool.Decider() != "" }
	return !slices.ContainsFunc(writes, hides) && (slices.ContainsFunc(t.calls, inLane) || !slices.ContainsFunc(t.calls, decides))
}

// fetchAgain claims nothing and waits for nobody, since the lane will check what it finds.
func (t *Attempt) fetchAgain(ctx context.Context, read *Call) error {
	switch _, known := t.foundBy(read); {
	case known && (read.Op == nil || t.bases[read.Resources[0]].confirmed): // the log's hint may lack another program's write
		return nil
	case read.Op != nil:
		return t.loadDecided(ctx, read)
	case read.Search != nil:
		return t.list(ctx, read)
	}
	result, err := t.readAgain(ctx, read)
	if err == nil {
		t.keepOpaqueRead(t.name(read), &opaqueRead{OpaqueRead: &wire.OpaqueRead{}, result: result, run: t.run})
	}
	return err
}

// unchangedReads returns the snapshots' reads that the lane must validate.
func (t *Attempt) unchangedReads() (reads []*Call) {
	for _, read := range t.restedOn {
		if read.state == unchanged {
			reads = append(reads, read.Call)
		}
	}
	return reads
}

// addUnchangedRecords adds their records to a seal that has the accesses of the run's own calls.
func (t *Attempt) addUnchangedRecords(seal *wire.Seal) {
	for _, read := range t.unchangedReads() {
		if read.Op != nil {
			t.addAccess(seal, read)
			readExactly(seal, read.Resources[0])
		}
	}
}
