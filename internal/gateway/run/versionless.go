package run

import (
	"bytes"
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// A query, a search, a missing row and a record of an HTTP store have no version by which to be steady (steadyrows.go).
// So the account's version gives the proof instead: they are read again between two answers in which it is the same (I35).

// balanceRounds is how often one request for a balance starts afresh because the account has had an entry meanwhile.
const balanceRounds = 4

// versionlessReads returns the run's reads that a decider will check by their values, and that rowsGot leaves out.
func (t *Attempt) versionlessReads() (reads []*Call) {
	seen := map[string]bool{}
	for _, c := range t.calls[:t.placed()] { // as in beforeBalance
		switch {
		case c.done != nil || !c.counts():
		case c.Search != nil && !c.Tool.Searches.Embedded(), c.opaqueRead() && c.Tool.Rechecked:
			reads = append(reads, c)
		case t.isGot(c) && !t.hasVersion(c) && !seen[c.Resources[0]]:
			seen[c.Resources[0]], reads = true, append(reads, c)
		}
	}
	return reads
}

// loadBeside loads the balance of c's account, and returns the versionless reads that are not known to have been true together with it.
func (t *Attempt) loadBeside(ctx context.Context, c *Call, position uint64) (loaded *wire.Base, apart []*Call, err error) {
	loaded, err = t.loadFromService(ctx, c, position)
	reads := t.versionlessReads()
	if err != nil || !t.willRestOnBalance(c) { // if the run comes to rest on it, the commit asks again
		return loaded, reads, err
	}
	for round := 0; len(reads) > 0 && round < balanceRounds; round++ {
		if apart = t.changedAmong(ctx, reads); len(apart) > 0 {
			return loaded, apart, nil
		}
		before := loaded
		if loaded, err = t.loadFromService(ctx, c, position); err != nil || loaded.Version == before.Version && bytes.Equal(loaded.Value, before.Value) {
			return loaded, nil, err
		}
	}
	return loaded, reads, nil
}

// changedAmong makes reads again, and returns those that are not known to give the run's answers.
// Those of one database share a state. Otherwise each could be true while the other is not.
func (t *Attempt) changedAmong(ctx context.Context, reads []*Call) (changed []*Call) {
	for len(reads) > 0 {
		service, all := reads[0].Tool.Service, reads
		isElsewhere := func(c *Call) bool { return c.Tool.Service != service }
		changed = append(changed, t.changedAt(ctx, service, slices.DeleteFunc(slices.Clone(all), isElsewhere))...)
		reads = slices.DeleteFunc(slices.Clone(all), func(c *Call) bool { return !isElsewhere(c) })
	}
	return changed
}

func (t *Attempt) changedAt(ctx context.Context, service *catalog.Service, reads []*Call) []*Call {
	if len(reads) == 1 || !service.HasLane {
		return slices.DeleteFunc(reads, func(c *Call) bool { return t.isAnsweredAlike(ctx, t.runner.Relay, c) })
	}
	m := new(moment)
	t.unlocked(func() { m.View, _, _ = t.runner.Relay.OpenView(ctx, service) }) // without a view, nothing is proved
	if m.View == nil {
		return reads
	}
	defer m.Close()
	changed := slices.DeleteFunc(slices.Clone(reads), func(c *Call) bool { return t.isAnsweredAlike(ctx, m, c) })
	if m.Missed() {
		return reads
	}
	return changed
}

func (t *Attempt) isAnsweredAlike(ctx context.Context, from reader, c *Call) bool {
	var failure *api.Error
	if c.Op != nil {
		var loaded *wire.Base
		t.unlocked(func() { loaded, _, failure = from.Load(ctx, c.Tool.Records, c.Resources[0]) })
		return failure == nil && !t.hasMoved(loaded)
	}
	call, had := t.lastMade(c)
	if had == nil {
		return false
	}
	var now *wire.Result
	ctx = t.asCaller(ctx, call)
	t.unlocked(func() { now, _, failure = from.Read(ctx, call) })
	return failure == nil && sameResult(had, now)
}

// lastMade returns the request behind a query or a search, and its result, which is nil if that has been forgotten.
func (t *Attempt) lastMade(c *Call) (*catalog.Call, *wire.Result) {
	if c.Search != nil {
		if l := t.view(c).listing; l != nil {
			return l.scan, l.result
		}
	} else if read := t.opaqueReads[t.name(c)]; read != nil {
		return c.Call, read.result
	}
	return nil, nil
}

// readAnew has the next review use what a read gives now.
func (t *Attempt) readAnew(ctx context.Context, c *Call) error {
	switch {
	case c.Op != nil:
		return t.loadDecided(ctx, c)
	case c.Search != nil:
		delete(t.listings, nameOfListing(t.view(c).query))
	default:
		delete(t.opaqueReads, t.name(c))
	}
	return nil
}
