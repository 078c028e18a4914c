//go:build integration

package pgdriver_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

// readingBatch only reads the row b of one database, and adds to the row a of both.
func (r *jointRelay) readingBatch(reader string) *driver.Batch {
	r.after = 1
	return r.batch(steps{r.saw(reader+"/b", `{"n":100}`), r.add("s/a", 1), r.add("p/a", 1)})
}

// closer is another program. It changes the row b as soon as that is free, and then looks at the rows a.
type closer struct {
	reader, saw string
}

func (c *closer) try(t testing.TB, all databases) bool {
	const change = "UPDATE stock SET n = 0 WHERE k = (SELECT k FROM stock WHERE k = 'b' FOR NO KEY UPDATE SKIP LOCKED) RETURNING k"
	if c.saw == "" && all[c.reader].Text(t, change) != "" {
		c.saw = all.rowsA(t)
	}
	return c.saw != ""
}

func (all databases) rowsA(t testing.TB) string {
	const a = "SELECT n FROM stock WHERE k = 'a'"
	return all["s"].Text(t, a) + " " + all["p"].Text(t, a)
}

// sweepHolders is one turn of a gateway's, which leaves out the subordinates. It reports whether it found no lock holder.
func (r *jointRelay) sweepHolders() (clean bool) {
	clean = true
	for _, d := range r.drivers {
		found, answer := d.Prepared(r.Context(), soon())
		clean = clean && answer.Kind == driver.Done
		for _, s := range found {
			if s.HoldsReads {
				clean = false
				d.ReleaseReads(r.Context(), soon(), s, r.databases())
			}
		}
	}
	return clean
}

// conclude gives the closer its turn before and after each step of the recovery. No write may follow what it saw.
func (c *closer) conclude(r *jointRelay, all databases) {
	r.Helper()
	c.try(r, all)
	r.await(r.sweepHolders)
	c.try(r, all)
	r.await(func() bool { return r.finishIn("p").Kind == driver.Done && r.sweepHolders() && c.try(r, all) })
	verdict := r.finish(r.readingBatch(c.reader))[0]
	r.await(r.sweepHolders)
	want := map[bool]string{true: "102 102", false: "101 101"}[verdict.Kind == wire.Verdict_ACCEPTED]
	if got := all.rowsA(r); got != want || c.saw != want {
		r.Fatalf("after %v the rows are %s, and the other program saw %s", verdict, got, c.saw)
	}
}

func TestAReadOutlastsItsWritesWhereverItsRelayDies(t *testing.T) {
	foldedAndNot(t, func(t *testing.T) {
		t.Parallel()
		server := pgtest.Start(t)
		for _, reader := range []string{"s", "p"} {
			t.Run(reader, func(t *testing.T) {
				t.Parallel()
				all, message := databases{"s": server.Another(t), "p": server.Another(t)}, int64(0)
				for reached := true; reached && !t.Failed(); {
					message++
					t.Run(fmt.Sprint(message), func(t *testing.T) { reached = runReadTrial(t, all, message, reader) })
				}
				if message <= 10 {
					t.Errorf("a batch had only %d messages", message-1)
				}
			})
		}
	})
}

func runReadTrial(t *testing.T, all databases, message int64, reader string) (reached bool) {
	for _, db := range all {
		db.Run(t, "DROP TABLE IF EXISTS stock, sluice_progress, sluice_verdicts;"+stockSchema)
	}
	var left atomic.Int64
	var dead atomic.Bool
	r := all.relay(t, 1, func(string, []byte, bool) bool {
		dead.CompareAndSwap(false, left.Add(-1) == 0)
		return !dead.Load()
	})
	r.decide("accepted", steps{r.add("s/a", 1), r.add("p/a", 1)})
	left.Store(message)
	r.request(r.driver, soon(), r.readingBatch(reader))
	reached = dead.Swap(true)
	(&closer{reader: reader}).conclude(all.relay(t, 2, nil), all)
	return reached
}

func TestALockHolderSurvivesAFailover(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"s", "p"} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			all := databases{"s": pgtest.Start(t), "p": pgtest.Start(t)}
			p := &pair{lab: newLab(t, all[lost]), standby: all[lost].Standby(t)}
			for _, db := range all {
				db.Run(t, stockSchema)
			}
			var armed, dead atomic.Bool
			r := all.relay(t, 1, func(_ string, data []byte, _ bool) bool {
				dead.CompareAndSwap(false, armed.Load() && bytes.Contains(data, []byte("COMMIT PREPARED")))
				return !dead.Load()
			})
			r.decide("accepted", steps{r.add("s/a", 1), r.add("p/a", 1)})
			armed.Store(true)
			r.request(r.driver, soon(), r.readingBatch("s"))
			p.awaitStandby()
			p.promote()
			all[lost] = p.standby
			(&closer{reader: "s"}).conclude(all.relay(t, 2, nil), all)
			r.wantStock("p", "a,102;b,100")
		})
	}
}

// leaveLockHolder leaves a subordinate in p, and a lock holder in q.
func leaveLockHolder(t *testing.T) databases {
	server := pgtest.Start(t)
	all := newDatabases(t, server, server, server)
	var down atomic.Bool
	r := all.relay(t, 1, func(service string, data []byte, _ bool) bool {
		down.CompareAndSwap(false, service == "p" && strings.Contains(string(data), "COMMIT PREPARED"))
		return service != "p" || !down.Load()
	})
	r.decide("accepted", steps{r.saw("q/b", `{"n":100}`), r.add("p/a", 1)})
	return all
}

func TestASweepPassesACommandThatAwaitsWhatIsLeftPrepared(t *testing.T) {
	if knownbug.Open(t, "restore-waits-for-a-leftover", "the sweep cannot look") {
		return
	}
	all := leaveLockHolder(t)
	sweeper := all.relay(t, 0, nil)
	go func() {
		_, _ = all["q"].Exec(t.Context(), "ALTER TABLE sluice_progress DROP CONSTRAINT sluice_progress_pkey")
	}()
	sweeper.await(func() bool { return all["q"].Text(t, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	if _, answer := sweeper.drivers["q"].Prepared(t.Context(), soon()); answer.Kind != driver.Done {
		t.Fatalf("the sweep cannot look: %s", answer.Reason)
	}
}

// Another cluster shares the database that was read, and has others under the same names.
func TestALockHolderAwaitsItsOwnCoordinator(t *testing.T) {
	t.Parallel()
	all := leaveLockHolder(t)
	others := newDatabases(t, all["s"], all["s"])
	others["q"] = all["q"]
	stranger := others.relay(t, 1, nil)
	stranger.decide("accepted", steps{stranger.add("s/a", 1)})
	if answer := stranger.releaseReadsIn("q"); answer.Kind == driver.Done || !all.isLocked(t, "q") {
		t.Fatalf("got %+v, and the row is free before the write has appeared", answer)
	}
}

func TestALaneWaitsOnceForTheStandbyOfADatabaseThatItOnlyReads(t *testing.T) {
	foldedAndNot(t, func(t *testing.T) {
		t.Parallel()
		all := newDatabases(t, pgtest.Start(t), pgtest.Start(t))
		var made atomic.Int64
		r := all.relay(t, 1, func(_ string, data []byte, _ bool) bool {
			made.Add(int64(bytes.Count(data, []byte("PREPARE TRANSACTION 'sluice-reads"))))
			return true
		}).awaitingStandbys()
		read := steps{r.saw("p/b", `{"n":100}`), r.add("s/a", 1)}
		r.decide("accepted", read)
		all["p"].Standby(t)
		r.awaitSenders(all["p"], 1)
		made.Store(0)
		r.decide(strings.Repeat("busy ", 20)+"accepted", append(slices.Repeat([]steps{read}, 20), steps{r.add("s/b", 1)})...)
		if made.Load() >= 20 {
			t.Fatalf("the lane made %d lock holders, and waited for each", made.Load())
		}
	})
}
