package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/httpjson"
)

// maxPage is the longest list that a gateway gives, and so the most attempts of one id that Why and Abort look at.
const maxPage = 1000

// Operator has one method for each command.
type Operator struct {
	sluice api.SluiceClient
	admin  api.AdminClient
	out    io.Writer
	asJSON bool
}

// New returns an Operator that writes to out. With asJSON it writes each response
// on one line, as the HTTP API would.
func New(conn grpc.ClientConnInterface, out io.Writer, asJSON bool) *Operator {
	return &Operator{api.NewSluiceClient(conn), api.NewAdminClient(conn), out, asJSON}
}

func (o *Operator) show(m proto.Message, describe func(*page)) error {
	if o.asJSON {
		_, err := fmt.Fprintf(o.out, "%s\n", httpjson.Marshal(m))
		return err
	}
	var p page
	describe(&p)
	return p.writeTo(o.out)
}

// Status shows the cluster's counters, its members and each service's backlog. With
// no leader it shows the replicas, and fails.
func (o *Operator) Status(ctx context.Context) error {
	s, err := o.admin.GetStatus(ctx, &api.GetStatusRequest{Members: true, MayBeOwed: true})
	if err != nil {
		return err
	}
	if s.Leader == 0 {
		return errors.Join(o.show(s, func(p *page) { p.members(s) }), errors.New("the gateway reaches no leader"))
	}
	return errors.Join(o.show(s, func(p *page) { p.status(s); p.members(s) }), checkOneCluster(s.Replicas), checkHomes(s.Homes))
}

// checkOneCluster fails if the replicas are not one cluster with one leader.
func checkOneCluster(replicas []*api.Replica) error {
	var leaders []uint64
	for _, r := range replicas {
		switch r.State {
		case api.Replica_WRONG_CLUSTER:
			return fmt.Errorf("replica %d is not of this cluster: check its --cluster, --replicas and --data", r.Id)
		case api.Replica_LEADER:
			leaders = append(leaders, r.Id)
		}
	}
	if len(leaders) > 1 {
		return fmt.Errorf("replicas %v each say that they lead; if that lasts, stop the workers and check every --replicas", leaders)
	}
	return nil
}

// Hot lists the hottest resources, with what the gateway saw of them within a window.
func (o *Operator) Hot(ctx context.Context, window time.Duration, limit uint32) error {
	windowMs := uint32(min(max(window.Milliseconds(), 1), math.MaxUint32))
	activity, err := o.admin.GetActivity(ctx, &api.GetActivityRequest{WindowMs: windowMs, Limit: limit})
	if err != nil {
		return err
	}
	return o.show(activity, func(p *page) { p.hot(activity) })
}

// Workflows lists open attempts, or only those that wait, the oldest first.
func (o *Operator) Workflows(ctx context.Context, waiting bool, limit uint32) error {
	list, err := o.admin.ListWorkflows(ctx, &api.ListWorkflowsRequest{Waiting: waiting, Limit: limit})
	if err != nil {
		return err
	}
	return o.show(list, func(p *page) { p.workflows(list.Workflows, limit) })
}

// Outcome shows what became of a workflow.
func (o *Operator) Outcome(ctx context.Context, id string) error {
	outcome, err := o.sluice.GetOutcome(ctx, &api.GetOutcomeRequest{Workflow: id})
	if err != nil {
		return err
	}
	parked, err := o.parkedAhead(ctx, &api.ListParkedRequest{HoldsUpWorkflow: id})
	if err != nil {
		return err
	}
	return o.show(outcome, func(p *page) {
		if p.outcome(id, outcome); len(parked) > 0 {
			p.parkedInTheWay(parked)
		}
	})
}

func (o *Operator) openAttempts(ctx context.Context, id string) (*api.ListWorkflowsResponse, error) {
	if id == "" { // which would list everybody's
		return nil, errors.New("the workflow id is empty")
	}
	return o.admin.ListWorkflows(ctx, &api.ListWorkflowsRequest{Workflow: id, Limit: maxPage})
}

// Abort ends a workflow for good. It aborts every attempt that the log has open. Then it fails the submission, or else bars the id,
// since an attempt that has only read or held calls is known only to its gateway. It is an error if the workflow commits first.
func (o *Operator) Abort(ctx context.Context, id, reason string) error {
	list, err := o.openAttempts(ctx, id)
	if err != nil {
		return err
	}
	for _, w := range list.Workflows {
		outcome, err := o.sluice.Abort(ctx, &api.AbortRequest{Workflow: id, Attempt: w.Attempt, Reason: reason})
		if err != nil {
			return explainSlowAbort(w, err)
		}
		if err := o.showAbort(id, outcome, func(p *page) { p.outcome(id, outcome) }); err != nil {
			return err
		}
	}
	wasOpen := len(list.Workflows) > 0
	// A submission may have no attempt yet, or one that the log has not heard of, or one that has ended by itself since it was listed.
	s, err := o.sluice.Steer(ctx, &api.SteerRequest{Workflow: id, Action: api.SteerRequest_CANCEL, Reason: reason, InBulk: true})
	switch {
	case status.Code(err) == codes.NotFound:
		return o.bar(ctx, id, reason, wasOpen)
	case s.GetState() == api.Submission_COMMITTED:
		return fmt.Errorf("%q committed before it could be aborted", id)
	case !wasOpen:
		return o.showSubmission(s, err)
	}
	return err
}

// bar fails if another attempt has reached the log since the listing.
func (o *Operator) bar(ctx context.Context, id, reason string, wasOpen bool) error {
	outcome, err := o.sluice.Abort(ctx, &api.AbortRequest{Workflow: id, Reason: reason, ForGood: true})
	if err != nil {
		return err
	}
	return o.showAbort(id, outcome, func(p *page) {
		switch {
		case outcome.Attempt != math.MaxUint32:
			p.outcome(id, outcome)
		case wasOpen:
			p.line("%s is barred, so no other attempt of it can commit.", id)
		default:
			p.line("%s is barred, so no attempt of it can commit. The log had none open: if you expected one, check the id and the cluster.", id)
		}
	})
}

func (o *Operator) showAbort(id string, outcome *api.Outcome, render func(*page)) error {
	if err := o.show(outcome, render); err != nil || outcome.State != api.Outcome_COMMITTED {
		return err
	}
	return fmt.Errorf("%q committed before it could be aborted", id)
}

// Tools lists the tools that workflows may call.
func (o *Operator) Tools(ctx context.Context) error {
	list, err := o.sluice.ListTools(ctx, &api.ListToolsRequest{})
	if err != nil {
		return err
	}
	return o.show(list, func(p *page) { p.tools(list.Tools) })
}

// Parked lists the effects that wait for an operator, from just after an effect id.
func (o *Operator) Parked(ctx context.Context, after uint64, limit uint32) error {
	list, err := o.admin.ListParked(ctx, &api.ListParkedRequest{After: after, Limit: limit})
	if err != nil {
		return err
	}
	return o.show(list, func(p *page) { p.parked(list.Parked, limit) })
}

const retryWithoutHold = "retry --without-hold"

var actions = map[string]struct {
	action api.ResolveRequest_Action
	done   string
}{
	"retry":   {api.ResolveRequest_RETRY, "will be sent again"},
	"done":    {api.ResolveRequest_DONE, "is recorded as done, on your word and for good: Sluice will never send it"},
	"give-up": {api.ResolveRequest_GIVE_UP, "is given up"},

	retryWithoutHold:           {api.ResolveRequest_RETRY, "will be sent again, even if no hold can be had"},
	"give-up --send-followers": {api.ResolveRequest_GIVE_UP_AND_SEND_FOLLOWERS, "is given up, and what follows it in its workflow will be sent"},
	"give-up --drop-followers": {api.ResolveRequest_GIVE_UP_AND_DROP_FOLLOWERS, "is given up, with all that follows it in its workflow"},
}

// Resolve settles a parked effect. The action is retry, done or give-up, with any flag of its own.
// Only done takes a result. It is recorded as done by the token and the given person.
func (o *Operator) Resolve(ctx context.Context, effect, action, resultJSON, by string) error {
	idText, roundText, _ := strings.Cut(effect, ".")
	id, idErr := strconv.ParseUint(idText, 10, 64)
	round, roundErr := strconv.ParseUint(roundText, 10, 32)
	chosen, known := actions[action]
	switch {
	case idErr != nil || roundErr != nil:
		return fmt.Errorf("%q is not EFFECT.ROUND, as `sluice parked` lists them", effect)
	case !known:
		return fmt.Errorf("the action must be retry, done or give-up, not %q", action)
	case resultJSON != "" && chosen.action != api.ResolveRequest_DONE:
		return fmt.Errorf("a result goes with done, not with %s", action)
	case resultJSON != "" && !json.Valid([]byte(resultJSON)):
		return fmt.Errorf("the result is not JSON: %s", resultJSON)
	}
	request := &api.ResolveRequest{Effect: id, Round: uint32(round), Action: chosen.action, ResultJson: resultJSON, By: by}
	request.WithoutHold = action == retryWithoutHold
	resp, err := o.admin.Resolve(ctx, request)
	if err != nil {
		return err
	}
	return o.show(resp, func(p *page) { p.line("Effect %d %s.", id, chosen.done) })
}

// Resend lets go what a restored cluster owes to a service. It is recorded like a resolution.
func (o *Operator) Resend(ctx context.Context, service, by string) error {
	resp, err := o.admin.Resolve(ctx, &api.ResolveRequest{Action: api.ResolveRequest_RESEND, Service: service, By: by})
	if err != nil {
		return err
	}
	return o.show(resp, func(p *page) {
		p.line("What %s was owed at the restore goes out under its old keys, on your word that none of it "+
			"was retried or given up. What cannot be resent safely is parked again.", service)
	})
}

// Open lets a restored or recovered cluster take work.
func (o *Operator) Open(ctx context.Context, by string) error {
	resp, err := o.admin.Resolve(ctx, &api.ResolveRequest{Action: api.ResolveRequest_OPEN, By: by})
	if err != nil && status.Code(err) != codes.NotFound {
		return err
	}
	return o.show(cmp.Or(resp, &api.ResolveResponse{}), func(p *page) { p.line("The cluster is open.") })
}

// Resolutions lists who settled which parked effects, the newest first.
func (o *Operator) Resolutions(ctx context.Context, limit uint32) error {
	list, err := o.admin.ListResolutions(ctx, &api.ListResolutionsRequest{Limit: limit})
	if err != nil {
		return err
	}
	return o.show(list, func(p *page) {
		p.row("WHEN", "BY", "ACTION", "EFFECT", "WORKFLOW", "SERVICE")
		for _, r := range list.Resolutions {
			p.row(time.UnixMilli(r.WallMs).UTC().Format(time.RFC3339), r.By, r.Action, r.Effect, r.Workflow, r.Service)
		}
	})
}
