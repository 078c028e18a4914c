package run

import (
	"context"
	"errors"
	"slices"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// Where a write in a database overwrites a table that a snapshot has read (spared.go), the commit makes that read again.
// The write fails only if the read now finds something else (I52).

// readState is what the last review has made of a snapshot's read.
type readState int

const (
	// spared is not made again, since no write is known to overwrite its tables. The lane checks that instead.
	spared readState = iota
	// unchanged has found the same, and is among the lane's steps.
	unchanged
	// outdated has found something else, or cannot be made again.
	outdated
)

// reviewSnapshots makes those reads.
func (t *Attempt) reviewSnapshots(ctx context.Context) error {
	if t.ending.decline != nil {
		t.seen = slices.DeleteFunc(t.seen, func(read *snapshotRead) bool { return read.state != outdated })
		return nil
	}
	t.seen = nil
	if !t.followsASnapshot(len(t.calls)) {
		return nil
	}
	for _, read := range t.snapshotReads() {
		writes := slices.DeleteFunc(withHolds(t.calls...), func(c *Call) bool { return !c.counts() || !t.knowsOnlyFrom(c, read) })
		if len(writes) == 0 {
			continue
		}
		err := t.askTablesOf(ctx, read, writes)
		if err == nil {
			read.state, err = t.stateOf(ctx, read, slices.DeleteFunc(writes, func(c *Call) bool { return !t.restsOn(c, read) }))
		}
		if err != nil {
			return err
		}
		t.seen = append(t.seen, read)
	}
	return nil
}

// stateOf takes the writes that rest on a read.
func (t *Attempt) stateOf(ctx context.Context, read *snapshotRead, writes []*Call) (readState, error) {
	switch {
	case len(writes) == 0:
		return spared, nil
	case !read.bound || !t.mayValidate(read, writes):
		return outdated, nil
	}
	err := t.fetchAgain(ctx, read.Call)
	if _, fromService := errors.AsType[readFailure](err); fromService {
		return outdated, nil
	}
	if found, known := t.foundBy(read.Call); known && found == read.seen.found {
		return unchanged, nil
	}
	return outdated, err
}

// mayValidate is false if a reversible statement may have hidden a change already, or the run cannot have the read's database decide.
func (t *Attempt) mayValidate(read *snapshotRead, writes []*Call) bool {
	hides := func(c *Call) bool { return c.Tool.Tier == catalog.Reversible }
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
	for _, read := range t.seen {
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
