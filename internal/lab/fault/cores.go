package fault

import (
	"context"
	"errors"
	"fmt"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
)

func (in *Injector) playOnCores(ctx context.Context, event Event) error {
	if err := in.sleepUntil(ctx, event.At); err != nil {
		return err
	}
	fault := history.Fault{Do: string(event.Do), Target: string(event.Target), Process: "the cores", At: history.Now()}
	undo, err := cluster.HalveCores()
	if err != nil {
		return err
	}
	in.Say(fmt.Sprintf("half of the cores are gone for %v", event.For))
	err = errors.Join(cluster.Sleep(ctx, event.For), undo())
	fault.Undone = history.Now()
	in.write(func(r *Record) { r.Faults = append(r.Faults, fault) })
	in.Say("the cores are back")
	return err
}
