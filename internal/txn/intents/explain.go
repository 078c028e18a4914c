package intents

import (
	"cmp"
	"fmt"
	"slices"
)

// scarceForUs is about how long the gateways take to grow back to a limit on sessions.
const scarceForUs = 15_000_000

// HoldUp says in a sentence, for an operator, why a database's commits do not go on as usual. It returns "" if they do.
func (in *Table) HoldUp(service string) string {
	l := in.lanes.Get(service)
	switch silentUs := in.silentUs(l); {
	case l.Stopped:
		return fmt.Sprintf("Commits on %s have stopped, see `sluice parked`: %s", service, l.Trouble)
	case silentUs > ailingAfterUs:
		return fmt.Sprintf("Commits have waited for %s for %d s: %s", service, silentUs/1_000_000, cmp.Or(l.Trouble, "it, or a standby of it, is slow or does not answer"))
	}
	for _, other := range in.allLanes() {
		if cause := in.lateDatabase(other, service); cause != "" {
			return fmt.Sprintf("Commits on %s wait for %s, with which it shares a commit that is not finished.", service, cause)
		}
	}
	if l.RefusedSessionUs != 0 && in.log.ClockUs-l.RefusedSessionUs < scarceForUs {
		return fmt.Sprintf("%s allows fewer sessions than the gateways want, so reads wait. Lower its connections, or raise that limit.", service)
	}
	return ""
}

// lateDatabase returns the database that keeps one of a lane's intents set aside, if that intent uses another. Otherwise it returns "".
func (in *Table) lateDatabase(l *lane, other string) string {
	for _, t := range slices.Concat(l.held, l.intents) {
		intent := in.rows.Get(t.Born)
		if !intent.SetAside || !slices.Contains(databasesOf(t.Seal().Decider), other) {
			continue
		}
		if intent.Held == nil && l.Service != other {
			return l.Service
		}
		if len(l.Awaited) > 0 && l.Awaited[0].Service != other {
			return l.Awaited[0].Service
		}
	}
	return ""
}
