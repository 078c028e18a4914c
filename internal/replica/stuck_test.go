package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// The goroutine stands for one that is in a Pebble whose disk has failed after the stop.
func TestAReplicaThatWasToldToStopDoesNotWaitForEverForItsDisk(t *testing.T) {
	for blocked, ends := range map[time.Duration]bool{2 * stuckAfter: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			s := new(server)
			s.ctx, s.fail = context.WithCancelCause(t.Context())
			s.workers.Go(func() { time.Sleep(blocked) })
			s.fail(errStopped)
			if s.awaitWorkers() != ends {
				t.Errorf("a goroutine that blocks for %v was waited for: %v", blocked, !ends)
			}
			s.workers.Wait()
		})
	}
}
