package admin

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
)

// Approvals shows the previews that wait for a person, from just after a position, and the latest answers.
func (o *Operator) Approvals(ctx context.Context, after uint64, limit uint32) error {
	list, err := o.admin.ListApprovals(ctx, &api.ListApprovalsRequest{After: after, Limit: limit})
	if err != nil {
		return err
	}
	return o.show(list, func(p *page) { p.approvals(list.Pending); p.decisions(list.Decisions) })
}

// Judge answers the preview that has the decision's digest. It fails if that is not the one that waits.
func (o *Operator) Judge(ctx context.Context, v *api.ApprovalDecision) error {
	resp, err := o.admin.Judge(ctx, v)
	if err != nil {
		return err
	}
	if v.Kind != api.ApprovalDecision_APPROVE {
		return o.show(resp, func(p *page) { p.line("%s is denied, and what it did is being undone.", v.Workflow) })
	}
	if resp.GetLate() {
		return o.show(resp, func(p *page) {
			p.line("That request had expired. Your yes is kept for a retry of %s with the same effects.", v.Workflow)
		})
	}
	if err := o.show(resp, func(p *page) { p.line("%s is approved.", v.Workflow) }); err != nil || o.asJSON {
		return err
	}
	return o.show(resp, func(p *page) { o.followYes(ctx, p, v.Workflow) })
}

// followEvery is how often followYes looks.
const followEvery = 50 * time.Millisecond

// followYes waits for what becomes of a yes, since a request that follows a spoiled one is attended only for a short time.
// The yes has counted, so it is no error if the outcome cannot be had.
func (o *Operator) followYes(ctx context.Context, p *page, workflow string) {
	for ; ctx.Err() == nil; time.Sleep(followEvery) {
		list, err := o.admin.ListWorkflows(ctx, &api.ListWorkflowsRequest{Workflow: workflow})
		if status.Code(err) == codes.PermissionDenied { // as for an approver
			break
		}
		for _, w := range list.GetWorkflows() {
			if w.Approval != nil {
				p.line("It asks again, with other effects. Answer at once, while what they follow from is kept still.")
				p.approval(w.Approval)
				return
			}
		}
		switch outcome, _ := o.sluice.GetOutcome(ctx, &api.GetOutcomeRequest{Workflow: workflow}); outcome.GetState() {
		case api.Outcome_COMMITTED:
			p.line("It has committed.")
			return
		case api.Outcome_ABORTED:
			p.line("Its attempt has aborted: %s", visible(outcome.Error.GetMessage()))
			return
		}
	}
	p.line("It may not have ended yet. It commits if what it read is still true, and asks again if its effects change.")
}

func (p *page) approvals(pending []*api.Approval) {
	if len(pending) == 0 {
		p.line("Nothing waits for approval.")
	}
	for i, a := range pending {
		if i > 0 {
			p.row()
		}
		p.line("%s (attempt %d) is at position %d.", visible(a.Workflow), a.Attempt, a.Position)
		p.approval(a)
	}
}

// approval never shortens an effect, since the digest stands for all of it.
func (p *page) approval(a *api.Approval) {
	p.line("It has waited %v for approval of these effects, and may wait %v more.", duration(a.AgeMs).Round(time.Second), duration(a.LeftMs).Round(time.Second))
	p.row("TOOL", "NEEDS A YES", "WHEN", "ARGUMENTS")
	for _, e := range a.Preview.GetEffects() {
		needs, when := "-", "at the commit"
		if e.NeedsApproval {
			needs = "yes"
		}
		if e.Tier == "reversible" {
			when = "made; a no undoes it"
		}
		if e.Hold != "" {
			when += "; " + e.Hold + " is made"
		}
		p.row(strings.TrimSpace(e.Tool+" "+e.ReferencedAs), needs, when, visible(e.ArgumentsJson))
	}
	p.line("Its digest is %s", a.Digest)
}

// visible spells out the characters that would hide or reorder an agent's text.
func visible(text string) string {
	var shown strings.Builder
	for _, r := range text {
		if unicode.IsPrint(r) {
			shown.WriteRune(r)
		} else {
			fmt.Fprint(&shown, strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return shown.String()
}

func (p *page) decisions(list []*api.ApprovalDecision) {
	if len(list) > 0 {
		p.row()
		p.row("ANSWERED", "BY", "DECISION", "WORKFLOW", "DIGEST", "REASON")
	}
	for _, v := range list {
		p.row(time.UnixMilli(v.WallMs).UTC().Format(time.RFC3339), v.By, v.Kind, v.Workflow, fmt.Sprintf("%.12s", v.Digest), cmp.Or(shorten(v.Reason), "-"))
	}
}
