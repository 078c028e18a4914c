package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/tools/admin"
	"sluice/internal/transport/wire"
)

// bareWorker speaks the protocol with no SDK.
type bareWorker struct {
	line
	lease, heard uint64
	level        uint32
	unread       []*api.Response
}

func (c *cluster) bareWorker(name string, level uint32) *bareWorker {
	k := &bareWorker{line: c.line(), level: level}
	k.lease = k.ask(&api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Worker: name, Level: level}}}).GetLease().GetId()
	return k
}

func (k *bareWorker) take(slots uint32, offers ...*api.Offer) *api.Response {
	take := &api.Take{Lease: k.lease, Names: []string{"job"}, Slots: slots, Offers: offers, After: k.heard, ReadsUnset: true}
	return k.ask(&api.Request{Body: &api.Request_Take{Take: take}})
}

func (k *bareWorker) given(offers ...*api.Offer) *api.Assignment {
	given := k.take(1, offers...).GetAssignments().GetAssignments()[0]
	k.heard = given.Grant
	return given
}

func (k *bareWorker) release(given *api.Assignment, kind api.Release_Kind, reason string) {
	k.ask(&api.Request{Body: &api.Request_Release{Release: &api.Release{Workflow: given.Workflow, Grant: given.Grant, Kind: kind, Reason: reason}}})
}

func (k *bareWorker) register(tool *api.ToolDeclaration, completes bool) *api.Error {
	register := &api.Register{Declarations: []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: tool}}}, Completes: completes, ReadsUnset: true}
	return k.ask(&api.Request{Body: &api.Request_Register{Register: register}}).GetError()
}

// invokedAfter sends a request, and returns the next invocation.
func (k *bareWorker) invokedAfter(request *api.Request) *api.Invocation {
	must(k.t, k.Write(&api.WorkRequest{Requests: []*api.Request{request}}))
	for {
		for len(k.unread) == 0 {
			batch := new(api.WorkResponse)
			must(k.t, k.Read(batch))
			k.unread = batch.Responses
		}
		next := k.unread[0]
		k.unread = k.unread[1:]
		if next.GetError() != nil || next.GetCall().GetAnswer().GetError() != nil {
			k.t.Fatal(next)
		}
		if next.GetInvoke() != nil {
			return next.GetInvoke()
		}
	}
}

func TestAnOperatorSeesWhatSluiceHasGivenUpOn(t *testing.T) {
	t.Parallel()
	c := start(t)
	old, newer := c.bareWorker("old", wire.Level), c.bareWorker("new", wire.Level)
	old.take(0)
	c.curl("Submit", "{'workflow':'refund','name':'job'}")
	listed := func() string {
		return c.operator(func(ctx context.Context, o *admin.Operator) error {
			return o.Submissions(ctx, &api.ListSubmissionsRequest{State: api.Submission_PARKED})
		})
	}
	old.release(old.given(&api.Offer{Schema: 1}), api.Release_UNFIT, "site is missing")
	c.curl("GetSubmission", "{'workflow':'refund','wait_ms':60000}").has("state", "PARKED").has("unfit", "true")
	inOrder(t, listed(), "refund", "PARKED (unfit)", "site is missing")
	c.awaitMetrics("sluice_parked_submissions 1", "sluice_unfit_submissions 1")

	offer := &api.Offer{Schema: 2, Tries: 1}
	newer.release(newer.given(offer), api.Release_RAISED, "KeyError")
	c.curl("GetSubmission", "{'workflow':'refund'}").has("unfit", "false").has("raised", "1")
	inOrder(t, listed(), "refund", "PARKED", "it raised in try 1 of 1: KeyError")
	c.awaitMetrics("sluice_parked_submissions 1", "sluice_unfit_submissions 0")

	old.take(0)
	c.curl("Steer", "{'workflow':'refund','action':'RETRY'}").has("state", "WAITING")
	newer.release(newer.given(offer), api.Release_FAIL, "no")
	c.curl("GetSubmission", "{'workflow':'refund'}").has("state", "FAILED")
}

const unsetList, filledList = `[[[["p"]],["a"]]]`, `[[[["p"]],["a","b"]]]`

// playAnUndoneCall has a worker call its own function, fill in its defaults and abort. It returns what the three invocations were given.
func (k *bareWorker) playAnUndoneCall(call *api.CallRequest, filled *api.Return) (given []string) {
	tool := &api.ToolDeclaration{Name: "patch", Tier: "reversible", Keyed: true, KeyLifetimeMs: 86_400_000, NoResources: true, SchemaJson: `{"type":"object","properties":{"p":{},"q":{}}}`}
	if err := k.register(tool, true); err != nil {
		k.t.Fatal(err)
	}
	k.ask(&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: "w", Attempt: 1, Lease: k.lease}}})
	call.Workflow, call.Attempt, call.Tool = "w", 1, "patch"
	completion := k.invokedAfter(&api.Request{Body: &api.Request_Call{Call: call}})
	filled.Invocation, filled.Kind = completion.Id, api.Return_DONE
	run := k.invokedAfter(&api.Request{Body: &api.Request_Return{Return: filled}})
	done := &api.Return{Invocation: run.Id, Ticket: run.Ticket, Kind: api.Return_DONE, ValueJson: "1"}
	must(k.t, k.Write(&api.WorkRequest{Requests: []*api.Request{{Body: &api.Request_Return{Return: done}}}}))
	undo := k.invokedAfter(&api.Request{Body: &api.Request_Abort{Abort: &api.AbortRequest{Workflow: "w", Attempt: 1}}})
	for _, invocation := range []*api.Invocation{completion, run, undo} {
		given = append(given, strings.TrimSpace(invocation.ArgumentsJson+" "+invocation.UnsetJson))
	}
	return given
}

func TestAFunctionAndItsUndoGetTheListOfUnsetFieldsApartFromTheirOwnMember(t *testing.T) {
	t.Parallel()
	const own = `{"$unset":[[[["x"]],["y"]]],"p":{"a":1}`
	given := start(t).bareWorker("w", wire.Level).playAnUndoneCall(
		&api.CallRequest{ArgumentsJson: own + "}", UnsetJson: unsetList}, &api.Return{ValueJson: own + `,"q":2}`, UnsetJson: filledList})
	filled := own + `,"q":2} ` + filledList
	if fmt.Sprint(given) != fmt.Sprint([]string{own + "} " + unsetList, filled, filled}) {
		t.Errorf("the worker is given %s", given)
	}
}
