package intents

import (
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// While somebody has an escrow on a popular record, each seal asks what the intents will leave there. To go to each intent's seal
// for that would be a trip to memory, times the lane's window, for every seal. So from the first question on, the record's
// changes are kept in a series, which follows the intents as they come and go.

// replays is those series, by record. It is a cache.
type replays map[string]*replay

type replay struct {
	record.Series
	resource string
	unasked  int // the intents that have joined it since the last question
}

// maxUnasked is when a series is no longer worth keeping up.
const maxUnasked = 256

// part is an intent's place in a series.
type part struct {
	replay *replay
	place  record.Place
}

// After returns what a record will hold if the deciders accept every intent that writes it.
func (in *Table) After(resource string, value []byte) []byte {
	r := in.after[resource]
	if r == nil {
		r = &replay{resource: strings.Clone(resource)}
		in.eachWriter(resource, func(t *attempts.Attempt, mode frontier.Mode) { in.holdingOf(t).join(r, t, mode) })
		if !r.Empty() { // or no verdict might come to drop it
			in.after[r.resource] = r
		}
	}
	r.unasked = 0
	return r.Replay(value)
}

// eachWriter goes by mode, and then by age.
func (in *Table) eachWriter(resource string, visit func(*attempts.Attempt, frontier.Mode)) {
	for _, mode := range []frontier.Mode{frontier.Add, frontier.Write} {
		for timestamp := range in.locks.Older(frontier.Claim{Timestamp: frontier.Newest, Resource: resource, Mode: mode}) {
			visit(in.byTimestamp[timestamp], mode)
		}
	}
}

func eachAccess(seal *wire.Seal, resource string, visit func([]*wire.Op)) {
	for _, a := range seal.Records {
		if a.Base.Resource == resource {
			visit(a.Ops)
		}
	}
}

func (h *holding) join(r *replay, t *attempts.Attempt, mode frontier.Mode) {
	p := part{r, record.Place{Rank: uint8(mode), Age: t.Timestamp}}
	r.Remove(p.place) // a seal may lock a resource twice
	eachAccess(t.Seal(), r.resource, func(ops []*wire.Op) { r.Add(p.place, ops) })
	h.parts = append(h.parts, p)
}

// noteLock takes each lock of a new intent.
func (all replays) noteLock(t *attempts.Attempt, h *holding, u use) {
	if len(all) == 0 || u.locks != frontier.Add && u.locks != frontier.Write {
		return
	}
	switch r := all[u.resource]; {
	case r == nil:
	case r.unasked == maxUnasked:
		delete(all, u.resource)
	default:
		r.unasked++
		h.join(r, t, u.locks)
	}
}

// noteEnd takes an intent that ends.
func (all replays) noteEnd(h *holding) {
	for _, p := range h.parts {
		p.replay.Remove(p.place)
		if p.replay.Empty() && all[p.replay.resource] == p.replay {
			delete(all, p.replay.resource)
		}
	}
	h.parts = nil
}
