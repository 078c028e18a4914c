package node_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

var errReset = errors.New("connection reset by peer")

// submitTo has a worker serve one workflow, and submits that under the id "w". With a timeout of 0 it has the cluster's.
func (c *cluster) submitTo(worker *client.Client, timeout time.Duration, fn func(context.Context, *client.Tx) (any, error)) {
	handler := func(ctx context.Context, worker *client.Client, w client.Workflow) (bool, error) {
		w.Timeout = timeout
		result, err := client.Run(ctx, worker, w, fn)
		return result.Repeat, err
	}
	server, err := worker.Serve(c.t.Context(), map[string]client.Handler{"job": {Run: handler}}, 0)
	must(c.t, err)
	c.t.Cleanup(server.Stop)
	_, err = worker.Submit(c.t.Context(), client.Submission{Name: "job", ID: "w"})
	must(c.t, err)
}

// outlives waits until the submission has been started more often than one that is lost may be, and then ends its outage.
func (c *cluster) outlives(worker *client.Client, endOutage func()) {
	c.t.Helper()
	c.await("it has been tried again and again", func() bool {
		status, err := worker.Status(c.t.Context(), "w", 0)
		must(c.t, err)
		if status.State != api.Submission_WAITING && status.State != api.Submission_RUNNING {
			c.t.Fatalf("in the outage it is %v", status)
		}
		return status.Starts > 5
	})
	endOutage()
	_, err := client.Await[any](c.t.Context(), worker, "w")
	must(c.t, err)
}

func (c *cluster) startApp(app *client.App) *client.Client {
	worker, err := app.Start(c.t.Context(), client.Config{Gateways: c.gateways})
	must(c.t, err)
	c.t.Cleanup(worker.Close)
	return worker
}

func TestASubmissionOutlivesAnOutageBehindAReadFunction(t *testing.T) {
	t.Parallel()
	c, app := start(t), new(client.App)
	var back atomic.Bool
	track := client.Read(app, client.Tool{Name: "track", Resources: []string{}}, func(context.Context, parcel) (int, error) {
		if !back.Load() {
			return 0, errReset
		}
		return 1, nil
	})
	worker := c.startApp(app)
	workflow := func(ctx context.Context, tx *client.Tx) (any, error) { return track.Call(ctx, tx, parcel{"1"}) }

	_, err := client.Run(t.Context(), worker, client.Workflow{ID: "direct"}, workflow)
	wantError(t, err, errReset.Error())
	c.submitTo(worker, 0, workflow)
	c.outlives(worker, func() { back.Store(true) })
}

func TestASubmissionThatCatchesAReadFunctionsErrorMayStillFail(t *testing.T) {
	t.Parallel()
	c, app := start(t), new(client.App)
	track := client.Read(app, client.Tool{Name: "track", Resources: []string{}}, func(context.Context, parcel) (int, error) { return 0, errReset })
	worker := c.startApp(app)
	c.submitTo(worker, 0, func(ctx context.Context, tx *client.Tx) (any, error) {
		_, _ = track.Call(ctx, tx, parcel{"1"})
		return nil, client.Fail(errors.New("the parcel is lost"))
	})
	_, err := client.Await[any](t.Context(), worker, "w")
	wantError(t, err, "the parcel is lost")
}

// A read is retried for longer than the workflow's time-out, so each attempt ends at its deadline.
func TestASubmissionWithAShortTimeoutOutlivesAnOutageOfItsService(t *testing.T) {
	t.Parallel()
	c := start(t)
	worker := c.dial(c.gateways...)
	c.shop.fail("/records/a", http.StatusServiceUnavailable)
	c.submitTo(worker, 3*time.Second, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "get", parcel{"a"})
	})
	c.outlives(worker, func() { c.shop.fail("/records/a", 0) })
}

func TestASubmissionOutlivesAnOutageThatKeepsAnothersCallOnItsResource(t *testing.T) {
	t.Parallel()
	c, app := start(t), new(client.App)
	var back atomic.Bool
	bill := client.Reversible(app, client.Tool{Name: "bill", UndoLeavesTrace: new(false), Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{"parcel/{key}"}},
		func(context.Context, parcel) (int, error) {
			if !back.Load() {
				return 0, errReset
			}
			return 1, nil
		}, func(context.Context, int, parcel) error { return nil })
	worker := c.startApp(app)
	var runs atomic.Int32
	workflow := func(ctx context.Context, tx *client.Tx) (any, error) {
		runs.Add(1)
		return bill.Call(ctx, tx, parcel{"1"})
	}

	_, err := client.Run(t.Context(), worker, client.Workflow{ID: "direct"}, workflow)
	wantError(t, err, errReset.Error())
	if _, retryable := client.Retryable(err); !retryable || runs.Load() != 1 {
		t.Errorf("after %d runs its caller is told that retryable is %v", runs.Load(), retryable)
	}
	c.submitTo(worker, 3*time.Second, workflow)
	c.outlives(worker, func() { back.Store(true) })
	_, err = client.Run(t.Context(), worker, client.Workflow{ID: "direct"}, workflow)
	must(t, err)
}
