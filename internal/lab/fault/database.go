package fault

import (
	"context"
	"fmt"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// killDatabase kills PostgreSQL and starts it again. The fault counts as undone once the
// database has recovered and takes connections. A kill is put off until the one before is undone.
func (in *Injector) killDatabase(ctx context.Context, event Event) error {
	if err := in.sleepUntil(ctx, event.At); err != nil {
		return err
	}
	fault := history.Fault{Do: string(event.Do), Target: workload.Inventory, Process: workload.Inventory}
	if !in.databaseDown.TryLock() {
		in.databaseDown.Lock()
		fault.PutOff = time.Since(in.Start.Add(event.At))
	}
	defer in.databaseDown.Unlock()

	in.Say(fmt.Sprintf("kill PostgreSQL for %v", event.For))
	fault.At = history.Now()
	in.Database.Kill()
	if err := cluster.Sleep(ctx, event.For); err != nil {
		return err
	}
	restarted := time.Now()
	if err := in.Database.Start(ctx); err != nil {
		return err
	}
	fault.Undone = history.Now()
	back := fmt.Sprintf("PostgreSQL took connections %.1f s after it was started again", time.Since(restarted).Seconds())
	in.write(func(r *Record) { r.Faults, r.Notes = append(r.Faults, fault), append(r.Notes, back) })
	in.Say(back)
	return nil
}
