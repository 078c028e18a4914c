// Command samerules fails unless this tree applies a log of the last release's level exactly as that release does. Run it from the root of the repository.
//
// Each build's simulator records the logs of its orderer and its homes. Both builds replay them, and must give the same replies and store the same rows.
// So it covers what old gateways send, and what new ones send before `upgrade finish`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice/internal/lab/sim"
)

// lastRelease is the commit of 0.5.0.
const lastRelease = "0693ddee"

// options say what to replay.
type options struct {
	root  string // of the repository
	work  string // an empty directory, in which the logs that differ stay
	first uint64 // of the seeds in each range
	seeds uint64
	logs  string // a directory that has further logs, or ""
}

func main() {
	o := options{}
	flag.Uint64Var(&o.first, "first", 1, "the first seed of each range")
	flag.Uint64Var(&o.seeds, "seeds", 3, "how many seeds of each range")
	flag.StringVar(&o.logs, "logs", "", "a directory of further logs, from a build with bin/same-rules/released/overlay.json that ran with SLUICE_TAP")
	flag.Parse()
	var err error
	o.root, err = os.Getwd()
	o.work = filepath.Join(o.root, "bin/same-rules")
	if err = errors.Join(err, os.RemoveAll(o.work), os.MkdirAll(o.work, 0o755)); err == nil {
		err = run(context.Background(), o, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// builds has the two probes.
type builds struct{ released, present string }

// source is a simulator's seed, and the probe that runs it.
type source struct {
	build, probe string
	seed         uint64
}

// sources takes seeds of every range from the release. This build has the release's level only in the seeds that upgrade.
func (b builds) sources(o options) (all []source) {
	const ranges = sim.FirstSeedWithAnUpgrade / sim.FirstSeedWithHomes
	for n := o.first; n < o.first+o.seeds; n++ {
		for r := range uint64(ranges + 1) {
			all = append(all, source{"released", b.released, r*sim.FirstSeedWithHomes + n})
		}
		for i := range uint64(ranges / 3) {
			all = append(all, source{"present", b.present, sim.FirstSeedWithAnUpgrade + n*ranges + i})
		}
	}
	return all
}

func run(ctx context.Context, o options, out io.Writer) (err error) {
	var b builds
	tree := filepath.Join(o.work, "source")
	if err := extract(ctx, o.root, lastRelease, tree); err != nil {
		return err
	}
	if b.released, err = buildProbe(ctx, o.root, tree, filepath.Join(o.work, "released")); err != nil {
		return err
	}
	if b.present, err = buildProbe(ctx, o.root, o.root, filepath.Join(o.work, "present")); err != nil {
		return err
	}
	t := &tally{out: out, entries: map[string]int{}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range b.sources(o) {
		group.Go(func() error { return b.recordAndCompare(ctx, s, o.work, t) })
	}
	if o.logs != "" {
		logs, err := distinctLogs(o.logs)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		for _, log := range logs {
			group.Go(func() error {
				_, err := b.compareAll(ctx, "given", []string{log}, t)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(out, "%d of %d logs differ. The entries that agree, by where they came from: %v\n", t.differing, t.logs, t.entries)
	switch {
	case t.differing > 0:
		return errors.New(`put each change behind a level: see "Change what replicas do" in CONTRIBUTING.md`)
	case o.seeds > 0 && min(t.entries["released"], t.entries["present"]) == 0:
		return errors.New("the builds have no level in common")
	}
	return nil
}

func (b builds) recordAndCompare(ctx context.Context, s source, work string, t *tally) error {
	dir := filepath.Join(work, fmt.Sprint(s.build, "-", s.seed))
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	record := exec.CommandContext(ctx, s.probe, "record", fmt.Sprint(s.seed))
	record.Env = append(os.Environ(), "SLUICE_TAP="+dir)
	if _, err := output(record); err != nil {
		return err
	}
	logs, err := distinctLogs(dir)
	if err != nil {
		return err
	}
	if agree, err := b.compareAll(ctx, s.build, logs, t); err != nil || !agree {
		return err
	}
	return os.RemoveAll(dir)
}

// compareAll stops at the first log that differs.
func (b builds) compareAll(ctx context.Context, origin string, logs []string, t *tally) (agree bool, err error) {
	for _, log := range logs {
		entries, difference, err := b.compare(ctx, log)
		if err != nil {
			return false, err
		}
		if t.count(origin, log, entries, difference); difference != "" {
			return false, nil
		}
	}
	return true, nil
}

type tally struct {
	mu              sync.Mutex
	out             io.Writer
	logs, differing int
	entries         map[string]int
}

func (t *tally) count(origin, log string, entries int, difference string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logs++
	t.entries[origin] += entries
	if difference != "" {
		t.differing++
		fmt.Fprintln(t.out, log, difference)
	}
}
