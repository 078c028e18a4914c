package run

import (
	"cmp"
	"maps"
	"slices"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A run may use several databases. One of them, its coordinator, commits in the ordinary way, and every other that it writes
// must prepare first. The gateway says which of them could coordinate, and the log chooses (txn/intents/turns.go).

// How much a database needs to be the coordinator.
const (
	onlyRead = iota + 1
	written
	mayNotPrepare
	cannotPrepare
)

// nameDatabases makes a decider a joint one, if its steps' calls use several databases.
// A decline's writes are only rehearsed, so any of its databases will do.
func (t *Attempt) nameDatabases(seal *wire.Seal, calls []*Call) {
	decider := seal.Decider
	if !slices.ContainsFunc(calls, func(c *Call) bool { return c.Tool.Service.Name != decider.Service }) {
		return
	}
	needs := map[string]int{}
	for _, c := range calls {
		needs[c.Tool.Service.Name] = max(needs[c.Tool.Service.Name], t.needToCoordinate(seal, c))
	}
	most := slices.Max(slices.Collect(maps.Values(needs)))
	decider.Databases = slices.Sorted(maps.Keys(needs))
	decider.Coordinators = slices.DeleteFunc(slices.Clone(decider.Databases), func(name string) bool { return needs[name] < most && seal.Decline == nil })
	decider.Service = decider.Coordinators[0]
}

// isEarly reports whether a step's call is made in a promise's prepared transaction.
func isEarly(seal *wire.Seal, c *Call) bool {
	if c.Op != nil {
		return reservationOf(seal, c) == wire.Reservation_EARLY
	}
	return len(seal.Decider.KeptRoutes) > 0 && (c.writesToDecider() || c.Tool.ReadsWhatOthersWrite())
}

func (t *Attempt) needToCoordinate(seal *wire.Seal, c *Call) int {
	early := isEarly(seal, c)
	if !early && !c.writesToDecider() && reservationOf(seal, c) == wire.Reservation_UNRESERVED {
		return onlyRead
	}
	switch hindrance := t.hindrances[c.Tool.Name]; {
	case early: // its second pass only notes that it has committed
	case hindrance.Certain:
		return cannotPrepare
	case hindrance.Reason != "":
		return mayNotPrepare
	}
	return written
}

// noteHindrance fails a write if neither its database nor that of an earlier write could prepare.
func (t *Attempt) noteHindrance(c *Call, hindrance driver.Hindrance) error {
	name := c.Tool.Service.Name
	if hindrance.Reason == "" {
		return nil
	}
	for _, earlier := range t.calls[:c.index] {
		if hindrance.Certain && earlier.writesToDecider() && t.hindrances[earlier.Tool.Name].Certain && earlier.Tool.Service.Name != name {
			return api.Errorf(api.Error_INVALID, "%s and call %d, %s, write to two databases, of which one must prepare its transaction, "+
				"but %s, and %s", c.Tool.Name, earlier.index, earlier.Tool.Name, hindrance.Reason, t.hindrances[earlier.Tool.Name].Reason)
		}
	}
	note(&t.hindrances, c.Tool.Name, hindrance)
	return nil
}

// restsOnAbsence reports whether a step of a joint run was answered from a row that does not exist, and leaves it so. No database
// locks such a row. The step is made exact, so that the row is looked for again when the other databases hold their locks.
func (t *Attempt) restsOnAbsence(op *wire.Op, before []byte) bool {
	if len(before) > 0 || record.Writes(op) {
		return false
	}
	var first string
	return slices.ContainsFunc(t.calls, func(c *Call) bool {
		if !c.counts() || c.Tool.Decider() == "" {
			return false
		}
		first = cmp.Or(first, c.Tool.Service.Name)
		return c.Tool.Service.Name != first
	})
}
