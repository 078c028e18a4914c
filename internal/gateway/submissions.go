package gateway

import (
	"cmp"
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/catalog/unset"
	"sluice/internal/gateway/run"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/submissions"
)

const (
	maxOfferedNames = 1024
	maxBranches     = 128 // as in the log
)

// Submit has some worker run a workflow, and returns once that is on a majority.
func (g *Gateway) Submit(ctx context.Context, r *api.SubmitRequest) (*api.Submission, error) {
	submit, err := g.Runner.PrepareSubmission(r)
	if err != nil {
		return nil, err
	}
	if r.After == api.After_EFFECTS || r.After == api.After_CHILDREN {
		return nil, api.Errorf(api.Error_INVALID, "only a workflow can submit a stage after its %v", r.After)
	}
	if r.Derived {
		return nil, api.Errorf(api.Error_INVALID, "only a workflow can submit an id that is derived from its own")
	}
	if err := g.checkLeaderBacklog(); err != nil {
		return nil, err
	}
	id := submit.ID()
	return g.logForSubmission(ctx, r.Workflow, &wire.Command{Attempt: id, Body: &wire.Command_Submit{Submit: submit}})
}

func (g *Gateway) checkLeaderBacklog() *api.Error {
	if n := g.LeaderClient.Backlog(); n > run.MaxLeaderClientBacklog {
		return api.Errorf(api.Error_OVERLOADED, "%d commands are waiting for the leader", n)
	}
	return nil
}

// logForSubmission logs a command, and describes the workflow as the reply shows it.
func (g *Gateway) logForSubmission(ctx context.Context, workflow string, command *wire.Command) (*api.Submission, error) {
	if err := valid.Name("workflow", workflow); err != nil {
		return nil, err
	}
	reply, err := g.LeaderClient.Do(ctx, command)
	return g.describeSubmission(ctx, workflow, reply, err)
}

func (g *Gateway) describeSubmission(ctx context.Context, workflow string, reply *wire.Reply, err error) (*api.Submission, error) {
	reply, err = wire.UnlessRefused(reply, err)
	switch {
	case err != nil:
		return nil, err
	case reply.Submission != nil:
		return reply.Submission, nil
	}
	// A submission leaves its table in the step that records its outcome, so a later look finds that.
	final := reply.Outcome
	if final == nil {
		if final, err = g.Outcome(ctx, &api.GetOutcomeRequest{Workflow: workflow}); err != nil {
			return nil, err
		}
	}
	switch {
	case final.GetState() == api.Outcome_COMMITTED:
		return &api.Submission{Workflow: workflow, State: api.Submission_COMMITTED, Outcome: final}, nil
	case outcome.Final(final):
		return &api.Submission{Workflow: workflow, State: api.Submission_FAILED, Outcome: final}, nil
	case reply.MayCallAgain: // it was never submitted, so it has no state
		return &api.Submission{Workflow: workflow}, nil
	}
	return nil, api.Errorf(api.Error_NOT_FOUND, "workflow %q has not been submitted, or ended longer ago than outcome_memory", workflow)
}

// Steer answers, cancels or retries a submitted workflow.
func (g *Gateway) Steer(ctx context.Context, r *api.SteerRequest) (*api.Submission, error) {
	switch r.Action {
	case api.SteerRequest_ANSWER:
		if err := cmp.Or(checkStepKey(r.Key), valid.JSON(g.Catalog(), "answer", r.AnswerJson)); err != nil {
			return nil, err
		}
	case api.SteerRequest_CANCEL:
		r.Reason = valid.Reason(r.Reason)
		if err := g.dropIfEnded(ctx, r.Workflow); err != nil {
			return nil, err
		}
	case api.SteerRequest_DONE:
		r.ResultJson = cmp.Or(r.ResultJson, "null")
		if err := valid.JSON(g.Catalog(), "result", r.ResultJson); err != nil {
			return nil, err
		}
		if err := g.dropIfEnded(ctx, r.Workflow); err != nil {
			return nil, err
		}
	case api.SteerRequest_RETRY:
	default:
		return nil, api.Errorf(api.Error_INVALID, "action must be ANSWER, CANCEL, RETRY or DONE")
	}
	s, err := g.logForSubmission(ctx, r.Workflow, &wire.Command{Body: &wire.Command_Steer{Steer: r}})
	// The log has no question of a workflow that has ended. Only a repeat of an answer that counted is a success then.
	if final := s.GetOutcome(); final != nil && r.Action == api.SteerRequest_ANSWER &&
		!slices.Contains(final.AnswerDigests, submissions.AnswerDigest(r.Key, r.AnswerJson)) {
		return nil, api.Errorf(api.Error_NOT_FOUND, "workflow %q is %v already, so this answer is too late", r.Workflow, s.State)
	}
	return s, err
}

// dropIfEnded removes a submission whose id had ended before it was made. A commit submits a derived id without asking its
// homes, so that is possible if the parent has run twice, more than outcome_memory apart. Such a submission
// could never commit, and must not be given a second outcome.
func (g *Gateway) dropIfEnded(ctx context.Context, workflow string) error {
	last, err := g.Outcome(ctx, &api.GetOutcomeRequest{Workflow: workflow})
	if err == nil && outcome.Final(last) {
		err = g.drop(ctx, workflow)
	}
	return err
}

func (g *Gateway) drop(ctx context.Context, workflow string) error {
	_, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_EndedBefore{EndedBefore: workflow}})
	return err
}

// checkBeforeRelease is dropIfEnded for a worker's release, with two differences. It does not wait for a home that is down,
// whose ids would otherwise keep every worker's slots. And a derived id is not dropped, since its parent has committed a second time
// and is owed a second run. The child is tried again until the outcome of the first has expired.
func (g *Gateway) checkBeforeRelease(ctx context.Context, r *api.Release) error {
	if err := valid.Name("workflow", r.Workflow); err != nil {
		return err
	}
	reply, err := g.Confirm(ctx, &wire.Query{UnlessHomeIsDown: true, Body: &wire.Query_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: r.Workflow}}})
	switch {
	case reply.GetError().GetCode() == api.Error_OVERLOADED:
		if r.Kind == api.Release_FAIL { // which might give the id a second outcome
			r.Kind, r.Reason = api.Release_RETRY, reply.Error.Message
		}
	case reply.GetError() != nil:
		return reply.Error
	case err != nil || !outcome.Final(reply.Outcome):
		return err
	default: // the release does nothing if the submission has been dropped
		r.Kind, r.Reason = api.Release_RETRY, "its parent's id has committed before, and it runs once the outcome of that commit's child has expired"
		return g.dropUnlessDerived(ctx, r.Workflow)
	}
	return nil
}

func (g *Gateway) dropUnlessDerived(ctx context.Context, workflow string) error {
	_, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Repeated{Repeated: workflow}})
	return err
}

// Take offers workflows by name, and waits for some that are due. The names and the ids start with owner.
func (g *Gateway) Take(ctx context.Context, r *api.Take, owner string) ([]*api.Assignment, error) {
	if len(r.Names) > maxOfferedNames {
		return nil, api.Errorf(api.Error_TOO_LARGE, "a worker may offer %d workflows at most", maxOfferedNames)
	}
	for _, name := range r.Names {
		if err := valid.Name("the name of a workflow", name); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(r.Offers, func(o *api.Offer) bool { return o.GetBranches() > maxBranches }) {
		return nil, api.Errorf(api.Error_INVALID, "a workflow may have %d branches at most", maxBranches)
	}
	if err := checkHandlers(r); err != nil {
		return nil, err
	}
	logged := r
	if r.ReadsUnset { // which is this gateway's business
		logged = wire.Copy(r)
		logged.ReadsUnset = false
	}
	take := &wire.Take{Request: logged, Owner: owner, TimeoutUs: g.Catalog().Runtime.Timeout.Microseconds()}
	take.Id = g.Runner.ID + g.takes.Add(1)
	reply, err := wire.UnlessRefused(g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Take{Take: take}}))
	if err != nil && ctx.Err() != nil && take.Id != 0 {
		g.LeaderClient.Send(&wire.Command{Body: &wire.Command_UnansweredTake{UnansweredTake: &wire.Take{Id: take.Id, Request: &api.Take{Lease: r.Lease}}}})
	}
	for _, a := range reply.GetAssignments() {
		if input, list := unset.Split(a.InputJson); input != a.InputJson && !g.isCallersOwn(a) {
			a.InputJson, a.UnsetJson = input, list
		}
		if !r.ReadsUnset {
			a.UnsetJson = ""
		}
	}
	return reply.GetAssignments(), err
}

// Release ends a worker's grant. t is the attempt that it ran, or nil if this gateway does not have that.
func (g *Gateway) Release(ctx context.Context, r *api.Release, t *run.Attempt) error {
	r.Reason = valid.Reason(r.Reason)
	if r.Kind == api.Release_PAUSE {
		if err := cmp.Or(checkStepKey(r.Question.GetKey()), valid.JSON(g.Catalog(), "question", r.Question.GetValueJson())); err != nil {
			return err
		}
	}
	if r.Kind == api.Release_PAUSE && t != nil && t.Grant() == r.Grant {
		if err := t.ReviewPause(ctx, r); err != nil {
			return err
		}
	}
	if err := g.checkBeforeRelease(ctx, r); err != nil {
		return err
	}
	if r.Kind != api.Release_FAIL {
		g.FlushSteps(ctx)
	}
	command := &wire.Command{Body: &wire.Command_Release{Release: r}}
	if r.Kind == api.Release_PAUSE && t != nil && t.Grant() == r.Grant {
		if reads := t.ReadsToKeepOverPause(ctx); len(reads) > 0 {
			command.Body = &wire.Command_PauseWithReads{PauseWithReads: &wire.PauseWithReads{Release: r, Reads: reads}}
		}
	}
	_, err := g.LeaderClient.Do(ctx, command)
	return err
}

func checkStepKey(key []byte) *api.Error {
	if len(key) != submissions.KeyBytes {
		return api.Errorf(api.Error_INVALID, "the key of a step or a question must be %d bytes", submissions.KeyBytes)
	}
	return nil
}

// isCallersOwn reports whether what looks like an input's list of unset fields was submitted under 0.1.0, which had no
// such lists. The digest shows that, since it covers just what the caller gave as the input.
func (g *Gateway) isCallersOwn(a *api.Assignment) bool {
	return a.InputDigest == g.Runner.InputDigest(a.Workflow, a.Name, a.InputJson)
}
