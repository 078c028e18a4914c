package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// read answers with a record's committed value as soon as that is known.
func (m *Machine) read(t *attempts.Attempt, read *wire.Read) (*wire.Reply, *claims.Blocker) {
	if read.Account {
		if reply, o := m.accounts.Read(t, read); reply != nil || o != nil {
			return reply, o
		}
	}
	if read.QueueUntilUs != 0 {
		if o := m.claims.QueueRead(t, read.Base.Resource, read.QueueUntilUs); o != nil {
			return nil, o
		}
	}
	m.offer(read.Base, read.ConfigurationVersion)
	if !read.Account {
		m.believeSlowLoad(t, read.Base, read.ConfigurationVersion)
	}
	base := m.resources.Base(read.Base)
	if base.State == wire.Base_ASK_SERVICE && !read.Account && m.tooOld(read.Base.GetPosition()) {
		m.claims.KeepHorizons(t, []string{base.Resource})
	}
	r := m.resources.Get(base.Resource)
	switch {
	case r == nil:
	case r.External:
		return &wire.Reply{Error: m.resources.ExternalWrite(r, t.Id)}, nil
	case base.State == wire.Base_UNSETTLED:
		return nil, &claims.Blocker{Resource: r.Name}
	case read.Account:
		m.accounts.Tell(t, base)
	}
	return &wire.Reply{Bases: []*wire.Base{base}}, nil
}
