//go:build integration

package pgdriver_test

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestAStandbyThatIsNotListedMustBeSynchronous(t *testing.T) {
	p := startPair(t)
	p.db.Run(t, "CREATE ROLE app LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO app")
	other := p.db.Standby(t)
	p.follow(p.standby, p.db, "east")
	p.follow(other, p.db, "West-2")
	p.await(func() bool {
		return p.db.Text(t, "SELECT application_name FROM pg_stat_replication WHERE replay_lsn IS NOT NULL ORDER BY 1") == "West-2;east"
	})
	superuser := p.db.URL
	for _, role := range []string{"postgres@", "app@"} {
		p.db.URL = strings.Replace(superuser, "postgres@", role, 1)
		for setting, reason := range map[string]string{
			``:                               "synchronous_standby_names is empty",
			`east`:                           `leaves out "West-2"`,
			`*`:                              "waits for only 1 of 2",
			`ANY 1 (east, "west-2")`:         "waits for only 1 of 2",
			`FIRST 2 (east, "west-2", gone)`: "waits for only 2 of 3",
			`FIRST 2 (EAST, "west-2")`:       "",
			`any 2(*)`:                       "",
		} {
			p.requireStandby(setting)
			p.awaitHosts(p.db.Address)
			if reason == "" {
				p.wantConfirmed()
				continue
			}
			p.wantWait(reason)
			p.wantMistake(reason)
		}
	}

	p.db.URL = superuser + "&synchronous_commit=local"
	p.requireStandby("2 (*)")
	p.awaitHosts(p.db.Address)
	p.wantWait("synchronous_commit is local")

	p.requireStandby("")
	p.awaitHosts(p.db.Address, p.standby.Address)
	p.wantMistake("a standby that its url does not list")
	p.wantIn(p.driver.StoreAnswer(t.Context(), soon(), "key", nil).Reason, "a standby that its url does not list")
	p.awaitHosts(p.db.Address, p.standby.Address, other.Address)
	p.wantConfirmed()
}

func (r *jointRelay) awaitingStandbys() *jointRelay {
	for _, d := range r.drivers {
		d.AwaitStandbysIf(func() bool { return true })
	}
	return r
}

func TestNoPhaseOfAJointBatchPassesAStandbyThatIsNotListed(t *testing.T) {
	foldedAndNot(t, func(t *testing.T) {
		for _, service := range []string{"s", "p"} {
			all := newDatabases(t, pgtest.Start(t), pgtest.Start(t))
			r := all.relay(t, 1, nil).awaitingStandbys()
			r.decide("accepted", steps{r.add("s/a", -1), r.add("p/a", -1)})
			all[service].Standby(t)
			r.awaitSenders(all[service], 1)
			batch := r.batch(steps{r.add("s/a", -1), r.add("p/a", -1)})
			for range 2 { // the second request may find the first one's commit
				verdicts, answer := r.driver.Decide(t.Context(), soon(), batch)
				if answer.Kind == driver.Done {
					r.wantVerdicts(verdicts, "busy")
					answer.Reason = verdicts[0].Reason
					r.wantIn(answer.Reason, "a standby that its url does not list")
					break
				}
				r.wantIn(answer.Reason, "a standby that its url does not list")
			}
			r.wantStock("p", "a,99;b,100")
		}
	})
}

func TestASubordinateIsLocalOnlyWhileEveryAwaitedStandbyIsAsked(t *testing.T) {
	p := startPair(t)
	p.follow(p.standby, p.db, "east")
	p.requireStandby("east")
	all := newDatabases(t, pgtest.Start(t), p.db)
	all["p"].URL = strings.Replace(all["p"].URL, p.db.Address, p.db.Address+","+p.standby.Address, 1)
	r := all.relay(t, 1, nil).awaitingStandbys()
	both := func() steps { return steps{r.add("s/a", 1), r.add("p/a", 1)} }
	for range 2 {
		r.decide("accepted", both())
	}
	if !r.driver.HasLocalSubordinate() {
		t.Fatal("the server waits for the standby, which the driver asks too")
	}
	p.db.Run(t, "ALTER SYSTEM SET synchronous_standby_names = 'FIRST 2 (east, west)'")
	p.db.Run(t, "SELECT pg_reload_conf()")
	p.await(func() bool { return strings.HasPrefix(all["p"].Text(t, "SHOW synchronous_standby_names"), "FIRST") })
	answer := r.inBackground(r.batch(both()))
	p.await(func() bool {
		return p.db.Text(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND starts_with(query, 'PREPARE')") == "1"
	})
	r.wantStock("s", "a,102;b,100")
	p.requireStandby("east")
	verdicts, _ := answer()
	r.wantVerdicts(verdicts, "accepted")
}

// The url lists as many standbys as the primary has, but one of them streams from the other.
func TestNoSubordinatePassesASynchronousStandbyThatACascadeHides(t *testing.T) {
	p := startPair(t)
	second, unlisted := p.standby.Standby(t), p.db.Standby(t)
	p.follow(p.standby, p.db, "east")
	p.follow(unlisted, p.db, "west")
	p.requireStandby("FIRST 2 (east, west)")
	all := newDatabases(t, pgtest.Start(t), p.db)
	all["p"].URL = strings.Replace(all["p"].URL, p.db.Address, p.db.Address+","+p.standby.Address+","+second.Address, 1)
	r := all.relay(t, 1, nil).awaitingStandbys()
	both := func() steps { return steps{r.add("s/a", 1), r.add("p/a", 1)} }
	for range 2 {
		r.decide("accepted", both())
	}
	receiver, err := strconv.Atoi(unlisted.Text(t, "SELECT pid FROM pg_stat_wal_receiver"))
	p.must(err)
	p.must(syscall.Kill(receiver, syscall.SIGSTOP))
	resume := sync.OnceFunc(func() { p.must(syscall.Kill(receiver, syscall.SIGCONT)) })
	defer resume()
	answer := r.inBackground(r.batch(both()))
	p.await(func() bool {
		r.wantStock("s", "a,102;b,100")
		return p.db.Text(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND starts_with(query, 'PREPARE')") == "1"
	})
	resume()
	verdicts, _ := answer()
	r.wantVerdicts(verdicts, "accepted")
}

// BenchmarkStandbys decides joint batches of one intent, with and without a delay on the gateway's links.
func BenchmarkStandbys(b *testing.B) {
	for _, c := range []struct {
		standbys bool
		delay    time.Duration
	}{{false, 0}, {true, 0}, {false, time.Millisecond}, {true, time.Millisecond}} {
		b.Run(fmt.Sprintf("standbys=%t/delay=%v", c.standbys, c.delay), func(b *testing.B) {
			linkTo := func(db *pgtest.Database) string {
				if c.delay == 0 {
					return db.Address
				}
				tapped, _ := url.Parse(db.Tap(b, func(_ []byte, toServer bool) bool {
					if toServer {
						time.Sleep(c.delay)
					}
					return true
				}))
				return tapped.Host
			}
			all := newDatabases(b, pgtest.Start(b), pgtest.Start(b))
			for _, db := range all {
				hosts := linkTo(db)
				if c.standbys {
					hosts += "," + linkTo(db.Standby(b))
				}
				db.URL = strings.Replace(db.URL, db.Address, hosts, 1)
			}
			r := all.relay(b, 1, nil).awaitingStandbys()
			delta := int64(1)
			decide := func() {
				delta = -delta
				r.decide("accepted", steps{r.add("s/a", delta), r.add("p/a", delta)})
			}
			decide()
			before, _ := r.driver.LaneTraffic()
			for b.Loop() {
				decide()
			}
			after, _ := r.driver.LaneTraffic()
			b.ReportMetric(float64(after-before)/float64(b.N), "coordinator-trips/batch")
		})
	}
}

func TestWhatACommitWaitsForIsReadInItsOwnRoundTrip(t *testing.T) {
	p := startPair(t)
	trips := func() int {
		for range 2 {
			p.one("accepted", p.call("nothing", "{}"))
		}
		before, _ := p.driver.LaneTraffic()
		p.one("accepted", p.call("nothing", "{}"))
		after, _ := p.driver.LaneTraffic()
		return after - before
	}
	alone := trips()
	p.awaitHosts(p.db.Address, p.standby.Address)
	if got := trips(); got != alone {
		t.Fatalf("a batch takes %d round trips to its primary, and %d without standbys", got, alone)
	}
}

func TestAStandbyWithTwoNamesCountsOnce(t *testing.T) {
	p := startPair(t)
	p.awaitHosts(p.db.Address, p.standby.Address, p.lineTo(p.standby).address)
	p.wantConfirmed()
	p.db.Standby(t)
	p.awaitSenders(p.db, 2)
	p.wantMistake("a standby that its url does not list")
	p.wantIn(p.driver.StoreAnswer(t.Context(), soon(), "key", nil).Reason, "a standby that its url does not list")
}

func TestAStandbyMayStreamFromAnother(t *testing.T) {
	p := startPair(t)
	second := p.standby.Standby(t)
	p.awaitHosts(p.db.Address, p.standby.Address, second.Address)
	p.wantConfirmed()
	p.awaitHosts(p.db.Address, p.standby.Address)
	p.wantConfirmed()
}

// openReplication connects as a backup does with "true", and as a subscriber does with "database".
func (l *lab) openReplication(kind, name string) {
	conn, err := pgconn.Connect(l.Context(), "postgres://postgres@"+l.db.Address+"/postgres?sslmode=disable&replication="+kind+"&application_name="+name)
	l.must(err)
	l.Cleanup(func() { conn.Close(context.Background()) })
}

func TestBackupsAndSubscribersAreNoStandbys(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(gateSchema, gateConfig)
	l.wantConfirmed()
	l.db.Run(t, "CREATE ROLE app LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO app")
	l.db.URL = strings.Replace(l.db.URL, "postgres@", "app@", 1)
	l.awaitHosts(l.db.Address)
	l.openReplication("database", "debezium")
	l.openReplication("true", "pg_receivewal")
	l.openReplication("true", "barman_streaming_backup")
	l.wantConfirmed()

	l.openReplication("true", "nightly")
	l.wantWait("grant pg_read_all_stats")
	l.db.Run(t, "GRANT pg_read_all_stats TO app")
	l.wantConfirmed()
}
