//go:build integration

package pgdriver_test

import (
	"strings"
	"sync"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func (r *jointRelay) never() driver.Step {
	return r.step("s/a", &wire.Op{Kind: wire.Op_CHECK, Field: "n", Min: new(int64(1)), Max: new(int64(0))})
}

func TestJointRehearsals(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for name, check := range map[string]func(*testing.T, databases){
		"one that inserts a row shares a fold": func(t *testing.T, all databases) {
			r := all.relay(t, 1, nil)
			both := steps{r.add("s/a", 1), r.add("p/a", 1)}
			r.fold("accepted stale accepted", both, steps{r.put("p/entry", `{"n":1}`), r.add("p/a", 1), r.add("s/a", 9), r.never()}, both)
			r.wantStock("p", "a,102;b,100")
		},
		"unfolded/they end no batch, and see nothing of each other": func(t *testing.T, all databases) {
			r := all.relay(t, 1, nil)
			both := steps{r.put("s/b", `{"n":1}`), r.put("p/b", `{"n":1}`)}
			declines := steps{r.add("p/a", 1), r.saw("p/a", `{"n":101}`), r.add("s/a", 1), r.never()}
			r.await(func() bool { // a slow batch may end early
				verdicts, _ := r.driver.Decide(t.Context(), soon(), r.batch(both, declines, declines, both))
				r.after += uint64(len(verdicts))
				return kinds(verdicts) == "accepted stale stale accepted" && verdicts[1].Step == 4 && verdicts[2].Step == 4
			})
			r.wantStock("s", "a,100;b,1")
			r.wantStock("p", "a,100;b,1")
		},
		"unfolded/its rows stay locked until every database has its own": func(t *testing.T, all databases) {
			verdict := rehearseAround(t, all, "p/a", func() {
				if free := all["p"].Text(t, "SELECT k FROM stock FOR UPDATE SKIP LOCKED"); free != "b" {
					t.Errorf("these rows are free: %s", free)
				}
			})
			if verdict.Kind != wire.Verdict_STALE || verdict.Step != 4 {
				t.Fatalf("got %v", verdict)
			}
		},
		"unfolded/a row that it has made must still be absent then": func(t *testing.T, all databases) {
			verdict := rehearseAround(t, all, "p/new", func() { all["p"].Run(t, "INSERT INTO stock VALUES ('new', 7)") })
			if verdict.Step == 4 {
				t.Fatalf("got %v", verdict)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, newDatabases(t, server, server))
		})
	}
}

// rehearseAround calls between once the participant has taken a rehearsal back, and before the coordinator has its locks.
func rehearseAround(t *testing.T, all databases, resource string, between func()) *wire.Verdict {
	takenBack, done := make(chan struct{}), make(chan struct{})
	noteTakenBack, release := sync.OnceFunc(func() { close(takenBack) }), sync.OnceFunc(func() { close(done) })
	defer release()
	r := all.relay(t, 1, func(service string, data []byte, toServer bool) bool {
		switch {
		case service == "s" && toServer && strings.Contains(string(data), "the-late-key"):
			<-done
		case service == "p" && !toServer && strings.Contains(string(data), "the next intent"):
			noteTakenBack()
		}
		return true
	}, statementIn("p", "next", "bufferable", "SELECT 'the next' || ' intent'"))
	sum := map[string]string{"p/a": `{"n":101}`, "p/new": `{"n":1}`}[resource]
	declines := steps{r.add(resource, 1), r.saw(resource, sum), r.put("s/the-late-key", `{"n":1}`), r.never()}
	answer := r.inBackground(r.batch(declines, steps{r.call("next", "{}")}))
	<-takenBack
	between()
	release()
	verdicts, _ := answer()
	return verdicts[0]
}

func TestARehearsalLocksNoRowWhoseTriggerOnlyStampsIt(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema+`; ALTER TABLE stock ADD updated_at timestamptz;
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.updated_at := now(); RETURN new; END $$;
		CREATE TRIGGER stamp BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION stamp()`, stockConfig)
	other := l.outsider("SELECT FROM stock WHERE k = 'a' FOR UPDATE")
	l.wantRehearsal(`{"n":100}`, l.add("stock/a", 1), l.ask("stock/b"))
	l.must(other.Rollback(l.Context()))
}

func TestOnlyOneRehearsalWaitsInARowsQueue(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema, stockConfig)
	other := l.outsider("SELECT FROM stock WHERE k = 'a' FOR UPDATE")
	var rehearsals sync.WaitGroup
	for range 2 {
		rehearsals.Go(func() {
			for t.Context().Err() == nil && l.driver.Rehearse(t.Context(), soon(), steps{l.add("stock/a", 1), l.ask("stock/a")}).Kind != driver.Done {
			}
		})
	}
	l.await(func() bool {
		return l.db.Text(t, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") == "1"
	})
	l.must(other.Rollback(l.Context()))
	rehearsals.Wait()
}

func TestRehearsalsLeaveMostOfABatchToIntentsThatCanCommit(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema, stockConfig+statement("pause", "bufferable", "SELECT pg_sleep(0.03)", ""))
	declines := steps{l.call("pause", "{}"), l.step("stock/a", &wire.Op{Kind: wire.Op_CHECK, Field: "n", Min: new(int64(1)), Max: new(int64(0))})}
	l.await(func() bool { // a slow batch may end early
		verdicts := l.finish(l.batch(declines, declines, declines, steps{l.put("stock/a", `{"n":1}`)}))
		return verdicts[0].Kind == wire.Verdict_STALE && verdicts[2].AwaitsShare && verdicts[3].Kind == wire.Verdict_ACCEPTED
	})
}
