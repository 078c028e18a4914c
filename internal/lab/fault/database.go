package fault

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/postgres"
	"sluice/internal/lab/workload"
)

// Database is those servers of a service in PostgreSQL that run on this machine. Either may be nil.
type Database struct {
	Primary, Standby *postgres.Server
	// Elsewhere is set to only watch a database whose servers play its faults themselves.
	Elsewhere postgres.Hosts

	down       sync.Mutex // held from a fault until the database is back
	failedOver bool
}

// Servers lists them.
func (d *Database) Servers() []*postgres.Server {
	return slices.DeleteFunc([]*postgres.Server{d.Primary, d.Standby}, func(s *postgres.Server) bool { return s == nil })
}

// serving is the server that takes writes, or nil if that is on another machine.
func (d *Database) serving() *postgres.Server {
	if d.failedOver {
		return d.Standby
	}
	return d.Primary
}

// PlayOnDatabases plays only those of a workload's faults that hit some databases.
func PlayOnDatabases(ctx context.Context, w *workload.Workload, start time.Time, databases map[string]*Database, say func(string)) (Record, error) {
	schedule := NewSchedule(w, 0) // None of these has a target to draw.
	schedule.Events = slices.DeleteFunc(schedule.Events, func(e Event) bool { return databases[string(e.Target)] == nil })
	return (&Injector{Schedule: schedule, Start: start, Databases: databases, Say: say}).Run(ctx)
}

// playOnDatabase plays a kill, an outage or a failover. The fault counts as undone once the database
// takes writes again, which leaves its own recovery out of the runtime's. A fault is put off until the one before is undone.
func (in *Injector) playOnDatabase(ctx context.Context, d *Database, event Event) error {
	if err := in.sleepUntil(ctx, event.At); err != nil {
		return err
	}
	fault := history.Fault{Do: string(event.Do), Target: string(event.Target), Process: string(event.Target)}
	if !d.down.TryLock() {
		d.down.Lock()
		fault.PutOff = time.Since(in.Start.Add(event.At))
	}
	defer d.down.Unlock()

	in.Say(fmt.Sprintf("%s of the %s's PostgreSQL for %v", event.Do, event.Target, event.For))
	fault.At = history.Now()
	d.do(event.Do)
	if err := cluster.Sleep(ctx, event.For); err != nil {
		return err
	}
	undoing := time.Now()
	if err := d.undo(ctx, event.Do); err != nil {
		return err
	}
	fault.Undone = history.Now()
	back := fmt.Sprintf("after the %v of its %s, the %s needed %.1f s to take writes", event.For, event.Do, event.Target, time.Since(undoing).Seconds())
	in.write(func(r *Record) { r.Faults, r.Notes = append(r.Faults, fault), append(r.Notes, back) })
	in.Say(back)
	return nil
}

func (d *Database) do(action workload.Action) {
	switch server := d.serving(); {
	case server == nil:
	case action == workload.Kill:
		server.Kill()
	default:
		server.Pause()
	}
	d.failedOver = d.failedOver || action == workload.Failover
}

func (d *Database) undo(ctx context.Context, action workload.Action) error {
	switch server := d.serving(); {
	case d.Elsewhere != nil:
		return d.Elsewhere.AwaitWritable(ctx)
	case server == nil:
	case action == workload.Kill:
		return server.Start(ctx)
	case action == workload.Failover:
		return server.Promote(ctx)
	default:
		server.Resume()
	}
	return nil
}
