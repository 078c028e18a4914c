//go:build !race

package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/client"
)

// It has the same limits as TestARepairOfMoreThanAMessageHoldsStillCommits, in a process that three other clusters keep busy.
func TestARepairOfMoreThanAMessageCommitsBesideBusyClusters(t *testing.T) {
	var done atomic.Bool
	var commits atomic.Int64
	var agents sync.WaitGroup
	defer agents.Wait()
	defer done.Store(true)
	var busy *cluster
	for range 3 {
		busy = start(t)
		worker := busy.dial(busy.gateways...)
		for agent := range 32 {
			agents.Go(func() {
				for i := 0; !done.Load(); i++ {
					id := fmt.Sprint(agent, "-", i)
					if _, err := run(t, worker, client.Workflow{ID: id}, func(s *script) any { return s.call("put", id, i) }); err == nil {
						commits.Add(1)
					}
				}
			})
		}
	}
	busy.await("the others are busy", func() bool { return commits.Load() > 100 })
	repairMoreThanAMessage(t)
}
