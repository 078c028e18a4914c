package check

import (
	"slices"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// A database may net several workflows' changes to a row within one transaction, and its log does not say whose they were.
// So a row is compared with the replay at the ends of transactions. matching.go works out which commits each
// transaction had. This file gathers what that needs, and holds the result against the replay.

// row is what is known of a key in PostgreSQL.
type row struct {
	uses []use // in epoch order
	log  []version
	cuts []cut // that lead from the start of both lists to the end of the log
}

// version is what one transaction left in a row. The changes of one transaction share their Applied.
type version struct {
	history.Effect     // its last write
	writes         int // how many it made, which takes at least as many steps
}

// use is all that one commit did with a row.
type use struct {
	*commit
	steps  []history.Step
	writes int // how many of those steps change the row
}

// transactionFor is when a commit's transaction in a key's database committed, or 0 if that is not known for sure.
func (c *commit) transactionFor(k *key) *history.Time {
	if slices.Contains(c.prepared, k) {
		return &c.preparedAt
	}
	if k.isRecord {
		return &c.inventoryAt
	}
	return &c.ledgerAt
}

// readRows matches each row's log to the commits, and so gives the outsiders' changes their places among its writes.
func (c *checker) readRows() {
	if c.workload.Store != workload.Postgres {
		return
	}
	for place := range c.commits {
		c.noteRowsUsed(&c.commits[place])
		c.notePrepared(&c.commits[place])
	}
	for _, service := range c.workload.Databases() {
		for e := range c.history.Effects(service) {
			if e.Kind == history.Write {
				c.noteRowWritten(e)
			}
		}
	}
	for _, k := range c.rows {
		k.dateTransactions()
	}
	for _, k := range c.rows {
		c.match(k)
	}
}

func (c *checker) noteRowsUsed(this *commit) {
	c.history.ReadWorker(int(this.number), &c.w)
	for _, s := range c.w.Runs[this.run].Steps {
		if !hasValue(s.Verb) {
			continue
		}
		r := c.key(s.Key).row
		if r == nil {
			continue
		}
		if len(r.uses) == 0 || r.uses[len(r.uses)-1].commit != this {
			r.uses = append(r.uses, use{commit: this})
		}
		u := &r.uses[len(r.uses)-1]
		u.steps = append(u.steps, s)
		if writes(s) {
			u.writes++
		}
	}
}

func (c *checker) noteRowWritten(e history.Effect) {
	r := c.key(e.Key).row
	if r == nil {
		c.report(StrayEffect, "the row %s, which is in no keyspace, was written at %s", e.Key, c.since(e.Applied))
		return
	}
	if n := len(r.log); n > 0 && r.log[n-1].Applied == e.Applied && r.log[n-1].Memo == e.Memo {
		r.log[n-1] = version{e, r.log[n-1].writes + 1}
		return
	}
	r.log = append(r.log, version{e, 1})
}

// dateTransactions learns each commit's transaction from a row on which nothing was netted. Most workflows have such a row.
func (k *key) dateTransactions() {
	writers := slices.DeleteFunc(slices.Clone(k.row.uses), func(u use) bool { return u.writes == 0 })
	transactions := slices.DeleteFunc(slices.Clone(k.row.log), func(v version) bool { return v.Memo != "" })
	if len(writers) != len(transactions) {
		return
	}
	for i, u := range writers {
		if at := u.transactionFor(k); *at == 0 {
			*at = transactions[i].Applied
		}
	}
}

// checkRow sees that each transaction left the row at the replay's value, and did so in time.
func (c *checker) checkRow(k *key) bool {
	var from cut
	for _, to := range k.row.cuts {
		count := k.row.writesBetween(from, to)
		if to.logged == from.logged { // They cancel out.
			k.applied += int32(count)
		} else if !c.checkVersion(k, count, k.row.log[from.logged]) {
			return false
		}
		from = to
	}
	return true
}

// checkVersion checks a transaction that had so many of the commits' writes.
func (c *checker) checkVersion(k *key, count int, v version) bool {
	if v.Memo != "" {
		return c.checkWrites(k, 1, v.Effect)
	}
	if 0 < count && count < v.writes {
		c.report(DuplicateEffect, "the transaction at %s wrote %s %d times, for %d steps", c.since(v.Applied), v.Key, v.writes, count)
	}
	return c.checkWrites(k, count, v.Effect)
}

func (r *row) writesBetween(from, to cut) (count int) {
	for _, u := range r.uses[from.used:to.used] {
		count += u.writes
	}
	return count
}

// checkAccepted sees that a commit's change to a database was in the same transaction as
// its others there, and that nothing came of the commit before that transaction.
func (c *checker) checkAccepted(this *commit, transaction history.Time, e history.Effect) {
	const evidence = "%v %s at %s, but the database accepted its %v on %s only at %s"
	if c.before(this.acked, e.Applied) {
		c.report(RealTime, evidence, this, "was acknowledged", c.since(this.acked), e.Kind, e.Key, c.since(e.Applied))
	}
	if c.before(this.released, e.Applied) {
		c.report(EarlyEffect, evidence, this, "had an irreversible effect reach its stub",
			c.since(this.released), e.Kind, e.Key, c.since(e.Applied))
	}
	if c.before(e.Applied, this.booked) {
		c.report(EarlyEffect, "%v: its %v on %s was visible at %s, before the carrier had taken its booking", this, e.Kind, e.Key, c.since(e.Applied))
	}
	if transaction != 0 && transaction != e.Applied {
		c.report(Torn, "%v: its %v on %s was committed at %s, but another of its changes to that database at %s",
			this, e.Kind, e.Key, c.since(e.Applied), c.since(transaction))
	}
}

// dateEntries learns a commit's transaction in the ledger's database from its entries, which name it.
func (c *checker) dateEntries(this *commit) {
	for _, e := range c.w.Effects {
		if e.Kind != history.Entry || !c.buffersEntries() {
			continue
		}
		if _, kept := keptStep(&c.w.Runs[this.run], parseMemo(e.Memo)); kept {
			c.checkAccepted(this, this.ledgerAt, e)
			this.ledgerAt = e.Applied
		}
	}
}

// buffersEntries says whether charges and credits take effect at the commit, and not at the call.
func (c *checker) buffersEntries() bool { return c.workload.InPostgres(workload.Ledger) && !c.saga }

// checkAudit sees that the audit table has each of the replay's writes to a record, in order, with the value before it.
// A workflow's step that stores what the row already holds updates nothing, and so has no row there. An outsider's does.
func (c *checker) checkAudit() {
	if c.workload.Schema != workload.Audited {
		return
	}
	audits := map[string][]history.Effect{}
	for e := range c.history.Effects(workload.Inventory) {
		if e.Kind == history.Audit {
			c.key(e.Key)
			audits[e.Key] = append(audits[e.Key], e)
		}
	}
	for name, k := range c.keys {
		if k.isRecord || len(audits[name]) > 0 {
			c.checkChain(name, k, audits[name])
		}
	}
}

func (c *checker) checkChain(name string, k *key, audit []history.Effect) {
	for n, w := range k.writes {
		switch old := k.after(n); {
		case old == w.value && w.place != byOutsider:
		case len(audit) > 0 && audit[0].Value == w.value && audit[0].Amount == w.value-old:
			audit = audit[1:]
		default:
			c.report(WrongAudit, "%s took %s from %d to %d, which is not the next of its rows in the audit table", c.author(w), name, old, w.value)
			return
		}
	}
	if len(audit) > 0 {
		c.report(WrongAudit, "the audit table has %s go from %d to %d, which nobody committed", name, audit[0].Value-audit[0].Amount, audit[0].Value)
	}
}
