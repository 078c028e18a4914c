package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/tape"
)

// RecordTape plays a workload's load, and saves what the leader was given meanwhile. It neither drains nor checks the run.
func RecordTape(ctx context.Context, options Options, path string) error {
	dir, err := os.MkdirTemp(filepath.Dir(path), "recording-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := os.Setenv(tape.Variable, dir); err != nil {
		return err
	}
	defer os.Unsetenv(tape.Variable)
	options.onlyLoad = true
	err = inDirectory(ctx, options, func(r *run) error {
		_, err := r.record(ctx)
		return err
	})
	if err != nil {
		return err
	}
	tapes, err := filepath.Glob(filepath.Join(dir, "*.tape"))
	if len(tapes) == 0 {
		return errors.Join(errors.New("no replica has left a tape"), err)
	}
	leaders := slices.MaxFunc(tapes, func(a, b string) int { return cmp.Compare(sizeOf(a), sizeOf(b)) }) // only it has the queries
	return os.Rename(leaders, path)
}

func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

func (r *run) awaitEndOfLoad(ctx context.Context) error {
	return cluster.Sleep(ctx, time.Until(r.start.Add(r.workload.Duration())))
}
