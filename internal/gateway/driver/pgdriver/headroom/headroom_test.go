package headroom

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type idlePool struct{ open atomic.Int64 }

func (p *idlePool) Sessions() int { return int(p.open.Load()) }
func (p *idlePool) Trim(keep int) { p.open.Store(min(p.open.Load(), int64(keep))) }

// fill takes every place that is free.
func fill(t *testing.T, g *Gate) (taken int) {
	for {
		ctx, cancel := context.WithTimeout(t.Context(), time.Microsecond)
		err := g.Enter(ctx)
		cancel()
		if err != nil {
			return taken
		}
		taken++
	}
}

func TestABudgetHalvesWhatIsOpenAndGrowsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &idlePool{}
		pool.open.Store(8)
		b := New(pool, 16)
		inside := fill(t, b.Statements)
		if !b.Halve(t.Context()) || b.Halve(t.Context()) {
			t.Fatal("the same word must count once")
		}
		synctest.Wait()
		for range inside {
			b.Statements.Leave()
		}
		if statements, loads := fill(t, b.Statements), fill(t, b.Loads); inside != 12 || statements != 3 || loads != 4 || pool.Sessions() != 4 {
			t.Fatalf("%d statements became %d, with %d loads and %d sessions", inside, statements, loads, pool.Sessions())
		}
		time.Sleep(time.Minute)
		if statements, loads := fill(t, b.Statements), fill(t, b.Loads); statements != 9 || loads != 12 {
			t.Fatalf("it has grown by %d statements and %d loads", statements, loads)
		}
	})
}

func TestOnlyALongWaitForAPoolerIsARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(&idlePool{}, 16)
		stop := b.NoteQueueing()
		early := b.TakeRefusal()
		time.Sleep(time.Second)
		if early || !b.TakeRefusal() || !b.TakeRefusal() || !stop() || b.TakeRefusal() {
			t.Fatal("it must count from half a second on, and for as long as it lasts")
		}
	})
}
