package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
)

// maxChain bounds the workflows that Why follows, and the parked effects that it shows for each.
const maxChain = 20

// Why shows what a workflow waits for, and then what each holder waits for in turn, down to the roots: a
// workflow that is running, a person, a service or a parked effect. As JSON it is one list of workflows, and
// then a list of parked effects and one of those still owed, if there are any.
func (o *Operator) Why(ctx context.Context, id string) error {
	if err := o.showChain(ctx, id); err != nil {
		return err
	}
	return o.showOwed(ctx, id)
}

func (o *Operator) showChain(ctx context.Context, id string) error {
	var p page
	chain, roots := &api.ListWorkflowsResponse{}, &api.ListParkedResponse{}
	queue := []string{id}
	for i := 0; i < min(len(queue), maxChain); i++ {
		list, err := o.openAttempts(ctx, queue[i])
		if err != nil {
			return err
		}
		if i == 0 && len(list.Workflows) == 0 && !o.asJSON {
			return o.whyNotOpen(ctx, id)
		}
		for _, w := range list.Workflows {
			parked, err := o.parkedBehindWaits(ctx, w)
			if err != nil {
				return err
			}
			if i > 0 {
				p.row()
			}
			if p.why(w); len(parked) > 0 {
				p.parkedInTheWay(parked)
			}
			chain.Workflows, roots.Parked = append(chain.Workflows, w), append(roots.Parked, parked...)
			queue = appendHolders(queue, w)
		}
	}
	if len(queue) > maxChain {
		p.line("The chain goes on with %s.", queue[maxChain])
	}
	if !o.asJSON {
		o.addCauses(ctx, &p, "")
		return p.writeTo(o.out)
	}
	if err := o.show(chain, nil); err != nil || len(roots.Parked) == 0 {
		return err
	}
	return o.show(roots, nil)
}

// whyNotOpen explains a workflow that has ended, or that is submitted and has no open attempt.
func (o *Operator) whyNotOpen(ctx context.Context, id string) error {
	s, err := o.sluice.GetSubmission(ctx, &api.GetSubmissionRequest{Workflow: id})
	if err != nil || s.Outcome != nil || s.State == api.Submission_STATE_UNSPECIFIED {
		return o.Outcome(ctx, id)
	}
	parked, err := o.parkedAhead(ctx, &api.ListParkedRequest{HoldsUpWorkflow: id}) // its last attempt's compensations
	if err != nil {
		return err
	}
	return o.show(s, func(p *page) {
		if p.submission(s); len(parked) > 0 {
			p.parkedInTheWay(parked)
		}
		if s.State == api.Submission_WAITING {
			o.addCauses(ctx, p, s.Name)
		}
	})
}

// addCauses names what may hold any workflow up, if the caller may see that: sick nodes, databases, and the workers of a submitted workflow's name.
func (o *Operator) addCauses(ctx context.Context, p *page, name string) {
	s, err := o.admin.GetStatus(ctx, &api.GetStatusRequest{Members: true})
	if err != nil {
		return
	}
	if withoutSlot, withoutWorker := shortages(s); slices.Contains(withoutSlot, name) {
		p.line("All slots are busy in the workers that offer %s. `sluice workflows` shows what the running ones wait for.", visible(name))
	} else if slices.Contains(withoutWorker, name) {
		p.line("No live worker offers %s.", visible(name))
	}
	p.troubles(slices.DeleteFunc(s.Services, func(service *api.ServiceStatus) bool { return service.HoldUp == "" }))
	p.sickness(s)
}

func appendHolders(queue []string, w *api.Workflow) []string {
	for _, wait := range w.Waits {
		if holder := cmp.Or(wait.Holder, wait.Frontier); holder != "" && !slices.Contains(queue, holder) {
			queue = append(queue, holder)
		}
	}
	return queue
}

// parkedBehindWaits returns the parked effects that explain those of an attempt's waits that no other workflow does.
func (o *Operator) parkedBehindWaits(ctx context.Context, w *api.Workflow) (found []*api.Parked, err error) {
	for _, wait := range w.Waits {
		if wait.Holder != "" || w.Approval != nil {
			continue
		}
		parked, err := o.parkedAhead(ctx, &api.ListParkedRequest{HoldsUpResource: wait.Resource, HoldsUpWorkflow: w.Workflow})
		if err != nil {
			return nil, err
		}
		found = append(found, parked...)
	}
	slices.SortFunc(found, func(a, b *api.Parked) int { return cmp.Compare(a.Effect, b.Effect) })
	return slices.CompactFunc(found, func(a, b *api.Parked) bool { return a.Effect == b.Effect }), nil
}

// parkedAhead returns the parked effects that hold something up, if the caller may see them.
func (o *Operator) parkedAhead(ctx context.Context, r *api.ListParkedRequest) ([]*api.Parked, error) {
	r.Limit = maxChain
	list, err := o.admin.ListParked(ctx, r)
	if status.Code(err) == codes.PermissionDenied {
		return nil, nil
	}
	return list.GetParked(), err
}

func (p *page) parkedInTheWay(parked []*api.Parked) {
	p.line("These effects are parked, and it is held up until `sluice resolve` settles them:")
	p.parked(parked, maxPage)
}

// explainSlowAbort names the decider that an abort has waited for in vain.
func explainSlowAbort(w *api.Workflow, err error) error {
	for _, wait := range w.Waits {
		if decider, asked := strings.CutPrefix(wait.Resource, "(verdict of "); asked && status.Code(err) == codes.DeadlineExceeded {
			return fmt.Errorf("%q has asked to commit, so only the answer of %s can end it, and it may yet commit. See `sluice why`",
				w.Workflow, strings.TrimSuffix(decider, ")"))
		}
	}
	return err
}
