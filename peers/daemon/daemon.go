// Package daemon runs a peer's server, and counts the CPU of all its processes.
package daemon

import (
	"context"
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"sluice/internal/lab/cluster"
)

// Daemon is a running server.
type Daemon struct {
	cmd    *exec.Cmd
	exited <-chan struct{}
}

// Start runs cmd with its output in the file logPath. It dies when this process does.
// The context that Start returns ends when the server exits.
func Start(ctx context.Context, cmd *exec.Cmd, logPath string) (*Daemon, context.Context, error) {
	exited, err := cluster.StartServer(cmd, logPath)
	if err != nil {
		return nil, nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	go func() {
		<-exited
		fail(fmt.Errorf("%s exited (%v): see %s", cmd.Path, cmd.ProcessState, logPath))
	}()
	return &Daemon{cmd: cmd, exited: exited}, ctx, nil
}

// Stop ends the server without a clean shutdown, since its data is thrown away.
// On SIGQUIT PostgreSQL takes its children and its shared memory with it.
func (d *Daemon) Stop() {
	_ = d.cmd.Process.Signal(syscall.SIGQUIT) // It fails only if the server has exited.
	select {
	case <-d.exited:
	case <-time.After(10 * time.Second):
		_ = d.cmd.Process.Kill()
		<-d.exited
	}
}

// CPU is the time used so far by the server and its children, living or not.
func (d *Daemon) CPU() (time.Duration, error) {
	const tick = 10 * time.Millisecond // USER_HZ
	all, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	var ticks int
	for _, p := range all {
		stat, err := p.Stat()
		if pid := d.cmd.Process.Pid; err == nil && (stat.PID == pid || stat.PPID == pid) {
			ticks += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return time.Duration(ticks) * tick, nil
}
