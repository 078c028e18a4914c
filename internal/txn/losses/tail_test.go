package losses

import (
	"maps"
	"testing"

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

func TestTheTailKeepsWhatAStandbyMayLack(t *testing.T) {
	store := table.Memory{}
	set, tail := open(store)
	tail.log.Settings = &wire.Settings{Level: 6}
	tail.Append(intent(1, TailBytes/4))
	tail.NoteReplicated(&wire.Replicated{Database: "db", Last: new(uint64(1))})
	for number := uint64(2); number <= 7; number++ {
		if lag := tail.Lag("db"); lag == wire.Floor_TOO_FAR_BEHIND {
			t.Fatalf("commit %d must wait", number)
		}
		joint := intent(number, TailBytes/4)
		joint.Databases = append(joint.Databases, "other")
		tail.Append(joint)
	}
	for number := range uint64(8) {
		tail.Append(&wire.Confirmed{Databases: []string{"other"}, Lane: "other", Number: number + 1, Steps: make([]byte, TailBytes/4)})
	}
	tail.log.ClockUs += TailUs + 1
	tail.Trim()
	set.StartCheckpoint(store.Put)
	for !set.StepCheckpoint(100) {
	}

	_, tail = open(store)
	tail.log.Settings, tail.log.ClockUs = &wire.Settings{Level: 6}, TailUs+1
	if tail.Lag("db") != wire.Floor_TOO_FAR_BEHIND || tail.Lag("other") != wire.Floor_NO_STANDBYS {
		t.Errorf("the lags are %v and %v", tail.Lag("db"), tail.Lag("other"))
	}
	if named := tail.Name(&wire.Lacking{Database: "db", Ids: []uint64{1, 2, 3, 4, 5, 6, 7}}); len(named) != 6 || len(tail.pages) != 6 {
		t.Errorf("%d commits are named, and %d pages kept, want 6", len(named), len(tail.pages))
	}
	if reply := tail.Audit(&wire.Audit{Database: "other", Before: 16}); reply.Page != nil || len(reply.Forgotten) != 2 {
		t.Error("the other database could have a commit replayed that precedes a forgotten one")
	}
	tail.NoteReplicated(&wire.Replicated{Database: "db", Last: new(uint64(7))})
	if tail.Lag("db") != wire.Floor_CAUGHT_UP || tail.bytes != 0 {
		t.Errorf("%d bytes stay for a standby that has them", tail.bytes)
	}
}
