package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"sluice/client"
)

// serveSettling offers a stage that mails its input and its signal, and returns that text.
func (c *cluster) serveSettling() *client.Client {
	worker := c.dial(c.gateways[0])
	settle := client.Handle(func(ctx context.Context, tx *client.Tx, id string) (string, error) {
		woke, err := tx.Woke()
		if err == nil {
			_, err = client.Call[any](ctx, tx, "mail", map[string]any{"key": id + "-" + woke.SignalJson})
		}
		return id + "-" + woke.SignalJson, err
	})
	_, err := worker.Serve(c.t.Context(), map[string]client.Handler{"settle": settle}, 0)
	must(c.t, err)
	return worker
}

func submitSettling(t *testing.T, worker *client.Client, id string, timeout time.Duration) {
	_, err := worker.Submit(t.Context(), client.Submission{Name: "settle", ID: id, Input: id, After: client.AfterSignal(), Timeout: timeout})
	must(t, err)
}

func TestSignalsRaceTheirTimeoutsWhileLeadersFail(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const stages = 120
		c := prepare(t)
		groups := c.startWithHomes(1)
		worker, accepted := c.serveSettling(), make([][2]bool, stages)
		var senders sync.WaitGroup
		for i := range stages {
			id, timeout := fmt.Sprint("s", i), 2*time.Second+time.Duration(i)*50*time.Millisecond
			submitSettling(t, worker, id, timeout)
			for value := range 2 {
				senders.Go(func() {
					time.Sleep(timeout + time.Duration(i%9-3)*20*time.Millisecond)
					for err := context.Canceled; err != nil && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
						accepted[i][value], err = worker.Signal(t.Context(), id, value)
					}
				})
			}
		}
		for i := range 4 {
			time.Sleep(1500 * time.Millisecond)
			group := groups[i%2]
			leader := group.leader()
			group.powerOff(leader)
			group.powerOn(leader)
		}
		senders.Wait()
		var mails []string
		timedOut := 0
		for i, told := range accepted {
			want := fmt.Sprint("s", i, "-", map[[2]bool]string{{true, false}: "0", {false, true}: "1", {true, true}: "both"}[told])
			if saw, err := client.Await[string](t.Context(), worker, fmt.Sprint("s", i)); saw != want {
				t.Errorf("the senders were told %s, and the stage saw %s: %v", want, saw, err)
			}
			mails = append(mails, "mail "+want)
			if told == [2]bool{} {
				timedOut++
			}
		}
		c.delivered(mails...)
		if timedOut == 0 || timedOut == stages {
			t.Errorf("there was no race: %d timed out", timedOut)
		}
		t.Log(timedOut, "timed out")
	})
}

func TestARestoreRepeatsNoStage(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		stopReplicas := c.launchForBackups()
		worker := c.serveSettling()
		submitSettling(t, worker, "signalled", 0)
		submitSettling(t, worker, "silent", 10*time.Second)
		submitSettling(t, worker, "later", 0)
		backup := c.backUp()
		c.curl("Signal", "{'workflow':'signalled','value':1}").has("result", "ACCEPTED")
		_, err := client.Await[string](t.Context(), worker, "silent")
		must(t, err)
		c.delivered("mail signalled-1", "mail silent-")
		worker.Close()

		stopAll(c.stops, stopReplicas)
		c.launchRestored(backup)
		c.serveSettling()
		for _, id := range []string{"signalled", "later"} {
			c.curl("Signal", "{'workflow':'"+id+"','value':1}").has("result", "ACCEPTED")
		}
		for _, id := range []string{"signalled", "silent", "later"} {
			c.curl("GetSubmission", "{'workflow':'"+id+"','wait_ms':60000}").has("state", "PARKED")
		}
		c.curl("Steer", "{'workflow':'later','action':'RETRY'}")
		c.curl("GetSubmission", "{'workflow':'later','wait_ms':60000}").has("state", "COMMITTED")
		c.delivered("mail signalled-1", "mail silent-", "mail later-1")
	})
}
