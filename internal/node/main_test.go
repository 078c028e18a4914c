package node_test

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"
)

// maxClusters is how many tests run at once by default. They share one process, and so one limit of open files.
const maxClusters = 12

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxClusters))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// maxTestsOfHomes is how many of those tests may have homes. Under the race detector such a test needs most of a core for its
// replicas' heartbeats. These tests also last longest, so with no bound they come to fill every place on a busy machine, and
// then no group in the process keeps a leader.
const maxTestsOfHomes = 4

var (
	turnsForHomes = make(chan struct{}, maxTestsOfHomes)
	testsOfHomes  sync.Map // those that have a turn
)

// awaitTurnForHomes gives a test a turn until it ends, for all its clusters.
// The test must have no parallel subtests, whose places could all be taken by tests that wait here.
func awaitTurnForHomes(t testing.TB) {
	if _, hasTurn := testsOfHomes.LoadOrStore(t, true); hasTurn {
		return
	}
	turnsForHomes <- struct{}{}
	t.Cleanup(func() {
		testsOfHomes.Delete(t)
		<-turnsForHomes
	})
}
