package node_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

// serveLookers has a worker run workflows that read the seats if their input says so.
func (c *cluster) serveLookers(slots int) *client.Client {
	worker := c.dial(c.gateways[0])
	job := client.Handle(func(ctx context.Context, tx *client.Tx, looks bool) (any, error) {
		if !looks {
			return nil, nil
		}
		return client.Call[any](ctx, tx, "seats", struct{}{})
	})
	server, err := worker.Serve(c.t.Context(), map[string]client.Handler{"job": job}, slots)
	must(c.t, err)
	c.t.Cleanup(server.Stop)
	return worker
}

func TestWorkflowsThatNeedADeadServiceLeaveSlotsForOthers(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t)
		worker := c.serveLookers(16)
		c.shop.fail("/seats", http.StatusServiceUnavailable)
		for i := range 40 {
			_, err := worker.Submit(t.Context(), client.Submission{Name: "job", ID: fmt.Sprint("stuck", i), Input: true})
			must(t, err)
			other, err := worker.Submit(t.Context(), client.Submission{Name: "job", Input: false})
			must(t, err)
			if status, err := worker.Status(t.Context(), other, 2*time.Second); status.GetState() != api.Submission_COMMITTED {
				t.Fatalf("beside %d that need the service, another is %v: %v", i+1, status, err)
			}
			time.Sleep(time.Second)
		}
		c.shop.fail("/seats", 0)
		soon, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for i := range 40 {
			_, err := client.Await[any](soon, worker, fmt.Sprint("stuck", i))
			must(t, err)
		}
	})
}

func TestACallerThatKeepsAskingLogsOneWatch(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const polls = 50
		c := start(t)
		worker := c.serveLookers(1)
		id, err := worker.Submit(t.Context(), client.Submission{Name: "job", Input: false, Delay: time.Hour})
		must(t, err)
		commandsDuring := func(second func()) int64 {
			before := c.status().Get("commands").Int()
			for range 5 {
				second()
			}
			return c.status().Get("commands").Int() - before
		}
		idle := commandsDuring(func() { time.Sleep(polls * 120 * time.Millisecond / 5) })
		polled := commandsDuring(func() {
			for range polls / 5 {
				if status, err := worker.Status(t.Context(), id, 120*time.Millisecond); status.GetState() != api.Submission_WAITING {
					t.Fatalf("it is %v: %v", status, err)
				}
			}
		})
		if polled-idle > polls/2 {
			t.Errorf("%d requests logged %d commands", polls, polled-idle)
		}
		_, err = c.dial(c.gateways[1]).Cancel(t.Context(), id, "no longer needed")
		must(t, err)
		if status, err := worker.Status(t.Context(), id, time.Minute); status.GetState() != api.Submission_FAILED {
			t.Errorf("after its end between two requests it is %v: %v", status, err)
		}
	})
}
