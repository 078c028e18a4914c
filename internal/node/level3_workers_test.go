package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

// startBeforeTheSwitch starts a cluster whose nodes have all been upgraded, and which is still at level 3.
func startBeforeTheSwitch(t *testing.T, changes ...string) *cluster {
	c := prepare(t)
	c.configure(append(changes, `isolation = "claim"`, "")...) // which level 3 does not know
	return c.launchBeforeTheSwitch()
}

func (c *cluster) launchBeforeTheSwitch() *cluster { return c.launchAtLevel(3) }

func (c *cluster) launchAtLevel(level uint32) *cluster {
	t := c.t
	c.beforeGateways = func() {
		link := leaderclient.Dial(leaderclient.Config{Gateway: wire.LocalGateway | 99, Replicas: c.config.Replicas})
		defer link.Close()
		join := &wire.Join{Level: level, Text: c.config.Catalog.Text, Settings: c.config.Catalog.Settings()}
		_, err := link.Do(t.Context(), &wire.Command{Body: &wire.Command_Join{Join: join}})
		must(t, err)
	}
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

func TestAnUpgradeWaitsForTheWorkersThatItWouldRefuse(t *testing.T) {
	t.Parallel()
	mail := &api.ToolDeclaration{Name: "post", Tier: "irreversible", Keyed: true, NoResources: true, NeverRefuses: true}
	for name, request := range map[string]func(lease uint64) *api.Request{
		"no-schemas": func(lease uint64) *api.Request {
			return &api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: []string{"job"}, Slots: 1}}}
		},
		"no-checks": func(uint64) *api.Request {
			declarations := []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: mail}}}
			return &api.Request{Body: &api.Request_Register{Register: &api.Register{Declarations: declarations}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startBeforeTheSwitch(t, "lease = '1m'", "lease = '6s'")
			k := c.bareWorker(name, 0)
			must(t, k.Write(&api.WorkRequest{Requests: []*api.Request{request(k.lease)}}))
			c.await("the leader has heard of the worker", func() bool {
				if response := k.ask(heartbeat(k.lease)); response.GetError() != nil {
					t.Fatalf("level 3 must serve it: %v", response)
				}
				return c.status().Get("outdated_workers.0").Str == name
			})
			if refusal := c.curlAt(1, "Upgrade", "{}").Get("message").Str; !strings.HasSuffix(refusal, name) {
				t.Fatalf("an upgrade through another gateway gets %q", refusal)
			}
			k.Close()
			c.await("the upgrade finishes without it", func() bool { return c.curlAt(1, "Upgrade", "{}").Get("level").Int() == wire.Level })
			k = c.bareWorker(name, 0)
			if refusal := k.ask(request(k.lease)).GetError(); !strings.HasSuffix(refusal.GetMessage(), "upgrade its SDK") || refusal.Retryable {
				t.Errorf("at level 4 it gets %v", refusal)
			}
			if err := k.register(mail, true); err != nil {
				t.Errorf("a worker of 0.2.0 may still host functions, and gets %v", err)
			}
		})
	}
}

func TestAWorkerThatComesAtTheSwitchPassesNoCallUnchecked(t *testing.T) {
	t.Parallel()
	c := startBeforeTheSwitch(t)
	mail := &api.ToolDeclaration{Name: "post", Tier: "irreversible", Keyed: true, NoResources: true, NeverRefuses: true}
	if err := c.bareWorker("old", 0).register(mail, false); err != nil {
		t.Fatal(err)
	}
	k := c.bareWorker("new", 4)
	call := func(id string, timeoutMs uint32) *api.Response {
		k.ask(&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: id, Attempt: 1, Lease: k.lease, TimeoutMs: timeoutMs}}})
		return k.ask(&api.Request{Body: &api.Request_Call{Call: &api.CallRequest{Workflow: id, Attempt: 1, Tool: "post", ArgumentsJson: "{}"}}})
	}
	isHeld := func(r *api.Response) bool { return r.GetCall().GetAnswer() != nil && r.GetCall().Answer.Error == nil }
	if response := call("before", 0); !isHeld(response) {
		t.Fatalf("at level 3 the call gets %v", response)
	}
	c.await("the upgrade finishes before its first heartbeat", func() bool { return c.curlAt(1, "Upgrade", "{}").Get("level").Int() == wire.Level })
	if response := call("after", 2000); isHeld(response) {
		t.Errorf("after the switch the call gets %v", response)
	}
}

func TestOldAndNewWorkersGetEachOthersListsOfUnsetFields(t *testing.T) {
	t.Parallel()
	const bare, joined = `{"p":{"a":1}}`, `{"$unset":` + unsetList + `,"p":{"a":1}}`
	c, forms := startBeforeTheSwitch(t), map[uint32][2]string{0: {joined, ""}, 4: {bare, unsetList}}
	for from, sent := range forms {
		for to, want := range forms {
			id, caller, k := fmt.Sprint(from, "-", to), c.bareWorker("caller", from), c.bareWorker("worker", to)
			k.take(0)
			caller.ask(&api.Request{Body: &api.Request_Submit{Submit: &api.SubmitRequest{Workflow: id, Name: "job", InputJson: sent[0], UnsetJson: sent[1]}}})
			given := k.given()
			if [2]string{given.InputJson, given.UnsetJson} != want {
				t.Errorf("%s: the worker is given %v", id, given)
			}
			begin := &api.BeginRequest{Workflow: id, Attempt: 1, Name: "job", InputJson: given.InputJson, Lease: k.lease, Grant: given.Grant}
			begun := k.ask(&api.Request{Body: &api.Request_Begin{Begin: begin}})
			end := k.ask(&api.Request{Body: &api.Request_Commit{Commit: &api.CommitRequest{Workflow: id, Attempt: 1, Calls: new(uint32(0))}}})
			if end.GetCommit().GetOutcome().GetState() != api.Outcome_COMMITTED {
				t.Errorf("%s: it gets %v, and then %v", id, begun, end)
			}
		}
	}
}

func TestAnOldWorkerStillHostsAFunctionWithUnsetFields(t *testing.T) {
	t.Parallel()
	const sent, filled = `{"$unset":` + unsetList + `,"p":{"a":1}}`, `{"$unset":` + filledList + `,"p":{"a":1},"q":2}`
	given := start(t).bareWorker("w", 0).playAnUndoneCall(&api.CallRequest{ArgumentsJson: sent}, &api.Return{ValueJson: filled})
	if fmt.Sprint(given) != fmt.Sprint([]string{sent, filled, filled}) {
		t.Errorf("the worker is given %s", given)
	}
}
