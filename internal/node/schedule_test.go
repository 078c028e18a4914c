package node_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/tools/admin"
	"sluice/internal/transport/wire"
)

func TestAScheduleOutlivesItsRunsAndAGateway(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t, "[schedules.often]", "cron = '*/2 * * * * *'", "workflow = 'job'", "input = { site = 7 }", "priority = 'low'")
		listed := func() string {
			return c.operator(func(ctx context.Context, o *admin.Operator) error { return o.Schedules(ctx) })
		}
		inOrder(t, listed(), "often", "*/2 * * * * *", "UTC", "job (no live worker offers it)")
		k := c.bareWorker("worker", wire.Level)
		var last time.Time
		for i, end := range []api.Release_Kind{api.Release_FAIL, api.Release_PARK, api.Release_FAIL} {
			given := k.given(&api.Offer{})
			at, err := time.Parse(time.RFC3339, strings.TrimPrefix(given.Workflow, "often@"))
			if late := time.Since(at); err != nil || late < 0 || late > time.Second || i > 0 && at.Sub(last) != 2*time.Second || given.InputJson != `{"site":7}` {
				t.Fatalf("at %v, after the run of %v, the worker is given %v", time.Now(), last, given)
			}
			c.curl("GetSubmission", "{'workflow':'"+given.Workflow+"'}").has("key", "", "priority", "LOW")
			c.curl("ListSchedules", "{}").has("schedules.0.last_workflow", given.Workflow, "schedules.0.offered", "true")
			k.release(given, end, "no")
			if last = at; i == 0 {
				c.stops[1]()
			}
		}
	})
}

func TestOnlyATokenThatMayUsesTheHighPriority(t *testing.T) {
	ann := guarded(t)["ann"]
	ann.curl("Submit", "{'workflow':'a','name':'job','priority':'HIGH'}").fails(http.StatusBadRequest, "INVALID", "high_priority")
	ann.curl("Submit", "{'workflow':'a','name':'job','priority':'LOW'}").fails(http.StatusNotFound, "NOT_FOUND", "no worker has ever offered")
	ann.curl("Submit", "{'workflow':'a','name':'job','key':'"+strings.Repeat("k", 257)+"'}").fails(http.StatusBadRequest, "INVALID", "key may have")
}

func TestAScheduleGoesOnOnceItsWorkflowIsSpeltRight(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t, "[schedules.often]", "cron = '* * * * * *'", "workflow = 'jbo'")
		time.Sleep(5 * time.Second)
		c.curl("ListSchedules", "{}").has("schedules.0.runs", "1")
		c.configureByCurl(strings.Replace(c.config.Catalog.Text, "jbo", "job", 1)).has("version", "1")
		time.Sleep(5 * time.Second)
		c.curl("ListSchedules", "{}").has("schedules.0.runs", "2")
	})
}

func (c *cluster) configureByCurl(text string) response {
	quoted, err := json.Marshal(text)
	must(c.t, err)
	return c.curl("Configure", "{'text':"+strings.ReplaceAll(string(quoted), "'", `\u0027`)+"}")
}

func TestWithTokensAScheduleNeedsAnOwner(t *testing.T) {
	operator := guarded(t)["operator"]
	text := operator.config.Catalog.Text + "\n[schedules.nightly]\ncron = '@daily'\n"
	operator.configureByCurl(text).fails(http.StatusBadRequest, "INVALID", "schedules.nightly.owner")
	operator.configureByCurl(text+"owner = 'ann'").has("version", "1")
}
