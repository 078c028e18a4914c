package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"sluice/internal/lab/bench"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/peers/daemon"
	"sluice/peers/dbosapp"
	"sluice/peers/restateapp"
)

// recordPeer runs the load on a fresh server and fresh stubs, and leaves its history
// in the directory as `sluice bench` would.
func (t trial) recordPeer(ctx context.Context) error {
	w, content, err := t.Load()
	if err != nil {
		return err
	}
	group, ctx, err := cluster.NewGroup(ctx, t.sluice, t.logs())
	if err != nil {
		return err
	}
	defer group.Close()
	stubs, err := bench.StartStubs(ctx, group, t.Setup, t.dir)
	if err != nil {
		return err
	}
	addr, err := group.FreeAddr()
	if err != nil {
		return err
	}
	manifest := history.Manifest{Workload: w.Name, Seed: t.Seed, Scale: t.Scale, For: t.For, Cores: runtime.NumCPU()}
	if err := t.play(ctx, stubs, addr, &manifest); err != nil {
		return err
	}
	return errors.Join(finishStubs(ctx, stubs), history.WriteWorkload(t.dir, content), history.WriteManifest(t.dir, manifest))
}

func (t trial) logs() string { return filepath.Join(t.dir, "logs") }

// play samples the CPU when the load starts, and when the last workflow has ended.
func (t trial) play(ctx context.Context, stubs bench.Stubs, addr string, manifest *history.Manifest) error {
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
	worker := group.Add("worker", cluster.Worker, t.workerArguments(stubs, addr)...)
	if err := worker.Start(); err != nil {
		return err
	}
	if manifest.Start, err = t.awaitStart(ctx); err != nil {
		return err
	}
	first, firstErr := sample(server, worker)
	select {
	case <-worker.Exited():
	case <-ctx.Done():
	}
	last, lastErr := sample(server, worker)
	manifest.Samples = []history.Sample{first, last}
	return cmp.Or(context.Cause(ctx), firstErr, lastErr)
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

func (t trial) workerArguments(stubs bench.Stubs, addr string) []string {
	args := []string{"worker", "--workload", t.File, "--system", t.system, "--server", addr, fmt.Sprint("--record-model=", t.recordModel)}
	for name, url := range stubs {
		args = append(args, "--stubs", name+"="+url)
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

func sample(server *daemon.Daemon, worker *cluster.Process) (history.Sample, error) {
	cpu, err := server.CPU()
	return history.Sample{At: history.Now(), RuntimeCPU: cpu, WorkersCPU: worker.Usage().CPU}, err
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
