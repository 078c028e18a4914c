package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const (
	// silenceLimit is how long a process may go unheard before it counts as hit by a fault.
	silenceLimit = time.Second
	// clockWindow is the time over which a machine's most exact probe stands for its clock.
	clockWindow = 10 * time.Second
)

// parts is what the processes of a run on separate machines have reported. It is safe for concurrent use.
type parts struct {
	mu  sync.Mutex
	all map[string]*part // by name
}

type part struct {
	cluster.Reading               // the latest
	spent           time.Duration // CPU time before its last restart
	heard           time.Time
	gaps            []history.Fault
	clockBounds     map[time.Time]time.Duration // by window
}

func newParts() *parts { return &parts{all: map[string]*part{}} }

// listen takes in one monitor's stream of readings.
func (ps *parts) listen(stream io.Reader) {
	var name string
	for lines := json.NewDecoder(stream); ; {
		var reading cluster.Reading
		if lines.Decode(&reading) != nil {
			return
		}
		if name = cmp.Or(reading.Process.Name, name); name != "" {
			ps.hear(name, reading, time.Now())
		}
	}
}

func (ps *parts) hear(name string, reading cluster.Reading, now time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.all[name]
	if p == nil {
		p = &part{Reading: reading, heard: now, clockBounds: map[time.Time]time.Duration{}}
		ps.all[name] = p
	}
	restarted := reading.Pid != 0 && reading.Pid != p.Pid
	if restarted {
		p.spent += p.Process.CPU
		p.gaps = append(p.gaps, p.gap(workload.Kill, history.At(now)))
	} else if now.Sub(p.heard) > silenceLimit {
		p.gaps = append(p.gaps, p.gap(workload.Pause, history.At(now))) // or it was cut off: the collector cannot tell
	}
	p.heard = now
	if reading.Pid == 0 {
		return
	}
	p.Reading = reading
	window := now.Truncate(clockWindow)
	if best, known := p.clockBounds[window]; !known || reading.Clock.Bound() < best {
		p.clockBounds[window] = reading.Clock.Bound()
	}
}

// gap is the fault that began when the part was last heard.
func (p *part) gap(do workload.Action, undone history.Time) history.Fault {
	return history.Fault{Do: string(do), Target: p.Process.Role, Process: p.Process.Name, At: history.At(p.heard), Undone: undone}
}

func (ps *parts) each(visit func(*part)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(ps.all)) {
		visit(ps.all[name])
	}
}

func (ps *parts) sample() history.Sample {
	sample := history.Sample{At: history.Now()}
	ps.each(func(p *part) {
		process := history.ProcessSample{Name: p.Process.Name, Role: p.Process.Role, CPU: p.spent + p.Process.CPU, RSSBytes: p.RSS}
		addProcess(&sample, process)
		i := slices.IndexFunc(sample.Machines, func(m history.MachineSample) bool { return m.Name == p.Machine.Name })
		if i < 0 {
			i, sample.Machines = len(sample.Machines), append(sample.Machines, p.Machine)
		}
		machine := &sample.Machines[i]
		machine.Busy, machine.Stolen = max(machine.Busy, p.Machine.Busy), max(machine.Stolen, p.Machine.Stolen)
		if !slices.Contains(machine.Roles, p.Process.Role) {
			machine.Roles = append(machine.Roles, p.Process.Role)
		}
	})
	return sample
}

func (ps *parts) counts(context.Context) (all []history.ProcessCounts) {
	ps.each(func(p *part) {
		if p.Process.Role != string(cluster.Database) { // PostgreSQL's work shows only in its machine's busy cores.
			all = append(all, p.Process)
		}
	})
	return all
}

// faults lists the times since a moment at which one of the runtime's processes fell silent.
func (ps *parts) faults(from time.Time) (all []history.Fault) {
	ps.each(func(p *part) {
		if !cluster.Role(p.Process.Role).Runtime() {
			return
		}
		all = append(all, p.gaps...)
		if time.Since(p.heard) > silenceLimit {
			// It never came back. Undone is not left open, which would excuse every late effect from then on.
			all = append(all, p.gap(workload.Kill, history.At(p.heard)))
		}
	})
	return slices.DeleteFunc(all, func(f history.Fault) bool { return f.At < history.At(from) })
}

// clockError is the most by which the clocks of two machines that write the history can have differed since a moment.
func (ps *parts) clockError(since time.Time) time.Duration {
	byMachine := map[string]time.Duration{}
	ps.each(func(p *part) {
		for window, bound := range p.clockBounds {
			if !cluster.Role(p.Process.Role).Runtime() && window.Add(clockWindow).After(since) {
				byMachine[p.Machine.Name] = max(byMachine[p.Machine.Name], bound)
			}
		}
	})
	bounds := slices.Sorted(maps.Values(byMachine))
	if len(bounds) < 2 {
		return 0
	}
	return (bounds[len(bounds)-1] + bounds[len(bounds)-2]).Round(time.Microsecond)
}

// watchReplicas asks the replicas about themselves every second until ctx ends, and returns a note of each change.
func (r *run) watchReplicas(ctx context.Context) (notes []string) {
	states := map[string]string{} // by address
	applied := map[int]uint64{}   // by group, the most that any of its replicas has applied
	for cluster.Sleep(ctx, time.Second) == nil {
		groups, _ := r.admin.Replicas(ctx) // The next look will do.
		for group, replicas := range groups {
			appliedBefore := applied[group]
			for _, replica := range replicas {
				state := stateOf(replica, appliedBefore)
				if cmp.Or(states[replica.Address], "follower") != state {
					elapsed := time.Since(r.start).Seconds()
					notes = append(notes, fmt.Sprintf("at %.0f s, the replica at %s: %s", elapsed, replica.Address, state))
				}
				states[replica.Address], applied[group] = state, max(applied[group], replica.Applied)
			}
		}
	}
	return notes
}

// stateOf describes a replica whose group had applied so much a second ago.
func stateOf(replica *api.Replica, appliedBefore uint64) string {
	if replica.State == api.Replica_FOLLOWER && replica.Applied < appliedBefore {
		return "follower, over a second behind"
	}
	return strings.ToLower(replica.State.String())
}
