package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"sluice/internal/lab/bench"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/outsider"
	"sluice/internal/lab/workload"
	"sluice/peers/daemon"
	"sluice/peers/dbosapp"
	"sluice/peers/restateapp"
)

// recordPeer runs the load on a fresh server and fresh stubs, and leaves its history
// in the directory as `sluice bench` would.
func (t trial) recordPeer(ctx context.Context) (err error) {
	w, content, err := t.Load()
	if err != nil {
		return err
	}
	group, ctx, err := cluster.NewGroup(ctx, t.sluice, t.logs())
	if err != nil {
		return err
	}
	defer group.Close()
	shop, err := t.openShop(ctx, group, w)
	defer func() { err = errors.Join(err, shop.close()) }()
	if err != nil {
		return err
	}
	addr, err := group.FreeAddr()
	if err != nil {
		return err
	}
	manifest := history.Manifest{Workload: w.Name, Seed: t.Seed, Scale: t.Scale, For: t.For, Cores: runtime.NumCPU()}
	if err := t.play(ctx, w, shop, addr, &manifest); err != nil {
		return err
	}
	return errors.Join(shop.writeLogs(ctx, w, t.dir), history.WriteWorkload(t.dir, content), history.WriteManifest(t.dir, manifest))
}

func (t trial) logs() string { return filepath.Join(t.dir, "logs") }

// play samples the CPU when the load starts, and when the last workflow has ended.
func (t trial) play(ctx context.Context, w *workload.Workload, shop *shop, addr string, manifest *history.Manifest) error {
	cmd, err := t.serverCommand(addr)
	if err != nil {
		return err
	}
	server, ctx, err := daemon.Start(ctx, cmd, filepath.Join(t.logs(), "server.log"))
	if err != nil {
		return err
	}
	defer server.Stop()
	self, err := os.Executable()
	if err != nil {
		return err
	}
	group, ctx, err := cluster.NewGroup(ctx, self, t.logs())
	if err != nil {
		return err
	}
	defer group.Close()
	worker := group.Add("worker", cluster.Worker, t.workerArguments(shop.urls, addr)...)
	if err := worker.Start(); err != nil {
		return err
	}
	if manifest.Start, err = t.awaitStart(ctx); err != nil {
		return err
	}
	first, firstErr := sample(server, worker, shop)
	outsidersErr := outsider.Run(ctx, outsider.Options{
		Workload: w, Seed: t.Seed, Start: time.UnixMicro(int64(manifest.Start)), Stubs: shop.stubs, Databases: shop.hosts, Dir: t.dir,
	})
	select {
	case <-worker.Exited():
	case <-ctx.Done():
	}
	last, lastErr := sample(server, worker, shop)
	manifest.Samples = []history.Sample{first, last}
	return cmp.Or(context.Cause(ctx), firstErr, outsidersErr, lastErr)
}

func (t trial) serverCommand(addr string) (*exec.Cmd, error) {
	if err := os.Mkdir(t.disks(), 0o700); err != nil {
		return nil, err
	}
	if engine, _ := parseSystem(t.system); engine == "restate" {
		return restateapp.Server(t.modules, t.disks(), addr)
	}
	return dbosapp.Server(t.disks(), addr)
}

func (t trial) workerArguments(urls map[string]string, addr string) []string {
	args := []string{"worker", "--workload", t.File, "--system", t.system, "--server", addr}
	for name, url := range urls {
		args = append(args, "--services", strconv.Quote(name+"="+url))
	}
	return append(args, t.flags()...)
}

// awaitStart returns when the worker's load begins.
func (t trial) awaitStart(ctx context.Context) (history.Time, error) {
	for {
		text, _ := os.ReadFile(filepath.Join(t.dir, startFile)) // Until it is whole, it does not parse.
		if start, err := time.Parse(time.RFC3339Nano, string(text)); err == nil {
			return history.At(start), cluster.Sleep(ctx, time.Until(start))
		}
		if err := cluster.Sleep(ctx, 50*time.Millisecond); err != nil {
			return 0, err
		}
	}
}

func sample(server *daemon.Daemon, worker *cluster.Process, shop *shop) (history.Sample, error) {
	cpu, err := server.CPU()
	return history.Sample{At: history.Now(), RuntimeCPU: cpu, WorkersCPU: worker.Usage().CPU, Processes: shop.sample()}, err
}

// finishStubs lets late requests take effect, and then has the stubs complete their logs.
func finishStubs(ctx context.Context, stubs bench.Stubs) error {
	for {
		pending, err := stubs.Pending(ctx)
		if err != nil {
			return err
		}
		if pending == 0 {
			return stubs.Finish(ctx)
		}
		if err := cluster.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}
