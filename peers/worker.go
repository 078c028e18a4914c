package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"sluice/internal/lab/bench"
	"sluice/internal/lab/history"
	"sluice/peers/dbosapp"
	"sluice/peers/restateapp"
	"sluice/peers/saga"
)

// startFile is where a worker says when its load begins, once its engine is ready.
const startFile = "start"

// workerOptions describes a peer's worker process.
type workerOptions struct {
	bench.Setup
	system, server, dir string
	services            map[string]string
}

func workerCommand() *cobra.Command {
	var o workerOptions
	cmd := &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.work(cmd.Context()) },
	}
	setupFlags(cmd, &o.Setup)
	cmd.Flags().StringVar(&o.system, "system", "", "which peer")
	cmd.Flags().StringVar(&o.server, "server", "", "the address of its server")
	cmd.Flags().StringVar(&o.dir, "out", "", "the run directory")
	cmd.Flags().StringToStringVar(&o.services, "services", nil, "each service's URL")
	return cmd
}

func (o workerOptions) work(ctx context.Context) error {
	debug.SetGCPercent(400) // CPU is compared and memory is not.
	w, _, err := o.Load()
	if err != nil {
		return err
	}
	log, err := history.CreateWorkerLog(o.dir, "worker")
	if err != nil {
		return err
	}
	engine, options := parseSystem(o.system)
	worker, err := saga.NewWorker(ctx, w, o.Seed, o.services, log, options)
	if err != nil {
		return err
	}
	connect := dbosapp.Connect
	if engine == "restate" {
		connect = restateapp.Connect
	}
	submit, err := connect(ctx, worker, o.server)
	if err != nil {
		return err
	}
	start := time.Now().Add(2 * time.Second)
	if err := os.WriteFile(filepath.Join(o.dir, startFile), []byte(start.Format(time.RFC3339Nano)), 0o644); err != nil {
		return err
	}
	return errors.Join(worker.Generate(ctx, start, submit), log.Close())
}
