package node_test

import (
	"fmt"
	"testing"
	"time"

	"sluice/api"
)

// A worker wakes on a stream that its gateway has yet to end, so it cannot know that its function's contract has been replaced.
func TestAWorkerThatHasNotHeardOfANewContractFailsNoWorkflow(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t)
		for _, kind := range []api.Release_Kind{api.Release_PARK, api.Release_FAIL} {
			for try := 0; ; try++ {
				if name := fmt.Sprint("job", int(kind), "try", try); c.releaseOutdated(name, kind) {
					c.curl("GetSubmission", "{'workflow':'"+name+"'}").has("state", "WAITING")
					break
				}
			}
		}
	})
}

// releaseOutdated reports false if the gateway has ended the old worker's stream before its release.
func (c *cluster) releaseOutdated(name string, kind api.Release_Kind) bool {
	register := func(l line, resource string) {
		tool := &api.ToolDeclaration{Name: name, Tier: "read", Resources: []string{resource}}
		r := &api.Register{Slots: 1, Declarations: []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: tool}}}}
		if refusal := l.ask(&api.Request{Body: &api.Request_Register{Register: r}}).GetError(); refusal != nil {
			c.t.Fatal(refusal)
		}
	}
	old := c.line()
	lease := old.ask(heartbeat(0)).GetLease().GetId()
	take := func(slots uint32) []*api.Assignment {
		take := &api.Take{Lease: lease, Names: []string{name}, Offers: []*api.Offer{{}}, Slots: slots}
		return old.ask(&api.Request{Body: &api.Request_Take{Take: take}}).GetAssignments().GetAssignments()
	}
	register(old, "old")
	take(0)
	c.curl("Submit", "{'workflow':'"+name+"','name':'"+name+"'}")
	grant := take(1)[0].Grant
	old.ask(heartbeat(lease))
	time.Sleep(1500 * time.Millisecond) // its offer lapses, and its lease does not
	register(c.line(), "new")
	_, err := old.attempt(&api.Request{Body: &api.Request_Release{Release: &api.Release{Workflow: name, Grant: grant, Kind: kind}}})
	return err == nil
}
