package bench

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
)

// count reads the processes' counters at the end of the warm-up, and just before the end of the
// load, while the workers still run. It does so only twice, since Go stops a process to count its allocations.
func (r *run) count(ctx context.Context, processes func(context.Context) []history.ProcessCounts) (readings []history.Counters) {
	moments := []time.Duration{r.workload.Warmup, r.workload.Duration() - 100*time.Millisecond}
	if moments[0] >= moments[1] {
		return nil
	}
	for _, moment := range moments {
		if cluster.Sleep(ctx, time.Until(r.start.Add(moment))) != nil {
			return nil
		}
		reading := history.Counters{At: history.Now(), Commands: r.status(ctx).GetCommands()}
		reading.Processes = processes(ctx)
		readings = append(readings, reading)
	}
	return readings
}

func (r *run) countProcesses(ctx context.Context) (all []history.ProcessCounts) {
	processes := r.group.Processes()
	for _, p := range processes {
		counts := history.ProcessCounts{Name: p.Name, Role: string(p.Role), CPU: p.Usage().CPU}
		counts.Writes, counts.WrittenBytes, counts.Switches = p.Counts()
		if p.Role == cluster.Replica {
			status := cluster.StatusOf(ctx, p)
			counts.Applying, counts.Leads = status.Busy, status.Leading
		}
		all = append(all, counts)
	}
	for i, p := range processes { // This is slower, so it comes last.
		all[i].Allocated = allocated(ctx, p)
	}
	return all
}

// allocated returns 0 for a process that does not say.
func allocated(ctx context.Context, p *cluster.Process) uint64 {
	if p.DebugAddr == "" || !p.Running() {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var vars struct{ Memstats struct{ TotalAlloc uint64 } }
	if body, err := fetch(ctx, http.MethodGet, "http://"+p.DebugAddr+"/debug/vars"); err == nil {
		_ = json.Unmarshal(body, &vars)
	}
	return vars.Memstats.TotalAlloc
}
