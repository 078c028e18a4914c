package run

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// A submitted workflow must not charge and refund on each pass of an outage. So the log is told of the read that stalls or fails, and
// its next attempts make that read before their first reversible call: see txn/submissions/obstacle.go.

// maxFailedReadBytes bounds the arguments that the replicas keep in memory for that.
const maxFailedReadBytes = 16 << 10

// readInOutage returns the read of a submitted workflow's run that has met an outage, or is stalled, or else nil.
func (t *Attempt) readInOutage() *wire.Payload {
	if t.submitted() == nil {
		return nil
	}
	for _, c := range slices.Backward(t.calls) { // the run may have caught an earlier one
		if c == nil || c.invalid != nil || len(c.asked.arguments) > maxFailedReadBytes {
			continue
		}
		if c.metOutage || t.stalls > 0 && c.done != nil && c.Tool.Tier == catalog.Read {
			return &wire.Payload{Tool: c.asked.tool, Arguments: []byte(c.asked.arguments)}
		}
	}
	return cmp.Or(t.failedLookup, t.snapshotOutages.read())
}

// retryFailedRead comes before a new reversible call, and aborts the attempt if the read that stopped an earlier one fails again.
// Any answer will do, and the run is not told it.
func (t *Attempt) retryFailedRead(ctx context.Context) error {
	if t.failedRead == nil {
		return nil
	}
	if t.failedRead.Submits != "" {
		return t.retryFailedLookup(ctx)
	}
	c := &Call{}
	c.asked.tool, c.asked.arguments = t.failedRead.Tool, string(t.failedRead.Arguments)
	t.bind(c, t.runner.View.Catalog())
	var err error
	switch {
	case c.invalid != nil, c.Search != nil:
	case c.Tool.Records == nil && c.Tool.Tier == catalog.Read:
		_, err = t.readAgain(ctx, c)
	case c.Tool.Records != nil && !c.Tool.Records.Embedded():
		_, err = t.loadFromService(ctx, c, 0)
	}
	if ctx.Err() != nil {
		return unavailable(ctx.Err())
	}
	if failure, failed := errors.AsType[*api.Error](err); failed && c.metOutage {
		failure.Raised = nil // which an SDK would take for a word about the reversible call
		return cmp.Or(t.giveUp(ctx, failure), errDecided)
	}
	t.failedRead = nil
	return nil
}

func (t *Attempt) retryFailedLookup(ctx context.Context) error {
	reply, _, err := t.lookUp(ctx, &wire.Attempt{Workflow: t.failedRead.Submits})
	switch {
	case err != nil:
		return err
	case reply.HomeIsDown:
		return cmp.Or(t.giveUp(ctx, reply.Error), errDecided)
	}
	t.failedRead = nil
	return nil
}
