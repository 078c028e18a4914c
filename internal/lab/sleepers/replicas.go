package sleepers

import (
	"context"
	"fmt"
	"io"
	"time"

	"sluice/internal/lab/cluster"
)

// WatchMemory returns, once ctx has ended, the most that each of the orderer's replicas has had resident.
func (h *Herd) WatchMemory(ctx context.Context) (peakMB []int64) {
	peakMB = make([]int64, len(h.Cluster.Replicas))
	for cluster.Sleep(ctx, 50*time.Millisecond) == nil {
		for i, p := range h.Cluster.Replicas {
			peakMB[i] = max(peakMB[i], p.Usage().RSSBytes/1e6)
		}
	}
	return peakMB
}

// Restart kills each replica in turn, and then empties one. It ends with that one leading, so that its copy is the one that is checked.
func (h *Herd) Restart(ctx context.Context, out io.Writer) error {
	for _, p := range h.Cluster.Replicas {
		p.Kill()
		took, err := h.timeStart(ctx, p)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%s was back %.1f s after a kill, with %d MB of checkpoint\n", p.Name, took.Seconds(), h.Cluster.CheckpointBytes(p)/1e6)
	}
	emptied := h.Cluster.Replicas[0]
	emptied.Kill()
	if err := h.Cluster.Wipe(emptied); err != nil {
		return err
	}
	took, err := h.timeStart(ctx, emptied)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s caught up from an empty disk in %.1f s\n", emptied.Name, took.Seconds())
	for began := time.Now(); time.Since(began) < 5*time.Minute; {
		switch leader := h.Cluster.Leader(ctx); {
		case leader == emptied:
			return nil
		case leader != nil:
			leader.Kill()
			_, err = h.timeStart(ctx, leader)
		default:
			err = cluster.Sleep(ctx, 100*time.Millisecond)
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%s is never elected", emptied.Name)
}

func (h *Herd) timeStart(ctx context.Context, p *cluster.Process) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Minute)
	defer cancel()
	began := time.Now()
	err := p.Start()
	for err == nil && !h.Cluster.CaughtUp(ctx, p) {
		err = cluster.Sleep(ctx, 50*time.Millisecond)
	}
	if err != nil {
		return 0, fmt.Errorf("%s has not caught up: %w", p.Name, err)
	}
	return time.Since(began), nil
}
