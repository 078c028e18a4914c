package fault

import (
	"context"
	"os"
	"slices"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/workload"
)

// backupAge is the least by which a rollback sets a disk back.
const backupAge = 5 * time.Second

func onReplicas(e Event) bool {
	return e.Target == workload.Leader || e.Target == workload.Follower || e.Target == workload.Replicas
}

// aim waits for an event's time and claims its targets.
func (in *Injector) aim(ctx context.Context, index int, event Event) ([]blow, error) {
	if err := in.sleepUntil(ctx, event.At); err != nil {
		return nil, err
	}
	return in.awaitClaim(ctx, index, event)
}

// aimRollback claims replicas whose disks it copied long enough ago. It copies
// those that it expects to hit, and starts over if the roles change meanwhile.
func (in *Injector) aimRollback(ctx context.Context, index int, event Event) ([]blow, error) {
	const allowance = 500 * time.Millisecond // for the copy itself
	backups := map[*cluster.Process]string{}
	defer func() {
		for _, unused := range backups {
			os.RemoveAll(unused)
		}
	}()
	for next := event.At - backupAge - allowance; ; {
		if err := in.sleepUntil(ctx, next); err != nil {
			return nil, err
		}
		blows, err := in.awaitClaim(ctx, index, event)
		if err != nil || len(blows) == 0 {
			return nil, err
		}
		if !slices.ContainsFunc(blows, func(b blow) bool { return backups[b.process] == "" }) {
			for i, b := range blows {
				blows[i].backup = backups[b.process]
				delete(backups, b.process)
				blows[i].putOff = max(b.putOff, next-event.At)
			}
			return blows, nil
		}
		if err := in.backUp(blows, backups); err != nil {
			return nil, err
		}
		next = max(event.At, time.Since(in.Start)+backupAge)
	}
}

// backUp copies the disks that have no backup yet, and releases the replicas.
func (in *Injector) backUp(blows []blow, backups map[*cluster.Process]string) (err error) {
	for _, b := range blows {
		if err == nil && backups[b.process] == "" {
			backups[b.process], err = in.Cluster.Backup(b.process)
		}
		in.release(b)
	}
	return err
}

// awaitClaim waits until the event can have its targets. It returns none if the load ends first.
func (in *Injector) awaitClaim(ctx context.Context, index int, event Event) ([]blow, error) {
	var putOff time.Duration
	for {
		if blows := in.claimAll(ctx, index, event); len(blows) > 0 {
			for i := range blows {
				blows[i].putOff = putOff
			}
			return blows, nil
		}
		if err := cluster.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
		now := time.Since(in.Start)
		// The other workers count on a fault on workers, so that one is never dropped.
		if now >= in.Schedule.workload.Duration() && len(event.Workers) == 0 {
			return nil, nil
		}
		putOff = max(0, now-event.At)
	}
}

// claimAll claims targets for every part of an event, or for none.
func (in *Injector) claimAll(ctx context.Context, index int, event Event) (blows []blow) {
	for _, part := range in.parts(event) {
		claimed := in.claim(index, part, in.candidates(ctx, part))
		if len(claimed) == 0 {
			for _, b := range blows {
				in.release(b)
			}
			return nil
		}
		blows = append(blows, claimed...)
	}
	return blows
}

// candidates lists the processes that have the event's role now.
func (in *Injector) candidates(ctx context.Context, event Event) []blow {
	var blows []blow
	for _, worker := range event.Workers {
		blows = append(blows, blow{Event: event, process: in.Workers[worker], worker: worker})
	}
	for _, p := range in.runtimeProcesses(ctx, event) {
		blows = append(blows, blow{Event: event, process: p})
	}
	return blows
}

func (in *Injector) runtimeProcesses(ctx context.Context, event Event) []*cluster.Process {
	replicas := in.Cluster.Replicas
	if event.Home != 0 {
		replicas = in.Cluster.Homes[event.Home-1]
	}
	switch event.Target {
	case workload.Worker:
		return nil
	case workload.Gateway:
		return slices.Concat(in.Cluster.Gateways, in.Cluster.LocalGateways)
	case workload.Replicas:
		return replicas
	}
	leader := cluster.LeaderOf(ctx, replicas)
	return slices.DeleteFunc(slices.Clone(replicas), func(p *cluster.Process) bool {
		return leader == nil || (p == leader) != (event.Target == workload.Leader)
	})
}

// claim draws the event's targets from the candidates that no other fault has.
func (in *Injector) claim(index int, event Event, candidates []blow) []blow {
	in.mu.Lock()
	defer in.mu.Unlock()
	if onReplicas(event) && in.catchingUp(event.Home) {
		return nil
	}
	free := slices.DeleteFunc(candidates, func(b blow) bool { _, hit := in.hit[b.process]; return hit })
	if len(free) < len(event.Workers) {
		return nil
	}
	if event.Target != workload.Replicas {
		free = draw(in.Schedule.seed, index, free, event.Count)
	}
	for _, b := range free {
		in.hit[b.process] = event
	}
	return free
}

func (in *Injector) catchingUp(home int) bool {
	for _, event := range in.hit {
		if event.losesDisk() && onReplicas(event) && event.Home == home {
			return true
		}
	}
	return false
}

func (in *Injector) release(b blow) {
	in.mu.Lock()
	defer in.mu.Unlock()
	delete(in.hit, b.process)
}
