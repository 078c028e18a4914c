package clienttest_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
)

func TestOnlyALargeAmountWaitsForItsApprover(t *testing.T) {
	s := clienttest.Start(t, `services.bank = { url = "https://bank.invalid", done = "2xx", dedupe = "key", key_lifetime = "24h" }
tools.refund = { service = "bank", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/", approval = "1h", approval_above.n = 500 }`)
	refunds := clienttest.Fake(t, s, "refund", func(struct{ N int }) (any, error) { return nil, nil })
	refund := func(id string, n int, answer func(*api.Approval) error) error {
		ended := make(chan error, 1)
		go func() {
			_, err := client.Run(t.Context(), s.Client, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
				_, err := client.Call[any](ctx, tx, "refund", map[string]int{"n": n})
				return nil, err
			})
			ended <- err
		}()
		for ; answer != nil; time.Sleep(10 * time.Millisecond) {
			if pending, _ := s.Approver.Pending(t.Context()); len(pending) > 0 {
				if err := answer(pending[0]); err != nil {
					t.Fatal(err)
				}
				break
			}
		}
		return <-ended
	}
	if err := refund("small", 500, nil); err != nil {
		t.Error(err)
	}
	if err := refund("approved", 501, func(a *api.Approval) error { return s.Approver.Approve(t.Context(), a) }); err != nil {
		t.Error(err)
	}
	err := refund("denied", 900, func(a *api.Approval) error { return s.Approver.Deny(t.Context(), a, "over budget") })
	if s.Drain(t); err == nil || !strings.Contains(err.Error(), "over budget") || len(refunds.Calls()) != 2 {
		t.Errorf("got %v, and the refunds %v", err, refunds.Calls())
	}
}
