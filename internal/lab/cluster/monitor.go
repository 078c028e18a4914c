package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"sluice/internal/lab/history"
)

const (
	// BeatInterval is how often a [Monitor] says that its process is alive.
	BeatInterval = 50 * time.Millisecond
	// beatsPerReading is how many of those beats go by for each that carries a [Reading].
	beatsPerReading = 5
)

// Monitor reports on one process of a run on separate machines, and on its machine, to the run's collector.
// It only sends: a collector's answers are a clock reading and the start and end of the load, and never an instruction.
type Monitor struct {
	Collector string // host:port
	Machine   string // the default is the host's name
	Name      string // unique among the machine's processes
	Role      Role
	SetClock  bool // set the machine's clock to the collector's and keep it there, which needs root

	pid   atomic.Int64
	clock atomic.Pointer[ClockProbe]
}

// Reading is a look at a process and its machine. A beat between two readings is an empty one.
type Reading struct {
	Pid     int                   `json:"pid,omitzero"` // a new one means a restart
	Process history.ProcessCounts `json:"process,omitzero"`
	RSS     uint64                `json:"rss,omitzero"`
	Machine history.MachineSample `json:"machine,omitzero"`
	Clock   ClockProbe            `json:"clock,omitzero"`
}

// ClockProbe is one comparison of a machine's clock with the collector's.
type ClockProbe struct {
	Ahead, RoundTrip time.Duration

	at time.Time // by this machine's clock
}

// Bound is the most by which the two clocks can have differed.
func (p ClockProbe) Bound() time.Duration { return p.Ahead.Abs() + p.RoundTrip/2 }

// Watch waits for the collector, and then reports on this process while work runs.
// If work succeeds and logDir is not empty, it sends the collector the history in that run directory.
func (m *Monitor) Watch(ctx context.Context, logDir string, work func() error) error {
	host, _ := os.Hostname()
	m.Machine = cmp.Or(m.Machine, host)
	m.Follow(os.Getpid())
	if err := AwaitHTTP(ctx, m.URL("clock")); err != nil {
		return err
	}
	if err := m.alignClock(ctx); err != nil {
		return err
	}
	reporting, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go m.probeClock(reporting)
	go func() {
		for Sleep(reporting, BeatInterval) == nil {
			_ = m.report(reporting) // The collector sees the gap.
		}
	}()
	if err := work(); err != nil || logDir == "" {
		return err
	}
	return m.sendLogs(ctx, logDir)
}

// Follow makes the monitor report on another process.
func (m *Monitor) Follow(pid int) { m.pid.Store(int64(pid)) }

// RunChild runs a program to its end, and reports on it in place of this process. SIGTERM is passed on when ctx ends.
func (m *Monitor) RunChild(ctx context.Context, cmd *exec.Cmd) error {
	exited, err := StartChild(ctx, cmd)
	if err != nil {
		return err
	}
	m.Follow(cmd.Process.Pid)
	return <-exited
}

// StartChild starts a program that shares this process's output. It gets SIGTERM when ctx ends, and on Linux it dies with this process.
func StartChild(ctx context.Context, cmd *exec.Cmd) (exited <-chan error, err error) {
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, childAttributes()
	started, ended := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // Linux signals the child when the thread that forked it ends.
		err := cmd.Start()
		started <- err
		if err == nil {
			defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })()
			ended <- cmd.Wait()
		}
	}()
	return ended, <-started
}

// URL is that of a path on the collector.
func (m *Monitor) URL(path string) string { return "http://" + m.Collector + "/" + path }

// report streams readings until the connection fails.
func (m *Monitor) report(ctx context.Context) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		var err error
		beats := time.NewTicker(BeatInterval)
		defer beats.Stop()
		for beat, lines := 0, json.NewEncoder(writer); err == nil; beat++ {
			var reading Reading
			if beat%beatsPerReading == 0 {
				reading = m.read()
			}
			err = lines.Encode(reading)
			<-beats.C
		}
	}()
	_, err := Fetch(ctx, http.MethodPost, m.URL("readings"), reader)
	return err
}

// read returns an empty reading if the process is gone.
func (m *Monitor) read() Reading {
	pid := int(m.pid.Load())
	stat, err := procStat(pid)
	if err != nil {
		return Reading{}
	}
	r := Reading{Pid: pid, RSS: uint64(stat.ResidentMemory()), Machine: readMachine(m.Machine), Clock: *m.clock.Load()}
	r.Process = history.ProcessCounts{Name: m.Machine + "/" + m.Name, Role: string(m.Role), CPU: seconds(stat.CPUTime())}
	r.Process.Writes, r.Process.WrittenBytes, r.Process.Switches = countsOf(pid)
	return r
}

func readMachine(name string) history.MachineSample {
	sample := history.MachineSample{Name: name, Cores: runtime.NumCPU()}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		cpu := stat.CPUTotal
		sample.Busy, sample.Stolen = seconds(cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ), seconds(cpu.Steal)
	}
	return sample
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// compareClocks returns the quickest of several probes, which is the most exact.
func (m *Monitor) compareClocks(ctx context.Context, probes int) (best ClockProbe, err error) {
	for i := range probes {
		sent := time.Now()
		body, err := Fetch(ctx, http.MethodGet, m.URL("clock"), nil)
		took := time.Since(sent)
		theirs, malformed := strconv.ParseInt(string(body), 10, 64)
		if err := cmp.Or(err, malformed); err != nil {
			return best, err
		}
		if i == 0 || took < best.RoundTrip {
			middle := sent.Add(took / 2)
			best = ClockProbe{middle.Sub(time.UnixMicro(theirs)), took, middle}
		}
	}
	return best, nil
}

func (m *Monitor) alignClock(ctx context.Context) error {
	probe, err := m.compareClocks(ctx, 50)
	if err == nil && m.SetClock {
		// The time since the probe is monotonic, so it does no harm if another process has just made the same step.
		now := syscall.NsecToTimeval(probe.at.Add(time.Since(probe.at) - probe.Ahead).UnixNano())
		if err := syscall.Settimeofday(&now); err != nil {
			return fmt.Errorf("--set-clock: %w", err)
		}
		slog.Info("set the clock", "was_ahead", probe.Ahead)
		probe, err = m.compareClocks(ctx, 10)
	}
	m.clock.Store(&probe)
	return err
}

// probeClock also corrects the drift, if it may. A machine's clock can gain 3 ms a minute,
// and the checker would have to allow for that in every comparison.
func (m *Monitor) probeClock(ctx context.Context) {
	const probesPerCorrection = 5
	var recent []ClockProbe
	for Sleep(ctx, time.Second) == nil {
		if probe, err := m.compareClocks(ctx, 3); err == nil {
			m.clock.Store(&probe)
			recent = append(recent, probe)
		}
		if len(recent) < probesPerCorrection {
			continue
		}
		best := slices.MinFunc(recent, func(a, b ClockProbe) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
		recent = nil
		// Only half, since the probe is not exact, and other processes of this machine do the same.
		if m.SetClock && best.Ahead.Abs() > best.RoundTrip/8 {
			slewClock(-best.Ahead / 2)
		}
	}
}

// sendLogs sends the log of each of the process's lives. The first goes last, since that is the one which the collector waits for.
func (m *Monitor) sendLogs(ctx context.Context, dir string) error {
	later, err := filepath.Glob(history.LogPath(dir, m.Role == Worker, m.Name+".*"))
	for _, path := range append(later, history.LogPath(dir, m.Role == Worker, m.Name)) {
		err = errors.Join(err, m.sendLog(ctx, path))
	}
	return err
}

func (m *Monitor) sendLog(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = Fetch(ctx, http.MethodPut, m.URL("logs/"+filepath.Base(filepath.Dir(path))+"/"+strings.TrimSuffix(filepath.Base(path), ".log")), file)
	return err
}

// Fetch makes a request and returns the answer's body. Any status but 200 is an error.
func Fetch(ctx context.Context, method, url string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s: %s", method, url, response.Status, answer)
	}
	return answer, errors.Join(err, response.Body.Close())
}
