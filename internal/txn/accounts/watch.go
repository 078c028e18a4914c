package accounts

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/resources"
)

// A balance was true when its service answered. The run's other answers are validated later, by their values:
//
//	A reads "funded"          B clears that, and another program empties the account
//	A reads a balance of 0    the other program pays in, and C sets "funded" again
//	A commits on "funded, and nothing in the account"
//
// So the log **watches** the answers that a run has when it asks for a balance. If one of them may have been false
// at any time since, the balance is **overtaken**, and must be asked for again (I35).

// watch replaces the answers that are watched for an attempt. It takes a read that is about to go to the service.
func (ac *Table) watch(t *attempts.Attempt, read *wire.Read) {
	if read.Watch == nil {
		return
	}
	use := ac.use(t)
	ac.unindexWatched(use)
	use.Watcher, use.Watched = t.Born, nil
	for _, w := range read.Watch.Answers {
		use.Watched = append(use.Watched, wire.Copy(w))
	}
	ac.indexWatched(use)
}

func (ac *Table) indexWatched(use *wire.BalanceUseRow) {
	for _, w := range use.Watched {
		ac.watchers.Add(use.Watcher, w.Resource)
	}
}

func (ac *Table) unindexWatched(use *wire.BalanceUseRow) {
	for _, w := range use.Watched {
		ac.watchers.Remove(use.Watcher, w.Resource)
	}
}

// Watches reports whether BeforeChange has anything to do.
func (ac *Table) Watches() bool { return !ac.watchers.Empty() }

// BeforeChange takes a resource that a commit is about to change. Every state but the last ends in this way, and validation sees the last.
func (ac *Table) BeforeChange(resource string, holds func(*wire.Watched) bool) {
	doubtful := func(w *wire.Watched) bool { return frontier.Overlap(w.Resource, resource) && !holds(w) }
	for born := range ac.watchers.Find(resource) {
		if slices.ContainsFunc(ac.uses.Get(born).Watched, doubtful) {
			ac.uses.Edit(born).OvertakenAt = ac.log.Next()
		}
	}
}

// Overtaken reports whether a watched answer may have been false since an attempt asked for a balance.
func (ac *Table) Overtaken(t *attempts.Attempt, account string) bool {
	use := ac.uses.Get(t.Born)
	if len(use.GetWatched()) == 0 || use.OvertakenAt == 0 || slices.Contains(ac.log.Settings.SoleWriter, resources.Root(account)) {
		return false
	}
	return slices.ContainsFunc(use.Readings, func(r *wire.Reading) bool {
		return r.Account == account && r.AskedAt != 0 && r.AskedAt < use.OvertakenAt
	})
}
