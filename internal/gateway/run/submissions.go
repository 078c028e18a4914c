package run

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"sluice/api"
	"sluice/internal/catalog/unset"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outcome"
)

// PrepareSubmission checks a submission, and returns it as the log stores it.
func (rn *Runner) PrepareSubmission(r *api.SubmitRequest) (*wire.Submit, *api.Error) {
	if err := valid.Submission(rn.View.Catalog(), r); err != nil {
		return nil, err
	}
	stored := wire.Copy(r)
	stored.InputJson, stored.UnsetJson = unset.Join(r.InputJson, r.UnsetJson), ""
	submit := &wire.Submit{Request: stored}
	submit.Digest, submit.ExactDigest = rn.InputDigests(r.Workflow, r.Name, r.InputJson)
	return submit, nil
}

// takeSubmissions notes what a run submits if it commits.
func (t *Attempt) takeSubmissions(requests []*api.SubmitRequest) *api.Error {
	if limit := t.runner.View.Catalog().Runtime.MaxCalls; len(requests) > limit {
		return api.Errorf(api.Error_TOO_LARGE, "a run may submit %d workflows at most", limit)
	}
	t.submissions = nil
	ids := map[string]bool{t.id.Workflow: true}
	for i, r := range requests {
		submit, err := t.runner.PrepareSubmission(r)
		switch {
		case err != nil:
			return err
		case ids[r.Workflow]:
			return api.Errorf(api.Error_ID_REUSED, "workflow id %q is used twice in one run", r.Workflow)
		}
		if err := cmp.Or(
			t.refuseUnfilled("the id of "+r.Name, r.Workflow, nil),
			t.refuseUnfilled("the key of "+r.Name, r.Key, nil),
			t.refuseUnfilled("the input of "+r.Name, r.InputJson, nil),
		); err != nil {
			return err
		}
		if err := checkStageInRun(r, requests[:i]); err != nil {
			return err
		}
		ids[r.Workflow] = true
		t.submissions = append(t.submissions, submit)
	}
	return nil
}

// checkStageInRun checks a submission against those that its run has made before it.
func checkStageInRun(r *api.SubmitRequest, earlier []*api.SubmitRequest) *api.Error {
	hearsEffects := func(r *api.SubmitRequest) bool { return r.After == api.After_EFFECTS }
	if hearsEffects(r) && slices.ContainsFunc(earlier, hearsEffects) {
		return api.Errorf(api.Error_INVALID, "only one of a run's submissions may be after EFFECTS, or two might make up for one refusal")
	}
	if len(r.Children) == 0 {
		return nil
	}
	known := make(map[string]bool, len(earlier))
	for _, other := range earlier {
		known[other.Workflow] = true
	}
	for _, child := range r.Children {
		if !known[child] {
			return api.Errorf(api.Error_INVALID, "%s waits for %.300q, which this run has not submitted before it, or lists that twice", r.Name, child)
		}
		delete(known, child)
	}
	return nil
}

// lookUpSubmissions asks the homes about the ids that the run has chosen, since the orderer remembers an added home's outcomes only briefly.
// It waits for no home that is down, or such commits would take every worker's slots.
func (t *Attempt) lookUpSubmissions(ctx context.Context) error {
	lookedUp := make([]*wire.Submit, len(t.submissions)) // an earlier seal may still be resent
	for i, submit := range t.submissions {
		lookedUp[i] = submit
		if submit.Request.Derived {
			continue // so the commit need not wait for that id's home: see checkBeforeRelease
		}
		reply, lookup, err := t.lookUp(ctx, submit.ID())
		if err != nil {
			return err
		}
		if outcome.RefusesID(reply.Error) || reply.HomeIsDown {
			return reply.Error
		}
		lookedUp[i] = wire.Copy(submit)
		lookedUp[i].Ended = submit.Ended || outcome.Final(reply.Outcome)
		lookedUp[i].Lookup = lookup
	}
	t.submissions = lookedUp
	return nil
}

func (t *Attempt) lookUp(ctx context.Context, id *wire.Attempt) (reply *wire.Reply, _ *wire.Lookup, err error) {
	peek := &wire.Query{UnlessHomeIsDown: true, Body: &wire.Query_Peek{Peek: id}}
	t.unlocked(func() {
		reply, err = t.runner.LeaderClient.Ask(ctx, peek)
	})
	if err != nil {
		return nil, nil, unavailable(err)
	}
	if reply.HomeIsDown {
		t.failedLookup = &wire.Payload{Submits: id.Workflow}
	}
	return reply, peek.Lookup, nil
}

// previewOfSubmission shows all that a commit stores of a submission, so that a yes covers no other (I29).
func previewOfSubmission(r *api.SubmitRequest) *api.Effect {
	options := wire.Copy(r)
	options.Name, options.InputJson = "", ""
	options.Derived, options.MayBeDerived, options.FirstTriedMs = false, false, 0 // which can only have it refused
	var text bytes.Buffer
	spaced, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(options) // its strings are valid
	_ = json.Compact(&text, spaced)
	arguments := `{"input":` + cmp.Or(r.InputJson, "null") + "," + text.String()[len("{"):]
	return &api.Effect{Tool: "submit " + r.Name, ArgumentsJson: arguments, Tier: "irreversible"}
}
