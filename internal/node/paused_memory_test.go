package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"sluice/api"
	"sluice/client"
)

// All are submitted before any has paused. The worker has one slot, and the bound has room for the calls of 18.
func TestOnlyNewWorkIsHeldBackWhileTheReplicasKeepTooMuch(t *testing.T) {
	t.Parallel()
	const fit, all = 18, 24
	c := start(t, "max_kept_mib = 1")
	worker, submitted := c.dial(c.gateways[0]), make(chan struct{})
	server, err := worker.Serve(t.Context(), map[string]client.Handler{"buy": client.Handle(func(ctx context.Context, tx *client.Tx, seat string) (bool, error) {
		<-submitted
		if _, err := client.Call[any](ctx, tx, "sit", client.Args{"key": seat, "note": strings.Repeat("x", 60_000)}); err != nil {
			return false, err
		}
		return client.Pause[bool](ctx, tx, "keep it?")
	})}, 1)
	must(t, err)
	defer server.Stop()
	submit := func(id string) error {
		_, err := worker.Submit(t.Context(), client.Submission{Name: "buy", ID: id, Input: id})
		return err
	}
	paused := func(i int) *api.Submission {
		status, err := worker.Status(t.Context(), fmt.Sprint(i), maxWait)
		must(t, err)
		return status
	}
	c.curl("Begin", `{"workflow":"early","attempt":1}`)
	c.curl("Call", `{"workflow":"early","attempt":1,"tool":"put","arguments":{"key":"early","n":1}}`)
	for i := range all {
		must(t, submit(fmt.Sprint(i)))
	}
	close(submitted)
	paused(fit - 1)

	_, err = run(t, worker, client.Workflow{ID: "direct", MaxAttempts: 1}, func(s *script) any { return s.call("put", "a", 1) })
	if refusal, ok := errors.AsType[*api.Error](err); !ok || !refusal.Retryable || !strings.Contains(refusal.Message, "max_kept_mib") {
		t.Errorf("a new workflow ends with %v", err)
	}
	if refusal := c.curl("Submit", `{"workflow":"late","name":"buy"}`); !strings.Contains(fmt.Sprint(refusal), "max_kept_mib") {
		t.Errorf("a new submission gets %v", refusal)
	}
	if end := c.curl("Commit", `{"workflow":"early","attempt":1,"calls":1}`); !strings.Contains(fmt.Sprint(end), "COMMITTED") {
		t.Errorf("an attempt that had begun ends with %v", end)
	}
	must(t, submit("0"))
	if next, err := worker.Status(t.Context(), fmt.Sprint(fit), 0); err != nil || next.Starts > 0 {
		t.Errorf("one too many has started: %v", err)
	}

	for i := range all {
		must(t, worker.Answer(t.Context(), fmt.Sprint(i), paused(i).Question, true))
		_, err := client.Await[bool](t.Context(), worker, fmt.Sprint(i))
		must(t, err)
	}
	if seen, _ := c.shop.seen(); len(seen) != all+1 { // with the put of the early attempt
		t.Errorf("the shop saw %q", seen)
	}
}
