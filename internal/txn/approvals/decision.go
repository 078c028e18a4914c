package approvals

import (
	"cmp"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
)

// Decide takes a person's answer, and keeps it. command tells a resend from a new answer: a gateway's resend of one
// that counted must not be told that it did not. It returns the attempt that has been given its yes, or else
// the reason with which every branch of the workflow must abort, or neither.
func (ap *Table) Decide(command uint64, v *api.ApprovalDecision) (approved *attempts.Attempt, denial *api.Error, reply *wire.Reply) {
	if slices.Contains(ap.answers.Row.Commands, command) {
		return nil, nil, ap.replyAgain(command)
	}
	branches := ap.attempts.Branches(v.Workflow)
	asks := func(t *attempts.Attempt) bool { return ap.Request(t) != nil }
	i := slices.IndexFunc(branches, func(t *attempts.Attempt) bool { return asks(t) && ap.Request(t).Ask.Digest == v.Digest })
	if i < 0 && v.Kind != api.ApprovalDecision_APPROVE && ap.takeLateNo(v) {
		return nil, nil, cluster.Failure(api.Error_NOT_FOUND, "that request of workflow %.256q has expired. Its late yes has now been taken back, but a retry may ask again", v.Workflow)
	}
	if i < 0 && v.Kind == api.ApprovalDecision_APPROVE && ap.takeLateYes(v) {
		ap.keepAnswer(command, v)
		ap.answers.Row.LateCommands = cluster.KeepLast(ap.answers.Row.LateCommands, command, keptDecisions)
		for _, t := range branches {
			if asks(t) && ap.UseLateYes(t, ap.Request(t).Ask) {
				return t, nil, &wire.Reply{Late: true}
			}
		}
		return nil, nil, &wire.Reply{Late: true}
	}
	if i < 0 {
		return nil, nil, ap.unasked(v, slices.ContainsFunc(branches, asks))
	}
	if v.Kind != api.ApprovalDecision_APPROVE && slices.ContainsFunc(branches, (*attempts.Attempt).GetHasIntent) {
		return nil, nil, cluster.Failure(api.Error_SEALED,
			"another branch of workflow %.256q is being committed, which a no could not stop", v.Workflow)
	}
	ap.keepAnswer(command, v)
	if v.Kind != api.ApprovalDecision_APPROVE {
		by := cmp.Or(strings.Trim(v.By, ":"), "an unnamed operator") // the token's name and the operator's may both be empty
		return nil, api.Errorf(api.Error_DENIED, "denied by %s: %s", by, cmp.Or(v.Reason, "no reason was given")), &wire.Reply{}
	}
	ask := ap.Request(branches[i]).Ask
	ap.close(branches[i])
	ap.noteUnused(branches[i], &wire.ExpiredRequest{Digest: ask.Digest, Effects: ask.Effects, WaitUs: ask.WaitUs, UntilUs: ap.log.ClockUs + ask.WaitUs, Yes: v})
	ap.approve(branches[i], v)
	return branches[i], nil, &wire.Reply{}
}

func (ap *Table) keepAnswer(command uint64, v *api.ApprovalDecision) {
	v.WallMs = ap.log.WallMs
	answers := ap.answers.Edit()
	answers.Decisions = cluster.KeepLast(answers.Decisions, v, keptDecisions)
	answers.Commands = cluster.KeepLast(answers.Commands, command, keptDecisions)
}

// replyAgain returns the reply that a command had, whose answer has counted.
func (ap *Table) replyAgain(command uint64) *wire.Reply {
	return &wire.Reply{Late: slices.Contains(ap.answers.Row.LateCommands, command)}
}

func (ap *Table) approve(t *attempts.Attempt, yes *api.ApprovalDecision) {
	row := ap.edit(t)
	row.Yes, row.UnansweredUs, row.ApprovedAt = yes, 0, ap.log.Position
	if !ap.queued(t) { // or it was sent back while the person read, and nothing has been kept still for this yes
		row.YesesBeforeRepeats++
	}
}

// unasked answers a decision that fits no approval request, which is fine if its sender repeats it. But
// while the workflow waits with another preview, a success would be taken for a yes to that.
func (ap *Table) unasked(v *api.ApprovalDecision, asksAnother bool) *wire.Reply {
	i := slices.IndexFunc(ap.answers.Row.Decisions, func(old *api.ApprovalDecision) bool {
		return old.Digest == v.Digest && old.Workflow == v.Workflow && old.Kind == v.Kind && old.By == v.By
	})
	if i >= 0 && !asksAnother {
		return ap.replyAgain(ap.answers.Row.Commands[i])
	}
	return cluster.Failure(api.Error_NOT_FOUND, "workflow %.256q is not waiting with that preview: its effects have changed, or it has been answered or has ended", v.Workflow)
}

// List describes the open requests, oldest first, and the latest answers.
func (ap *Table) List(r *api.ListApprovalsRequest) *api.ListApprovalsResponse {
	limit, decisions := cluster.PageSize(r.Limit), ap.answers.Row.Decisions
	list := &api.ListApprovalsResponse{Decisions: slices.Clone(decisions[max(0, len(decisions)-limit):])}
	slices.Reverse(list.Decisions)
	byPosition := func(a, b *wire.ApprovalRow) int { return cmp.Compare(a.Request.GetPosition(), b.Request.GetPosition()) }
	for _, row := range slices.SortedFunc(ap.rows.All(), byPosition) {
		if row.Request.GetPosition() > r.After && row.Turn.GetPhase() != wire.Turn_QUEUED && len(list.Pending) < limit {
			list.Pending = append(list.Pending, ap.Describe(ap.attempts.BornAt(row.Attempt)))
		}
	}
	list.Pending = cluster.Cut(list.Pending)
	return list
}

// Describe returns an attempt's open request as a person sees it, or nil.
func (ap *Table) Describe(t *attempts.Attempt) *api.Approval {
	q := ap.Request(t)
	if q == nil || ap.queued(t) {
		return nil
	}
	return &api.Approval{
		Workflow: strings.Clone(t.Id.Workflow), Attempt: t.Id.Attempt, Preview: q.Ask.Preview, Digest: q.Ask.Digest, Position: q.Position,
		AgeMs: (ap.log.ClockUs - q.SinceUs) / 1000, LeftMs: (t.Id.DeadlineUs - ap.log.ClockUs) / 1000,
	}
}
