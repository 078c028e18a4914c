package replica_test

import (
	"context"
	"errors"
	"testing"

	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/replicatest"
	"sluice/internal/transport/wire"
)

// fragile answers the commands of an entry, and then waits for a word before it fails.
type fragile struct {
	replica.Machine
	answered, fail chan struct{}
}

func (m fragile) ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(uint64, *wire.Reply)) {
	m.Machine.ApplyInParts(e, parts, reply)
	if len(wire.Whole(e, parts).Batches) > 0 {
		close(m.answered)
		<-m.fail
		panic("an invariant is broken")
	}
}

func TestNoReplyLeavesFromAnEntryOnWhichTheMachineFails(t *testing.T) {
	cluster := replicatest.NewCluster(t, 1)
	m := fragile{answered: make(chan struct{}), fail: make(chan struct{})}
	cluster.Configs[1].Load = func(s replica.Store) replica.Machine { m.Machine = replicatest.Load(s); return m }
	cluster.Start(1)
	cluster.Leader(1)
	ctx, cancel := context.WithTimeout(t.Context(), replicatest.MaxWait)
	defer cancel()
	conn, _, err := link.Dial(ctx, cluster.Addrs[1], nil, link.Greeting{Role: link.Ordered, From: 7, Membership: link.NewMembership("", 1)})
	if err != nil {
		t.Fatal(err)
	}
	command, _ := core.EncodeCommand(replicatest.Number("a"))
	_ = conn.Write(link.Commands, link.Bytes(command)) // a failure shows in the read
	<-m.answered

	// The leader acknowledges each frame in the same queue as it replies. So once the second is acknowledged, a reply would have come.
	_ = conn.Write(link.Commands, link.Bytes(command))
	for taken := 0; taken < 2; taken++ {
		if kind, _, err := conn.Read(); kind != link.Taken {
			t.Errorf("got a frame of kind %d, and %v", kind, err)
		}
	}
	close(m.fail)
	if kind, _, err := conn.Read(); err == nil {
		t.Errorf("got a frame of kind %d after the failure", kind)
	}
	if _, ok := errors.AsType[*core.PoisonedError](cluster.Exit(1)); !ok {
		t.Error("the replica did not name the entry")
	}
}
