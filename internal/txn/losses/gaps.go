package losses

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// The tail outlasts a restore of Sluice. But the history that the restore has lost may have replayed an entry, or have gone on without it.
// So a replay applies no earlier entry to a database that has a lane from that gap.

// NoteGap takes the positions between which the log has lost its history.
func (t *Tail) NoteGap(from, to uint64) {
	if t.row.Row.Last > 0 {
		row := t.row.Edit()
		row.Gaps = cluster.KeepLast(row.Gaps, &wire.Gap{Last: row.Last, From: from, To: to}, keptReaches)
	}
}

// GapsAfter returns, for reading, those that have followed an entry.
func (t *Tail) GapsAfter(c *wire.Confirmed) []*wire.Gap {
	return slices.DeleteFunc(slices.Clone(t.row.Row.Gaps), func(g *wire.Gap) bool { return g.Last < c.GetPlace() })
}

// NoteCluster takes the name of the cluster whose commits the tail has, unless it has one.
func (t *Tail) NoteCluster(name string) {
	if t.row.Row.Cluster == nil {
		t.row.Edit().Cluster = new(strings.Clone(name))
	}
}

// IsOfAnother reports whether the tail was restored from a cluster that did not have this name.
func (t *Tail) IsOfAnother(name string) bool {
	return len(t.row.Row.Gaps) > 0 && t.row.Row.Cluster != nil && *t.row.Row.Cluster != name
}
