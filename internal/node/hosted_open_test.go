package node_test

import (
	"context"
	"fmt"
	"regexp"
	"testing"
	"time"

	"sluice/client"
	"sluice/internal/lab/knownbug"
)

// The neighbour needs 3 s of its 15. The drain holds its worker for 20 s, for the sake of another workflow's call.
func TestADrainDoesNotTimeOutANeighbourThatMakesAKeylessCall(t *testing.T) {
	drainBesideANeighbour(t, "25s")
}

// The drain has a minute, so it cannot be sure of the answer to the neighbour's call.
func TestADrainDoesNotTimeOutANeighbourWhoseCallMayOutlastIt(t *testing.T) {
	if knownbug.Open(t, "drain-times-out-a-neighbour-that-must-move", "the neighbour has run out of time") {
		return
	}
	drainBesideANeighbour(t, "55s")
}

func drainBesideANeighbour(t *testing.T, timeout string) {
	onFakeClock(t, func(t *testing.T) {
		c := drainable(t, "[tools.sit]", "[tools.sit]\ndedupe = 'none'", "[services.shop]", "[services.shop]\ntimeout = '"+timeout+"'")
		arrived, release := c.shop.stall("/sit")
		defer release()
		address, switchOver := c.switchboard()
		worker, slow, neighbour := c.dial(address), make(chan error, 1), make(chan error, 1)
		sit := func(w client.Workflow, after time.Duration, done chan<- error) {
			_, err := client.Run(t.Context(), worker, w, func(ctx context.Context, tx *client.Tx) (any, error) {
				time.Sleep(after)
				return client.Call[any](ctx, tx, "sit", client.Args{"key": w.ID})
			})
			done <- err
		}
		go sit(client.Workflow{ID: "slow", Timeout: time.Minute}, 0, slow)
		go sit(client.Workflow{ID: "neighbour", Timeout: 15 * time.Second}, 3*time.Second, neighbour)
		<-arrived
		time.Sleep(time.Second)
		time.AfterFunc(20*time.Second, release)
		switchOver()
		if err := <-slow; err != nil {
			t.Fatal("the slow workflow has failed")
		}
		err := <-neighbour
		if regexp.MustCompile("ran past Workflow.Timeout|passed its deadline").MatchString(fmt.Sprint(err)) {
			t.Fatal("the neighbour has run out of time")
		}
		must(t, err)
	})
}
