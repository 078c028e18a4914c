package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Role is what a process is for.
type Role string

// The roles.
const (
	Replica  Role = "replica"
	Gateway  Role = "gateway"
	Home     Role = "home" // a replica of a home
	Stub     Role = "stub"
	Database Role = "database"
	Frontend Role = "frontend" // of the stubs
	Worker   Role = "worker"
)

// Runtime reports whether the role is part of Sluice itself, and not of the lab around it.
func (r Role) Runtime() bool { return r == Replica || r == Home || r == Gateway }

// Process is a named child process that can be stopped and started again. Its
// output goes to NAME.log. It is safe for concurrent use.
type Process struct {
	Name string
	Role Role
	// Addr is where it serves and DebugAddr where it serves pprof, if it does.
	Addr, DebugAddr string
	// Env is added to its environment.
	Env []string

	group  *Group
	secure *tls.Config
	args   []string

	mu      sync.Mutex
	current *incarnation // nil while it is down
	binary  string
	spent   time.Duration
}

// incarnation is one run of a Process. Process.mu guards asked and paused.
type incarnation struct {
	os     *os.Process
	exited chan struct{}
	asked  bool
	paused bool
}

// Start runs the process with its usual arguments and then extra.
func (p *Process) Start(extra ...string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		return fmt.Errorf("%s is running already", p.Name)
	}
	log, err := os.OpenFile(p.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := p.command(slices.Concat(p.args, extra))
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(cmd.Environ(), p.Env...)
	cmd.SysProcAttr = childAttributes()
	run := &incarnation{exited: make(chan struct{})}
	started := make(chan error)
	go p.supervise(cmd, run, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	run.os = cmd.Process
	p.current = run
	return nil
}

// Replace makes the process run another build from its next start on.
func (p *Process) Replace(binary string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.binary = binary
}

func (p *Process) command(args []string) *exec.Cmd {
	if cores := cmp.Or(p.group.Pins[p.Name], p.group.Pins[string(p.Role)]); cores != "" {
		return exec.Command("taskset", slices.Concat([]string{"--cpu-list", cores, p.binary}, args)...)
	}
	cmd := exec.Command(p.binary, args...)
	cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", threadsEach())}, os.Environ()...)
	return cmd
}

// threadsEach is a process's share of the machine. A dozen processes that each
// schedule, and collect garbage, on every core spend much of it on each other.
func threadsEach() int { return max(2, runtime.NumCPU()/3) }

func (p *Process) supervise(cmd *exec.Cmd, run *incarnation, started chan<- error) {
	// Linux signals the child when the thread that forked it ends, so keep that thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	err := cmd.Start()
	started <- err
	if err != nil {
		return
	}
	err = cmd.Wait()

	p.mu.Lock()
	p.spent += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	p.current = nil
	expected := run.asked || (err == nil && (p.Role == Worker || p.Role == Frontend))
	p.mu.Unlock()
	if !expected {
		p.group.fail(&DeathError{Name: p.Name, State: cmd.ProcessState.String(), Log: p.logExcerpt()})
	}
	close(run.exited)
}

// Kill ends the process with SIGKILL and waits until it is gone.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL, func(run *incarnation) { run.asked = true })
	<-p.Exited()
}

// Stop asks the process to end with SIGTERM, and waits until it is gone.
func (p *Process) Stop() {
	p.signal(syscall.SIGTERM, func(run *incarnation) { run.asked = true })
	<-p.Exited()
}

// Pause freezes the process with SIGSTOP.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP, func(run *incarnation) { run.paused = true }) }

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT, func(run *incarnation) { run.paused = false }) }

// Starve lets the process run for only 5 ms in every 100, until undo is called.
func (p *Process) Starve() (undo func()) {
	const runs, period = 5 * time.Millisecond, 100 * time.Millisecond
	ctx, stop := context.WithCancel(p.group.ctx)
	var starving sync.WaitGroup
	starving.Go(func() {
		for ctx.Err() == nil {
			p.signal(syscall.SIGSTOP, func(*incarnation) {})
			_ = Sleep(ctx, period-runs)
			p.signal(syscall.SIGCONT, func(*incarnation) {})
			_ = Sleep(ctx, runs)
		}
	})
	return func() {
		stop()
		starving.Wait()
	}
}

func (p *Process) signal(signal syscall.Signal, note func(*incarnation)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		note(p.current)
		_ = p.current.os.Signal(signal) // It fails only if the process has ended, which supervise sees.
	}
}

// Exited returns a channel that is closed once the current run of the process is over.
func (p *Process) Exited() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		return p.current.exited
	}
	down := make(chan struct{})
	close(down)
	return down
}

// Running reports whether the process is up and not paused.
func (p *Process) Running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current != nil && !p.current.paused
}

// Usage is what a process has cost, as the operating system counts it.
type Usage struct {
	CPU      time.Duration // summed over restarts
	RSSBytes int64         // now
}

// Usage reads /proc. Where there is none, CPU covers only the runs that have ended and RSSBytes is 0.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	usage := Usage{CPU: p.spent}
	if p.current == nil {
		return usage
	}
	if stat, err := procStat(p.current.os.Pid); err == nil {
		usage.CPU += seconds(stat.CPUTime())
		usage.RSSBytes = int64(stat.ResidentMemory())
	}
	return usage
}

// Counts reads from /proc what the present run of the process has done. It leaves out what it cannot read.
func (p *Process) Counts() (writes, writtenBytes, switches uint64) {
	p.mu.Lock()
	run := p.current
	p.mu.Unlock()
	if run == nil {
		return 0, 0, 0
	}
	return countsOf(run.os.Pid)
}

func countsOf(pid int) (writes, writtenBytes, switches uint64) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		io, _ := thread.IO()
		status, _ := thread.NewStatus()
		writes, writtenBytes, switches = writes+io.SyscW, writtenBytes+io.WChar, switches+status.TotalCtxtSwitches()
	}
	return writes, writtenBytes, switches
}

func procStat(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

func (p *Process) logPath() string { return filepath.Join(p.group.logDir, p.Name+".log") }

// logExcerpt returns the lines that most likely say why the process died: the
// start of a panic, or else the end of the log.
func (p *Process) logExcerpt() string {
	const length = 20
	text, err := os.ReadFile(p.logPath())
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	from := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	})
	if from < 0 {
		from = max(0, len(lines)-length)
	}
	return strings.Join(lines[from:min(from+length, len(lines))], "\n")
}

// DeathError says that a process ended without being asked to. A worker that
// finishes its load and exits with 0 is not one.
type DeathError struct {
	Name, State, Log string
}

func (e *DeathError) Error() string {
	return fmt.Sprintf("%s died unasked (%s):\n%s", e.Name, e.State, e.Log)
}

// errClosed is the cause of a group's context after Close.
var errClosed = errors.New("the processes were stopped")
