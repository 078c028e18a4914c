//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// isLocked reports whether another program would wait to change the row b.
func (all databases) isLocked(t testing.TB, service string) bool {
	return all[service].Text(t, "SELECT count(*) FROM (SELECT FROM stock WHERE k = 'b' FOR NO KEY UPDATE SKIP LOCKED) free") == "0"
}

func (r *jointRelay) databases() map[string]driver.Driver {
	drivers := map[string]driver.Driver{}
	for name, d := range r.drivers {
		drivers[name] = d
	}
	return drivers
}

func (r *jointRelay) releaseReadsIn(service string) driver.Answer {
	for _, holder := range r.preparedIn(service) {
		if holder.HoldsReads {
			return r.drivers[service].ReleaseReads(r.Context(), soon(), holder, r.databases())
		}
	}
	r.Fatalf("service %s has no lock holder", service)
	return driver.Answer{}
}

func TestAJointCommitKeepsItsReadsLocked(t *testing.T) { foldedAndNot(t, testJointReads) }

func testJointReads(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const was = `{"n":100}`
	checks := map[string]func(*testing.T, databases){
		"until a coordinator whose relay has died will never commit": func(t *testing.T, all databases) {
			var prepared, dead atomic.Bool
			r := all.relay(t, 1, func(service string, data []byte, toServer bool) bool {
				prepared.CompareAndSwap(false, strings.Contains(string(data), "PREPARE TRANSACTION"))
				dead.CompareAndSwap(false, prepared.Load() && service == "s" && toServer)
				return !dead.Load()
			})
			r.request(r.driver, soon(), r.batch(steps{r.saw("p/b", was), r.add("s/a", 1)}))
			if !all.isLocked(t, "p") {
				t.Fatal("the row is free while a COMMIT could be on its way")
			}
			sweeper := all.relay(t, 0, nil)
			sweeper.await(func() bool { return sweeper.releaseReadsIn("p").Kind == driver.Done })
			sweeper.wantStock("s", "a,100;b,100")
		},
		"beside intents that write the row, by name or by a trigger": func(t *testing.T, all databases) {
			all["q"].Run(t, trigger("total", "AFTER UPDATE ON stock", "UPDATE stock SET n = n WHERE k = 'b' AND new.k = 'a'"))
			var made atomic.Int64
			r := all.relay(t, 1, func(service string, data []byte, toServer bool) bool {
				if strings.Contains(string(data), "PREPARE TRANSACTION 'sluice-reads") {
					made.Add(1)
				}
				return true
			})
			read := func(service string, n int) steps {
				return steps{r.saw(service+"/b", fmt.Sprintf(`{"n":%d}`, n)), r.add("s/a", 1)}
			}
			r.decide("accepted accepted accepted", read("p", 100), steps{r.add("p/b", 1), r.add("s/a", 1)}, read("p", 101))
			r.decide("accepted accepted", read("q", 100), steps{r.add("q/a", 1), r.add("s/a", 1)})
			r.decide("accepted", append(read("q", 100), r.add("q/a", 1)))
			r.wantStock("s", "a,106;b,100")
			if left := len(r.preparedIn("p")) + len(r.preparedIn("q")); left > 0 || made.Load() < 4 {
				t.Fatalf("%d lock holders were made, and %d are left", made.Load(), left)
			}
		},
		"though the table has a policy, and a neighbour's trigger writes the row": func(t *testing.T, all databases) {
			all["s"].Run(t, "ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY anyone ON stock USING (true);"+
				trigger("total", "AFTER UPDATE ON stock", "UPDATE stock SET n = n WHERE k = 'b' AND new.k = 'a'"))
			var wasFree atomic.Bool
			r := all.relay(t, 1, func(_ string, data []byte, toServer bool) bool {
				if toServer && strings.Contains(string(data), "COMMIT PREPARED") && !all.isLocked(t, "s") {
					wasFree.Store(true)
				}
				return true
			})
			r.decide("accepted accepted", steps{r.saw("s/b", was), r.add("p/a", 1)}, steps{r.add("s/a", 1)})
			if wasFree.Load() {
				t.Fatal("the row is free before the write has appeared")
			}
		},
		"though a policy bars the role from locking the row": func(t *testing.T, all databases) {
			q, role := all["q"], all["q"].Text(t, "SELECT current_database()")
			q.Run(t, strings.ReplaceAll(`CREATE ROLE who LOGIN; GRANT CREATE ON SCHEMA public TO who; GRANT ALL ON stock TO who; ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
				CREATE POLICY see ON stock FOR SELECT USING (true); CREATE POLICY add ON stock FOR INSERT WITH CHECK (true)`, "who", role))
			q.URL = strings.Replace(q.URL, "postgres@", role+"@", 1)
			var tableLocks atomic.Value
			r := all.relay(t, 1, func(service string, data []byte, toServer bool) bool {
				if service == "p" && toServer && strings.Contains(string(data), "COMMIT PREPARED") {
					tableLocks.CompareAndSwap(nil, q.Text(t, "SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database "+
						"WHERE datname = current_database() AND relation = 'stock'::regclass AND mode = 'ShareLock'"))
				}
				return true
			})
			if r.decide("accepted", steps{r.saw("q/b", was), r.add("p/a", 1)}); tableLocks.Load() != "1" {
				t.Fatal("the row is free before the write has appeared")
			}
			r.decide("accepted accepted", steps{r.saw("q/b", was), r.put("q/c", was), r.add("p/a", 1)}, steps{r.saw("q/b", was), r.add("p/a", 1)})
		},
		"also a document": func(t *testing.T, all databases) {
			const open = `{"value":"open"}`
			var free atomic.Value
			r := all.relay(t, 1, func(service string, data []byte, toServer bool) bool {
				if service == "p" && toServer && strings.Contains(string(data), "COMMIT PREPARED") {
					free.CompareAndSwap(nil, all["s"].Text(t, "SELECT count(*) FROM (SELECT FROM records_people FOR NO KEY UPDATE SKIP LOCKED) free"))
				}
				return true
			}, "[runtime]\nrecords = 's'\n[records.people]\n")
			r.decide("accepted", steps{r.put("people/ann", open)})
			if r.decide("accepted", steps{r.saw("people/ann", open), r.add("p/a", 1)}); free.Load() != "0" {
				t.Fatal("the row is free before the write has appeared")
			}
		},
		"and a batch that overwrites all it reads makes no lock holder": func(t *testing.T, all databases) {
			r := all.relay(t, 1, func(_ string, data []byte, _ bool) bool {
				if strings.Contains(string(data), "sluice-reads") {
					t.Error("it has made one")
				}
				return true
			})
			r.decide("accepted accepted", steps{r.saw("s/b", was), r.add("s/b", 1), r.atLeast("p/a", 1), r.add("p/a", -1)}, steps{r.saw("s/a", was), r.saw("p/b", was)})
		},
		"or is refused if their database cannot prepare": func(t *testing.T, all databases) {
			all["s"] = pgtest.StartWithoutPrepare(t)
			all["s"].Run(t, stockSchema)
			r := all.relay(t, 1, nil)
			both := steps{r.add("s/a", 1), r.add("p/a", 1)}
			r.wantIn(r.decide("accepted refused accepted", both, append(steps{r.saw("s/b", was)}, both...), both)[1].Reason, "set max_prepared_transactions")
			r.wantStock("p", "a,102;b,100")
		},
	}
	for _, reader := range []string{"s", "q"} {
		for _, written := range []bool{false, true} {
			checks[fmt.Sprintf("in %s, written %v, until the last participant has committed", reader, written)] = func(t *testing.T, all databases) {
				var down atomic.Bool
				r := all.relay(t, 1, func(service string, data []byte, _ bool) bool {
					down.CompareAndSwap(false, service == "p" && strings.Contains(string(data), "COMMIT PREPARED"))
					return service != "p" || !down.Load()
				})
				intent := steps{r.saw(reader+"/b", was), r.add("p/a", 1)}
				if written {
					intent = append(intent, r.add(reader+"/a", 1))
				}
				r.decide("accepted", intent)
				if !all.isLocked(t, reader) || r.releaseReadsIn(reader).Kind == driver.Done || !all.isLocked(t, reader) {
					t.Fatal("the row is free before the write has appeared")
				}
				sweeper := all.relay(t, 0, nil)
				sweeper.await(func() bool { return sweeper.releaseReadsIn(reader).Kind == driver.Done })
				sweeper.wantStock("p", "a,101;b,100")
				if all.isLocked(t, reader) {
					t.Fatal("the row is still locked")
				}
			}
		}
	}
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, newDatabases(t, server, server, server))
		})
	}
}
