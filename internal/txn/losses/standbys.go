package losses

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// A service may accept that its standbys lack confirmed commits. Each of those must still be named after a failover.
// So the tail keeps, beyond its bounds, all that a listed standby may lack. Once that exceeds LagBytes, the database's commits wait for its standbys.

// LagBytes is above TailBytes, since a full tail counts as lacking until a gateway has first seen the standbys.
const LagBytes = 48 << 20

// keptStandbys bounds the hosts that are remembered, of all databases.
const keptStandbys = 1024

// NoteReplicated takes a gateway's word on a database's standbys.
func (t *Tail) NoteReplicated(r *wire.Replicated) {
	h := t.editHistory(r.Database)
	if r.Last == nil {
		h.Replicated = nil
	} else {
		h.Replicated = new(max(h.GetReplicated(), min(*r.Last, t.row.Row.Last)))
	}
	t.Trim()
}

// NoteRoles takes what a gateway has seen of the hosts of a database's newest server. A database's own note that a host
// was its primary may have come back with a base backup, so the log says which hosts have been standbys since.
func (t *Tail) NoteRoles(seen *wire.Timeline) {
	if len(seen.GetStandbys())+len(seen.GetPrimaries()) == 0 {
		return
	}
	row := t.row.Edit()
	row.Standbys = slices.DeleteFunc(row.Standbys, func(host uint64) bool {
		return slices.Contains(seen.Primaries, host) || slices.Contains(seen.Standbys, host)
	})
	for _, host := range seen.Standbys {
		row.Standbys = cluster.KeepLast(row.Standbys, host, keptStandbys)
	}
}

// Standbys returns the hosts that were standbys when last seen.
func (t *Tail) Standbys() []uint64 { return slices.Clone(t.row.Row.Standbys) }

// standbyMayLack reports whether one of a database's may lack some of a page's entries, given that the page has any of that database.
func (t *Tail) standbyMayLack(database string, p *wire.TailPage) bool {
	h := t.history(database)
	return h != nil && h.Replicated != nil && *h.Replicated < p.First+uint64(p.Count)-1
}

// Lag says how much a database's standbys may lack.
func (t *Tail) Lag(database string) wire.Floor_Lag {
	if h := t.history(database); h == nil || h.Replicated == nil {
		return wire.Floor_NO_STANDBYS
	}
	bytes := 0
	for _, p := range slices.Backward(t.pages) {
		if !t.standbyMayLack(database, p) {
			break
		}
		if slices.ContainsFunc(p.Reaches, func(r *wire.Reach) bool { return r.Database == database }) {
			bytes += len(p.Entries)
		}
	}
	switch {
	case bytes == 0:
		return wire.Floor_CAUGHT_UP
	case bytes <= LagBytes:
		return wire.Floor_BEHIND
	}
	return wire.Floor_TOO_FAR_BEHIND
}
