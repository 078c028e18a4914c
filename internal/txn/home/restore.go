package home

import (
	"math"

	"sluice/internal/transport/wire"
)

// After a restore or a recovery, of this home or of the orderer, a lost history may have delivered whatever this home
// owes. That goes for the effects that are still on their way in the feed too:
//
//	a page to a service without keys is in the feed at the backup      the home gets it, and it is sent
//	all groups are restored                                            the home gets it again, as if for the first time
//
// Only the orderer knows where those end. It feeds a RESTORED there, upon which the home doubts all that it has, as
// the built-in home does at once (see outbox.Doubt). Until then no gateway has a relay lease here, and so none gets a job.
// A home that cannot reach the new orderer does not know that it must wait, so gateways then ask it for no lease.

// Recover makes the state of a backup, or of a lone survivor, safe to run. Nothing of the lost history happened before sinceMs.
func (m *Machine) Recover(sinceMs, nowMs int64) {
	m.states.Edit(0)
	m.wallMs, m.reply = nowMs, nil
	m.state.Recovering, m.state.Rewound = uint64(nowMs), false
	m.endRelayLeases()
	loss := &wire.Loss{History: m.state.Recovering, SinceWallMs: sinceMs, Certain: math.MaxUint64}
	m.orderer.Send(&wire.Item{Kind: wire.Item_RECOVERED, Loss: loss, LastFed: m.orderer.Received().Number})
	m.orderer.Flush(loss.History, 0)
}

// hearOfRestore takes the Chunks.restored_at of each pull, before its chunks are applied.
func (m *Machine) hearOfRestore(at uint64) {
	if at > max(m.orderer.Received().Number, m.state.OrdererRestoredAt) {
		m.state.OrdererRestoredAt = at
		m.endRelayLeases()
	}
}

func (m *Machine) endRelayLeases() { m.outbox.Expire(math.MaxInt64) }

// awaitsRestored reports whether a RESTORED has yet to come.
func (m *Machine) awaitsRestored() bool {
	return m.state.Recovering != 0 || m.orderer.Received().Number < m.state.OrdererRestoredAt
}

func (m *Machine) doubt(loss *wire.Loss) {
	if loss.History == m.state.Recovering {
		m.state.Recovering = 0
	}
	parked := m.outbox.ListParked(0, m.outbox.CountParked())
	m.outbox.Doubt(uint64(m.wallMs)*1000, loss) // no history gives out a grant each microsecond
	for _, listed := range parked {
		// The orderer may still list it as refused, and a retry that rests on that must not count.
		e := m.outbox.Edit(listed.Id)
		e.Links.Resends++
		owner{m}.Parked(e)
	}
	if loss.WantsAnswer {
		m.orderer.Send(&wire.Item{Kind: wire.Item_DOUBTED, Loss: loss})
	}
}
