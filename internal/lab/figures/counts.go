package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"sluice/internal/lab/history"
)

// PerCommit is the work done for each commit, between the end of the warm-up and the end of the load.
type PerCommit struct {
	Commands float64          `json:"log_commands"`
	Roles    map[string]*Work `json:"roles"` // each is the sum over the role's processes
	// These are the applying threads of the orderer's leader and of its busier follower.
	Leader   Thread `json:"leader_thread"`
	Follower Thread `json:"follower_thread"`
}

// Thread is how long a replica's applying thread was held, by the clock. So it includes any wait for a core.
type Thread struct {
	Micros float64 `json:"us"`
	Busy   float64 `json:"busy_share"`
}

// Work is what some processes did for each commit.
type Work struct {
	CPU         float64 `json:"cpu_ms"`
	Writes      float64 `json:"write_calls"`
	WrittenKB   float64 `json:"written_kb"`
	Switches    float64 `json:"context_switches"`
	AllocatedKB float64 `json:"allocated_kb"`
}

func (t *tally) perCommit() PerCommit {
	if len(t.manifest.Counters) != 2 {
		return PerCommit{}
	}
	first, last := t.manifest.Counters[0], t.manifest.Counters[1]
	commits := float64(max(countBefore(t.commits, last.At)-countBefore(t.commits, first.At), 1))
	each := func(from, to uint64) float64 { return float64(to-min(from, to)) / commits }
	per := PerCommit{Commands: each(first.Commands, last.Commands), Roles: map[string]*Work{}}
	for _, to := range last.Processes {
		i := slices.IndexFunc(first.Processes, func(p history.ProcessCounts) bool { return p.Name == to.Name })
		restarted := slices.ContainsFunc(t.manifest.Faults, func(f history.Fault) bool {
			return f.Process == to.Name && f.EndsProcess()
		})
		if i < 0 || restarted {
			continue
		}
		if per.Roles[to.Role] == nil {
			per.Roles[to.Role] = new(Work)
		}
		from, work := first.Processes[i], per.Roles[to.Role]
		work.CPU += each(uint64(from.CPU), uint64(to.CPU)) / 1e6
		work.Writes += each(from.Writes, to.Writes)
		work.WrittenKB += each(from.WrittenBytes, to.WrittenBytes) / 1000
		work.Switches += each(from.Switches, to.Switches)
		work.AllocatedKB += each(from.Allocated, to.Allocated) / 1000
		thread := Thread{each(uint64(from.Applying), uint64(to.Applying)) / 1000, float64(to.Applying-from.Applying) / float64(last.At.Sub(first.At))}
		if to.Leads {
			per.Leader = thread
		} else if thread.Micros > per.Follower.Micros {
			per.Follower = thread
		}
	}
	return per
}

func (p PerCommit) write(w io.Writer) {
	if len(p.Roles) == 0 {
		return
	}
	fmt.Fprintln(w, "per commit\tCPU ms\twrite calls\tkB written\tcontext switches\tkB allocated")
	for _, role := range slices.Sorted(maps.Keys(p.Roles)) {
		work, allocated := p.Roles[role], "-"
		if work.AllocatedKB > 0 {
			allocated = fmt.Sprintf("%.1f", work.AllocatedKB)
		}
		fmt.Fprintf(w, "%ss\t%.2f\t%.1f\t%.1f\t%.1f\t%s\n", role, work.CPU, work.Writes, work.WrittenKB, work.Switches, allocated)
	}
	fmt.Fprintf(w, "%.1f log commands\n", p.Commands)
	if p.Leader.Micros > 0 {
		fmt.Fprintf(w, "applying thread: %.0f µs in the leader (%.0f%% busy), %.0f µs in a follower (%.0f%%)\n",
			p.Leader.Micros, 100*p.Leader.Busy, p.Follower.Micros, 100*p.Follower.Busy)
	}
}
