package sim

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// clockLag is how far the log's clock may have been behind when an approval request was put.
const clockLag = 10 * ms

// approvalPlan is empty in most seeds.
type approvalPlan struct {
	Guarded        []string // the tools that need a yes
	Wait, Ponder   time.Duration
	MaxApprovals   int
	Denying, Ghost float64 // the shares of workflows that get a no, and that are never answered while another is unfinished
}

func (p *plan) drawApproval(d dice) {
	if d.chance(0.25) {
		p.Approval = approvalPlan{
			Guarded: some(d, 0.4, p.Tools), Wait: pick(d, time.Second, time.Hour, time.Hour), Ponder: pick(d, 20*ms, 500*ms, 3000*ms),
			MaxApprovals: pick(d, 2, 1000, 1000), Denying: pick(d, 0, 0.2), Ghost: pick(d, 0, 0.3),
		}
	}
}

func (a approvalPlan) configure(c *catalog.Catalog) {
	c.Runtime.MaxApprovals = a.MaxApprovals
	for _, name := range a.Guarded {
		if tool := c.Tools[name]; tool.Tier != catalog.Read {
			tool.Approval = a.Wait
		}
	}
}

// consent is what the person knows of one attempt.
type consent struct {
	asked    bool                     // the log has had an approval request of it
	approved [][]string               // the effects that they were shown, each time that they said yes
	since    time.Duration            // no later than when its wait last began anew: at its first commit, or at a yes
	yeses    map[string]time.Duration // when one was first sent, by digest
}

// yes is one that the person has sent to a workflow.
type yes struct {
	to     *attempt
	shown  []string
	inTime bool // the log has said so. Any other may have been late
}

// hasLateYes reports whether a workflow may have been given a late yes for some effects, or for any if those are nil.
func (flow *workflow) hasLateYes(effects []string) bool {
	for _, y := range flow.yeses {
		if !y.inTime && (effects == nil || slices.Equal(y.shown, effects)) {
			return true
		}
	}
	return false
}

// hasUnusedYes is like hasLateYes, for a yes to an attempt that is no longer open. Only a lost attempt leaves one.
func (w *world) hasUnusedYes(t *attempt, effects []string) bool {
	for _, y := range t.flow.yeses {
		isOpen := func(open *api.Workflow) bool { return open.Attempt == y.to.number }
		stopped := y.to.assignment == nil && y.to.endedWith == api.Error_REQUESTED
		if y.to != t && !stopped && (effects == nil || slices.Equal(y.shown, effects)) && !slices.ContainsFunc(w.audit.open(), isOpen) {
			return true
		}
	}
	return false
}

// review has a person look at what waits, through any gateway, and answer when it may be out of date.
func (w *world) review() {
	f := pick(w.dice, w.fronts...)
	if !f.running() || f.gateway == nil || w.audit.approvals == 0 {
		return
	}
	w.spawn(f.process, func() {
		ctx := context.Background()
		reply, err := f.Ask(ctx, &wire.Query{Body: &wire.Query_Approvals{Approvals: &api.ListApprovalsRequest{}}})
		must(err)
		_ = w.sleep(ctx, w.upTo(w.plan.Approval.Ponder))
		for _, a := range reply.Approvals.Pending {
			w.answer(f, a)
		}
	})
}

func (w *world) answer(f *front, a *api.Approval) {
	if v := w.judge(a); v != nil {
		c := &w.attempts[a.Attempt-1].consent
		if c.yeses == nil {
			c.yeses = map[string]time.Duration{}
		}
		c.yeses[a.Digest] = cmp.Or(c.yeses[a.Digest], w.now)
		reply, err := f.Do(context.Background(), &wire.Command{Body: &wire.Command_ApprovalDecision{ApprovalDecision: v}})
		if must(err); reply.Error == nil && !reply.Late && v.Kind == api.ApprovalDecision_APPROVE {
			c.since = max(c.since, c.yeses[a.Digest])
			w.attempts[a.Attempt-1].flow.yeses[a.Digest].inTime = true
		}
		w.count("person: " + v.Kind.String() + ", answered with " + reply.Error.GetCode().String())
	}
}

// judge returns nil for a ghost, for as long as any other workflow is unfinished. So one that blocks others fails the run.
func (w *world) judge(a *api.Approval) *api.ApprovalDecision {
	t, plan := w.attempts[a.Attempt-1], w.plan.Approval
	if !t.flow.judged {
		t.flow.judged, t.flow.unwanted = true, w.chance(plan.Denying)
		t.flow.ghost = plan.MaxApprovals > 2 && w.plan.MaxOpen > 6 && !t.flow.rival && w.chance(plan.Ghost) // or they fill the cluster
		t.flow.ghost = t.flow.ghost && !t.flow.isJoined()                                                   // a join is meant to wait for its child
	}
	if t.flow.ghost && slices.ContainsFunc(w.workflows, func(other *workflow) bool { return !other.done && !other.ghost && !other.rival }) {
		return nil
	}
	v := &api.ApprovalDecision{Workflow: a.Workflow, Digest: a.Digest, Kind: api.ApprovalDecision_DENY, By: "ann"}
	if !t.flow.unwanted {
		var shown []string
		for _, e := range a.Preview.Effects {
			if e.Tool != "submit "+workflowName {
				shown = append(shown, e.Tool+e.ArgumentsJson)
			}
		}
		v.Kind, t.consent.approved = api.ApprovalDecision_APPROVE, append(t.consent.approved, shown)
		if t.flow.yeses == nil {
			t.flow.yeses = map[string]*yes{}
		}
		t.flow.yeses[a.Digest] = cmp.Or(t.flow.yeses[a.Digest], &yes{to: t, shown: shown})
	}
	return v
}

// checkApprovalRequests sees that an attempt which waits for a person claims nothing, unless it has asked again after a yes, less than `idle` ago.
func (a *audit) checkApprovalRequests() {
	for _, open := range a.open() {
		if open.Approval == nil {
			continue
		}
		c := &a.world.attempts[open.Attempt-1].consent
		hadYes := len(c.approved) > 0 || a.world.attempts[open.Attempt-1].flow.hasLateYes(nil) || a.world.hasUnusedYes(a.world.attempts[open.Attempt-1], nil)
		repeated := hadYes && open.Approval.AgeMs < a.world.plan.Idle.Milliseconds()
		switch c.asked = true; {
		case !open.Sealed || len(open.Claims) == 0:
		case repeated:
			a.world.count("log: a repeated request was attended")
		default:
			a.world.fail("%s.%d claims %v while it waits for a person", open.Workflow, open.Attempt, open.Claims)
		}
	}
}

// checkLapse takes a request that expired, which only the person may be to blame for.
// Otherwise the next attempt would hide one that expires early, or a yes that is lost.
// A deadline that the caller chose is not the person's doing.
func (p *promises) checkLapse(t *attempt, outcome *api.Outcome) {
	if t.deadline != 0 || !strings.HasSuffix(outcome.Error.GetMessage(), "was not approved in time") {
		return
	}
	w := p.world
	if outcome.Attempt == 0 { // a submitted workflow's last word, which its other attempts hear too, is about its last request
		for _, other := range w.attempts {
			if other.flow == t.flow && other.consent.asked && (other.consent.since > t.consent.since || other.number > t.number) {
				t = other
			}
		}
	}
	if waited := w.now - t.consent.since; t.deadline == 0 && waited < w.plan.Approval.Wait-clockLag {
		w.fail("%s.%d is told that it was not approved in time, after %v", t.flow.id, t.number, waited)
	}
}

// checkConsent holds a commit to a yes for the very calls that its worker made, and to no no.
func (p *promises) checkConsent(r *run) {
	var effects []string
	guarded := false
	for _, m := range r.calls {
		if tool := p.declared(m.call); m.stands() && tool.Tier != catalog.Read {
			effects, guarded = append(effects, tool.Name+m.arguments), guarded || tool.Approval > 0
		}
	}
	switch {
	case r.attempt.flow.denied:
		p.world.fail("%v commits after a no", r)
	case !guarded:
	case slices.ContainsFunc(r.attempt.consent.approved, func(shown []string) bool { return slices.Equal(shown, effects) }):
		p.world.count("workflow: committed with a yes")
	case r.attempt.flow.hasLateYes(effects):
		p.world.count("workflow: committed with a late yes")
	case p.world.hasUnusedYes(r.attempt, effects):
		p.world.count("workflow: committed with the yes of a lost attempt")
	default:
		p.world.fail("%v commits %q, and the person said yes to %q", r, effects, r.attempt.consent.approved)
	}
}
