package intents

import "sluice/internal/transport/wire"

// sparesHealthyDatabases is false at level 6, where a joint seal may enter the lane of a database that is known to be down.
func (in *Table) sparesHealthyDatabases() bool { return in.log.Level() >= 7 }

// sharesRefusals is false at level 6, where only the gateway that is refused a session gives up others.
func (in *Table) sharesRefusals() bool { return in.log.Level() >= 7 }

// movesNearer is false at level 6, where a lane stays with its relay, however far that is from its databases.
func (in *Table) movesNearer() bool { return in.log.Level() >= 7 }

// queuesRepairs is true at level 6, where a repair waits for room in a lane as any seal does.
func (in *Table) queuesRepairs() bool { return in.log.Level() < 7 }

// timesOnlyRelays is true at level 6, where a lane's row lacks its pace by the log's clock.
func (in *Table) timesOnlyRelays() bool { return in.log.Level() < 7 }

func (in *Table) widestWindow() int64 {
	if in.log.Level() < 7 {
		return 2048
	}
	return maxWindow
}

func (in *Table) relaysLeastUs(report *wire.Verdicts) int64 {
	if in.log.Level() < 7 {
		return 0
	}
	return report.LeastUs
}
