package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"
)

// Summary is what many seeds found.
type Summary struct {
	Seeds     int
	Failed    int
	Simulated time.Duration
	Paths     map[string]Reach
}

// String describes a failure, and how to repeat it.
func (r Result) String() string {
	return fmt.Sprintf("seed %d: %s\n\trepeat with: %s\n", r.Seed, r.Failure, r.Command())
}

// AppendTo adds a failure to a file, where it outlasts the sweep and its terminal.
func (r Result) AppendTo(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(r.String())
	return errors.Join(err, file.Sync(), file.Close())
}

// Reach says how often a path was taken, and in how many seeds.
type Reach struct{ Times, Seeds int }

// SpareTheCollector sets up a process that does nothing but play seeds, so many at once.
func SpareTheCollector(parallel int) {
	// A seed keeps little and discards much. But a share of what it discards outlives
	// one collection, so without a limit each would leave more room than the last.
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(int64(6+parallel) * 256 << 20)
}

// Sweep runs consecutive seeds side by side, until they are done or ctx ends. It
// calls failed for each that breaks a promise, one call at a time.
func Sweep(ctx context.Context, first uint64, seeds, parallel int, failed func(Result)) Summary {
	summary := Summary{Paths: map[string]Reach{}}
	var started atomic.Int64
	var mu sync.Mutex
	var runners sync.WaitGroup
	for range parallel {
		runners.Go(func() {
			for n := started.Add(1); n <= int64(seeds) && ctx.Err() == nil; n = started.Add(1) {
				result := Run(first+uint64(n-1), nil)
				mu.Lock()
				if summary.add(result); result.Failure != "" {
					failed(result)
				}
				mu.Unlock()
			}
		})
	}
	runners.Wait()
	return summary
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.Simulated += r.Simulated
	if r.Failure != "" {
		s.Failed++
	}
	for path, times := range r.Paths {
		s.Paths[path] = Reach{s.Paths[path].Times + times, s.Paths[path].Seeds + 1}
	}
}

// Print writes the summary as a table.
func (s Summary) Print(to io.Writer) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "path\ttimes\tseeds")
	for _, path := range slices.Sorted(maps.Keys(s.Paths)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", path, s.Paths[path].Times, s.Paths[path].Seeds)
	}
	fmt.Fprintf(table, "\n%d seeds, %v simulated, %d failed\n", s.Seeds, s.Simulated.Round(time.Second), s.Failed)
	return table.Flush()
}
