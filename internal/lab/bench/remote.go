package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/fault"
	"sluice/internal/lab/postgres"
	"sluice/internal/lab/workload"
	"sluice/internal/replica"
)

// This file has the parts of a run on separate machines that play the workload's faults on themselves.
// All that they need from the collector is the start of the load.

// Databases has, by service, the address of its primary, and after a plus sign that of its standby.
type Databases map[string]string

func (d Databases) hosts(w *workload.Workload) (map[string]postgres.Hosts, error) {
	hosts := map[string]postgres.Hosts{}
	for _, service := range w.Databases() {
		hosts[service] = strings.Split(d[service], "+")
		if w.HasStandby(service) && len(hosts[service]) != 2 {
			return nil, fmt.Errorf("--databases lacks %s=PRIMARY+STANDBY", service)
		}
		if d[service] == "" {
			return nil, fmt.Errorf("--databases lacks %s=ADDRESS", service)
		}
	}
	return hosts, nil
}

// DatabaseServer describes one server of a service that is in PostgreSQL.
type DatabaseServer struct {
	Setup
	Service string
	Listen  string
	Follow  string // the address of its primary, if it is a standby
	Dir     string // gets its log
}

// Serve runs the server until ctx ends, and then removes its data.
func (d DatabaseServer) Serve(ctx context.Context, monitor *cluster.Monitor) (err error) {
	w, _, err := d.Load()
	if err != nil {
		return err
	}
	if !w.InPostgres(d.Service) {
		return fmt.Errorf("%s does not keep the %s in PostgreSQL", d.File, d.Service)
	}
	if err := os.MkdirAll(d.Dir, 0o755); err != nil {
		return err
	}
	server, err := postgres.NewServer(d.Listen, filepath.Join(d.Dir, d.Service+".log"))
	if err != nil {
		return err
	}
	err = d.play(ctx, w, server, monitor)
	if err == nil || ctx.Err() != nil {
		<-ctx.Done()
		err = nil
	}
	return errors.Join(err, server.Close())
}

func (d DatabaseServer) play(ctx context.Context, w *workload.Workload, server *postgres.Server, monitor *cluster.Monitor) (err error) {
	var database fault.Database
	if d.Follow == "" {
		database.Primary, err = server, server.Lead(ctx, w, d.Service)
	} else {
		database.Standby, err = server, server.Follow(ctx, d.Follow)
	}
	if err != nil {
		return err
	}
	start, err := awaitStart(ctx, monitor.URL("start"))
	if err != nil {
		return err
	}
	_, err = fault.PlayOnDatabases(ctx, w, start, map[string]*fault.Database{d.Service: &database}, func(text string) { slog.Info(text) })
	return err
}

// ZoneMember is a program that the loss of a zone kills.
type ZoneMember struct {
	Setup
	Command []string
	// IfLeader, unless it is empty, is the address of a replica. The program is killed only if that replica leads its group.
	IfLeader string
}

// Run runs the program to its end. At each of the workload's kills of a zone it kills the program, and later starts it again.
func (z ZoneMember) Run(ctx context.Context, monitor *cluster.Monitor) error {
	w, _, err := z.Load()
	if err != nil {
		return err
	}
	kills := make(chan time.Duration)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		if err := z.timeKills(ctx, w, monitor, kills); err != nil {
			fail(err)
		}
	}()
	for {
		child := exec.Command(z.Command[0], z.Command[1:]...)
		exited, err := cluster.StartChild(ctx, child)
		if err != nil {
			return err
		}
		select {
		case err := <-exited:
			return errors.Join(err, context.Cause(ctx))
		case length := <-kills:
			_ = child.Process.Kill() // It fails only if the process has ended.
			<-exited
			if err := cluster.Sleep(ctx, length); err != nil {
				return err
			}
		}
	}
}

// timeKills sends the length of each kill at its time.
func (z ZoneMember) timeKills(ctx context.Context, w *workload.Workload, monitor *cluster.Monitor, kills chan<- time.Duration) error {
	if err := cluster.AwaitHTTP(ctx, monitor.URL("clock")); err != nil {
		return err
	}
	start, err := awaitStart(ctx, monitor.URL("start"))
	if err != nil {
		return err
	}
	for _, event := range fault.NewSchedule(w, z.Seed).Events {
		if event.Target != workload.Zone {
			continue
		}
		if event.Do != workload.Kill {
			return fmt.Errorf("on separate machines a zone can be killed, but has no %s", event.Do)
		}
		if cluster.Sleep(ctx, time.Until(start.Add(event.At))) != nil || !z.isHit(ctx) {
			continue
		}
		select {
		case kills <- event.For:
		case <-ctx.Done():
		}
	}
	return nil
}

func (z ZoneMember) isHit(ctx context.Context) bool {
	if z.IfLeader == "" {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	status, err := replica.Ask(ctx, z.IfLeader, nil)
	if err != nil {
		slog.Warn("the replica did not say whether it leads, and is spared", "error", err)
	}
	return status.Leading
}
