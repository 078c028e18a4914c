package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/tools/admin"
)

// serveStages offers "listen", which passes on what it is told, "fail", whose handler that is, and "echo".
func (c *cluster) serveStages() (*client.Client, <-chan client.Woke) {
	worker, told := c.dial(c.gateways[0]), make(chan client.Woke, 10)
	fail := client.Handle(func(context.Context, *client.Tx, any) (any, error) { return nil, errors.New("out of crates") })
	fail.Tries, fail.OnFailure = 1, "listen"
	server, err := worker.Serve(c.t.Context(), map[string]client.Handler{
		"fail": fail,
		"echo": client.Handle(func(_ context.Context, _ *client.Tx, input any) (any, error) { return input, nil }),
		"listen": client.Handle(func(_ context.Context, tx *client.Tx, input any) (any, error) {
			woke, err := tx.Woke()
			told <- woke
			return input, err
		}),
	}, 0)
	must(c.t, err)
	c.t.Cleanup(server.Stop)
	return worker, told
}

func submitTogether(t *testing.T, worker *client.Client, id string, all ...client.Submission) error {
	_, err := client.Run(t.Context(), worker, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
		for _, s := range all {
			if _, err := tx.Submit(ctx, s); err != nil {
				return nil, err
			}
		}
		_, err := client.Call[any](ctx, tx, "mail", map[string]any{"key": id})
		return nil, err
	})
	return err
}

func TestASignallerReachesOnlyItsOwnersStagesThatMatch(t *testing.T) {
	t.Parallel()
	as := guarded(t)
	_, told := as["ann"].serveStages()
	as["ann"].curl("Submit", "{'workflow':'delivery/eu/1','name':'listen','after':'SIGNAL'}").has("awaited", "1")
	as["ann's webhook"].curl("Signal", "{'workflow':'payment/1','value':1}").has("code", "INVALID")
	as["eve"].curl("Signal", "{'workflow':'delivery/eu/1','value':'of her own stage'}").has("result", "ACCEPTED")
	as["ann's webhook"].curl("Signal", "{'workflow':'delivery/eu/1','value':{'a':1,'b':2}}").has("result", "ACCEPTED")
	as["operator"].curl("Signal", "{'workflow':'ann:delivery/eu/1','value':{ 'b':2, 'a':1 }}").has("result", "ACCEPTED")
	as["ann"].curl("Signal", "{'workflow':'delivery/eu/1'}").has("result", "LATE")
	var value struct{ A, B int }
	if err := (<-told).Signal(&value); err != nil || value.B != 2 {
		t.Errorf("the stage sees %v: %v", value, err)
	}
}

func TestJoinsAndHandlersHearOfTheirOwnersWorkflows(t *testing.T) {
	t.Parallel()
	worker, told := guarded(t)["ann"].serveStages()
	must(t, submitTogether(t, worker, "parent",
		client.Submission{ID: "small", Name: "echo", Input: 7},
		client.Submission{ID: "large", Name: "echo", Input: strings.Repeat("x", 17<<10)},
		client.Submission{ID: "bad", Name: "fail", Input: "its input"},
		client.Submission{Name: "listen", After: client.AfterChildren("small", "large", "bad")}))
	join, handler := <-told, <-told
	if join.Failure != nil {
		join, handler = handler, join
	}
	if c := join.Children; c[0].Workflow != "small" || c[0].ResultJson != "7" || !c[1].TooLarge || c[1].ResultJson != "" || c[2].State != api.Ending_FAILED {
		t.Errorf("the join sees %v", join)
	}
	if f := handler.Failure; f.Workflow != "bad" || f.Name != "fail" || !strings.Contains(f.Reason, "out of crates") {
		t.Errorf("the handler sees %v", handler)
	}
	failed, err := worker.Status(t.Context(), "bad", 0)
	must(t, err)
	if input, err := client.Await[string](t.Context(), worker, fmt.Sprint("on-failure@", failed.Outcome.Epoch)); input != "its input" {
		t.Errorf("the handler got %q: %v", input, err)
	}
}

func TestAGoStageHearsOfItsEffectsOrTimesOut(t *testing.T) {
	t.Parallel()
	worker, told := start(t).serveStages()
	must(t, submitTogether(t, worker, "parent", client.Submission{Name: "listen", After: client.AfterEffects()}))
	if woke := <-told; woke.Refused() || woke.Answer("mail", new(any)) != nil || woke.Answer("page", new(any)) == nil {
		t.Errorf("the stage sees %v", woke)
	}
	id, err := worker.Submit(t.Context(), client.Submission{Name: "listen", After: client.AfterSignal(), Timeout: time.Nanosecond})
	must(t, err)
	woke := <-told
	if accepted, err := worker.Signal(t.Context(), id, 1); accepted || err != nil || !woke.TimedOut || woke.Signal(new(any)) == nil {
		t.Errorf("the stage sees %v, and its signal gets %t, %v", woke, accepted, err)
	}
}

func TestMistakesAboutStagesAreRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	worker, _ := c.serveStages()
	for more, want := range map[string]string{
		"'after':'EFFECTS'": "only a workflow", "'timeout_ms':5": "only with after", "'after':'SIGNAL','delay_ms':5": "no delay",
		"'after':'SIGNAL','timeout_ms':-1": "timeout_ms", "'after':'SIGNAL','children':['a']": "children go only",
	} {
		if r := c.curl("Submit", "{'workflow':'w','name':'listen',"+more+"}"); !strings.Contains(r.Raw, want) {
			t.Errorf("%s gets %s", more, r.Raw)
		}
	}
	c.curl("Signal", "{'workflow':'w','value':'"+strings.Repeat("x", 16<<10)+"'}").has("code", "TOO_LARGE")
	c.curl("Signal", "{'value':1}").has("code", "INVALID")

	child, effects := client.Submission{ID: "child", Name: "echo"}, client.Submission{Name: "listen", After: client.AfterEffects()}
	join := func(ids ...string) client.Submission {
		return client.Submission{ID: "join", Name: "listen", After: client.AfterChildren(ids...)}
	}
	for want, all := range map[string][]client.Submission{
		"only one": {effects, effects}, "not submitted before": {join("child"), child}, "lists that twice": {child, join("child", "child")},
		"waits for \"join\"": {join("join")}, "the limit is 256": {join(make([]string, 257)...)},
	} {
		if err := submitTogether(t, worker, "parent", all...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not %q", err, want)
		}
	}
	for _, handler := range []string{"loop", "absent"} {
		loop := client.Handle(func(context.Context, *client.Tx, any) (any, error) { return nil, nil })
		loop.OnFailure = handler
		if _, err := c.dial(c.gateways[0]).Serve(t.Context(), map[string]client.Handler{"loop": loop}, 0); err == nil {
			t.Errorf("the handler %s is accepted", handler)
		}
	}
}

func TestTheCommandsShowAndSignalAStage(t *testing.T) {
	t.Parallel()
	c := start(t)
	_, told := c.serveStages()
	var out strings.Builder
	operator := admin.New(c.connect(c.gateways[0]), &out, false)
	must(t, operator.Submit(t.Context(), &api.SubmitRequest{Workflow: "w", Name: "listen", After: api.After_SIGNAL}))
	must(t, operator.Submissions(t.Context(), &api.ListSubmissionsRequest{}))
	must(t, operator.Signal(t.Context(), &api.SignalRequest{Workflow: "w", ValueJson: "1"}))
	fmt.Fprint(&out, operator.Signal(t.Context(), &api.SignalRequest{Workflow: "w", ValueJson: "2"}), " saw ", (<-told).SignalJson)
	for _, want := range []string{"when it hears of a signal", "WAITING (awaits a signal)", "ACCEPTED", "LATE", "saw 1"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from\n%s", want, &out)
		}
	}
}

func TestAGoStageThatDoesNotAskOfARefusalIsParked(t *testing.T) {
	for name, test := range map[string]struct {
		look func(client.Woke) any
		want string
	}{
		"only its time":  {func(w client.Woke) any { return w.TimedOut }, "PARKED"},
		"another answer": {func(w client.Woke) any { return w.Answer("page", new(any)) == nil }, "PARKED"},
		"refused":        {func(w client.Woke) any { return w.Refused() }, "COMMITTED"},
		"its answer":     {func(w client.Woke) any { return w.Answer("mail", new(any)) == nil }, "COMMITTED"},
		"effects":        {func(w client.Woke) any { return len(w.Effects()) }, "COMMITTED"},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := start(t)
				c.shop.fail("/mail", http.StatusUnprocessableEntity)
				worker := c.dial(c.gateways[0])
				_, err := worker.Serve(t.Context(), map[string]client.Handler{
					"close": client.Handle(func(_ context.Context, tx *client.Tx, _ any) (any, error) {
						woke, err := tx.Woke()
						return test.look(woke), err
					}),
				}, 0)
				must(t, err)
				must(t, submitTogether(t, worker, "parent", client.Submission{ID: "stage", Name: "close", After: client.AfterEffects()}))
				c.curl("GetSubmission", "{'workflow':'stage','wait_ms':60000}").has("state", test.want)
			})
		})
	}
}
