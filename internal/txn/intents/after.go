package intents

import (
	"bytes"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// While somebody has an escrow on a popular record, each seal asks what the intents will leave there. To replay them all for each
// would be quadratic in the lane's window. So an answer is kept until the next verdict, and a new intent is replayed onto it.

// replays is those answers, by record. It is a cache.
type replays map[string]*replay

type replay struct {
	from  []byte
	to    record.Running
	mode  frontier.Mode // of the last lock that was replayed, and
	until frontier.Timestamp
}

// After returns what a record will hold if the deciders accept every intent that writes it.
func (in *Table) After(resource string, value []byte) []byte {
	if r := in.after[resource]; r != nil && bytes.Equal(r.from, value) {
		return r.to.Value()
	}
	r := in.replayAll(resource, value)
	if r.until == 0 { // and so no verdict may come to drop it
		return value
	}
	if in.after == nil {
		in.after = replays{}
	}
	in.after[strings.Clone(resource)] = r
	return r.to.Value()
}

func (in *Table) replayAll(resource string, value []byte) *replay {
	r := &replay{from: bytes.Clone(value)}
	r.to = record.StartRunning(r.from)
	for _, mode := range []frontier.Mode{frontier.Add, frontier.Write} {
		for timestamp := range in.locks.Older(frontier.Claim{Timestamp: frontier.Newest, Resource: resource, Mode: mode}) {
			r.add(resource, mode, timestamp, in.byTimestamp[timestamp].Seal())
		}
	}
	return r
}

func (r *replay) add(resource string, mode frontier.Mode, timestamp frontier.Timestamp, seal *wire.Seal) {
	r.mode, r.until = mode, timestamp
	for _, a := range seal.Records {
		if a.Base.Resource == resource {
			r.to.Apply(a.Ops)
		}
	}
}

// noteLock takes each lock of a new intent. The replay is by mode and then by age, so one that does not come last ends it.
func (all replays) noteLock(t *attempts.Attempt, seal *wire.Seal, u use) {
	if len(all) == 0 || u.locks != frontier.Add && u.locks != frontier.Write {
		return
	}
	switch r := all[u.resource]; {
	case r == nil:
	case r.mode < u.locks || r.mode == u.locks && r.until < t.Age():
		r.add(u.resource, u.locks, t.Age(), seal)
	default:
		delete(all, u.resource)
	}
}
