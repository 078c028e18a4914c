// Command mutants shows that the tests can fail. It breaks the system in one way
// after another, through the go command's -overlay so that no file changes, and
// prints which suites notice. Run it from the root of the repository.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// It saves time, by an amount that was not measured. It is off because it does not show all the suites that notice a break. Turn it on
// while you work on one mutant. See journal/mutants.md.
var quick = flag.Bool("quick", false, "stop at the first suite that notices each break, and leave out the bench")

func main() {
	only := flag.String("only", "", "the `names` of the mutants to try, between commas (default: all)")
	parallel := flag.Int("parallel", 2, "how many to try at once")
	logs := flag.String("logs", "bin/mutants", "the `directory` for each suite's output")
	byOracle := flag.Bool("oracle", false, "try the breaks of promises with admitted/oracle.py alone, on the PostgreSQL that PG_BIN names")
	flag.Parse()
	if *byOracle {
		suites, *only = []suite{oracleSuite}, cmp.Or(*only, oracleMutants)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, *only, max(*parallel, 1), *logs); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// control has no break. A suite that fails on it would prove nothing by failing on the others.
var control = mutant{name: "control", bench: true}

func run(ctx context.Context, only string, parallel int, logs string) error {
	chosen, err := choose(only)
	if err != nil {
		return err
	}
	// A test that builds a program does so from its own directory, where a relative path would mean another file.
	if logs, err = filepath.Abs(logs); err != nil {
		return err
	}
	shared, err := newSharedVariant(filepath.Join(logs, "shared"))
	if err != nil {
		return err
	}
	defer os.RemoveAll(shared.dir)
	if _, output, err := shared.sluice(ctx); err != nil {
		return fmt.Errorf("the breaks do not compile together: %w\n%s", err, output)
	}
	header := "| break |"
	for _, s := range suites {
		header += " " + s.name + " |"
	}
	fmt.Printf("%s\n|%s\n", header, strings.Repeat(" --- |", 1+len(suites)))
	failures := make([]error, len(chosen))
	var group errgroup.Group
	group.SetLimit(parallel)
	for i, m := range chosen {
		group.Go(func() error {
			if err := m.attempt(ctx, shared, filepath.Join(logs, m.name)); err != nil {
				failures[i] = fmt.Errorf("%s: %w", m.name, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(failures...))
}

func choose(only string) ([]mutant, error) {
	if only == "" {
		return append([]mutant{control}, mutants...), nil
	}
	chosen := []mutant{control}
	for name := range strings.SplitSeq(only, ",") {
		i := slices.IndexFunc(mutants, func(m mutant) bool { return m.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no mutant named %q", name)
		}
		chosen = append(chosen, mutants[i])
	}
	return chosen, nil
}

// attempt runs every suite, and prints the mutant's row.
func (m mutant) attempt(ctx context.Context, shared *variant, dir string) error {
	err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o777))
	if err != nil {
		return err
	}
	t := trial{mutant: m, dir: dir, variant: shared, shared: shared}
	if m.name != control.name && !slices.Contains(shared.switches, m.name) {
		if t.variant, err = newVariant(t.path("own"), m); err != nil {
			return err
		}
		defer os.RemoveAll(t.variant.dir)
	}
	verdicts, noticed := map[string]verdict{}, false
	order := m.nearestFirst()
	if *quick {
		order = append(m.likelySuites(), order...)
	}
	for _, s := range order {
		if *quick && (noticed || s.name == benchSuite) {
			continue
		}
		v, output := s.run(ctx, t)
		if err := errors.Join(ctx.Err(), os.WriteFile(t.path(s.name+".log"), output, 0o666)); err != nil {
			return err
		}
		verdicts[s.name], noticed = v, noticed || v.caught
	}
	row := "| " + m.name + " |"
	for _, s := range suites {
		row += " " + verdicts[s.name].text + " |"
	}
	fmt.Println(row)
	return m.judge(verdicts)
}

// nearestFirst starts with the suites that are named after a directory of the broken file, since those mostly notice.
func (m mutant) nearestFirst() []suite {
	distance := func(s suite) int {
		if i := strings.LastIndex("/"+m.file, "/"+s.name+"/"); i >= 0 {
			return len(m.file) - i
		}
		return math.MaxInt
	}
	return slices.SortedStableFunc(slices.Values(suites), func(a, b suite) int { return cmp.Compare(distance(a), distance(b)) })
}

func (m mutant) judge(verdicts map[string]verdict) error {
	noticed := false
	for name, v := range verdicts {
		if m.name == control.name && v != passed && v != notRun {
			return fmt.Errorf("the suite %q fails with nothing broken", name)
		}
		noticed = noticed || v.caught
	}
	switch {
	case m.name == control.name:
		return nil
	case !noticed:
		return errors.New("it survived, so a test is missing")
	case m.bench && !*quick && !verdicts[benchSuite].caught:
		return errors.New("the checker missed it")
	}
	return nil
}

// apply returns the broken text of the mutant's file.
func (m mutant) apply(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, m.file))
	if err != nil {
		return "", err
	}
	return m.applyTo(string(source))
}

func (m mutant) applyTo(text string) (string, error) {
	for _, e := range m.edits {
		if n := strings.Count(text, e.from); n != 1 {
			return "", fmt.Errorf("%s has %q %d times, and not once", m.file, e.from, n)
		}
		text = strings.Replace(text, e.from, e.to, 1)
	}
	return text, nil
}

// trial is a mutant with a directory for its files.
type trial struct {
	mutant
	dir     string
	variant *variant // which has the break
	shared  *variant
	binary  string // set by withBinary
	only    string // a pattern for -run, in place of the suite's own
}

func (t trial) path(name string) string { return filepath.Join(t.dir, name) }

// sound is the same trial with nothing broken.
func (t trial) sound() trial {
	t.mutant, t.variant = control, t.shared
	return t
}

// command turns the break on in a program, and in those that it builds or starts.
func (t trial) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := command(ctx, program, args...)
	cmd.Env = append(os.Environ(), switchVariable+"="+t.name, "GOFLAGS="+t.variant.overlay())
	return cmd
}

func (t trial) execute(ctx context.Context, program string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return t.command(ctx, program, args...).CombinedOutput()
}

// withBinary builds the broken program for a suite that needs it. A break that does not compile is never taken for one that was caught.
func withBinary(run func(context.Context, trial) (verdict, []byte)) func(context.Context, trial) (verdict, []byte) {
	return func(ctx context.Context, t trial) (verdict, []byte) {
		binary, output, err := t.variant.sluice(ctx)
		if err != nil {
			return unclear, output
		}
		t.binary = binary
		return run(ctx, t)
	}
}
