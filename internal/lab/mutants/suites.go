package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice/internal/lab/figures"
	"sluice/internal/lab/sim"
)

const (
	benchSuite = "bench"
	seeds      = "200"
	patience   = 12 * time.Minute // for any one command
)

type suite struct {
	name string
	run  func(context.Context, trial) (v verdict, output []byte)
}

// suites has the quick ones first.
var suites = []suite{
	{"scripts", goTest("./internal/txn", "-run=TestScripts")},
	{"submissions", goTest("./internal/txn/submissions")},
	{"outbox", goTest("./internal/txn/outbox")},
	{"catalog", goTest("./internal/catalog")},
	{"workerdriver", goTest("./internal/gateway/driver/workerdriver")},
	{"httpdriver", goTest("./internal/gateway/driver/httpdriver")},
	{"go client", goTest("./client", "-run=Repeat")},
	{"gateway", goTest("./internal/gateway")},
	{"router", goTest("./internal/gateway/router")},
	{"apiserver", goTest("./internal/gateway/apiserver")},
	{"machine", goTest("./internal/txn", "-skip=TestScripts")},
	{"run", goTest("./internal/gateway/run")},
	{"relay", goTest("./internal/gateway/relay")},
	{"stubs", goTest("./internal/lab/stub")},
	{"replica", goTest("./internal/replica/...")},
	{"client", goTest("./sdk/scenarios", "-run=^TestGo$/shortcuts")},
	{"simulator", withBinary(simulator(1))},
	{"simulator with homes", withBinary(simulator(sim.FirstSeedWithHomes))},
	{"simulator with searches", withBinary(simulator(sim.FirstSeedWithSearches))},
	{"simulator with parallel calls", withBinary(simulator(sim.FirstSeedWithParallelCalls))},
	{"simulator with two databases", withBinary(simulator(sim.FirstSeedWithTwoDatabases))},
	{"simulator with snapshots", withBinary(simulator(sim.FirstSeedWithReports))},
	{"simulator with chains", withBinary(simulator(sim.FirstSeedWithChains))},
	{"fence", goTest("./sdk/scenarios", "-tags=integration", "-run=^TestGoContract$/the_fence")},
	{"gateway's fence", goTest("./internal/node", "-tags=integration", "-run=TestAGatewayKeepsTheFence")},
	{"node", goTest("./internal/node")},
	{"snapshots", goTest("./internal/node", "-tags=integration", "-run=TestSnapshotsOfADatabase")},
	{"promises", goTest("./internal/node", "-tags=integration", "-run=TestABookingMayRead|TestASweepEnds|TestCodeThatMayRead|TestDoneRolls|TestNoTwoBookings")},
	{"pgdriver", goTest("./internal/gateway/driver/pgdriver", "-tags=integration")},
	{"faults", goTest("./internal/lab/faulttest", "-run=TestFixedSeeds")},
	{benchSuite, withBinary(bench)},
}

// verdict is one cell of the table.
type verdict struct {
	caught bool
	text   string
}

var (
	notRun = verdict{}
	passed = verdict{text: "-"}
	// unclear is a failure that does not repeat, or names no test and no promise. It does not count.
	unclear = verdict{text: "?"}
)

func command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it ends what it started
	cmd.WaitDelay = 10 * time.Second
	return cmd
}

var (
	failedTest = regexp.MustCompile(`(?m)^(?:\x16 *)?--- FAIL: (\S+) \(`) // -v=test2json reports a subtest at once, after that mark
	failedSeed = regexp.MustCompile(`^seed \d+:`)
)

// goTest leaves out packages that are not built from the broken file. An option is -tags, or a flag of the tests.
func goTest(pattern string, options ...string) func(context.Context, trial) (verdict, []byte) {
	tags, flags := "-tags=", []string{"-test.paniconexit0", "-test.v=test2json", "-test.timeout=10m", "-test.parallel=8"}
	for _, option := range options {
		if strings.HasPrefix(option, tags) {
			tags = option
		} else {
			flags = append(flags, "-test."+option[1:])
		}
	}
	list := sync.OnceValues(func() ([]byte, error) {
		return exec.Command("go", "list", tags, "-test", `-f={{.ImportPath}} {{join .Deps " "}}`, pattern).CombinedOutput()
	})
	return func(ctx context.Context, t trial) (v verdict, outputs []byte) {
		listing, err := list()
		if err != nil {
			return unclear, listing
		}
		for line := range strings.Lines(string(listing)) {
			imports := strings.Fields(line)
			pkg, isTest := strings.CutSuffix(imports[0], ".test")
			if v.caught || !isTest || t.file != "" && !slices.Contains(imports, "sluice/"+path.Dir(t.file)) {
				continue
			}
			next, output := t.testPackage(ctx, pkg, tags, flags)
			outputs = append(outputs, output...)
			if v != unclear || next.caught {
				v = next
			}
		}
		return v, outputs
	}
}

func (t trial) testPackage(ctx context.Context, pkg, tags string, flags []string) (verdict, []byte) {
	output, err := t.testUntilFailure(ctx, pkg, tags, flags)
	// A machine that is out of ports fails tests too. So the test must pass without the break, and then fail with it again.
	if found := failedTest.FindSubmatch(output); found != nil {
		test, subtest, _ := strings.Cut(string(found[1]), "/")
		t.only = "^" + test + "$"
		if subtest, _, _ = strings.Cut(subtest, "/"); subtest != "" { // Deeper subtests may depend on each other.
			t.only += "/^" + regexp.QuoteMeta(subtest) + "$"
		}
		_, whole := t.sound().testUntilFailure(ctx, pkg, tags, flags)
		if again, _ := t.testUntilFailure(ctx, pkg, tags, flags); whole != nil || !failedTest.Match(again) {
			return unclear, output
		}
	}
	return readTest(output, err), output
}

// testUntilFailure ends the tests itself, since -failfast lets every parallel test run to its end.
func (t trial) testUntilFailure(ctx context.Context, pkg, tags string, flags []string) ([]byte, error) {
	program, output, err := t.variant.compile(ctx, pkg+tags+".test", "test", "-c", "-vet=off", tags, pkg)
	if err != nil {
		return output, err
	}
	if t.only != "" {
		flags = append(slices.Clip(flags), "-test.run="+t.only)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	watched := &failureWatch{stop: cancel}
	cmd := t.command(ctx, program, flags...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = strings.TrimPrefix(pkg, "sluice/"), watched, watched
	err = cmd.Run()
	return watched.output, err
}

// failureWatch keeps the output of tests, and stops them when one has failed.
type failureWatch struct {
	output []byte
	stop   func()
}

func (w *failureWatch) Write(p []byte) (int, error) {
	line := bytes.LastIndexByte(w.output, '\n') + 1
	w.output = append(w.output, p...)
	if failedTest.Match(w.output[line:]) {
		w.stop()
	}
	return len(p), nil
}

func readTest(output []byte, err error) verdict {
	switch found := failedTest.FindSubmatch(output); {
	case err == nil:
		return passed
	case found == nil:
		return unclear
	default:
		return verdict{true, "`" + strings.TrimPrefix(string(found[1]), "TestScripts/") + "`"}
	}
}

func simulator(firstSeed uint64) func(context.Context, trial) (verdict, []byte) {
	return func(ctx context.Context, t trial) (verdict, []byte) { return simulate(ctx, t, firstSeed) }
}

// simulate stops at the first seed that fails.
func simulate(ctx context.Context, t trial, firstSeed uint64) (verdict, []byte) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var output bytes.Buffer
	cmd := t.command(ctx, t.binary, "sim", fmt.Sprint("--seed=", firstSeed), "--seeds="+seeds, "--parallel=1", "--failures="+t.path("failures.txt"))
	cmd.Stderr = &output
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return unclear, []byte(err.Error())
	}
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if seed := failedSeed.FindString(lines.Text()); seed != "" {
			cancel()
			_ = cmd.Wait()
			return verdict{true, strings.TrimSuffix(seed, ":")}, lines.Bytes()
		}
	}
	if cmd.Wait() != nil {
		return unclear, output.Bytes()
	}
	return passed, nil
}

// bench counts only what the checker finds in the logs of real processes.
func bench(ctx context.Context, t trial) (verdict, []byte) {
	if !t.bench {
		return notRun, nil
	}
	defer os.RemoveAll(t.path("run"))
	output, failure := t.execute(ctx, t.binary, "bench", "internal/lab/mutants/testdata/crowded.toml",
		"--seed=1", "--out="+t.path("run"), "--report="+t.path("report.json"))
	var report figures.Report
	data, err := os.ReadFile(t.path("report.json"))
	switch {
	case failure == nil:
		return passed, output
	case err != nil || json.Unmarshal(data, &report) != nil || report.Violations == 0:
		return unclear, output
	}
	return verdict{true, fmt.Sprint(report.Violations, " violations")}, output
}
