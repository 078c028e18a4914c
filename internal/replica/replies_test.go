package replica_test

import (
	"context"
	"testing"

	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/replicatest"
	"sluice/internal/transport/wire"
)

// gated waits for a word before each entry.
type gated struct {
	replica.Machine
	goOn chan struct{}
}

func (m gated) ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(uint64, *wire.Reply)) {
	<-m.goOn
	m.Machine.ApplyInParts(e, parts, reply)
}

func TestAReplyDoesNotWaitForLaterEntries(t *testing.T) {
	cluster := replicatest.NewCluster(t, 1)
	m := gated{goOn: make(chan struct{})}
	cluster.Configs[1].Load = func(s replica.Store) replica.Machine { m.Machine = replicatest.Load(s); return m }
	cluster.Start(1)
	defer close(m.goOn)
	last := cluster.Await(func(s replica.Status) bool { return s.Leading }, 1).Last
	ctx, cancel := context.WithTimeout(t.Context(), replicatest.MaxWait)
	defer cancel()
	conn, _, err := link.Dial(ctx, cluster.Addrs[1], nil, link.Greeting{Role: link.Ordered, From: 7, Membership: link.NewMembership("", 1)})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a", "b", "c"} { // the last two make one task, since the first holds the machine
		command, _ := core.EncodeCommand(replicatest.Number(name))
		_ = conn.Write(link.Commands, link.Bytes(command)) // a failure shows in the read
		last++
		cluster.Await(func(s replica.Status) bool { return s.Committed >= last }, 1)
	}
	m.goOn <- struct{}{}
	m.goOn <- struct{}{}
	for replies := 0; replies < 2; {
		kind, _, err := conn.Read()
		if err != nil {
			t.Fatalf("after %d replies: %v", replies, err)
		}
		if kind == link.Reply {
			replies++
		}
	}
}
