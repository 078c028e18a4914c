package line

import (
	"runtime"
	"testing"
	"weak"
)

// The other rules are tested through the relay.
func TestALineThatIsNeverEmptyForgetsItsOldBatches(t *testing.T) {
	var l Line
	join := func(after uint64) *Place {
		p := l.Join(after, after > 0)
		l.Take(p, 1, 1, func(Row) bool { return p.After > 0 }) // as a driver's rows lead back to their batch
		return p
	}
	ahead := join(0)
	first := weak.Make(ahead)
	for after := range uint64(3) {
		p := join(after + 1)
		l.End(ahead, 1, start)
		l.Leave(ahead)
		ahead = p
	}
	if runtime.GC(); first.Value() != nil {
		t.Error("the first batch is still in memory")
	}
	runtime.KeepAlive(&l)
}
