package losses

import (
	"maps"
	"testing"

	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

func open(store table.Memory) (*table.Set, *Tail) {
	set := table.NewSet(store)
	return set, LoadTail(set, cluster.Load(set))
}

func intent(number uint64, size int) *wire.Confirmed {
	return &wire.Confirmed{Workflow: "order-1234567", Databases: []string{"db"}, Lane: "db", Incarnation: 7, Number: number, Steps: make([]byte, size)}
}

func at(number uint64) *wire.Reach {
	return &wire.Reach{Database: "db", Lane: "db", Incarnation: 7, Number: number}
}

func TestTheTailIsBoundedAndKnowsWhatItHasForgotten(t *testing.T) {
	store := table.Memory{}
	set, tail := open(store)
	for number := range uint64(10) {
		tail.Append(intent(number+1, TailBytes/4))
	}
	if named := tail.Name(&wire.Lacking{Database: "db", Ids: []uint64{7, 8}}); len(named) != 1 || named[0].Number != 8 {
		t.Fatalf("%d entries are named", len(named))
	}
	set.StartCheckpoint(store.Put)
	for !set.StepCheckpoint(100) {
	}

	_, tail = open(store)
	if named := tail.Name(&wire.Lacking{Database: "db", Ids: []uint64{8, 9}}); len(named) != 1 || named[0].Number != 9 {
		t.Fatalf("%d entries are named after a restart", len(named))
	}
	if reply := tail.Audit(&wire.Audit{Database: "db", Before: 11, Reaches: []*wire.Reach{at(10)}}); reply.Page != nil || len(reply.Forgotten) > 0 {
		t.Fatal("a database that has everything is sent a page")
	}
	if reply := tail.Audit(&wire.Audit{Database: "db", Before: 8, Reaches: []*wire.Reach{at(2)}}); len(reply.Forgotten) != 1 {
		t.Fatalf("got %v", reply.Forgotten)
	}
	for _, want := range []uint64{5, 0} {
		if _, forgotten := tail.Report(at(2), false); forgotten != want {
			t.Fatalf("%d are forgotten, want %d", forgotten, want)
		}
	}
	tail.log.ClockUs += TailUs + 1
	if tail.Trim(); tail.rows.Len()+tail.named.Len() > 0 {
		t.Fatal("rows outlive the tail's time")
	}
}

func TestTheTailKnowsTheNewestStatementFromAnyOtherServer(t *testing.T) {
	_, tail := open(table.Memory{})
	tail.Append(&wire.Confirmed{Databases: []string{"quiet"}, Server: "q"})
	for _, server := range []string{"a", "b", "a", "c", "c"} {
		tail.Append(&wire.Confirmed{Databases: []string{"db"}, Server: server})
	}
	tail.Append(intent(1, 0))
	got := map[string]uint64{}
	for _, r := range tail.LastStatements() {
		got[r.Database+" "+r.Server] = r.Number
	}
	if want := (map[string]uint64{"quiet q": 1, "db a": 4, "db c": 6}); !maps.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func BenchmarkAppend(b *testing.B) {
	_, tail := open(table.Memory{})
	for c := intent(1, 200); b.Loop(); c.Number++ {
		tail.Append(c)
	}
}

func TestEveryLostCommitIsNamed(t *testing.T) {
	if knownbug.Open(t, "lost-commits-beyond-the-tail", "lost commits are named") {
		return
	}
	_, tail := open(table.Memory{})
	for number := range uint64(5) {
		tail.Append(intent(number+1, TailBytes/4))
	}
	if named := tail.Name(&wire.Lacking{Database: "db", Ids: []uint64{1, 2, 3, 4, 5}}); len(named) != 5 {
		t.Fatalf("only %d of 5 lost commits are named", len(named))
	}
}
