package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"sluice/api"
)

// resolvedAtOnce is how many of a filter's effects are on their way to the log together.
const resolvedAtOnce = 64

const pageDigest = "%d-%d-%s"

// Filter chooses among parked effects. Each field that is set must hold.
type Filter struct {
	Service, Tool string
	Workflow      string // the start of its id
	Reason        string // a part of it
	State         string // "refused" or "in-doubt"
}

func (f Filter) matches(e *api.Parked) bool {
	return (f.Service == "" || f.Service == e.Service) && (f.Tool == "" || f.Tool == e.Tool) && (f.State == "" || f.State == "in-doubt" == e.InDoubt) &&
		strings.HasPrefix(e.Workflow, f.Workflow) && strings.Contains(e.Reason, f.Reason)
}

func (o *Operator) matching(ctx context.Context, f Filter) (found []*api.Parked, err error) {
	if f.State != "" && f.State != "refused" && f.State != "in-doubt" {
		return nil, fmt.Errorf("--state must be refused or in-doubt, not %q", f.State)
	}
	for after := uint64(0); ; {
		list, err := o.admin.ListParked(ctx, &api.ListParkedRequest{After: after, Limit: maxPage})
		if err != nil || len(list.Parked) == 0 {
			return found, err
		}
		after = list.Parked[len(list.Parked)-1].Effect
		found = append(found, slices.DeleteFunc(list.Parked, func(e *api.Parked) bool { return !f.matches(e) })...)
	}
}

// digestOf names exactly these effects, in these rounds.
func digestOf(effects []*api.Parked) string {
	hash := sha256.New()
	for _, e := range effects {
		fmt.Fprintln(hash, e.Effect, e.Round)
	}
	return fmt.Sprintf("%.6x", hash.Sum(nil))
}

// digestOfPage is for some of the effects that match. It also says where they start and end.
func digestOfPage(shown []*api.Parked) string {
	return fmt.Sprintf(pageDigest, shown[0].Effect, shown[len(shown)-1].Effect, digestOf(shown))
}

// coveredBy returns the effects that a digest stands for, or nil if they are no longer as they were listed.
func coveredBy(listed string, all []*api.Parked) []*api.Parked {
	var first, last uint64
	var digest string
	if _, err := fmt.Sscanf(listed, pageDigest, &first, &last, &digest); err == nil {
		all, listed = slices.DeleteFunc(all, func(e *api.Parked) bool { return e.Effect < first || e.Effect > last }), digest
	}
	if listed != digestOf(all) {
		return nil
	}
	return all
}

// ParkedMatching is Parked with a filter. It also gives the digest of those that it shows.
func (o *Operator) ParkedMatching(ctx context.Context, f Filter, after uint64, limit uint32) error {
	all, err := o.matching(ctx, f)
	if err != nil {
		return err
	}
	shown := slices.DeleteFunc(slices.Clone(all), func(e *api.Parked) bool { return e.Effect <= after })
	shown = shown[:min(len(shown), int(limit))]
	return o.show(&api.ListParkedResponse{Parked: shown}, func(p *page) {
		if len(shown) > 0 {
			p.parked(shown, limit)
		}
		switch len(shown) {
		case len(all):
			p.line("In all, %d parked effects match, and their digest is %s", len(all), digestOf(all))
		case 0:
			p.line("In all, %d parked effects match, and none of them is shown.", len(all))
		default:
			p.line("In all, %d parked effects match. The digest of the %d that are shown is %s", len(all), len(shown), digestOfPage(shown))
		}
	})
}

// ResolveMatching is Resolve for all that match a filter. If any is in doubt, it needs a digest, and settles only those that were shown with it. Otherwise:
//
//	an operator finds that none of 200 mails went out     another is parked in doubt, and did go out
//	the operator retries all that match                   that mail goes out twice
func (o *Operator) ResolveMatching(ctx context.Context, f Filter, action, listed, by string) error {
	chosen, known := actions[action]
	if !known {
		return fmt.Errorf("the action must be retry, done or give-up, not %q", action)
	}
	all, err := o.matching(ctx, f)
	switch {
	case err != nil:
		return err
	case len(all) == 0:
		return errors.New("no parked effect matches")
	case listed == "" && slices.ContainsFunc(all, (*api.Parked).GetInDoubt):
		return errors.New("some of these may have taken effect. List them with `sluice parked` and the same filter, ask their service, " +
			"and give the list's digest as --listed. Or leave them out with --state refused")
	case listed != "":
		all = coveredBy(listed, all)
	}
	if len(all) == 0 {
		return errors.New("the effects that match are no longer those that were listed: list them again, and look at the new ones")
	}
	settled, first := o.resolveAll(ctx, all, action, by)
	err = o.show(settled, func(p *page) {
		for _, e := range settled.Parked {
			p.line("Effect %d %s.", e.Effect, chosen.done)
		}
	})
	if first != nil {
		return fmt.Errorf("%d of %d effects may still be parked. The first: %s", len(all)-len(settled.Parked), len(all), status.Convert(first).Message())
	}
	return err
}

// resolveAll returns the effects that it has settled, and why the first of the others is not.
// Those that fail side by side are tried again in both orders, since a recovery's unconfirmed commits are given up only newest first,
// and a database's lost commits are taken only oldest first.
func (o *Operator) resolveAll(ctx context.Context, all []*api.Parked, action, by string) (settled *api.ListParkedResponse, first error) {
	resolve := func(e *api.Parked) error {
		_, err := o.admin.Resolve(ctx, &api.ResolveRequest{
			Effect: e.Effect, Round: e.Round, Action: actions[action].action, WithoutHold: action == retryWithoutHold, By: by,
		})
		return err
	}
	failures := make([]error, len(all))
	var resolving errgroup.Group
	resolving.SetLimit(resolvedAtOnce)
	for i, e := range all {
		resolving.Go(func() error {
			failures[i] = resolve(e)
			return nil
		})
	}
	_ = resolving.Wait()
	for _, order := range []iter.Seq2[int, *api.Parked]{slices.Backward(all), slices.All(all)} {
		for i, e := range order {
			if failures[i] != nil {
				failures[i] = resolve(e)
			}
		}
	}
	settled = new(api.ListParkedResponse)
	for i, e := range all {
		first = cmp.Or(first, failures[i])
		if failures[i] == nil {
			settled.Parked = append(settled.Parked, e)
		}
	}
	return settled, first
}
