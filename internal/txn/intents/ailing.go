package intents

import (
	"slices"
)

// A joint intent holds up all its databases until its coordinator gives a verdict (I42). So a lane whose database is
// known not to answer takes no intent that would hold up one more. Otherwise:
//
//	database P dies, and C turns a joint intent away     that is sealed again, and enters P's empty lane
//	nothing is in doubt                                  yet C commits nothing until P is back

const (
	// ailingQueue starts the name of the queue in which such seals wait.
	ailingQueue = "(answer of database) "
	// ailingAfterUs is how long a database may owe any answer at all.
	ailingAfterUs = 1_000_000
)

// isAiling reports whether a lane's database has failed to answer that lane, a probe or another lane, and has not answered since.
// Trouble will not do for that, since a report that has verdicts may also say why they were slow.
func (in *Table) isAiling(l *lane) bool {
	for other := range in.lanes.All() {
		if other.awaited(l.Service) != nil {
			return true
		}
	}
	owedSinceUs := l.ProbedUs
	if len(l.intents) > 0 {
		owedSinceUs = max(l.ReportedUs, in.rows.Get(l.intents[0].Born).SinceUs)
	} else if l.ProbedUs == 0 {
		return false
	}
	return l.FailingUs != 0 || in.log.ClockUs-owedSinceUs > ailingAfterUs
}

// wouldSpread reports whether an intent with these databases would make one more of them wait for an ailing lane.
func (in *Table) wouldSpread(l *lane, databases []string) bool {
	isNew := func(service string) bool { return service != l.Service && l.uses[service] == 0 }
	return slices.ContainsFunc(databases, isNew) && in.sparesHealthyDatabases() && in.isAiling(l)
}
