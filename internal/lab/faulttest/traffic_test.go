package faulttest

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"sluice/internal/lab/traffic"
)

var (
	rate = flag.Float64("rate", 0, "run TestRandomTraffic, with this many workflows a second")
	file = flag.String("workload", "", "run TestWorkloadFile, on this file")
)

func runChild() error {
	switch {
	case *file != "":
		content, err := os.ReadFile(*file)
		must(err)
		return RunTraffic(content, *firstSeed, *childDir)
	case *submitted:
		return RunSubmitted(*firstSeed, *childDir)
	case *rate > 0:
		return RunTraffic(traffic.Draw(*firstSeed, traffic.Size{Rate: *rate, Turn: Turn}), *firstSeed, *childDir)
	}
	return Run(*firstSeed, *childDir)
}

func TestRandomTraffic(t *testing.T) {
	if *rate == 0 {
		t.Skip("this is a search for cliffs, which -rate starts")
	}
	runTraffic(t, fmt.Sprint("-rate=", *rate))
}

func TestWorkloadFile(t *testing.T) {
	if *file == "" {
		t.Skip("-workload names the file")
	}
	runTraffic(t, "-workload="+*file)
}

func runTraffic(t *testing.T, source string) {
	first := *firstSeed
	if first == 0 {
		first = rand.Uint64N(1e12)
	}
	for seed := first; seed < first+cmp.Or(*count, 4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			logFigures(t, runInChild(t, seed, source))
		})
	}
}

func logFigures(t *testing.T, log []byte) {
	for line := range strings.Lines(string(log)) {
		if figures, found := strings.CutPrefix(line, SummaryMark); found {
			t.Log(strings.TrimSpace(figures))
		}
	}
}
