package txn

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// This file tells package losses what the databases have committed, and tells gateways what each database must therefore show.

// rememberCommit adds an entry to the tail, and to the floor of each of its databases.
func (m *Machine) rememberCommit(c *wire.Confirmed) {
	m.tail.Append(c)
	for _, database := range c.Databases {
		m.tail.Require(database, c)
	}
	m.markEntry(c)
}

// rememberIn is rememberCommit for one of an entry's databases. It changes c.
func (m *Machine) rememberIn(database string, c *wire.Confirmed) {
	c.Others = slices.DeleteFunc(slices.Concat(c.Others, c.Databases), func(other string) bool { return other == database })
	c.Databases = []string{database}
	m.rememberCommit(c)
}

// rememberVerdict takes each verdict of a lane.
func (m *Machine) rememberVerdict(t *attempts.Attempt, v *wire.Verdict) {
	if v.Kind == wire.Verdict_ACCEPTED {
		m.confirmIntent(t, v)
		m.intents.NoteWritten(t.Seal(), v)
	} else if m.intents.IsContested(t) {
		m.ruleOut(t, 0)
	}
}

// confirmIntent adds to the tail an intent that its lane has accepted. A participant that was only read has no record of it.
func (m *Machine) confirmIntent(t *attempts.Attempt, v *wire.Verdict) {
	if t.Seal().Decline != nil {
		return
	}
	c, contested := &m.scratch.confirmed, m.intents.IsContested(t)
	m.intents.Describe(t, c)
	c.Overwritten = v.Overwritten
	m.tail.Append(c)
	var written uint64
	for _, database := range c.Databases {
		if database != c.Lane && !slices.Contains(v.Written, database) {
			continue
		}
		m.tail.Require(database, c)
		if contested {
			m.tail.Contest(database, c)
		}
		written |= m.tail.Bit(database)
	}
	m.markIntent(c, written)
}

// ruleOut notes that no database may have an intent which some server may have accepted. issued is as in wire.Confirmed.
func (m *Machine) ruleOut(t *attempts.Attempt, issued uint64) {
	if t.Seal().Decline != nil {
		return
	}
	c := &wire.Confirmed{Surplus: true, Issued: issued}
	m.intents.Describe(t, c)
	for _, database := range c.Databases {
		m.tail.Contest(database, c)
	}
}

// rememberReceipts takes the end of any effect. What an operator has made by hand can be lost again, and only its receipt shows that.
// A stopped intent that is retried or given up may still be on a server to which the operator goes back.
func (m *Machine) rememberReceipts(e *wire.Effect, result *wire.Result) {
	made, done := e.Links.Lost, result.GetKind() == wire.Result_DONE && result.GetVerdict() == nil
	if e.Links.Intent != 0 && m.intents.StoppedIntent(e) != nil {
		t := m.attempts.BornAt(e.Links.Intent)
		if !done {
			stopped := m.intents.StoppedIntent(e)
			m.ruleOut(t, stopped.Decided+uint64(len(stopped.Ids)))
		} else if t.Seal().Decline == nil {
			made = &wire.Confirmed{}
			m.intents.Describe(t, made)
		}
	} else if broken := m.intents.BrokenApply(e); broken != nil && len(e.Links.Receipts) > 0 {
		receipt := e.Links.Receipts[0] // no lane has a record of it
		made, broken.Key, broken.Server, broken.KeyEndsWallMs = broken, receipt.Key, receipt.Server, receipt.KeyEndsWallMs
	}
	if made == nil || !done {
		return
	}
	for _, receipt := range e.Links.Receipts {
		if made.Older != nil {
			m.tail.Vouch(e.Service, made, receipt)
			continue
		}
		for _, database := range receipt.Databases {
			m.rememberIn(database, made.Under(receipt))
		}
	}
}

// lostApplies lists the promises whose applies a database has lost, and which a replay has yet to make.
func (m *Machine) lostApplies(database string) (promises []uint64) {
	for _, effect := range m.losses.Get(database).GetEffects() {
		if lost := m.outbox.Parked(effect).GetLinks().GetLost(); lost.GetPass().GetKind() == wire.Pass_APPLY && !lost.Surplus {
			promises = append(promises, lost.Pass.Promise)
		}
	}
	return promises
}

// Floor implements intents.Owner.
func (m owner) Floor(database string) *wire.Floor { return m.tail.WholeFloor(database) }

// floorOf returns a copy of a database's floor, with what is not stored.
func (m *Machine) floorOf(database string) *wire.Floor {
	floor := wire.Copy(cmp.Or(m.tail.WholeFloor(database), &wire.Floor{Database: database}))
	floor.Barred, floor.Id = m.losses.Get(database) != nil, m.tail.ID(database)
	floor.Lag = m.tail.Lag(database)
	floor.HoldsUp = floor.Barred && len(m.intents.HoldingUp(database)) > 0
	return floor
}

// floors is for a heartbeat.
func (m *Machine) floors() (floors []*wire.Floor) {
	for _, database := range m.tail.Databases() {
		floors = append(floors, m.floorOf(database))
	}
	return floors
}

func (m *Machine) audit(a *wire.Audit) *wire.AuditReply {
	reply := m.tail.Audit(a)
	if a.Before != 0 {
		return reply
	}
	reply.Floor, reply.Promotions = m.floorOf(a.Database), m.timelines.Promotions()
	if !a.OnlyFloor {
		reply.Contested, reply.HoldingUp = m.tail.Contested(a.Database), m.intents.HoldingUp(a.Database)
	}
	return reply
}

// keepLosses follows a restore, which has lost the log between two positions. A database may be ahead of what the log still knows, but never behind it. Otherwise:
//
//	one disaster takes two replicas, and a primary whose standby lacks A     the recovered log calls A committed, and A's pallet is sold again
func (m *Machine) keepLosses(from, to uint64) {
	barred, from := m.losses.Restored(from)
	m.tail.NoteGap(from, to)
	for _, database := range barred {
		m.intents.Bar(database, m.lossTrouble(database))
	}
}
