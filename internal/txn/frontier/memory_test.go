package frontier

import (
	"fmt"
	"runtime"
	"testing"
)

func TestNoShapeOfClaimsTakesMoreThanItCountsFor(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const claims, inItsList = 20_000, 200
	for shape, name := range map[string]func(int) string{
		"siblings": func(i int) string { return fmt.Sprint("stock/", i) },
		"pairs":    func(i int) string { return fmt.Sprintf("stock/%d/%d", i/2, i%2) },
		"long":     func(i int) string { return fmt.Sprintf("stock/%0500d", i) },
	} {
		table, before, counted := new(Table), heap(), 0
		for i := range claims {
			table.Add(Claim{Timestamp: Timestamp(1 + i), Resource: name(i), Mode: Write})
			counted += Bytes(name(i)) - inItsList - len(name(i))
		}
		taken := heap() - before
		t.Logf("%s: a claim takes %d bytes", shape, taken/table.Len())
		if taken > counted {
			t.Errorf("%s: the claims take %d bytes, and count for %d", shape, taken, counted)
		}
	}
}
