package node_test

import (
	"flag"
	"os"
	"runtime"
	"strconv"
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
