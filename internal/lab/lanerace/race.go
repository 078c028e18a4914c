package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/procfs"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/relay"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/outsider"
	"sluice/internal/lab/workload"
	"sluice/internal/transport/wire"
)

const (
	warmUp = 2 * time.Second
	// feedEvery is how often new intents reach the relay.
	feedEvery = 500 * time.Microsecond
)

// race prints one line.
func race(ctx context.Context, w *workload.Workload, all databases, rate float64) error {
	ctx, stop := context.WithCancelCause(ctx)
	var others sync.WaitGroup
	defer others.Wait()
	defer stop(nil)
	l, err := newLog(ctx, w, all)
	if err != nil {
		return err
	}
	if l.loads, err = pgxpool.New(ctx, all[workload.Inventory][:1].URL()); err != nil {
		return err
	}
	defer l.loads.Close()
	tools, err := all.catalog()
	if err != nil {
		return err
	}
	seed := rand.Uint64()
	config := relay.Config{Catalog: tools, Drivers: map[string]driver.Driver{}, Log: l, Cluster: strconv.FormatUint(seed, 36)}
	for name, service := range tools.Services {
		d, err := drivers.Open(service)
		if err != nil {
			return err
		}
		defer d.Close()
		config.Drivers[name] = d
	}
	dir, err := os.MkdirTemp("", "lanerace")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	l.pool, l.stop = relay.NewPool(relay.New(config)), stop
	defer l.pool.Close()
	others.Go(func() { l.applyReports(ctx) })
	others.Go(func() {
		inDatabases := w.Cut(warmUp + *length)
		inDatabases.Outsiders = slices.DeleteFunc(slices.Clone(w.Outsiders), func(o workload.Outsider) bool { return !w.InPostgres(o.Verb.Service()) })
		if err := outsider.Run(ctx, outsider.Options{Workload: inDatabases, Seed: seed, Start: time.Now(), Databases: all, Dir: dir}); err != nil {
			stop(err)
		}
	})
	measured := l.feed(ctx, seed, rate)
	if err := l.drain(ctx); err != nil {
		return err
	}
	if found, err := all.totals(ctx, l.summed); err != nil {
		return err
	} else if found != l.totals {
		return fmt.Errorf("the databases have the totals %+v, and the verdicts %+v", found, l.totals)
	}
	fmt.Println(measured)
	return nil
}

func newLog(ctx context.Context, w *workload.Workload, all databases) (_ *fakeLog, err error) {
	l := &fakeLog{workload: w, reports: make(chan *wire.Verdicts, 1024), values: map[string]int64{}, queues: map[string][]*flow{}}
	l.summed = slices.DeleteFunc(usedBy(w.Shapes, adds), func(name string) bool {
		return slices.ContainsFunc(w.Outsiders, func(o workload.Outsider) bool { return o.Keyspace.Name == name })
	})
	for name, space := range overwrittenKeyspaces(w) {
		key, n := "", int64(0)
		changed := fmt.Sprintf("SELECT key, n FROM inventory WHERE starts_with(key, '%s/') AND n <> %d", name, space.Initial)
		if err := query(ctx, all[workload.Inventory], changed, []any{&key, &n}, func() { l.values[key] = n }); err != nil {
			return nil, err
		}
	}
	l.totals, err = all.totals(ctx, l.summed)
	return l, err
}

// feed returns when the race is over.
func (l *fakeLog) feed(ctx context.Context, seed uint64, rate float64) *figures {
	began, added, index := time.Now(), usedBy(l.workload.Shapes, adds), uint64(0)
	for due := began; time.Since(began) < warmUp+*length && cluster.Sleep(ctx, feedEvery) == nil; {
		l.mu.Lock()
		if l.figures == nil && time.Since(began) >= warmUp {
			l.figures = &figures{cpu: -ownCPU(), lastTurns: map[string]time.Time{}, turns: map[string][]time.Duration{}}
		}
		for ; rate == 0 && len(l.lane)+len(l.ready) < *window || rate > 0 && time.Now().After(due); index++ {
			if plan := l.workload.Plan(seed, index, 0); !recounts(plan.Shape, added) {
				l.seal(newFlow(plan))
				due = due.Add(time.Duration(rand.ExpFloat64() / max(rate, 1) * float64(time.Second)))
			}
		}
		l.push()
		l.mu.Unlock()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	measured := l.figures
	if l.figures = nil; measured != nil {
		measured.cpu += ownCPU()
	}
	return measured
}

// drain gives up the flows that are queued for a row, and waits for the others.
func (l *fakeLog) drain(ctx context.Context) error {
	for cluster.Sleep(ctx, feedEvery) == nil {
		l.mu.Lock()
		for key, queue := range l.queues {
			l.queues[key] = queue[:1]
		}
		left := len(l.lane) + len(l.ready) + l.repairing
		l.mu.Unlock()
		if left == 0 {
			return nil
		}
	}
	return context.Cause(ctx)
}

// ownCPU is 0 where there is no /proc.
func ownCPU() time.Duration {
	self, _ := procfs.Self()
	stat, _ := self.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second))
}
