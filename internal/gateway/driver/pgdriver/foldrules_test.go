//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
)

const entriesSchema = `CREATE TABLE entries (k text PRIMARY KEY, item text NOT NULL REFERENCES stock, n int, place serial);`

var entriesConfig = collection("entries", "item", "n")

// enter adds to an item, and inserts an entry for that.
func (l *lab) enter(entry, item string, n int64) steps {
	return steps{l.add("stock/"+item, n), l.put("entries/"+entry, fmt.Sprintf(`{"item":%q,"n":%d}`, item, n))}
}

// wantTrips folds intents, once the lane knows their tables.
func (l *lab) wantTrips(trips int, want string, intents ...steps) {
	l.Helper()
	before, _ := l.driver.LaneTraffic()
	l.wantVerdicts(l.fold(intents...), want)
	if after, _ := l.driver.LaneTraffic(); after-before != trips {
		l.Fatalf("it took %d round trips, want %d", after-before, trips)
	}
}

func TestFolding(t *testing.T) {
	runFolded(t, map[string]func(*lab){
		"takes one round trip, or two after a surprise": func(l *lab) {
			l.start(stockSchema+entriesSchema, stockConfig, entriesConfig)
			l.one("accepted", l.enter("z", "a", 1)...)
			l.wantTrips(1, "accepted accepted", l.enter("y", "a", 1), append(l.enter("x", "a", 1), l.get("stock/b"), l.get("stock/none")))
			l.wantTrips(2, "accepted stale accepted", l.enter("w", "a", 1), append(l.enter("v", "a", 1), l.saw("stock/b", `{"n":0}`)), l.enter("u", "a", 2))
			l.wantTrips(1, "accepted", steps{l.delete("entries/x")})
			l.want("SELECT string_agg(k, '' ORDER BY place) FROM entries", "zywu")
			l.wantRecord("stock/a", `{"n":106}`)
		},
		"checks a version that no forecast had": func(l *lab) {
			l.start(stockSchema, stockConfig)
			stale := steps{l.add("stock/a", -50), l.saw("stock/b", `{"n":0}`)}
			l.wantVerdicts(l.fold(stale, steps{l.add("stock/a", 60)}, steps{l.add("stock/a", -70)}), "stale refused accepted")
		},
		"takes a parent before its child, but not after": func(l *lab) {
			l.start(stockSchema+entriesSchema, stockConfig, entriesConfig)
			l.wantVerdicts(l.fold(l.enter("1", "a", 1)[1:], l.enter("2", "new", 1)), "accepted accepted")
			l.decide("refused accepted", l.enter("3", "late", 1)[1:], l.enter("4", "late", 1))
		},
		"assigns no column that a put leaves as it is": func(l *lab) {
			l.start("CREATE TABLE t (k text PRIMARY KEY, n int, list int[]); INSERT INTO t VALUES ('a', 0, '[0:0]={7}')", collection("t", "n", "list"))
			for n := range 3 {
				l.wantVerdicts(l.fold(steps{l.put("t/a", fmt.Sprintf(`{"n":%d,"list":[7]}`, n))}), "accepted")
			}
			l.want("SELECT n, array_lower(list, 1) FROM t", "2,0")
		},
		"looks for an absent row again after its writes": func(l *lab) {
			var inserted atomic.Bool
			l.url = l.db.Tap(l, func(data []byte, toServer bool) bool {
				if toServer && strings.Contains(string(data), "UPDATE public.stock") && !inserted.Swap(true) {
					l.db.Run(l, "INSERT INTO stock VALUES ('none', 1)")
				}
				return true
			})
			l.start(stockSchema, stockConfig)
			l.decide("stale stale", steps{l.saw("stock/none", ""), l.add("stock/a", 1)}, steps{l.saw("stock/none", `{"n":5}`)})
		},
		"hides no duplicate": func(l *lab) {
			l.start(stockSchema+"UPDATE stock SET n = 7 WHERE k = 'b'; ALTER TABLE stock ADD UNIQUE (n) INITIALLY DEFERRED", stockConfig)
			l.decide("refused accepted", steps{l.put("stock/a", `{"n":7}`)}, steps{l.put("stock/a", `{"n":8}`)})
			l.decide("refused accepted", steps{l.put("stock/c", `{"n":7}`)}, steps{l.delete("stock/b")})
		},
		"hides no version from an index": func(l *lab) {
			l.start("CREATE TABLE notes (k text PRIMARY KEY, s text); CREATE INDEX ON notes (s); INSERT INTO notes VALUES ('a', '')", collection("notes", "s"))
			long := l.db.Text(l, "SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i")
			l.decide("refused accepted", steps{l.put("notes/a", `{"s":"`+long+`"}`)}, steps{l.put("notes/a", `{"s":"short"}`)})
		},
		"hides no version from a subscriber": func(l *lab) {
			l.start(stockSchema+"CREATE PUBLICATION everything FOR ALL TABLES", stockConfig)
			l.wantVerdicts(l.fold(steps{l.add("stock/a", 1)}), "")
			l.wantVerdicts(l.fold(steps{l.get("stock/a")}), "accepted")
		},
		"hides no version from a new check or trigger": func(l *lab) {
			l.start(stockSchema+"CREATE TABLE seen (n int);", stockConfig)
			upAndDown := []steps{{l.add("stock/a", 9)}, {l.add("stock/a", -9)}}
			l.decide("accepted accepted", upAndDown...)
			l.db.Run(l, "ALTER TABLE stock ADD CHECK (n <= 100)")
			l.decide("refused accepted", upAndDown...)
			l.decide("accepted accepted", upAndDown...)
			l.db.Run(l, trigger("note", "AFTER UPDATE ON stock", "INSERT INTO seen VALUES (new.n)"))
			l.decide("accepted accepted", upAndDown...)
			l.want("SELECT n FROM seen", "100;91")
		},
		"gets a busy row through a waiter, behind five that stay locked": busyRowIsAwaited,
		"stores no time from before its turn": func(l *lab) {
			l.start(stockSchema+entriesSchema+"ALTER TABLE entries ADD at timestamptz DEFAULT now()", stockConfig, entriesConfig)
			other := l.outsider("UPDATE stock SET n = n WHERE k = 'a'")
			l.one("busy", l.add("stock/a", 1))
			l.awaitWaiter()
			l.one("accepted", l.enter("1", "b", 1)...)
			l.must(other.Commit(l.Context()))
			l.await(func() bool { return l.awaitUnlocked("stock/a", soon()) == driver.Done })
			l.finish(l.batch(steps{l.add("stock/a", 1)}, l.enter("2", "b", 1)))
			l.want("SELECT k FROM entries ORDER BY at", "1;2")
		},
	})
}

func (l *lab) awaitWaiter() {
	l.Helper()
	l.await(func() bool {
		return l.db.Text(l, `SELECT count(*) FROM pg_stat_activity
			WHERE datname = current_database() AND wait_event_type = 'Lock' AND application_name LIKE 'sluice lane%'`) != "0"
	})
}

// keepBusy has three other programs pass a row of stock straight on to each other, until stop is called.
func (l *lab) keepBusy(key string) (stop func()) {
	var others sync.WaitGroup
	var stopped atomic.Bool
	for range 3 {
		others.Go(func() {
			for !stopped.Load() {
				_, _ = l.db.Exec(l.Context(), "SELECT FROM stock WHERE k = '"+key+"' FOR UPDATE; SELECT pg_sleep(0.05)") // only the load matters
			}
		})
	}
	l.awaitGate()
	return func() {
		stopped.Store(true)
		others.Wait()
	}
}

func busyRowIsAwaited(l *lab) {
	l.timeout = "8s"
	l.start(stockSchema+"INSERT INTO stock SELECT i, 0 FROM generate_series(0, 4) i", stockConfig)
	l.outsider("UPDATE stock SET n = 1 WHERE n = 0")
	defer l.keepBusy("a")()
	var intents []steps
	for _, key := range strings.Split("01234aa", "") {
		intents = append(intents, steps{l.add("stock/"+key, 1)})
	}
	l.await(func() bool {
		return kinds(l.finish(l.batch(intents...))) == "busy busy busy busy busy accepted accepted"
	})
	if !l.driver.Turns().IsZero() {
		l.Fatal("the lane itself has waited")
	}
	l.wantRecord("stock/a", `{"n":102}`)
}
