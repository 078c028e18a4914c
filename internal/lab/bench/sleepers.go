package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/figures"
	"sluice/internal/lab/history"
	"sluice/internal/lab/sleepers"
)

// herd is a run's sleepers, and what has been found out about them.
type herd struct {
	*sleepers.Herd
	findings strings.Builder
}

// playBesideSleepers loads the sleepers first, if there are any. Their stampede starts halfway between the warm-up and the end of the load.
func (r *run) playBesideSleepers(ctx context.Context) (manifest history.Manifest, err error) {
	if r.Sleepers.Count == 0 {
		return r.play(ctx)
	}
	loadedBy := time.Now().Add(r.Sleepers.LoadTime()*21/20 + time.Second)
	calm := timeToConnect(r.workload, r.SDK, 0) + (r.workload.Warmup+r.workload.Duration())/2
	h := &herd{Herd: &sleepers.Herd{Plan: r.Sleepers, Seed: r.Seed, Cluster: r.cluster, Admin: r.admin, Due: loadedBy.Add(calm).Truncate(time.Millisecond)}}
	r.herd = h
	defer h.Close()

	watch, stop := context.WithCancel(ctx)
	defer stop()
	peakMB := make(chan []int64, 1)
	go func() { peakMB <- h.WatchMemory(watch) }()

	r.display.say(fmt.Sprintf("submitting %d sleepers, which takes %v", h.Count, h.LoadTime().Round(time.Second)))
	if err = h.Load(ctx); err != nil {
		return manifest, err
	}
	if err = cluster.Sleep(ctx, time.Until(loadedBy)); err != nil {
		return manifest, err
	}
	if manifest, err = r.play(ctx); err != nil {
		return manifest, err
	}
	r.announce("restarting the replicas, under what is left of the stampede")
	if err = h.Restart(ctx, &h.findings); err != nil {
		return manifest, err
	}
	err = h.AwaitStampede(ctx)
	stop()
	fmt.Fprintf(&h.findings, "the replicas' peak RSS, from the first sleeper on: %v MB\n", <-peakMB)
	return manifest, err
}

func (r *run) judgeSleepers(report *figures.Report) error {
	if r.herd == nil {
		return nil
	}
	fmt.Fprintf(r.Results, "\n%s", &r.herd.findings)
	if r.herd.Stampede > 0 {
		before, after := report.AddedWaitAround(history.At(r.herd.Due))
		fmt.Fprintf(r.Results, "added wait until the stampede at %.0f s: p50 %v, p99 %v ms. From then on: p50 %v, p99 %v ms\n",
			r.herd.Due.Sub(r.start).Seconds(), before.P50, before.P99, after.P50, after.P99)
	}
	return r.herd.Judge(r.Results)
}
