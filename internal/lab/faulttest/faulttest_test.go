package faulttest

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice/internal/lab/seeds"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of TestFreshSeeds; by default a random one")
	count     = flag.Uint64("seeds", 0, "run TestFreshSeeds, with this many consecutive seeds")
	submitted = flag.Bool("submitted", false, "have TestFreshSeeds submit its workflows by name")
	childDir  = flag.String("child", "", "run -seed in this process, with its history in this directory")
)

const verdictMark = "FAILED: "

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 12)
	runSeeds(t, firstSeedWithHomes, 6)
}

func TestFixedSeedsWithSubmittedWorkflows(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 5, "-submitted")
	runSeeds(t, firstSeedWithHomes, 3, "-submitted")
}

func TestAnySeeds(t *testing.T) {
	t.Parallel()
	seeds.Run(t, firstSeedWithHomes+5e11, 4, func(t *testing.T, seed uint64) { runInChild(t, seed) })
}

func TestFreshSeeds(t *testing.T) {
	if *count == 0 {
		t.Skip("this is a search, which -seeds starts")
	}
	first := *firstSeed
	if first == 0 {
		first = firstSeedWithHomes + rand.Uint64N(1e12)
	}
	runSeeds(t, first, *count, fmt.Sprint("-submitted=", *submitted))
}

func runSeeds(t *testing.T, first, count uint64, flags ...string) {
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runInChild(t, seed, flags...)
		})
	}
}

// runInChild gives a seed a process of its own, and keeps its directory if it fails. It returns the process's log.
func runInChild(t *testing.T, seed uint64, flags ...string) (log []byte) {
	dir, err := os.MkdirTemp("", fmt.Sprintf("sluice-faulttest-%d-", seed))
	must(err)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestChild$", fmt.Sprint("-seed=", seed), "-child="+dir)
	child.Args = append(child.Args, flags...)
	child.Env = append(os.Environ(), "GODEBUG=tracebacklabels=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0", "GOMAXPROCS=2")
	output, err := child.CombinedOutput()
	if err == nil {
		must(os.RemoveAll(dir))
		return output
	}
	must(os.WriteFile(filepath.Join(dir, "log.txt"), output, 0o644))
	log = output
	for _, mark := range []string{verdictMark, "panic: ", "fatal error: ", "WARNING: DATA RACE"} {
		if i := bytes.Index(output, []byte(mark)); i >= 0 {
			output = output[i:]
			break
		}
	}
	test, _, _ := strings.Cut(strings.NewReplacer("Fixed", "Fresh", "Any", "Fresh", "WithSubmittedWorkflows", "").Replace(t.Name()), "/")
	t.Errorf("%v: %.2000s\nThe log and the history are in %s. To run the seed again, though not exactly:\n"+
		"go test ./internal/lab/faulttest -run %s -seed %d -seeds 1 -count 20 %s", err, output, dir, test, seed, strings.Join(flags, " "))
	return log
}

func TestChild(t *testing.T) {
	if *childDir == "" {
		t.Skip("the other tests run this one, in a process for each seed")
	}
	inBubble(t, func(*testing.T) {
		if err := runChild(); err != nil {
			fmt.Fprintln(os.Stderr, verdictMark+err.Error())
			os.Exit(1)
		}
		os.Exit(0)
	})
}
