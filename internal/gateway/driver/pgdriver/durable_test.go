//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func TestACommitCountsOnlyOnceItsWaitForAStandbyHasEnded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		request func(*lab) driver.Answer
		stock   string
	}{
		"an intent": {func(l *lab) driver.Answer {
			_, answer := l.request(l.driver, soon(), l.batch(steps{l.add("stock/a", 1)}))
			return answer
		}, "101"},
		"a statement": {func(l *lab) driver.Answer { return l.driver.Send(l.Context(), soon(), l.call("bump", "{}").Call) }, "101"},
		"the closing of a lane": {func(l *lab) driver.Answer {
			_, answer := l.driver.CloseLane(l.Context(), soon(), "lane", &wire.StoppedIntent{})
			return answer
		}, "100"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLab(t, pgtest.Start(t))
			l.unrationed = true
			l.start(stockSchema+"ALTER ROLE postgres SET client_min_messages = error", stockConfig,
				statement("bump", "irreversible", "UPDATE stock SET n = n + 1", ""))
			l.one("accepted", l.call("nothing", "{}"))
			l.requireStandby("absent")
			for range 2 { // the second request finds the first one's commit
				answered := make(chan driver.Answer, 1)
				go func() { answered <- test.request(l) }()
				l.await(func() bool {
					l.db.Run(l, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
					return len(answered) > 0
				})
				answer := <-answered
				if answer.Kind != driver.NoAnswer {
					t.Fatalf("got %+v", answer)
				}
			}
			l.requireStandby("")
			l.await(func() bool { return test.request(l).Kind == driver.Done })
			l.want("SELECT n FROM stock WHERE k = 'a'", test.stock)
		})
	}
}

func TestTheDriverSaysWhetherAFailoverCanLoseCommits(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.open()
	l.wantIn(l.driver.Durability(t.Context()), "can lose confirmed commits, since synchronous_standby_names is empty")
	l.requireStandby("absent")
	l.open()
	l.wantIn(l.driver.Durability(t.Context()), "a failover loses no confirmed commit")
	l.url += "&synchronous_commit=local"
	l.open()
	l.wantIn(l.driver.Durability(t.Context()), "can lose confirmed commits, since synchronous_commit is local")
}

// requireStandby returns once commits wait for that standby, or for none. The checkpointer tells the sessions so, after it has read the setting.
func (l *lab) requireStandby(name string) {
	l.db.Run(l, "ALTER SYSTEM SET synchronous_standby_names = '"+name+"'")
	l.db.Run(l, "SELECT pg_reload_conf()")
	l.await(func() bool { l.db.Reset(); return l.db.Text(l, "SHOW synchronous_standby_names") == name })
	l.db.Run(l, "CHECKPOINT")
}
