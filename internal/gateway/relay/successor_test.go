package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/transport/wire"
)

func TestALanePausesOnlyForACrowdedRowsNextIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batch = 10 * time.Millisecond
		p, l := &Pool{relay: &Relay{config: Config{Clock: SystemClock{}}}}, &lane{life: t.Context()}
		pause := func(behind uint32, next *wire.Intent) time.Duration {
			arrival := time.AfterFunc(4*time.Millisecond, func() {
				p.mu.Lock()
				defer p.mu.Unlock()
				l.successors.note(next, time.Now())
				l.wakeIfWork(time.Now())
			})
			defer arrival.Stop()
			began := time.Now()
			p.mu.Lock()
			defer p.mu.Unlock()
			l.expectSuccessor([]*wire.Intent{{}, {CrowdedRow: "db/z", SealsBehind: behind - 1}, {CrowdedRow: "db/x", SealsBehind: behind}}, began.Add(-batch), began)
			p.awaitWork(l)
			return time.Since(began)
		}
		want := func(what string, got, want time.Duration) {
			if got != want {
				t.Errorf("%s, it paused for %v and not %v", what, got, want)
			}
		}
		successor, other := &wire.Intent{CrowdedRow: "db/x", SealsBehind: 1}, &wire.Intent{CrowdedRow: "db/y"}
		want("for a row that is not crowded", pause(1, successor), 0)
		want("for a successor that comes", pause(2, successor), 4*time.Millisecond)
		want("beside a less crowded row, whose successor is late", pause(9, successor), 4*time.Millisecond)
		l.successors.usual = 4 * time.Millisecond
		want("beside that row, once it knows when successors come", pause(9, successor), 4*time.Millisecond*4/3)
		want("for a successor that comes", pause(2, successor), 4*time.Millisecond)
		for range maxMisses {
			want("for one that is late", pause(2, other), 2*batch)
		}
		want("after several that were late", pause(2, successor), 0)
		time.Sleep(restAfterMisses)
		want("later on", pause(2, successor), 4*time.Millisecond)
		l.issued = 1
		want("with another intent", pause(2, successor), 0)
		if !l.successors.expected() {
			t.Error("its batch is not open")
		}
		nearlyDue := time.Now().Add(3 * time.Millisecond)
		few := l.hasWork(nearlyDue)
		if l.issued = worthALateTrip; few || !l.hasWork(nearlyDue) {
			t.Error("only many intents may go ahead of one that is nearly due")
		}
	})
}
