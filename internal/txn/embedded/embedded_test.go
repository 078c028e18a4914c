package embedded

import (
	"fmt"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/search"
	"sluice/internal/txn/table"
)

// metered counts the bytes that scans take from a store.
type metered struct {
	table.Memory
	scanned int
}

func (m *metered) ScanFrom(prefix, from []byte, visit func(key, value []byte) bool) {
	m.Memory.ScanFrom(prefix, from, func(key, value []byte) bool {
		m.scanned += len(value)
		return visit(key, value)
	})
}

func TestASearchScansNoFurtherThanItsAnswerNeeds(t *testing.T) {
	disk := &metered{Memory: table.Memory{}}
	set := table.NewSet(disk)
	store := Load(set, cluster.Load(set))
	for i := range 100 {
		store.records.Put(fmt.Sprint("doc/", i), make([]byte, search.MaxBytes/10))
	}
	set.StartCheckpoint(disk.Put)
	for !set.StepCheckpoint(1000) {
	}
	set = table.NewSet(disk)
	store = Load(set, cluster.Load(set))

	all := &wire.Search{Collection: "doc", Limit: 1000}
	if reply := store.Search(all); reply.Error.GetCode() != api.Error_TOO_LARGE || disk.scanned > 2*search.MaxBytes {
		t.Errorf("a search has scanned %d bytes, and ends with %v", disk.scanned, reply.Error)
	}
	disk.scanned, all.Keys = 0, []string{"0", "1"}
	if store.StillFinds(all) || disk.scanned > search.MaxBytes {
		t.Errorf("a search that found two of the records is valid, or takes too many bytes to be found stale: %d", disk.scanned)
	}
}
