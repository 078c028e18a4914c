package approvals

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// A request that expires aborts its attempt, and its caller may try again. A person who is a little slow then never gets a yes in:
//
//	a request expires while the person reads it     the next attempt asks for the very same effects
//	the yes to the first is refused                 the second expires while the person reads it
//
// So a **late yes** is kept with the workflow's id for one more `approval` (P16). It counts once, for an attempt
// with the same effects, which is validated after it as after any yes. So is a yes whose attempt is lost before it can use it.

const (
	// minExpiredUs is how long an expired request can still be answered, unless its `approval` is longer.
	minExpiredUs = 60_000_000
	// maxExpired is how many of an id's expired requests are remembered.
	maxExpired = 8
	// expiredRowBytes is what a row takes in memory, at most.
	expiredRowBytes = 2 << 10
)

func (ap *Table) loadExpired(set *table.Set) {
	ap.expired = table.Resident[string, wire.ExpiredRow](set, '2')
	for row := range ap.expired.All() {
		ap.log.CountKept(row.Workflow, expiredRowBytes)
	}
}

// NoteExpiry takes an attempt that is about to abort because its open request has had no answer.
func (ap *Table) NoteExpiry(t *attempts.Attempt) {
	ask := ap.Request(t).Ask
	ap.keepExpired(t, &wire.ExpiredRequest{Digest: ask.Digest, Effects: ask.Effects, WaitUs: ask.WaitUs, UntilUs: ap.log.ClockUs + max(ask.WaitUs, minExpiredUs)})
}

// noteUnused takes the request whose yes an attempt has just been given.
func (ap *Table) noteUnused(t *attempts.Attempt, request *wire.ExpiredRequest) {
	ap.edit(t).Unused = request
}

// Spend takes an attempt whose yes may take effect although the attempt aborts. No other attempt will have that yes.
func (ap *Table) Spend(t *attempts.Attempt) {
	if ap.rows.Get(t.Born).GetUnused() != nil {
		ap.edit(t).Unused = nil
	}
}

// LeaveYes takes an attempt that is about to abort, and that another may follow.
func (ap *Table) LeaveYes(t *attempts.Attempt) {
	if row := ap.rows.Get(t.Born); row.GetYes() != nil && ap.log.ClockUs < row.Unused.GetUntilUs() {
		ap.keepExpired(t, wire.Copy(row.Unused))
	}
}

func (ap *Table) keepExpired(t *attempts.Attempt, request *wire.ExpiredRequest) {
	if request.Effects == "" {
		return
	}
	row := ap.expired.Edit(t.Id.Workflow)
	if row == nil {
		workflow := strings.Clone(t.Id.Workflow)
		row = ap.expired.Insert(workflow)
		row.Workflow = workflow
		ap.log.CountKept(workflow, expiredRowBytes)
	}
	row.Requests = cluster.KeepLast(row.Requests, request, maxExpired)
}

// findExpired returns an id's first chosen request that is still remembered, or nil.
func (ap *Table) findExpired(workflow string, chosen func(*wire.ExpiredRequest) bool) *wire.ExpiredRequest {
	for _, request := range ap.expired.Get(workflow).GetRequests() {
		if ap.log.ClockUs < request.UntilUs && chosen(request) {
			return request
		}
	}
	return nil
}

// takeLateYes takes a yes that fits no open request, and reports whether it is now kept.
func (ap *Table) takeLateYes(v *api.ApprovalDecision) bool {
	request := ap.findExpired(v.Workflow, func(r *wire.ExpiredRequest) bool { return r.Digest == v.Digest })
	if request == nil || request.Yes != nil {
		return false
	}
	ap.expired.Edit(v.Workflow)
	request.Yes, request.UntilUs = v, ap.log.ClockUs+request.WaitUs
	return true
}

// takeLateNo takes a no that fits no open request, and reports whether it has taken a late yes back.
func (ap *Table) takeLateNo(v *api.ApprovalDecision) bool {
	request := ap.findExpired(v.Workflow, func(r *wire.ExpiredRequest) bool { return r.Digest == v.Digest })
	hadYes := request.GetYes() != nil
	if request != nil {
		ap.ForgetExpired(v.Workflow)
	}
	return hadYes
}

// UseLateYes gives an attempt the late yes that its id has for the effects of an Ask, and reports whether there was one.
func (ap *Table) UseLateYes(t *attempts.Attempt, ask *wire.Ask) bool {
	request := ap.findExpired(t.Id.Workflow, func(r *wire.ExpiredRequest) bool { return r.Yes != nil && r.Effects == ask.GetEffects() })
	if request == nil {
		return false
	}
	yes := wire.Copy(request.Yes)
	yes.Digest = ask.Digest
	row := ap.expired.Edit(t.Id.Workflow)
	row.Requests = slices.DeleteFunc(row.Requests, func(r *wire.ExpiredRequest) bool { return r == request })
	if ap.Request(t) != nil {
		ap.close(t)
	} else {
		ap.edit(t).ReadDigests = t.Seal().ReadDigests
	}
	ap.noteUnused(t, request)
	ap.approve(t, yes)
	return true
}

// ForgetExpired drops an id's expired requests, and their yeses.
func (ap *Table) ForgetExpired(workflow string) {
	if ap.expired.Len() > 0 && ap.expired.Get(workflow) != nil {
		ap.log.CountKept(workflow, -expiredRowBytes)
		ap.expired.Delete(workflow)
	}
}

// SweepExpired drops the ids of which no request is remembered any more.
func (ap *Table) SweepExpired() {
	var over []string
	for row := range ap.expired.All() {
		if ap.findExpired(row.Workflow, func(*wire.ExpiredRequest) bool { return true }) == nil {
			over = append(over, row.Workflow)
		}
	}
	slices.Sort(over)
	for _, workflow := range over {
		ap.ForgetExpired(workflow)
	}
}
