package approvals

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/loops"
	"sluice/internal/txn/resources"
	"sluice/internal/txn/table"
)

const (
	// Person stands for the resource in a wait for an answer.
	Person = "(approval)"
	// keptDecisions is how many of the latest answers are remembered.
	keptDecisions = cluster.MaxPage
)

// Table is the requests and the latest answers.
type Table struct {
	log       *cluster.State
	attempts  *attempts.Table
	resources *resources.Table
	rows      *table.Table[uint64, wire.ApprovalRow, *wire.ApprovalRow] // by the attempt's birth
	answers   table.Single[wire.DecisionsRow, *wire.DecisionsRow]
	open      int                                                     // how many of the rows have a request
	shares    wire.Shares                                             // and whose they are
	expired   *table.Table[string, wire.ExpiredRow, *wire.ExpiredRow] // by workflow
	turns
}

// Load opens the tables, whose prefixes are 'v', 'y', '1' and '2'.
func Load(set *table.Set, log *cluster.State, open *attempts.Table, resources *resources.Table) *Table {
	ap := &Table{
		log: log, attempts: open, resources: resources, shares: wire.Shares{},
		rows: table.Resident[uint64, wire.ApprovalRow](set, 'v'), answers: table.LoadSingle[wire.DecisionsRow](set, 'y'),
	}
	for row := range ap.rows.All() {
		if row.Request != nil {
			ap.count(row.Request, +1)
		}
	}
	ap.loadTurns(set)
	ap.loadExpired(set)
	return ap
}

// Len counts the open requests.
func (ap *Table) Len() int { return ap.open }

func (ap *Table) count(request *wire.ApprovalRequest, n int) {
	ap.open += n
	ap.shares.Count(strings.Clone(request.Ask.GetOwner()), n)
}

// WithinShare reports whether a request may be opened although other owners have filled max_approvals.
func (ap *Table) WithinShare(ask *wire.Ask) bool {
	return ap.shares.HasRoomFor(ask.Owner, ap.open, int(ap.log.Settings.MaxApprovals))
}

// Request returns an attempt's open request, or nil.
func (ap *Table) Request(t *attempts.Attempt) *wire.ApprovalRequest {
	return ap.rows.Get(t.Born).GetRequest()
}

// AwaitsPerson is false while an attempt with a request is being resumed, when its gateway may be using its pending calls.
func (ap *Table) AwaitsPerson(t *attempts.Attempt) bool {
	return ap.Request(t) != nil && t.Seal() != nil
}

// Approved reports whether a seal needs no yes, or has one for these very effects.
func (ap *Table) Approved(t *attempts.Attempt, seal *wire.Seal) bool {
	if seal.Ask == nil {
		return true
	}
	yes := ap.rows.Get(t.Born).GetYes()
	return yes != nil && yes.Digest == seal.Ask.Digest
}

// ApprovedBy names who said yes to a seal, or returns "" if it needed no approval.
func (ap *Table) ApprovedBy(t *attempts.Attempt, seal *wire.Seal) string {
	if seal.Ask == nil {
		return ""
	}
	return ap.rows.Get(t.Born).GetYes().GetBy()
}

// ApprovedAt returns the position of an attempt's latest yes, or 0.
func (ap *Table) ApprovedAt(t *attempts.Attempt) uint64 { return ap.rows.Get(t.Born).GetApprovedAt() }

// Outrun says why an attempt that needs another yes must abort instead, or returns nil. The next attempt may find
// its records quiet, so the error is retryable.
func (ap *Table) Outrun(t *attempts.Attempt) *api.Error {
	yeses := ap.rows.Get(t.Born).GetYesesBeforeRepeats()
	if yeses < loops.MaxSpoiledYeses {
		return nil
	}
	return api.Errorf(api.Error_SERVICE_FAILED, "the effects of workflow %q changed after each of %d approvals: they follow from something "+
		"that changes while a person decides. Answer a repeated request at once. Or keep a busy record's value, the time and request ids out of its effects, "+
		"or commit the value to a record of its own first, and quote that. A call that follows a refused one gets a new id after each yes: "+
		"leave that id out too, or ask with a read in place of the call that is refused", t.Id.Workflow, yeses)
}

// Open records the request of a seal that has just been validated. It keeps parts of the seal.
func (ap *Table) Open(t *attempts.Attempt, seal *wire.Seal) {
	row, ask := ap.edit(t), seal.Ask
	if row.Yes != nil || ap.queued(t) || ap.Called(t) {
		ap.askAgain(t, seal)
	}
	ap.startUnchanged(row, seal)
	row.Request = &wire.ApprovalRequest{Ask: ask, Position: ap.log.Next(), SinceUs: ap.log.ClockUs, DeadlineUs: t.Id.DeadlineUs}
	ap.count(row.Request, +1)
	if ap.queued(t) { // it keeps its yes, in case its effects change back
		ap.stopClock(t)
		return
	}
	row.ReadDigests, row.Yes = seal.ReadDigests, nil
	// A worker cannot win more time by changing its request.
	expiresUs := ap.log.ClockUs + ask.WaitUs - row.UnansweredUs
	if !ask.StopsClock {
		expiresUs = min(expiresUs, t.Id.DeadlineUs)
	}
	ap.attempts.SetDeadline(t, expiresUs)
}

// edit returns an attempt's row, and starts it if need be.
func (ap *Table) edit(t *attempts.Attempt) *wire.ApprovalRow {
	row := ap.rows.Edit(t.Born)
	if row == nil {
		row = ap.rows.Insert(t.Born)
		row.Attempt = t.Born
	}
	return row
}

func (ap *Table) close(t *attempts.Attempt) *wire.ApprovalRow {
	row := ap.rows.Edit(t.Born)
	deadlineUs := row.Request.DeadlineUs
	if row.Request.Ask.StopsClock || ap.queued(t) {
		deadlineUs += ap.log.ClockUs - row.Request.SinceUs
	}
	ap.attempts.SetDeadline(t, deadlineUs)
	ap.count(row.Request, -1)
	row.Request = nil
	return row
}

// Resealed closes the open request of an attempt that has been resumed, unless its new seal asks the same.
func (ap *Table) Resealed(t *attempts.Attempt, seal *wire.Seal) {
	if q := ap.Request(t); q != nil && seal.Ask.GetDigest() != q.Ask.Digest {
		if row := ap.close(t); !ap.queued(t) {
			row.UnansweredUs += ap.log.ClockUs - q.SinceUs
		}
	}
}

// End drops all that is known of an attempt that has been decided.
func (ap *Table) End(t *attempts.Attempt) {
	row := ap.rows.Get(t.Born)
	if row == nil {
		return
	}
	if row.Request != nil {
		ap.count(row.Request, -1)
	}
	ap.move(t, turnEnded, nil)
	ap.rows.Delete(t.Born)
}

// Undone reports whether a seal has yielded its pending calls.
func Undone(t *attempts.Attempt, seal *wire.Seal) bool {
	gone := func(effect uint64) bool { return t.PendingCall(effect) == nil }
	return seal.Yielded || seal.Ask != nil && (slices.ContainsFunc(seal.PendingCalls, gone) || slices.ContainsFunc(seal.Refusals, gone))
}

// Stale adds to a repair the refused calls and the opaque reads that must be made again after a wait, and reports
// whether there are any. Otherwise:
//
//	a charge is refused, because the account is frozen     the workflow asks to mail "payment declined"
//	the account is thawed while the person thinks          hours later the mail goes, on a refusal that no longer holds
func (ap *Table) Stale(t *attempts.Attempt, seal *wire.Seal, repair *wire.Stale) (stale bool) {
	row := ap.rows.Get(t.Born)
	if seal.Ask != nil {
		repair.DeadlineUs = t.Id.DeadlineUs
	}
	for _, effect := range seal.Refusals {
		if effect <= max(row.GetApprovedAt(), t.ResumedAt) && !ap.KeepsRefusal(t, t.PendingCall(effect)) {
			repair.Aged, stale = append(repair.Aged, effect), true
		}
	}
	if seal.RereadAfter != nil && *seal.RereadAfter != row.GetApprovedAt() {
		repair.Yes, repair.ReadDigests, stale = row.GetApprovedAt(), row.GetReadDigests(), true
	}
	return stale
}
