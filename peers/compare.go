package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"sluice/internal/lab/bench"
	"sluice/peers/saga"
)

var systemNames = []string{"sluice", "dbos", "dbos-steps", "restate", "dbos-locked", "restate-locked"}

func parseSystem(name string) (engine string, _ saga.Options) {
	engine, variant, _ := strings.Cut(name, "-")
	return engine, saga.Options{Locked: variant == "locked", Transactions: variant != "steps"}
}

// comparison is a number of rounds, in each of which every system gets the same arrivals.
type comparison struct {
	bench.Setup
	within               time.Duration
	repeats              int
	systems              []string
	out, sluice, modules string
}

func (c comparison) validate() error {
	w, _, err := c.Load()
	if err != nil {
		return err
	}
	for _, name := range c.systems {
		if !slices.Contains(systemNames, name) {
			return fmt.Errorf("--systems has %q, which is none of %s", name, strings.Join(systemNames, ", "))
		}
	}
	if c.repeats < 1 {
		return fmt.Errorf("--repeats must be at least 1, not %d", c.repeats)
	}
	if w.Duration() <= w.Warmup {
		return fmt.Errorf("--for must be longer than the workload's warm-up of %v", w.Warmup)
	}
	return saga.Supports(w)
}

func (c comparison) run(ctx context.Context, out, progress io.Writer) error {
	if err := c.validate(); err != nil {
		return err
	}
	root, err := c.makeDirectory()
	if err != nil {
		return err
	}
	results := map[string][]result{}
	for round := range c.repeats {
		for _, system := range c.systems {
			t := trial{comparison: c, system: system, dir: filepath.Join(root, fmt.Sprint(system, "-", round+1))}
			t.Seed += uint64(round)
			measure := func(ctx context.Context, t trial) (result, error) {
				fmt.Fprintf(progress, "round %d, seed %d, %s at scale %.3f: ", round+1, t.Seed, system, t.Scale)
				r, err := t.measure(ctx)
				if err != nil {
					return r, fmt.Errorf("%w\nthe run's files are in %s", err, t.dir)
				}
				fmt.Fprintln(progress, r)
				return r, nil
			}
			var r result
			if c.within > 0 {
				r, err = t.search(ctx, measure)
			} else {
				r, err = measure(ctx, t)
			}
			if err != nil {
				return err
			}
			results[system] = append(results[system], r)
		}
	}
	size := fmt.Sprint("scale ", c.Scale)
	if c.within > 0 {
		size = fmt.Sprint("the highest rate with a p99 within ", c.within, ",")
	}
	fmt.Fprintf(out, "\n%s at %s for %v, on %d cores: the median of %d (and the range)\n\n",
		filepath.Base(c.File), size, c.For, runtime.NumCPU(), c.repeats)
	printTable(out, c.systems, results)
	if c.out == "" {
		return os.RemoveAll(root)
	}
	return nil
}

func (c comparison) makeDirectory() (string, error) {
	if c.out != "" {
		dir, err := filepath.Abs(c.out)
		return dir, errors.Join(err, os.MkdirAll(dir, 0o755))
	}
	dir, err := os.MkdirTemp("", "sluice-peers-")
	if err != nil {
		return "", err
	}
	return dir, os.Chmod(dir, 0o755) // PostgreSQL may run as another user.
}

// trial is one run of one system.
type trial struct {
	comparison
	system, dir string
}

func (t trial) measure(ctx context.Context) (result, error) {
	if err := os.Mkdir(t.dir, 0o755); err != nil {
		return result{}, err
	}
	record := t.recordPeer
	if t.system == "sluice" {
		record = t.recordSluice
	}
	if err := errors.Join(record(ctx), os.RemoveAll(t.disks())); err != nil {
		return result{}, err
	}
	return t.read()
}

func (t trial) disks() string { return filepath.Join(t.dir, "disks") }

// flags gives the setup to `sluice bench` or to a worker.
func (t trial) flags() []string {
	return []string{"--seed", fmt.Sprint(t.Seed), "--scale", fmt.Sprint(t.Scale), "--for", t.For.String(), "--out", t.dir}
}

// recordSluice also holds Sluice to its own full check, and fails on any violation.
func (t trial) recordSluice(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, t.sluice, append([]string{"bench", t.File}, t.flags()...)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	output, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("sluice bench: %w\n%s", err, output)
	}
	return os.WriteFile(filepath.Join(t.dir, "bench.txt"), output, 0o644)
}
