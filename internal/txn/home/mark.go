package home

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A home's replies say how far its log has got, as the orderer's do (see txn/mark.go). If all its disks are put
// back in time, the orderer's next chunks show that. But a gateway may come first, and would be given jobs
// that it has delivered already, as if for the first time. So it asks each new leader for the last mark that it saw.

// keptLeaderships is how many changes of leader a gateway can miss, and still recognise the log.
const keptLeaderships = 1000

// noteEntry takes the Entry.leadership of each entry. The first one is random, so it also names the group for good.
func (m *Machine) noteEntry(leadership uint64) {
	s := m.state
	if leadership != 0 && leadership != s.Leadership {
		s.PastLeaderships = append(s.PastLeaderships[max(0, len(s.PastLeaderships)+1-keptLeaderships):], m.mark())
		s.Leadership, s.Group = leadership, cmp.Or(s.Group, leadership)
	}
	s.Entries++
}

func (m *Machine) mark() *wire.Mark {
	return &wire.Mark{Leadership: m.state.Leadership, Position: m.state.Entries}
}

func (m *Machine) marked(r *wire.Reply) *wire.Reply {
	r.SeenLeadership, r.SeenPosition = m.state.Leadership, m.state.Entries
	return r
}

func (m *Machine) hasReached(seen *wire.Mark) *wire.Reply {
	if seen.IsWithin(m.mark()) || slices.ContainsFunc(m.state.PastLeaderships, seen.IsWithin) {
		return m.blank()
	}
	return failure(api.Error_NOT_FOUND, "this home's log does not have entry %d of that leadership", seen.Position)
}

// noteRewind stops the home if a gateway has logged a mark that it lacks, as the orderer's does.
func (m *Machine) noteRewind(seen *wire.Mark) {
	s := m.state
	if seen != nil && s.Settings.Level != 0 && m.hasReached(seen).Error != nil && !seen.MayBeForgotten(s.PastLeaderships, keptLeaderships) {
		s.Rewound = true
	}
}
