package intents

import (
	"maps"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/record"
	"sluice/internal/txn/resources"
)

// An intent counts as an undelivered effect on all that it would write: it **pins** those resources.
//
// Opaque reads and reversible calls then wait for it. Otherwise a reversible call could land just
// before the intent's effect, and its undo would wipe that effect out. The records also stay
// remembered, however long the verdict takes, so that the commit adds to their latest values.
//
// The log keeps no value of a lane's record or of a held call's resource, and whoever asks what is owed to one watches it first.
// So an intent pins those only once they are watched, and most never get a row.

func (in *Table) pin(intent *wire.PendingIntent, seal *wire.Seal) {
	for _, a := range seal.Records {
		if a.Account || a.Embedded || !slices.ContainsFunc(a.Ops, record.Writes) {
			if r := in.resources.Get(a.Base.Resource); a.Refusable && r != nil && r.LastWrite != 0 {
				in.owe(intent, r) // so that the commit still finds out if that write is given up
			}
			continue
		}
		if !in.needsRow(seal, a) {
			continue
		}
		r := in.resources.Use(a.Base.Resource)
		if a.Decided {
			r.Set(false, nil, r.Version) // in case its service has only lately begun to decide
		} else if !record.BlindAccess(a) {
			r.Adopt(a.Base)
		}
		in.owe(intent, r)
	}
	for _, held := range seal.Held {
		for _, name := range held.Resources {
			if in.resources.Watched(name) {
				in.owe(intent, in.resources.UseForEffect(name))
			}
		}
	}
}

// needsRow reports whether the log follows the writes to a record that a seal's intent would write.
func (in *Table) needsRow(seal *wire.Seal, a *wire.Access) bool {
	return !a.Decided || laneOf(seal) == "" || in.resources.Watched(a.Base.Resource)
}

// Committed is resources.Committed for a seal's record. It does not search the record cache for a value that only a lane has.
func (in *Table) Committed(seal *wire.Seal, a *wire.Access) (r *resources.Row, value []byte, known bool) {
	if !in.needsRow(seal, a) && in.resources.Get(a.Base.Resource) == nil {
		return nil, nil, false
	}
	return in.resources.Committed(a.Base.Resource)
}

func (in *Table) owe(intent *wire.PendingIntent, r *resources.Row) {
	intent.Owed = append(intent.Owed, strings.Clone(r.Name))
	in.resources.Reserve(r)
}

// PinWatched must follow the start of a watch. Otherwise:
//
//	A's intent writes order/1, which nobody watches     B lists order/, is told that it is quiet, and finds no such order
func (in *Table) PinWatched() {
	for _, t := range slices.SortedFunc(maps.Values(in.byTimestamp), attempts.ByBirth) {
		for _, name := range in.unpinned(t) {
			in.owe(in.rows.Edit(t.Born), in.resources.Use(name))
		}
	}
}

// unpinned returns the watched resources that an intent would write and has not pinned. One may come several times.
func (in *Table) unpinned(t *attempts.Attempt) (names []string) {
	for _, a := range t.Seal().Records {
		if a.Decided && slices.ContainsFunc(a.Ops, record.Writes) {
			names = append(names, a.Base.Resource)
		}
	}
	for _, held := range t.Seal().Held {
		names = append(names, held.Resources...)
	}
	pinned := map[string]bool{}
	for _, name := range in.rows.Get(t.Born).Owed {
		pinned[name] = true
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return !in.resources.Watched(name) || pinned[name] || pinned[resources.Root(name)]
	})
}

// PinHolds has others wait, until the verdict, on the resources of the holds whose purchases an intent would release.
func (in *Table) PinHolds(t *attempts.Attempt) {
	for _, held := range t.Seal().Held {
		hold := t.PendingCall(held.Hold).Message()
		if held.Decided || hold.GetFreshForMs() == 0 {
			continue
		}
		for _, name := range hold.Resources {
			if r := in.resources.UseForEffect(name); !slices.Contains(in.rows.Get(t.Born).Owed, r.Name) {
				in.owe(in.rows.Edit(t.Born), r)
			}
		}
	}
}

// Unpin follows End.
func (in *Table) Unpin(intent *wire.PendingIntent) {
	for _, name := range intent.Owed {
		in.resources.Unreserve(in.resources.Get(name))
	}
}
