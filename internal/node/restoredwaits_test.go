package node_test

import (
	"context"
	"testing"

	"sluice/api"
	"sluice/client"
)

// A submitted workflow has read, charged and paused, and then its cluster is lost. Its charge may have been committed in the lost
// history, so the workflow must neither run nor be refunded by itself. Once it may run, it must not charge before its refund.
func TestAPausedSubmissionIsChargedOnceAcrossARestoreOrARecovery(t *testing.T) {
	t.Parallel()
	for name, launch := range map[string]func(*cluster) (loseAndMend func()){
		"a restore": func(c *cluster) func() {
			stopReplicas := c.launchForBackups()
			return func() {
				backup := c.backUp()
				stopAll(c.stops, stopReplicas)
				c.launchRestored(backup)
			}
		},
		"a recovery beside a home": func(c *cluster) func() {
			groups := c.startWithHomes(1)
			return func() {
				orderer, home := groups[0], groups[1]
				survivor := orderer.leader()
				orderer.powerOff(1, 2, 3)
				must(c.t, orderer.recoverFrom(survivor))
				stopAll(c.stops)
				orderer.powerOn(1, 2, 3)
				home.powerOff(1, 2, 3)
				home.powerOn(1, 2, 3)
				c.restartGateways()
				home.awaitSound()
				c.open()
				c.await("new workflows may begin", func() bool { return c.begins("any") == "OPEN" })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := prepare(t)
				loseAndMend := launch(c)
				worker := c.serveBuying()
				_, err := worker.Submit(t.Context(), client.Submission{Name: "buy", ID: "w"})
				must(t, err)
				c.awaitState(worker, api.Submission_PAUSED)
				worker.Close()

				loseAndMend()
				worker = c.serveBuying()
				c.awaitState(worker, api.Submission_PARKED)
				refund := c.firstParked(1).has("workflow", "w", "in_doubt", "true")
				c.curl("Steer", "{'workflow':'w','action':'RETRY'}").has("code", "")
				c.once("time passes", "note", "{'key':'new'}")
				if waiting := c.awaitState(worker, api.Submission_WAITING); waiting.Starts != 1 {
					t.Fatalf("it has run before its refund: %v", waiting)
				}
				c.resolveAfterTimeout("RETRY", refund.Result)
				must(t, worker.Answer(t.Context(), "w", c.awaitState(worker, api.Submission_PAUSED).Question, true))
				balance, err := client.Await[int](t.Context(), worker, "w")
				if err != nil || balance != 100 {
					t.Errorf("it saw a balance of %d before its charge: %v", balance, err)
				}
				c.delivered("ann-5", "note new", "ann+5", "ann-5", "mail paid")
			})
		})
	}
}

func (c *cluster) serveBuying() *client.Client {
	worker := c.dial(c.gateways...)
	buy := func(ctx context.Context, tx *client.Tx, _ any) (int, error) {
		balance, err := client.Call[int](ctx, tx, "balance", client.Args{"key": "ann"})
		if err == nil {
			_, err = client.Call[any](ctx, tx, "charge", client.Args{"key": "ann", "n": 5})
		}
		if err == nil {
			_, err = client.Pause[bool](ctx, tx, "send the receipt?")
		}
		if err == nil {
			_, err = client.Call[any](ctx, tx, "mail", client.Args{"key": "paid"})
		}
		return balance, err
	}
	_, err := worker.Serve(c.t.Context(), map[string]client.Handler{"buy": client.Handle(buy)}, 0)
	must(c.t, err)
	return worker
}

func (c *cluster) awaitState(worker *client.Client, state api.Submission_State) (s *api.Submission) {
	c.t.Helper()
	c.await("w is "+state.String(), func() bool {
		s, _ = worker.Status(c.t.Context(), "w", 0)
		return s.GetState() == state
	})
	return s
}
