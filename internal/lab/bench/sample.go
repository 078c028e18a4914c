package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"

	"sluice/api"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
)

// sample looks at the processes and the cluster once a second from the start of
// the load, and once more when ctx ends.
func (r *run) sample(ctx context.Context, processes func() history.Sample) []history.Sample {
	var samples []history.Sample
	for next := r.start; ; next = next.Add(time.Second) {
		last := cluster.Sleep(ctx, time.Until(next)) != nil
		sample := processes()
		status := r.status(ctx)
		sample.HeldEffects, sample.Commands = status.GetHeldEffects(), status.GetCommands()
		samples = append(samples, sample)
		if last {
			return samples
		}
		r.display.progress(status, time.Since(r.start), r.workload.Duration())
	}
}

// status returns the first answer of any gateway, or nil if there is none in time for the next sample.
func (r *run) status(ctx context.Context) (status *api.Status) {
	ctx, stop := context.WithTimeout(ctx, 900*time.Millisecond)
	defer stop()
	var first sync.Once
	var asking sync.WaitGroup
	for _, gateway := range r.admin.Each() {
		asking.Go(func() {
			if answer, err := gateway.Status(ctx); err == nil {
				first.Do(func() { status = answer })
				stop()
			}
		})
	}
	asking.Wait()
	return status
}

func (r *run) sampleProcesses() history.Sample {
	sample := history.Sample{At: history.Now()}
	for _, p := range r.group.Processes() {
		usage := p.Usage()
		addProcess(&sample, history.ProcessSample{Name: p.Name, Role: string(p.Role), CPU: usage.CPU, RSSBytes: uint64(usage.RSSBytes)})
	}
	addProcess(&sample, history.ProcessSample{Name: "bench", Role: "bench", CPU: ownCPU()})
	for _, service := range r.workload.Databases() {
		database := history.ProcessSample{Name: service, Role: "database"}
		for _, server := range r.databases[service].Servers() {
			database.CPU += server.CPU()
		}
		addProcess(&sample, database)
	}
	return sample
}

// ownCPU is mostly the network's and the outsiders'.
func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for other arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// probeNetwork returns a note of the round trip that the links really had during the load.
func (r *run) probeNetwork(ctx context.Context) []string {
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(r.workload.Duration()))
	defer cancel()
	_ = cluster.Sleep(ctx, time.Until(r.start)) // Probe returns at once if ctx has ended.
	times, err := r.network.Probe(ctx)
	if err != nil || len(times) == 0 {
		return []string{fmt.Sprint("the links were not timed: ", err)}
	}
	at := func(percent int) float64 { return times[len(times)*percent/100].Seconds() * 1000 }
	return []string{fmt.Sprintf("a link's round trip was %.2f ms at the median, and %.2f ms at p99", at(50), at(99))}
}

func addProcess(sample *history.Sample, p history.ProcessSample) {
	sample.Processes = append(sample.Processes, p)
	switch role := cluster.Role(p.Role); {
	case role.Runtime():
		sample.RuntimeCPU += p.CPU
		sample.RSSBytes = max(sample.RSSBytes, p.RSSBytes)
	case role == cluster.Worker:
		sample.WorkersCPU += p.CPU
	}
}

// printCosts prints a line for each process, except that the workers share one.
func printCosts(out io.Writer, samples []history.Sample) {
	type cost struct {
		cpu     time.Duration
		peakRSS uint64
	}
	var names []string
	var commands uint64
	costs := map[string]*cost{}
	for i, sample := range samples {
		commands = max(commands, sample.Commands)
		for _, p := range sample.Processes {
			if p.Role == string(cluster.Worker) {
				p.Name = "workers"
			}
			if costs[p.Name] == nil {
				names, costs[p.Name] = append(names, p.Name), &cost{}
			}
			costs[p.Name].peakRSS = max(costs[p.Name].peakRSS, p.RSSBytes)
			if i == len(samples)-1 {
				costs[p.Name].cpu += p.CPU
			}
		}
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "process\tCPU s\tpeak RSS MB\t")
	for _, name := range names {
		fmt.Fprintf(table, "%s\t%.1f\t%d\t\n", name, costs[name].cpu.Seconds(), costs[name].peakRSS>>20)
	}
	table.Flush()
	fmt.Fprintf(out, "%d commands were logged\n\n", commands)
}

// profile saves a CPU profile of each process in Go, from the middle of the load.
func (r *run) profile(ctx context.Context) {
	length := min(max(r.workload.Duration()/3, time.Second), 20*time.Second).Truncate(time.Second)
	if cluster.Sleep(ctx, time.Until(r.start.Add((r.workload.Duration()-length)/2))) != nil {
		return
	}
	var profiling sync.WaitGroup
	for _, p := range r.group.Processes() {
		if p.DebugAddr != "" {
			profiling.Go(func() { r.saveProfile(ctx, p, length) })
		}
	}
	profiling.Wait()
}

func (r *run) saveProfile(ctx context.Context, p *cluster.Process, length time.Duration) {
	path := filepath.Join(r.dir, p.Name+".prof")
	profile, err := fetch(ctx, http.MethodGet, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", p.DebugAddr, length.Seconds()))
	if err == nil {
		err = os.WriteFile(path, profile, 0o644)
	}
	if err != nil {
		r.display.say(fmt.Sprintf("no profile of %s: %v", p.Name, err))
		return
	}
	r.display.say("saved " + path)
}
