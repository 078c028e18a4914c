package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// forgetsGiveUps reports whether to give up an effect only lets go all that waits for it: its followers, and its id's next call.
func (m *Machine) forgetsGiveUps() bool { return m.log.Level() < 4 }

// refuseWordOnFollowers refuses the actions that a replica of level 3 does not know.
func (m *Machine) refuseWordOnFollowers(action api.ResolveRequest_Action) *wire.Reply {
	if !m.forgetsGiveUps() || !givesUp(action) || action == api.ResolveRequest_GIVE_UP {
		return nil
	}
	return cluster.Failure(api.Error_INVALID, "until `sluice upgrade finish`, to give up an effect takes no word on its followers, and sends them")
}

// overlooksMovedTools reports whether a tool counts as owed nothing if its own service is, and the backlog is too long to search.
func (m *Machine) overlooksMovedTools() bool { return m.log.Level() < 4 }
