package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/client"
	"sluice/internal/lab/fault"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
	"sluice/internal/transport/auth"
)

// dialPatience outlasts the time for which a fault is likely to keep a whole cluster down.
const dialPatience = 2 * time.Minute

// Options describes one worker process.
type Options struct {
	Workload *workload.Workload
	Seed     uint64
	Gateways []string
	// LocalGateway is the address of the gateway on the workers' machine, or empty.
	LocalGateway string
	CA           string // a PEM file to trust, or empty for plain text
	SDK          SDK
	// Durable has the workflows submitted by name. The process is then their Caller, or else runs those that it is given.
	Durable, Caller bool
	Workers         []int     // which of the workload's workers it runs, from 0
	Start           time.Time // of the load
	// Exposed says that the process may be killed, even if the schedule's faults do not hit its workers.
	Exposed bool
	// Born is 0, except for a process that replaces a killed one: see [fault.Schedule.Born].
	Born time.Duration
	// RunInterpreter, if set, runs the worker of an SDK other than Go's, which otherwise replaces this process.
	RunInterpreter func(context.Context, *exec.Cmd) error
	Dir            string // the run directory
	Name           string // of its log there
	// Dialer is as in [client.Config], and only for the Go SDK.
	Dialer func(ctx context.Context, address string) (net.Conn, error)
}

// Part lists the workers of the i-th of n processes, counting from 1.
func Part(workers []int, i, n int) []int {
	var part []int
	for at := i - 1; at < len(workers); at += n {
		part = append(part, workers[at])
	}
	return part
}

// AllWorkers lists a workload's workers.
func AllWorkers(w *workload.Workload) []int {
	all := make([]int, w.Workers)
	for i := range all {
		all[i] = i
	}
	return all
}

type generator struct {
	Options
	secure  *tls.Config
	log     *history.WorkerLog
	clients []*client.Client // by worker; nil for those of other processes
	stop    context.CancelCauseFunc
}

// Run returns once the load is over and each of its workflows has ended.
func Run(ctx context.Context, options Options) (err error) {
	for _, worker := range options.Workers {
		if worker < 0 || worker >= options.Workload.Workers {
			return fmt.Errorf("there is no worker %d: the workload has 0 to %d", worker, options.Workload.Workers-1)
		}
	}
	exposed := fault.NewSchedule(options.Workload, options.Seed).Exposed()
	options.Exposed = options.Exposed || slices.ContainsFunc(options.Workers, func(worker int) bool { return slices.Contains(exposed, worker) })
	if options.SDK.Interpreted() && !options.Caller {
		return runInterpreter(ctx, options)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	g := &generator{Options: options, clients: make([]*client.Client, options.Workload.Workers), stop: stop}
	if g.secure, err = auth.ClientTLS(g.CA); err != nil {
		return err
	}
	if g.log, err = history.CreateWorkerLog(g.Dir, g.Name); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.log.Close()) }()
	defer g.hangUp()
	if err := g.dial(ctx); err != nil {
		return err
	}
	if late := time.Since(g.Start.Add(g.Born)); late > 0 {
		slog.Warn("connected after the load had begun, which adds to the first waits", "late", late)
	}
	switch {
	case g.Caller:
		g.callAll(ctx)
	case g.Durable:
		err = g.serve(ctx)
	default:
		g.generate(ctx)
	}
	return cmp.Or(context.Cause(ctx), err)
}

func (g *generator) dial(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	dialing, ctx := errgroup.WithContext(ctx)
	for _, worker := range g.Workers {
		dialing.Go(func() (err error) {
			name := fault.LeaseName(worker, g.Born)
			if g.Caller {
				name = fmt.Sprint("caller-", worker)
			}
			g.clients[worker], err = client.Dial(ctx, client.Config{
				Gateways: g.Gateways, LocalGateway: g.LocalGateway, TLS: g.secure, Name: name, Logger: slog.Default(), Dialer: g.Dialer,
			})
			return err
		})
	}
	return dialing.Wait()
}

func (g *generator) hangUp() {
	for _, c := range g.clients {
		if c != nil {
			c.Close()
		}
	}
}

// share yields this process's arrivals, each with the worker that it was dealt to and the time
// at which that worker takes it.
func (o Options) share() iter.Seq2[workload.Arrival, time.Duration] {
	own := make([]bool, o.Workload.Workers)
	for _, worker := range o.Workers {
		own[worker] = true
	}
	return func(yield func(workload.Arrival, time.Duration) bool) {
		schedule := fault.NewSchedule(o.Workload, o.Seed)
		for arrival := range o.Workload.Arrivals(o.Seed) {
			worker, at := schedule.Deal(arrival)
			arrival.Worker = worker
			if own[worker] && schedule.Born(worker, at) == o.Born && !yield(arrival, at) {
				return
			}
		}
	}
}

func (g *generator) generate(ctx context.Context) {
	var open sync.WaitGroup
	defer open.Wait()
	for arrival, at := range g.share() {
		if sleep(ctx, time.Until(g.Start.Add(at))) != nil {
			return
		}
		open.Go(func() { g.newWorkflow(g.clients[arrival.Worker], arrival).run(ctx) })
	}
	// An idle worker keeps its lease to the end, since a fault may yet hit it.
	_ = sleep(ctx, time.Until(g.Start.Add(g.Workload.Duration())))
}

// record reports whether a write to the log succeeded. If not, it stops the
// load: a run with a hole in its history cannot be checked.
func (g *generator) record(err error) bool {
	if err != nil {
		g.stop(fmt.Errorf("write the history: %w", err))
	}
	return err == nil
}
