package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sluice/internal/gateway/leaderclient"
	"sluice/internal/gotune/heap"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/rig"
)

func (r *run) newRig() (*rig.Rig, error) {
	if len(r.workload.Databases()) > 0 || r.UpgradeFrom != "" {
		return nil, errors.New("--synthetic cannot be used with PostgreSQL or --upgrade-from: its gateways take no lane, and know one level")
	}
	heap.Prepare()
	return rig.New(rig.Options{Rate: r.Synthetic, Homes: r.Homes, Seed: r.Seed, Workload: r.workload})
}

func (r *run) startRig(ctx context.Context) error {
	if r.rig == nil {
		return nil
	}
	orderer := leaderclient.Config{Cluster: cluster.Name, TLS: r.cluster.Secure, Replicas: map[uint64]string{}}
	for i, replica := range r.cluster.Replicas {
		orderer.Replicas[uint64(i+1)] = replica.Addr
	}
	return r.rig.Start(ctx, orderer, r.start)
}

// awaitRig waits until every synthetic workflow has ended.
func (r *run) awaitRig(ctx context.Context) error {
	if r.rig == nil {
		return nil
	}
	for watch := newDrainWatch(time.Now()); !watch.look(backlog{open: uint64(r.rig.Unfinished())}, time.Now()); {
		if watch.stalled(time.Now()) {
			return fmt.Errorf("%d synthetic workflows have not ended, and none has for %v", r.rig.Unfinished(), stallLimit)
		}
		if err := cluster.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
