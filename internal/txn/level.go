package txn

import (
	"fmt"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// RequireLevel panics as Load would if this build cannot work at a checkpoint's level. It reads one row.
func RequireLevel(store table.Store) { cluster.Load(table.NewSet(store)) }

// raiseLevel switches on the rules of the next level, from this position of the log on. The gateway
// that sends it has asked every replica. One that has been put back since then stops here.
func (m *Machine) raiseLevel(level uint32) *wire.Reply {
	switch now := m.log.Level(); {
	case level <= now:
	case now == 0 || level > now+1:
		return cluster.Failure(api.Error_INVALID, "the cluster is at level %d, and can only go on to the next, not to %d", now, level)
	default:
		wire.RequireLevel(level)
		m.enterNextLevel()
		m.dispatch.ShareSettings()
	}
	return &wire.Reply{Status: m.summary()}
}

func (m *Machine) enterNextLevel() {
	m.log.Settings.Level++
}

// FinishUpgrade precedes Restore and Recover. A restore decides once what is in doubt, and a later switch cannot
// make up for a rule that it lacked. Its state has no other replica yet, so none can disagree if the level rises first.
func (m *Machine) FinishUpgrade() {
	if before := m.log.Level(); before == 0 || before == wire.Level {
		return
	}
	m.log.StartEntry(m.log.LastWallMs)
	for m.log.Level() < wire.Level {
		m.enterNextLevel() // the restore tells the homes
	}
}

// unsettledBeforeUpgrade names some of the lost commits and parked intents. Each keeps the rules under which it arose, so none may outlive its level.
func (m *Machine) unsettledBeforeUpgrade() (names []string) {
	const page, most = 1000, 20
	if m.log.Level() >= wire.Level {
		return nil
	}
	for parked := m.outbox.ListParked(0, page); len(parked) > 0; parked = m.outbox.ListParked(parked[len(parked)-1].Id, page) {
		for _, e := range parked {
			switch {
			case len(names) == most:
				return names
			case e.Links.Lost != nil:
				names = append(names, fmt.Sprintf("effect %d, a commit of workflow %q that %s has lost", e.Id, e.Workflow, e.Service))
			case e.Links.Intent != 0:
				names = append(names, fmt.Sprintf("effect %d, the undecided commit of workflow %q at %s", e.Id, e.Workflow, e.Service))
			}
		}
	}
	return names
}
