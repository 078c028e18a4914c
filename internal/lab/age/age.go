package age

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"sluice/api"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/table"
)

// Past describes the workflows that a cluster is to remember. All of them committed.
type Past struct {
	Outcomes int
	// Rate is how many of them expire each second from the start, as in a cluster that has always run at that rate.
	Rate float64
}

// ID names the nth workflow in key order. The ids lie evenly over all that a
// benchmark can use, so that its lookups and writes land everywhere among them.
func (p Past) ID(n int) string {
	gap := math.MaxUint64 / uint64(p.Outcomes)
	draw := rand.NewPCG(uint64(n), 1)
	return fmt.Sprintf("%016x-old-%d", uint64(n)*gap+draw.Uint64()%gap, draw.Uint64()%1_000_000)
}

// Fill makes dir the disk of replica 1 of a new cluster with that past, by restoring a backup of it.
func Fill(ctx context.Context, dir string, past Past) error {
	if past.Outcomes < 1 || !(past.Rate > 0) {
		return fmt.Errorf("the outcomes and their rate must be above 0, not %d and %v", past.Outcomes, past.Rate)
	}
	backup, to := io.Pipe()
	defer backup.Close()
	go func() { to.CloseWithError(past.writeBackup(ctx, to)) }()
	var unknown error
	err := replica.Restore(replica.Config{ID: 1, Dir: dir}, backup, func(rows replica.Store, _ replica.Origin) replica.Machine {
		machine, id := txn.Load(rows), past.ID(past.Outcomes-1)
		query := &wire.Query{Body: &wire.Query_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: id}}}
		if machine.Query(query).GetOutcome().GetState() != api.Outcome_COMMITTED {
			unknown = fmt.Errorf("the state machine does not find the outcome of %s", id)
		}
		return machine
	})
	return errors.Join(err, unknown)
}

func (p Past) writeBackup(ctx context.Context, to io.Writer) error {
	if err := replica.BeginBackup(to); err != nil {
		return err
	}
	const perChunk = 4096
	for from := 0; from < p.Outcomes; from += perChunk {
		if err := errors.Join(ctx.Err(), link.WriteFrame(to, link.Chunk, p.encode(from, min(from+perChunk, p.Outcomes)))); err != nil {
			return err
		}
	}
	return link.WriteFrame(to, link.End, nil)
}

// encode returns the rows of some workflows, in key order. When each ran has nothing to do with its id.
func (p Past) encode(from, to int) (chunk core.Chunk) {
	set := table.NewSet(table.Memory{})
	outcomes := table.Cold[string, wire.OutcomeRow](set, outcome.Prefix)
	draw := rand.New(rand.NewPCG(uint64(from), 2))
	for n := from; n < to; n++ {
		place := 1 + draw.IntN(p.Outcomes)
		row := outcomes.Insert(p.ID(n))
		row.Outcome = &api.Outcome{
			State: api.Outcome_COMMITTED, Attempt: draw.Uint32(), Epoch: uint64(place), ResultJson: fmt.Sprintf(`{"order":%d}`, draw.Uint32()),
		}
		row.Digest, row.ExpiresUs = draw.Uint64(), int64(float64(place)/p.Rate*1e6)
	}
	for set.StartCheckpoint(chunk.Put); !set.StepCheckpoint(to - from); {
	}
	return chunk
}
