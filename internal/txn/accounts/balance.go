package accounts

import (
	"math"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/record"
	"sluice/internal/txn/resources"
)

// Other programs move money without telling Sluice, so a remembered balance proves nothing to a new attempt.
// An attempt may rest on an account's balance only once the service has answered that attempt, by a load or for one
// of its entries, and the committed balance has been reconciled with that answer or a newer one.
//
// Otherwise: Sluice remembers 100, and another program pays out 90. A credits 100, so the service
// accepts B's debit of 100. B commits against the remembered 100, A aborts, and the account is at -90.

// Read takes a read of an account. It returns neither a reply nor a blocker once the attempt may be told the committed balance.
func (ac *Table) Read(t *attempts.Attempt, read *wire.Read) (*wire.Reply, *claims.Blocker) {
	r := ac.resources.Use(read.Base.GetResource())
	if r.External {
		return &wire.Reply{Error: ac.resources.ExternalWrite(r, t.Id)}, nil
	}
	reading := ac.reading(t, r)
	if read.Watch != nil && (read.Watch.Anew || ac.Overtaken(t, r.Name)) {
		return ac.sendToService(t, read), nil
	}
	if loaded := read.Loaded; loaded != nil {
		read.Loaded = nil // the command may be run again after a wait
		balance, _ := record.Number(loaded.Value, "")
		reading.AnsweredAt = ac.log.Position
		if ac.use(t).Watcher != 0 {
			reading.AskedAt = loaded.Position
		}
		ac.takeBalance(ac.track(r), balance, loaded.Version, loaded.Position)
		ac.reconcile(r)
		ac.resources.NoteFreed(r)
	}
	if ac.mayUseBalance(t, r) {
		return nil, nil
	}
	if o := ac.reconciling(t, r); o != nil {
		// When the account runs dry, thousands of refused debits wait here, and its answers must not each wake them all.
		o.Reconciliation = ac.tracker(r).GetRunning().GetStartedAt()
		return nil, o
	}
	return ac.sendToService(t, read), nil
}

func (ac *Table) sendToService(t *attempts.Attempt, read *wire.Read) *wire.Reply {
	ac.watch(t, read)
	return &wire.Reply{Bases: []*wire.Base{ac.resources.AskService(read.Base.GetResource())}}
}

// Tell notes the committed balance that an attempt is about to be told.
func (ac *Table) Tell(t *attempts.Attempt, balance *wire.Base) {
	ac.use(t).LastBalance = wire.Copy(balance)
}

// LastTold returns the committed balance that an attempt was last told, of any account, or nil.
func (ac *Table) LastTold(t *attempts.Attempt) *wire.Base {
	return ac.uses.Get(t.Born).GetLastBalance()
}

// reading returns the attempt's reading of an account for editing, and starts it if need be.
// It keeps the account's row until the attempt ends.
func (ac *Table) reading(t *attempts.Attempt, r *resources.Row) *wire.Reading {
	use := ac.use(t)
	reading := readingOf(use, r)
	if reading == nil {
		reading = &wire.Reading{Account: strings.Clone(r.Name), AnsweredAt: ac.answeredAt(t, r)}
		if reading.AnsweredAt <= t.ResumedAt {
			reading.AnsweredAt = 0 // its entry was answered before it waited for a person
		}
		use.Readings = append(use.Readings, reading)
		ac.resources.Pin(r)
	}
	return reading
}

func readingOf(use *wire.BalanceUseRow, account *resources.Row) *wire.Reading {
	for _, reading := range use.GetReadings() {
		if reading.Account == account.Name {
			return reading
		}
	}
	return nil
}

// ExpireReadings has the attempt ask the service again, as it must after it has waited for a person.
func (ac *Table) ExpireReadings(t *attempts.Attempt) {
	use := ac.uses.Edit(t.Born)
	for _, reading := range use.GetReadings() {
		reading.AnsweredAt = 0
	}
	if use != nil {
		use.LastBalance = nil
	}
}

// answeredAt is when the service last answered the attempt about an account, or 0 if the attempt must ask.
func (ac *Table) answeredAt(t *attempts.Attempt, account *resources.Row) (at uint64) {
	if reading := readingOf(ac.uses.Get(t.Born), account); reading != nil {
		if reading.AnsweredAt == 0 {
			return 0
		}
		at = reading.AnsweredAt
	}
	for _, p := range t.PendingCalls {
		if p.Account && p.Row(0) == account {
			at = max(at, p.AnsweredAt)
		}
	}
	return at
}

// mayUseBalance is true at once of a balance that nothing but Sluice's own commits can have changed.
func (ac *Table) mayUseBalance(t *attempts.Attempt, r *resources.Row) bool {
	if r.Known && ac.soleWriter(r.Name) {
		return true
	}
	at := ac.answeredAt(t, r)
	return at != 0 && ac.tracker(r).GetReconciledAt() >= at
}

// reconciling returns what an attempt that may not use a balance yet must wait for, or nil if it must ask the service.
func (ac *Table) reconciling(t *attempts.Attempt, r *resources.Row) *claims.Blocker {
	if ac.answeredAt(t, r) == 0 || ac.tracker(r).GetUnanswered() == 0 {
		return nil
	}
	if ac.tracker(r).Running == nil {
		ac.claims.ClaimQuiet(t, []string{r.Name}) // its answers cannot be put in order, unless they come one at a time
	}
	return &claims.Blocker{Resource: r.Name, ForAnswers: true}
}

// surelyCovers reports whether a run only needs an account to have enough, and the least that it can have is enough.
// So a debit on a busy account seldom waits for a reconciliation.
func (ac *Table) surelyCovers(t *attempts.Attempt, r *resources.Row, ops []*wire.Op) bool {
	least, ok := ac.leastBalance(r)
	needsMore := slices.ContainsFunc(ops, func(op *wire.Op) bool { return op.Refused || op.Max != nil })
	return ok && !needsMore && record.Commutes(ops) && ac.answeredAt(t, r) != 0 && record.StillValid(nil, record.Integer(least), ops)
}

// AwaitBalance returns what a seal must wait for before its use of an account can be validated.
func (ac *Table) AwaitBalance(t *attempts.Attempt, a *wire.Access) *claims.Blocker {
	if !a.Account || record.Unconditional(a.Ops) {
		return nil
	}
	r := ac.resources.Get(a.Base.Resource)
	if r == nil || ac.mayUseBalance(t, r) || ac.surelyCovers(t, r, a.Ops) {
		return nil
	}
	return ac.reconciling(t, r)
}

// Current returns the committed value against which a run's use of a record or an account is validated.
// It returns nil if the use is valid whatever that value turns out to be.
func (ac *Table) Current(t *attempts.Attempt, a *wire.Access) *wire.Base {
	if !a.Account {
		return ac.resources.Latest(a)
	}
	if record.Unconditional(a.Ops) {
		return nil
	}
	switch r := ac.resources.Get(a.Base.Resource); {
	case r != nil && ac.mayUseBalance(t, r):
		return ac.resources.Base(a.Base)
	case r != nil && ac.surelyCovers(t, r, a.Ops):
		return nil
	}
	return ac.resources.AskService(a.Base.Resource)
}

// CommittedRange bounds a committed value. Of an account that is being reconciled, only the least is known.
func (ac *Table) CommittedRange(t *attempts.Attempt, a *wire.Access) (lowest, highest []byte, known bool) {
	if r := ac.resources.Get(a.Base.Resource); a.Account && r != nil && !ac.mayUseBalance(t, r) {
		least, known := ac.leastBalance(r)
		return record.Integer(least), record.Integer(math.MaxInt64 / 2), known
	}
	b := ac.resources.Base(a.Base)
	return b.Value, b.Value, b.State == wire.Base_KNOWN
}
