package run

import (
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Whether a write fits a table is known only from the database's description of it. So the gateway **offers** a shortcut with
// the answer to one such write, under the **edition** of what it knows. Each answer lists the editions that its run may go by.
// An ALTER ends an edition once it is noticed. A call that was answered in between fails in its review, and its run is repaired.

// takesShortcuts is true of the first run of a client on a stream.
func (t *Attempt) takesShortcuts() bool { return t.id.Lease != 0 && t.run <= 1 && !t.sealed }

// addOffers completes the answer to a call.
func (t *Attempt) addOffers(c *Call, answer *api.Answer) {
	if !t.takesShortcuts() {
		return
	}
	answer.Editions = t.editions(c)
	if len(answer.Editions) > 0 && answer.Kind == api.Answer_OK && c.Op != nil && c.Tool.InLane() && !t.hindrances[c.Tool.Name].Certain {
		answer.Shortcut = t.offer(c)
	}
}

// editions leaves out a database that the run has not used, since the first call to one may wait or fail.
// It has none if a write could fail for its place in the run: beside a snapshot, or another decider.
func (t *Attempt) editions(c *Call) (editions []uint64) {
	if t.snapshot != nil || len(t.seen) > 0 || t.followsASnapshot(c.index+1) {
		return nil
	}
	var last *catalog.Service
	for _, made := range t.calls[:c.index+1] {
		switch {
		case !made.counts() || made.Tool.Service == last && !made.Tool.Decides || made.Tool.Decider() == "":
		case !made.Tool.DecidedInLane():
			return nil
		default:
			last = made.Tool.Service
			if edition := t.runner.Relay.Edition(last); edition != 0 && !slices.Contains(editions, edition) {
				editions = append(editions, edition)
			}
		}
	}
	return editions
}

// offered is what a gateway offers for a tool under one edition. Its shortcut may be nil.
type offered struct {
	edition  uint64
	anyRow   bool
	shortcut *api.Shortcut
}

// offer returns the shortcut for the tool of a write that has been answered, or nil.
func (t *Attempt) offer(c *Call) *api.Shortcut {
	edition := t.runner.Relay.Edition(c.Tool.Service)
	if !record.Blind(c.Op) || c.Tool.Records.Documents || c.version != t.runner.View.Catalog().Version {
		return nil
	}
	last, _ := t.runner.offers.Load(c.Tool.Name)
	known, _ := last.(offered)
	if known.edition == edition && (known.anyRow || !t.needsNoBase(c)) {
		return known.shortcut
	}
	outline := t.runner.Relay.Outline(c.Tool.Records)
	if outline == nil {
		return nil
	}
	next := offered{edition: edition, anyRow: t.needsNoBase(c)}
	if next.shortcut = c.Tool.TableShortcut(outline, next.anyRow); next.shortcut != nil {
		next.shortcut.Edition = edition
	}
	t.runner.offers.Store(c.Tool.Name, next)
	return next.shortcut
}

// tagOfOffer returns the tag that a client means by 0. It cannot know that of an add, which is not blind.
func (t *Attempt) tagOfOffer(c *Call) tag {
	if c.invalid != nil || c.Op.GetKind() != wire.Op_ADD || !c.Tool.InLane() || c.Blind() {
		return 0
	}
	return t.nullTag()
}

// nullTag is that of a success with the value null.
func (t *Attempt) nullTag() tag {
	if t.null == 0 {
		t.null = tag(t.sumTag(ok(nil)))
	}
	return t.null
}

// askHindrancesOfShortcuts is askHindrance for the writes that a client has answered. Once will do, but the first run may have declined.
func (t *Attempt) askHindrancesOfShortcuts(ctx context.Context, calls []*Call, steps *wire.Steps) {
	if t.askedOfShortcuts || !slices.ContainsFunc(calls, func(c *Call) bool { return c.Tool.Service != calls[0].Tool.Service }) {
		return
	}
	t.askedOfShortcuts = true
	for i, c := range calls {
		if !c.hindranceAsked && c.Op != nil && c.writesToDecider() {
			var hindrance driver.Hindrance
			t.unlocked(func() { hindrance = t.runner.Relay.Hindrance(ctx, c.Tool, steps.Steps[i]) })
			if hindrance.Reason != "" {
				note(&t.hindrances, c.Tool.Name, hindrance)
			}
		}
	}
}
