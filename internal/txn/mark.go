package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// If every replica's disk is put back to an earlier time, the replicas agree with each other, and only a gateway
// knows better. So each reply says how far the log has got, and a gateway asks each new leader whether its log
// has been there. A position would not do, since a rewound log soon counts past it again.

// keptLeaderships is how many changes of leader a gateway can miss, and still recognise the log.
const keptLeaderships = 1000

// noteLeadership takes the Entry.leadership of each entry.
func (m *Machine) noteLeadership(leadership uint64) {
	if leadership == 0 || leadership == m.log.Leadership {
		return
	}
	ended := &wire.Mark{Leadership: m.log.Leadership, Position: m.log.Position}
	m.log.PastLeaderships = cluster.KeepLast(m.log.PastLeaderships, ended, keptLeaderships)
	m.log.Leadership = leadership
}

func (m *Machine) marked(r *wire.Reply) *wire.Reply {
	r.SeenLeadership, r.SeenPosition = m.log.Leadership, m.log.Position
	return r
}

func (m *Machine) hasReached(mark *wire.Mark) *wire.Reply {
	now := &wire.Mark{Leadership: m.log.Leadership, Position: m.log.Position}
	if mark.IsWithin(now) || slices.ContainsFunc(m.log.PastLeaderships, mark.IsWithin) {
		return &wire.Reply{}
	}
	return cluster.Failure(api.Error_NOT_FOUND, "this log does not have position %d of that leadership", mark.Position)
}

// noteRewind takes the mark, or nil, of a gateway that has logged the question whether this log has reached it. A leader that
// was merely deposed cannot commit that question. So a no shows that commits are lost, and the group stops for every gateway.
func (m *Machine) noteRewind(seen *wire.Mark) {
	if seen != nil && m.log.Level() != 0 && m.hasReached(seen).Error != nil && !seen.MayBeForgotten(m.log.PastLeaderships, keptLeaderships) {
		m.dispatch.NoteRewind()
	}
}
