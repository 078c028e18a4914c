package accounts

import (
	"strconv"

	"sluice/api"
	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/outbox"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/record"
	"sluice/internal/txn/resources"
	"sluice/internal/txn/table"
)

// Owner is the state machine around the accounts.
type Owner interface {
	// Abort ends an attempt. retryState, unless it is nil, is left to the next attempt of its id.
	Abort(t *attempts.Attempt, reason *api.Error, retryState *wire.RetryState)
	// Yield undoes the pending calls of an attempt if that waits for a person, and reports whether it did.
	Yield(t *attempts.Attempt) bool
	// NewEffect starts an effect in the built-in home.
	NewEffect(workflow, service string) *wire.Effect
	// CountUndo takes a compensation that is about to enter the outbox.
	CountUndo(*wire.Effect)
}

// Table is all that is known of accounts, apart from their committed balances.
type Table struct {
	log       *cluster.State
	owner     Owner
	trips     *prefetch.Queue
	resources *resources.Table
	attempts  *attempts.Table
	claims    *claims.Table
	outbox    *outbox.Outbox

	trackers     *table.Slab[tracker, *tracker]
	uses         *table.Table[uint64, wire.BalanceUseRow, *wire.BalanceUseRow] // by the attempt's birth
	contradicted table.Single[wire.ContradictionsRow, *wire.ContradictionsRow]

	watchers overlap.Index[uint64] // the attempts' births, by the resources of their watched answers

	debits map[string]*debitQueue // an index, by account. None is empty
	dirty  []string               // accounts whose queue may be able to move. It is empty between commands
}

type tracker struct {
	table.Slot
	wire.BalanceTracker
	floor, ceiling int64
}

// Parts is the other parts that accounts use.
type Parts struct {
	Resources *resources.Table
	Attempts  *attempts.Table
	Claims    *claims.Table
	Outbox    *outbox.Outbox
}

// Load opens the tables, whose prefixes are 'a', 'b' and 'g'.
func Load(set *table.Set, log *cluster.State, owner Owner, parts Parts) *Table {
	ac := &Table{
		log: log, owner: owner, resources: parts.Resources, attempts: parts.Attempts, claims: parts.Claims, outbox: parts.Outbox,
		trips: &set.Trips, trackers: table.LoadSlab[tracker](set, 'b'), uses: table.Resident[uint64, wire.BalanceUseRow](set, 'g'),
		contradicted: table.LoadSingle[wire.ContradictionsRow](set, 'a'), debits: map[string]*debitQueue{}, watchers: overlap.NewIndex[uint64](),
	}
	for use := range ac.uses.All() {
		ac.indexWatched(use)
	}
	for w, t := range ac.claims.Waiting() {
		ac.Enqueue(t, w)
	}
	return ac
}

// tracker returns an account's balance tracker for editing, or nil if it has none.
func (ac *Table) tracker(r *resources.Row) *wire.BalanceTracker {
	if r.Tracker == 0 {
		return nil
	}
	k := ac.trackers.At(r.Tracker)
	k.Edit()
	return &k.BalanceTracker
}

// track is tracker, but starts one if need be. That lasts until the account falls quiet.
func (ac *Table) track(r *resources.Row) *wire.BalanceTracker {
	if r.Tracker == 0 {
		k := ac.trackers.New()
		k.Version = r.Version
		r.Edit()
		r.Tracker = k.Number()
	}
	return ac.tracker(r)
}

// DropTracker implements a part of resources.Owner.
func (ac *Table) DropTracker(number uint32) { ac.trackers.Remove(ac.trackers.At(number)) }

// use returns what is known of an attempt's reads of balances, for editing.
func (ac *Table) use(t *attempts.Attempt) *wire.BalanceUseRow {
	if use := ac.uses.Edit(t.Born); use != nil {
		return use
	}
	return ac.uses.Insert(t.Born)
}

// End drops all that is known of an attempt that has been decided.
func (ac *Table) End(t *attempts.Attempt) {
	use := ac.uses.Get(t.Born)
	if use == nil {
		return
	}
	for _, reading := range use.Readings {
		ac.resources.Unpin(ac.resources.Get(reading.Account))
	}
	ac.unindexWatched(use)
	ac.uses.Delete(t.Born)
}

func balanceOf(r *resources.Row) int64 {
	n, _ := record.Number(r.Value, "")
	return n
}

func storeBalance(r *resources.Row, balance int64) {
	var digits [20]byte
	r.Set(true, strconv.AppendInt(digits[:0], balance, 10), r.Version)
}

// Prefetch starts to load a resource's balance tracker, if it has one.
func (ac *Table) Prefetch(r *resources.Row) {
	if r.Tracker != 0 {
		prefetch.Of(ac.trips, ac.trackers.At(r.Tracker))
	}
}

// ExpectNew starts to load the memory for so many new balance trackers.
func (ac *Table) ExpectNew(trackers int) { ac.trackers.PrefetchNew(trackers) }
