//go:build integration

package pgdriver_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

// databases is a coordinator, s, and its participants. Each has stockSchema's table, as a collection with the service's name.
type databases map[string]*pgtest.Database

func newDatabases(t testing.TB, servers ...*pgtest.Database) databases {
	all := databases{}
	for i, server := range servers {
		db := server.Another(t)
		db.Run(t, stockSchema)
		all["spq"[i:i+1]] = db
	}
	return all
}

// jointRelay has drivers of its own for all the databases.
type jointRelay struct {
	*lab
	all     databases
	drivers map[string]*pgdriver.Driver
}

type tap func(service string, data []byte, toServer bool) bool

const jointLane = "cluster/s/1"

func (all databases) relay(t testing.TB, grant uint64, pass tap, config ...string) *jointRelay {
	r := &jointRelay{lab: newLab(t, all["s"]), all: all, drivers: map[string]*pgdriver.Driver{}}
	for name, db := range all {
		url := db.URL
		if pass != nil {
			url = db.Tap(t, func(data []byte, toServer bool) bool { return pass(name, data, toServer) })
		}
		config = append(config, fmt.Sprintf("[services.%s]\ndriver = 'postgres'\nurl = %q\ntimeout = '1m'\nconnections = 4\n"+
			"[records.%[1]s]\nservice = '%[1]s'\ntable = 'stock'\nkey_columns = ['k']\ncolumns = ['n']\n", name, url))
	}
	var err error
	r.catalog, err = catalog.Parse("sluice.toml", []byte(strings.Join(config, "")))
	r.must(err)
	for name := range all {
		r.drivers[name], err = pgdriver.New(r.catalog.Services[name])
		r.must(err)
		r.drivers[name].Unration()
		t.Cleanup(r.drivers[name].Close)
	}
	r.grant, r.driver = grant, r.drivers["s"]
	if slices.Contains(strings.Split(t.Name(), "/"), "unfolded") {
		r.driver.NeverFold()
	}
	return r
}

// foldedAndNot runs a test twice. In the subtest that is called unfolded, no relay folds.
func foldedAndNot(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	t.Run("folded", test)
	t.Run("unfolded", test)
}

func statementIn(service, name, tier, sql string) string {
	return strings.Replace(statement(name, tier, sql, ""), "'s'", "'"+service+"'", 1)
}

func (r *jointRelay) batch(intents ...steps) *driver.Batch {
	batch := r.lab.batch(intents...)
	batch.Lane, batch.Participants = jointLane, map[string]driver.Joiner{}
	for i := range batch.Intents {
		intent := &batch.Intents[i]
		for _, step := range intent.Steps {
			if name := step.Service().Name; name != "s" && !slices.Contains(intent.Participants, name) {
				intent.Participants, batch.Participants[name] = append(intent.Participants, name), r.drivers[name]
			}
		}
	}
	return batch
}

func (r *jointRelay) decide(want string, intents ...steps) []*wire.Verdict {
	r.Helper()
	return r.wantVerdicts(r.finish(r.batch(intents...)), want)
}

func (r *jointRelay) finishIn(participant string) driver.Answer {
	return r.driver.Finish(r.Context(), soon(), jointLane, r.drivers[participant])
}

func (r *jointRelay) preparedIn(participant string) []driver.Subordinate {
	r.Helper()
	subordinates, answer := r.drivers[participant].Prepared(r.Context(), soon())
	if answer.Kind != driver.Done {
		r.Fatalf("got %+v", answer)
	}
	return subordinates
}

func (r *jointRelay) wantStock(service, want string) {
	r.Helper()
	if got := r.all[service].Text(r, "SELECT k, n FROM stock ORDER BY k"); got != want {
		r.Fatalf("service %s has %s, want %s", service, got, want)
	}
}

func TestJointBatches(t *testing.T) { foldedAndNot(t, testJointBatches) }

func testJointBatches(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for name, check := range map[string]func(*testing.T, databases){
		"a refusal in either database leaves nothing in the other": func(t *testing.T, all databases) {
			r := all.relay(t, 1, nil)
			verdicts := r.decide("refused refused stale accepted accepted",
				steps{r.add("s/a", 1), r.add("p/a", 51)},
				steps{r.add("p/a", 1), r.add("s/a", 51)},
				steps{r.add("p/a", 1), r.add("s/a", 1), r.saw("p/b", `{"n":99}`)},
				steps{r.add("s/a", 2), r.add("p/a", 3)},
				steps{r.add("s/b", 4)})
			if got := []uint32{verdicts[0].Step, verdicts[1].Step, verdicts[2].Step}; !slices.Equal(got, []uint32{2, 2, 3}) {
				t.Fatalf("the verdicts name the steps %v", got)
			}
			r.wantRows(verdicts[3], `s/a={"n":102} p/a={"n":103}`)
			r.wantStock("s", "a,102;b,104")
			r.wantStock("p", "a,103;b,100")
		},
		"no verdict rests on an intent that the other database turns down": func(t *testing.T, all databases) {
			r := all.relay(t, 1, nil)
			r.decide("refused accepted refused stale",
				steps{r.add("p/a", -100), r.add("s/a", 51)},
				steps{r.add("p/a", -100), r.add("s/a", 1)},
				steps{r.add("p/a", 30), r.add("s/a", 50)},
				steps{r.add("p/a", -30), r.add("s/a", 1)})
			r.wantStock("s", "a,101;b,100")
			r.wantStock("p", "a,0;b,100")
		},
		"nor is an intent refused if only such a one has kept it from being stale": func(t *testing.T, all databases) {
			r := all.relay(t, 1, nil)
			r.decide("refused stale", steps{r.add("p/a", 50), r.add("s/a", 51)}, steps{r.add("p/a", -150), r.add("s/a", 51)})
		},
		"a database that is only read prepares no subordinate": func(t *testing.T, all databases) {
			var prepared atomic.Bool
			r := all.relay(t, 1, func(_ string, data []byte, _ bool) bool {
				prepared.CompareAndSwap(false, strings.Contains(string(data), "PREPARE TRANSACTION 'sluice "))
				return true
			}, statementIn("p", "total", "read", "SELECT sum(n) FROM stock"))
			old, total := r.saw("p/a", `{"n":100}`), r.readIn("p", "total")
			r.decide("accepted accepted", steps{old, r.add("s/a", 1)}, steps{total, r.saw("p/none", ""), r.add("s/a", 1)})
			all["p"].Run(t, "UPDATE stock SET n = 7")
			r.decide("stale stale", steps{old, r.add("s/a", 1)}, steps{total, r.add("s/a", 1)})
			r.wantStock("s", "a,102;b,100")
			if prepared.Load() {
				t.Fatal("a subordinate was prepared")
			}
		},
		"a SQL read must hold once the other database has its locks": func(t *testing.T, all databases) {
			changeWhileLocking(t, all, "UPDATE stock SET n = 7", func(r *jointRelay) driver.Step { return r.readIn("p", "total") })
		},
		"so must an absent row": func(t *testing.T, all databases) {
			changeWhileLocking(t, all, "INSERT INTO stock VALUES ('none', 1)", func(r *jointRelay) driver.Step { return r.saw("p/none", "") })
		},
		"a rehearsal names its last step only if all the others hold": func(t *testing.T, all databases) {
			r := all.relay(t, 1, nil)
			never := r.step("s/a", &wire.Op{Kind: wire.Op_CHECK, Field: "n", Min: new(int64(1)), Max: new(int64(0))})
			verdicts := r.decide("accepted stale stale accepted", steps{r.add("s/b", 1), r.add("p/b", 1)},
				steps{r.add("p/a", 1), r.saw("p/a", `{"n":101}`), r.add("s/a", 1), never},
				steps{r.add("p/a", 1), r.saw("p/a", `{"n":102}`), r.add("s/a", 1), never},
				steps{r.add("s/b", 1), r.add("p/b", 1)})
			if verdicts[1].Step != 4 || verdicts[2].Step != 2 {
				t.Fatalf("got %v", verdicts)
			}
			r.wantStock("s", "a,100;b,102")
			r.wantStock("p", "a,100;b,102")
		},
		"an intent that cannot be prepared is refused alone": func(t *testing.T, all databases) {
			r := all.relay(t, 1, nil, statementIn("p", "ring", "bufferable", "SELECT pg_notify('bell', '')"))
			ring := r.call("ring", "{}")
			if hindrance := r.drivers["p"].Hindrance(t.Context(), soon(), &ring); !hindrance.Certain {
				t.Fatalf("got %+v", hindrance)
			}
			both := steps{r.add("s/a", 1), r.add("p/a", 1)}
			verdicts := r.decide("accepted refused accepted", both, steps{r.add("s/a", 10), ring}, both)
			r.wantIn(verdicts[1].Reason, "NOTIFY")
			r.wantStock("s", "a,102;b,100")
			r.wantStock("p", "a,102;b,100")
		},
		"a participant that is down holds up only its own intents": func(t *testing.T, all databases) {
			var down atomic.Bool
			r := all.relay(t, 1, func(service string, _ []byte, _ bool) bool { return service != "p" || !down.Load() })
			withP, withQ := steps{r.add("s/a", 1), r.add("p/a", 1)}, steps{r.add("s/a", 1), r.add("q/a", 1)}
			r.decide("accepted", withP)
			down.Store(true)
			if v := r.decide("busy accepted accepted", withP, withQ, steps{r.add("s/a", 1)})[0]; !slices.Equal(v.Awaited, []string{"p"}) {
				t.Fatalf("got %v", v)
			}
			down.Store(false)
			r.await(func() bool { return r.finishIn("p").Kind == driver.Done })
			r.decide("accepted", withP)
			r.wantStock("s", "a,104;b,100")
			r.wantStock("p", "a,102;b,100")
			r.wantStock("q", "a,101;b,100")
		},
		"beside a prepared subordinate, a database's own lane takes what rows' locks can order": func(t *testing.T, all databases) {
			leavePrepared(t, all)
			own := all.relay(t, 1, nil, statementIn("p", "total", "read", "SELECT sum(n) FROM stock"))
			own.driver = own.drivers["p"]
			decide := func(want string, intents ...steps) {
				t.Helper()
				batch := own.lab.batch(intents...)
				batch.Lane = "cluster/p/1"
				own.wantVerdicts(own.finish(batch), want)
			}
			counted := steps{own.readIn("p", "total"), own.add("p/b", 1)}
			decide("accepted busy busy", steps{own.add("p/b", 1)}, steps{own.add("p/a", 1)}, counted)
			decide("busy", steps{own.saw("p/none", ""), own.add("p/b", 1)})

			r := all.relay(t, 2, nil)
			if got := r.preparedIn("p"); len(got) != 1 || got[0].Coordinator != "s" || got[0].Lane != jointLane {
				t.Fatalf("got %+v", got)
			}
			r.await(func() bool { return r.finishIn("p").Kind == driver.Done })
			decide("stale", counted)
			r.wantStock("p", "a,101;b,101")
		},
		"a participant that has lost its subordinate stops the lane": func(t *testing.T, all databases) {
			leavePrepared(t, all)
			r := all.relay(t, 2, nil)
			all["p"].Run(t, "ROLLBACK PREPARED '"+r.preparedIn("p")[0].Name+"'")
			r.after = 1
			_, next := r.request(r.driver, soon(), r.batch(steps{r.add("s/b", 1), r.add("p/b", 1)}))
			for _, answer := range []driver.Answer{r.finishIn("p"), next} {
				if answer.Kind != driver.Mismatch || !strings.Contains(answer.Reason, "service p lacks its part") {
					t.Fatalf("got %+v", answer)
				}
			}
		},
		"a stranger is not taken for a coordinator that has not decided": func(t *testing.T, all databases) {
			leavePrepared(t, all)
			all["s"].Run(t, "DELETE FROM sluice_progress")
			r := all.relay(t, 2, nil)
			if answer := r.finishIn("p"); answer.Kind != driver.Mismatch || len(r.preparedIn("p")) != 1 {
				t.Fatalf("got %+v", answer)
			}
		},
		"verdicts are those of a serial order":                func(t *testing.T, all databases) { compareWithSerialOrder(t, all, "") },
		"verdicts are those of a serial order, with triggers": func(t *testing.T, all databases) { compareWithSerialOrder(t, all, "sq") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, newDatabases(t, server, server, server))
		})
	}
}

func (r *jointRelay) readIn(service, tool string) driver.Step {
	step := r.call(tool, "{}")
	step.Result = &wire.Result{Value: r.drivers[service].Send(r.Context(), soon(), step.Call).Value}
	return step
}

// changeWhileLocking has another program change what p has just found true, before s has locked anything.
func changeWhileLocking(t *testing.T, all databases, change string, read func(*jointRelay) driver.Step) {
	changed := make(chan struct{})
	all["p"].Run(t, "CREATE TABLE marks ()")
	r := all.relay(t, 1, func(service string, data []byte, toServer bool) bool {
		if service == "s" && toServer && strings.Contains(string(data), "the-late-key") {
			<-changed
		}
		return true
	}, statementIn("p", "total", "read", "SELECT sum(n) FROM stock"), statementIn("p", "mark", "bufferable", "INSERT INTO marks DEFAULT VALUES"))
	intent := steps{read(r), r.call("mark", "{}"), r.put("s/the-late-key", `{"n":1}`)}
	answer := r.inBackground(r.batch(intent))
	release := sync.OnceFunc(func() { close(changed) })
	defer release()
	r.await(func() bool {
		return all["p"].Text(t, `SELECT count(*) FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE relation = 'marks'::regclass
			AND datname = current_database() AND state = 'idle in transaction' AND clock_timestamp() - state_change > '200 ms'`) == "1"
	})
	all["p"].Run(t, change)
	release()
	if verdicts, _ := answer(); kinds(verdicts) != "busy" && kinds(verdicts) != "stale" {
		t.Fatalf("got %v", verdicts)
	}
	r.after++
	r.decide("stale", intent)
	r.wantStock("s", "a,100;b,100")
}

// leavePrepared has a relay die when s has accepted an intent that adds 1 to a in s and p.
func leavePrepared(t *testing.T, all databases) {
	r := all.relay(t, 1, func(_ string, data []byte, _ bool) bool { return !strings.Contains(string(data), "COMMIT PREPARED") })
	if v := r.decide("accepted", steps{r.add("s/a", 1), r.add("p/a", 1)})[0]; !slices.Equal(v.Awaited, []string{"p"}) {
		t.Fatalf("got %v", v)
	}
	r.wantStock("p", "a,100;b,100")
}

// compareWithSerialOrder has nearly every intent meet a bound of one of six rows, in any subset of the databases.
// An intent that one database refuses and another finds stale at a later step may get either verdict. Both are true.
func compareWithSerialOrder(t *testing.T, all databases, triggered string) {
	for _, name := range triggered {
		all[string(name)].Run(t, trigger("nothing", "AFTER UPDATE ON stock", "NULL"))
	}
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, r := rand.New(rand.NewPCG(seed, 0)), all.relay(t, 1, nil)
	stock := map[string]int64{"s/a": 100, "s/b": 100, "p/a": 100, "p/b": 100, "q/a": 100, "q/b": 100}
	rows := slices.Sorted(maps.Keys(stock))
	for range 12 {
		var intents []steps
		var allowed [][]string
		for range 1 + random.IntN(30) {
			after, failed := maps.Clone(stock), map[byte]bool{}
			var intent steps
			var verdicts []string
			for step := range 1 + random.IntN(4) {
				row, delta := rows[random.IntN(len(rows))], random.Int64N(121)-60
				intent = append(intent, r.add(row, delta))
				after[row] += delta
				if after[row] < 0 && !failed[row[0]] {
					verdicts = append(verdicts, fmt.Sprint("STALE at ", step+1))
				} else if after[row] > 150 && verdicts == nil {
					verdicts = append(verdicts, fmt.Sprint("REFUSED at ", step+1))
				}
				failed[row[0]] = failed[row[0]] || after[row] < 0 || after[row] > 150
			}
			if verdicts == nil {
				stock, verdicts = after, []string{"ACCEPTED at 0"}
			}
			intents, allowed = append(intents, intent), append(allowed, verdicts)
		}
		for i, v := range r.finish(r.batch(intents...)) {
			if !slices.Contains(allowed[i], fmt.Sprint(v.Kind, " at ", v.Step)) {
				t.Fatalf("got %v, want one of %q", v, allowed[i])
			}
		}
		for name := range all {
			r.wantStock(name, fmt.Sprintf("a,%d;b,%d", stock[name+"/a"], stock[name+"/b"]))
		}
	}
}
