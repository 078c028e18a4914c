package run

import (
	"context"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
)

// A call of a tool with isolation = "snapshot" is a snapshot by itself. To its run it is a read with no resources,
// so it is in no footprint, and a repair keeps its answer.

// mayShowIn reports whether a reversible call must wait for such a call, or that could return the run's own later change.
func (c *Call) mayShowIn(earlier *Call) bool {
	return c.reversible != nil && earlier.apart != nil && overlap.Any(c.reversible.Resources, earlier.apart.Resources)
}

// readApart gets the answer of such a call.
func (t *Attempt) readApart(ctx context.Context, c *Call) error {
	read := &Call{Call: c.apart, index: c.index, digest: c.digest}
	kept := &wire.OpaqueRead{}
	result, err := t.readCommitted(ctx, read, kept)
	c.waits, c.metOutage = append(c.waits, read.waits...), read.metOutage
	if err == nil {
		err = t.abortOnTrace(ctx, c, result)
	}
	if err == nil {
		t.keepOpaqueRead(t.name(c), &opaqueRead{OpaqueRead: kept, result: result})
	}
	return err
}

func (t *Attempt) readCommitted(ctx context.Context, read *Call, kept *wire.OpaqueRead) (*wire.Result, error) {
	if tools := t.runner.View.Catalog(); tools.OnlyItsLaneChanges(read.Call) {
		if result, err := t.readAtAMoment(ctx, read); err != nil || read.moment.serves(read, tools) {
			return result, err
		}
	}
	return t.readUndisturbed(ctx, read, kept)
}

// readAtAMoment waits for a moment that answers a database's read. No lane will make that again, so no other answer will do. Otherwise:
//
//	a standby that lacks A's order is promoted     the log has no change to the table, and a report leaves the order out
func (t *Attempt) readAtAMoment(ctx context.Context, read *Call) (_ *wire.Result, err error) {
	for pause := firstLanePause; err == nil; pause, err = t.pauseForLanes(ctx, pause) {
		if read.moment, err = t.openMoment(ctx, read); err != nil {
			break
		}
		result, err := t.readAgain(ctx, read)
		if read.moment.Close(); err != nil || !read.moment.Missed() {
			return result, err
		}
	}
	return nil, err
}

// readUndisturbed makes a read until its resources have been left alone meanwhile (I10). From the second time on it claims
// them, but only until the service has answered. The attempt's deadline ends it. kept gets the position at which the read was confirmed.
func (t *Attempt) readUndisturbed(ctx context.Context, read *Call, kept *wire.OpaqueRead) (*wire.Result, error) {
	if err := t.undoConflicting(read); err != nil {
		return nil, err
	}
	readOnce := t.readAgain
	if read.Tool.Rechecked {
		readOnce = t.readAtAMoment
	}
	for claimMs := uint32(0); ; {
		quiet, err := t.log(ctx, &wire.Command{Body: &wire.Command_OpaqueRead{OpaqueRead: &wire.OpaqueRead{Resources: read.Resources, ClaimMs: claimMs}}})
		if err != nil {
			return nil, err
		}
		began := t.runner.Clock.Now()
		result, err := readOnce(ctx, read)
		if err != nil {
			return nil, err
		}
		query := t.quietQuery(&wire.OpaqueRead{Resources: read.Resources, Since: quiet.Position})
		query.GetQuiet().EndsClaims, query.GetQuiet().Covers = true, true
		confirmed, err := t.log(ctx, &wire.Command{Body: &wire.Command_Query{Query: query}})
		if err != nil || confirmed.Position != 0 {
			kept.Since = confirmed.GetPosition()
			return result, err
		}
		claimMs = uint32(max(1, 2*t.runner.Clock.Now().Sub(began).Milliseconds()))
	}
}
