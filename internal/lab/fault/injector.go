package fault

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const (
	pollInterval = 50 * time.Millisecond
	// catchUpLimit is how long a replica that lost its disk may take to catch up.
	catchUpLimit = 2 * time.Minute
)

// Injector carries out a schedule on a local cluster.
type Injector struct {
	Schedule *Schedule
	Start    time.Time // of the load
	Cluster  *cluster.Cluster
	Network  *cluster.Network
	Admin    *cluster.Admin
	// Workers holds the process of each of Schedule.Exposed.
	Workers map[int]*cluster.Process
	// Databases has the services that are in PostgreSQL.
	Databases map[string]*Database
	// Unfinished lists the ids of the workflows that the named worker process has not finished.
	Unfinished func(process string) ([]string, error)
	// Outage makes a service answer nothing for a while, and returns at once.
	Outage func(ctx context.Context, service string, length time.Duration) error
	// Upgrade is made during the load, unless its From is empty.
	Upgrade Upgrade
	// Say is told of each fault and its undoing as they happen.
	Say func(string)

	mu     sync.Mutex
	hit    map[*cluster.Process]Event // the fault that has each process now
	record Record
}

// Record is what really happened.
type Record struct {
	Faults []history.Fault // in order of time
	Notes  []string        // faults that never found a target, and how long catching up took
	Stuck  []string        // replicas that never caught up
}

// Run returns once every fault has been undone. An error means that the lab itself failed.
func (in *Injector) Run(ctx context.Context) (Record, error) {
	in.hit = map[*cluster.Process]Event{}
	events, ctx := errgroup.WithContext(ctx)
	for index, event := range in.Schedule.Events {
		events.Go(func() error { return in.play(ctx, index, event) })
	}
	if in.Upgrade.From != "" {
		events.Go(func() error { return in.playUpgrade(ctx) })
	}
	err := events.Wait()
	slices.SortFunc(in.record.Faults, func(a, b history.Fault) int { return cmp.Compare(a.At, b.At) })
	return in.record, err
}

func (in *Injector) write(change func(*Record)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	change(&in.record)
}

func (in *Injector) sleepUntil(ctx context.Context, at time.Duration) error {
	return cluster.Sleep(ctx, time.Until(in.Start.Add(at)))
}

func (in *Injector) play(ctx context.Context, index int, event Event) error {
	if database := in.Databases[string(event.Target)]; database != nil {
		return in.playOnDatabase(ctx, database, event)
	}
	if event.Do == workload.Outage {
		return in.playOutage(ctx, event)
	}
	if event.Do == workload.Halve {
		return in.playOnCores(ctx, event)
	}
	aim := in.aim
	if event.Do == workload.Rollback && onReplicas(event) {
		aim = in.aimRollback
	}
	blows, err := aim(ctx, index, event)
	if err != nil {
		return err
	}
	if len(blows) == 0 {
		note := fmt.Sprintf("%s %s at %v was put off until the load was over, and never happened", event.Do, event.Target, event.At)
		in.write(func(r *Record) { r.Notes = append(r.Notes, note) })
	}
	targets, ctx := errgroup.WithContext(ctx)
	if event.Do == workload.Restart {
		targets.SetLimit(1)
	}
	for _, b := range blows {
		targets.Go(func() error { return in.land(ctx, b) })
	}
	return targets.Wait()
}

func (in *Injector) playOutage(ctx context.Context, event Event) error {
	service := string(event.Target)
	if err := in.sleepUntil(ctx, event.At); err != nil {
		return err
	}
	if err := in.Outage(ctx, service, event.For); err != nil {
		return err
	}
	fault := history.Fault{Do: string(event.Do), Target: service, Process: service, At: history.Now()}
	fault.Undone = fault.At.Add(event.For)
	in.write(func(r *Record) { r.Faults = append(r.Faults, fault) })
	in.Say(fmt.Sprintf("outage of %s for %v", service, event.For))
	return cluster.Sleep(ctx, event.For)
}

// A blow is one event on one process, which the event has claimed.
type blow struct {
	Event
	process *cluster.Process
	worker  int    // if the process is one
	backup  string // for a replica's rollback
	putOff  time.Duration
}

func (b blow) String() string {
	text := fmt.Sprintf("%s %s", b.Do, b.process.Name)
	if b.Target == workload.Leader {
		text += ", the leader,"
	}
	text += fmt.Sprintf(" for %v", b.For)
	if b.putOff > 0 {
		text += fmt.Sprintf(" (put off by %v)", b.putOff.Round(time.Millisecond))
	}
	return text
}

// land does a fault, undoes it after its time, and records it.
func (in *Injector) land(ctx context.Context, b blow) error {
	fault := history.Fault{Do: string(b.Do), Target: string(b.Target), Process: b.process.Name, At: history.Now(), PutOff: b.putOff, InZone: b.inZone}
	if b.Home != 0 {
		fault.Target = string(b.Target.InHome())
	}
	in.Say(b.String())
	undo := in.do(b)
	var watching sync.WaitGroup
	var watchErr error
	if b.Target == workload.Worker {
		watching.Go(func() {
			fault.LeaseExpired = in.watchLease(ctx, b)
			if fault.LeaseExpired != 0 && len(in.Databases) > 0 {
				fault.Outlived, watchErr = in.watchAttempts(ctx, b, fault.At)
			}
		})
	}
	err := cluster.Sleep(ctx, b.For)
	if err == nil {
		fault.Undone = history.Now()
		err = undo()
	}
	if err == nil {
		in.announceReturn(ctx, b)
	}
	in.release(b)
	watching.Wait()
	in.write(func(r *Record) { r.Faults = append(r.Faults, fault) })
	return cmp.Or(err, watchErr)
}

func (in *Injector) do(b blow) (undo func() error) {
	if mend := in.hamper(b); mend != nil {
		return func() error { mend(); return nil }
	}
	if b.Do == workload.Restart {
		b.process.Stop()
	} else {
		b.process.Kill()
	}
	return func() error { return in.startAgain(b) }
}

// hamper does a fault that leaves the process alive. It returns nil for any other.
func (in *Injector) hamper(b blow) (undo func()) {
	switch b.Do {
	case workload.Pause:
		b.process.Pause()
		return b.process.Resume
	case workload.Starve:
		return b.process.Starve()
	case workload.Isolate:
		in.Network.Isolate(b.process.Name)
		return func() { in.Network.Heal(b.process.Name) }
	case workload.Hide:
		return in.Cluster.Hide(b.process)
	case workload.Delay:
		return in.Network.Delay(b.process.Name, b.By)
	}
	return nil
}

func (in *Injector) startAgain(b blow) (err error) {
	switch {
	case b.Target == workload.Worker:
		return b.process.Start("--born", b.back().String())
	case b.Target == workload.Gateway: // It has no disk to lose.
	case b.Do == workload.Wipe:
		err = in.Cluster.Wipe(b.process)
	case b.Do == workload.Rollback:
		err = in.Cluster.Restore(b.process, b.backup)
	}
	if err != nil {
		return err
	}
	return b.process.Start()
}

// announceReturn first waits for a process that was restarted, or a replica that lost its disk, to catch up.
func (in *Injector) announceReturn(ctx context.Context, b blow) {
	if b.Do != workload.Restart && (!b.losesDisk() || !onReplicas(b.Event)) {
		in.Say(b.process.Name + " is back")
		return
	}
	start := time.Now()
	for !in.Cluster.CaughtUp(ctx, b.process) {
		if cluster.Sleep(ctx, pollInterval) != nil {
			return
		}
		if time.Since(start) > catchUpLimit {
			stuck := fmt.Sprintf("%s had not caught up %v after its %s", b.process.Name, catchUpLimit, b.Do)
			in.write(func(r *Record) { r.Stuck = append(r.Stuck, stuck) })
			return
		}
	}
	back := fmt.Sprintf("%s had caught up %.1f s after it came back from its %s", b.process.Name, time.Since(start).Seconds(), b.Do)
	in.write(func(r *Record) { r.Notes = append(r.Notes, back) })
	in.Say(back)
}
