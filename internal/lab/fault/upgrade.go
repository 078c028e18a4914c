package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/workload"
)

// Upgrade replaces the executable of every node, as an operator would.
type Upgrade struct {
	From, To string
	Config   []byte        // which is applied just before the upgrade is finished
	Over     time.Duration // the length of the load. The steps are spread over its first three quarters
}

// replacement restarts one node with an executable.
type replacement struct {
	process *cluster.Process
	home    int
	binary  string
}

// plan upgrades one replica first and the other two last, so that the releases apply the same log for as long as
// possible. It then puts that replica back, which must read the disk that the new release has written.
func (u Upgrade) plan(c *cluster.Cluster) (steps []replacement) {
	for _, p := range slices.Concat(c.Replicas[:1], c.Gateways, c.LocalGateways) {
		steps = append(steps, replacement{p, 0, u.To})
	}
	for i, home := range c.Homes {
		for _, p := range home {
			steps = append(steps, replacement{p, i + 1, u.To})
		}
	}
	for _, p := range c.Replicas[1:] {
		steps = append(steps, replacement{p, 0, u.To})
	}
	return append(steps, replacement{c.Replicas[0], 0, u.From}, replacement{c.Replicas[0], 0, u.To})
}

func (in *Injector) playUpgrade(ctx context.Context) error {
	before, err := in.Admin.Status(ctx)
	if err != nil {
		return err
	}
	steps := in.Upgrade.plan(in.Cluster)
	for i, step := range steps {
		if err := in.sleepUntil(ctx, in.Upgrade.Over*3/4*time.Duration(i+1)/time.Duration(len(steps))); err != nil {
			return err
		}
		if i == len(steps)-1 {
			if level, err := in.Admin.Upgrade(ctx); err == nil && level != before.Level {
				return fmt.Errorf("the cluster went to level %d while %s had the old release", level, step.process.Name)
			}
		}
		if err := in.replace(ctx, step); err != nil {
			return err
		}
	}
	if err := in.Admin.Configure(ctx, in.Upgrade.Config); err != nil {
		return errors.Join(errors.New("the new configuration could not be applied"), err)
	}
	level, err := in.Admin.Upgrade(ctx)
	if err != nil {
		return errors.Join(errors.New("the upgrade could not be finished"), err)
	}
	note := fmt.Sprintf("the protocol level went from %d to %d", before.Level, level)
	in.write(func(r *Record) { r.Notes = append(r.Notes, note) })
	in.Say(note)
	return nil
}

func (in *Injector) replace(ctx context.Context, step replacement) error {
	event := Event{Fault: workload.Fault{Do: workload.Restart, Target: workload.Replicas}, Home: step.home}
	if step.process.Role == cluster.Gateway {
		event.Target = workload.Gateway
	}
	step.process.Replace(step.binary)
	return in.land(ctx, blow{Event: event, process: step.process})
}
