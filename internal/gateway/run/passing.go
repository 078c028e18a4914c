package run

import (
	"context"
	"slices"
	"time"

	"sluice/internal/transport/wire"
)

// A snapshot that has no one moment is validated. If only lanes change what it reads, they alone do that, and it waits for no
// intent (P31). It shows no open promise, and so comes before them all, as a moment does. Otherwise:
//
//	A's call takes 8 s        a report waits for A's promise, and keeps new ones off the whole table
//	                          B, whose row is another, waits 8 s too
//
// Promises that end meanwhile make it stale. Its claims let no new ones start, so it pauses until they end seldom enough.

const (
	firstPassingPause, longestPassingPause = 20 * time.Millisecond, 500 * time.Millisecond
	// maxPassingVerdicts is how often such a snapshot is stale, in about 4 s, before it waits for the promises after all.
	maxPassingVerdicts = 12
)

// passesIntents reports whether the attempt is such a snapshot, as far as its run has got.
func (t *Attempt) passesIntents() bool {
	if t.snapshot == nil || t.verdicts.stale >= maxPassingVerdicts {
		return false
	}
	tools := t.runner.View.Catalog()
	return !slices.ContainsFunc(t.calls, func(c *Call) bool {
		return c != nil && c.counts() && (len(c.Resources) > 0 || c.Search != nil) && !tools.OnlyItsLaneChanges(c.Call)
	})
}

// markPassing follows addDecider.
func (t *Attempt) markPassing(seal *wire.Seal) {
	if seal.Decider.GetKind() == wire.Decider_LANE && t.passesIntents() {
		seal.PassingPauseMs = uint32(min(firstPassingPause<<t.verdicts.stale, longestPassingPause).Milliseconds())
	}
}

// pauseAfterPassing follows a stale verdict on a seal. The rows that this has shown are old after the pause.
func (t *Attempt) pauseAfterPassing(ctx context.Context, seal *wire.Seal, reply *wire.Reply) (err error) {
	if !seal.PassesIntents() || reply.Stale.Verdict.GetKind() != wire.Verdict_STALE {
		return nil
	}
	t.unlocked(func() { err = t.runner.Relay.Sleep(ctx, time.Duration(seal.PassingPauseMs)*time.Millisecond) })
	if err != nil {
		return unavailable(err)
	}
	clear(t.bases)
	for _, c := range t.calls { // the verdict names only the first read that is stale
		if c.counts() && c.Tool.Rechecked {
			delete(t.opaqueReads, t.name(c))
		}
	}
	return nil
}
