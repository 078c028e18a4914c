//go:build large

package node_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/table"
)

// writeBackupOfAnOutage writes the backup of a cluster that owes so many mails, as after an outage of the mail service.
func writeBackupOfAnOutage(to io.Writer, mails, bytesEach int) error {
	if err := replica.BeginBackup(to); err != nil {
		return err
	}
	machine, payload := txn.Load(table.Memory{}), bytes.Repeat([]byte("x"), bytesEach)
	log := func(c *wire.Command) {
		machine.Apply(&wire.Entry{WallMs: 1, Batches: []*wire.Batch{{Gateway: wire.LocalGateway | 1, Commands: []*wire.Command{c}}}}, nil)
	}
	settings := &wire.Settings{
		LeaseUs: 3e6, RelayLeaseUs: 2e6, RecordMemoryUs: 30e6, OutcomeMemoryUs: 86400e6, MaxOpen: 100,
		Services: []*wire.ServiceLimits{{Name: "mail", Concurrency: 1024, MaxBacklog: 5_000_000}},
	}
	log(&wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Level: wire.Level, Settings: settings, Identity: &wire.Identity{Cluster: "c"}}}})
	for n := range mails {
		seal := &wire.Seal{Number: 1, Held: []*wire.Held{{Service: "mail", Payload: payload}}}
		log(&wire.Command{Attempt: &wire.Attempt{Workflow: fmt.Sprint(n), Attempt: 1, DeadlineUs: 1 << 60}, Body: &wire.Command_Seal{Seal: seal}})
	}
	var chunk core.Chunk
	var err error
	machine.StartCheckpoint(func(key, value []byte) {
		if chunk.Put(key, value); chunk.Full() && err == nil {
			err, chunk = link.WriteFrame(to, link.Chunk, chunk), chunk[:0]
		}
	})
	for !machine.StepCheckpoint(1000) {
	}
	if err == nil {
		err = link.WriteFrame(to, link.Chunk, chunk)
	}
	if err == nil {
		err = link.WriteFrame(to, link.End, nil)
	}
	return err
}

// 75,000 mails of 60 kB are 1.5% of the default max_backlog, each within the default max_arguments.
// It takes up to 25 GB of memory, so it runs only with -tags large. Package store has a small test of the same cause.
func TestABackupWithABacklogOfOver4GiBIsRestored(t *testing.T) {
	from, to := io.Pipe()
	go func() { to.CloseWithError(writeBackupOfAnOutage(to, 75_000, 60_000)) }()
	must(t, node.Restore(replica.Config{ID: 1, Dir: t.TempDir()}, from))
}
