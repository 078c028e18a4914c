//go:build integration

package pgdriver_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// BenchmarkLane decides the commonest workflow of workloads/postgres.toml: get order, check stock, add stock
// and put order. Of the intents, 5% use one row of stock, 3% are stale and 1% are refused. fsync is on.
func BenchmarkLane(b *testing.B) {
	const rows = 200_000
	server := pgtest.Start(b)
	server.Run(b, "ALTER SYSTEM SET fsync = on")
	server.Run(b, "SELECT pg_reload_conf()")
	for _, c := range []struct {
		size int
		path string
	}{{1, "folded"}, {10, "folded"}, {60, "folded"}, {256, "folded"}, {1000, "folded"}, {1, "unfolded"}, {10, "unfolded"}, {60, "unfolded"}, {60, "stepwise"}} {
		b.Run(fmt.Sprintf("batch=%d/%s", c.size, c.path), func(b *testing.B) {
			l := newLab(b, server.Another(b))
			l.unfolded, l.stepwise = c.path == "unfolded", c.path == "stepwise"
			l.start(fmt.Sprintf(`CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL CHECK (n < 1e9));
				INSERT INTO t SELECT 'order' || i, 0 FROM generate_series(0, %d) i;
				INSERT INTO t SELECT 'stock' || i, 1e8 FROM generate_series(0, %[1]d) i; ANALYZE t`, rows), collection("t", "n"))
			random, orders := rand.New(rand.NewPCG(1, 1)), make([]int, rows)
			intent := func() steps {
				order, stock, seen, delta := random.IntN(rows), fmt.Sprint("t/stock", random.IntN(rows)), 0, int64(-1)
				if random.IntN(20) == 0 {
					stock = "t/stock0"
				}
				switch percent := random.IntN(100); {
				case percent < 3:
					seen = -1
				case percent < 4:
					seen, delta = orders[order], 1e9
				default:
					seen = orders[order]
					orders[order]++
				}
				key := fmt.Sprint("t/order", order)
				return steps{l.saw(key, fmt.Sprintf(`{"n":%d}`, seen)), l.atLeast(stock, 1), l.add(stock, delta), l.put(key, fmt.Sprintf(`{"n":%d}`, seen+1))}
			}
			var batches []*driver.Batch
			for range b.N {
				var intents []steps
				for range c.size {
					intents = append(intents, intent())
				}
				batches = append(batches, l.batch(intents...))
				l.after += uint64(c.size)
			}
			b.ResetTimer()
			for _, batch := range batches {
				l.finish(batch)
			}
			intents := float64(b.N * c.size)
			trips, statements := l.driver.LaneTraffic()
			b.ReportMetric(intents/b.Elapsed().Seconds(), "intents/s")
			b.ReportMetric(float64(trips)/float64(b.N), "trips/batch")
			b.ReportMetric(float64(statements)/intents, "statements/intent")
		})
	}
}

func BenchmarkLoad(b *testing.B) {
	l := newLab(b, pgtest.Start(b))
	l.start(stockSchema, stockConfig)
	for _, callers := range []int{1, 8, 64} {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			var group sync.WaitGroup
			for range callers {
				group.Go(func() {
					for range b.N / callers {
						l.load("stock/a")
					}
				})
			}
			group.Wait()
		})
	}
}

// BenchmarkSellOut decides batches of 60 intents that were all told no by one row, as at a sell-out.
// If stock has come back since, then every one of them is stale.
func BenchmarkSellOut(b *testing.B) {
	server := pgtest.Start(b)
	for _, stock := range []int{0, 1} {
		b.Run(fmt.Sprint("stock=", stock), func(b *testing.B) {
			l := newLab(b, server.Another(b))
			l.start(fmt.Sprintf(`CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL); INSERT INTO t VALUES ('ferry', %d);
				INSERT INTO t SELECT 'order' || i, 0 FROM generate_series(0, 60000) i; ANALYZE t`, stock), collection("t", "n"))
			b.ResetTimer()
			for n := range b.N {
				var intents []steps
				for i := range 60 {
					order := fmt.Sprint("t/order", (n*60+i)%60000)
					intents = append(intents, steps{l.saw(order, `{"n":0}`), refused(l.add("t/ferry", -1)), l.put(order, `{"n":1}`)})
				}
				l.finish(l.batch(intents...))
			}
			trips, _ := l.driver.LaneTraffic()
			b.ReportMetric(float64(b.N*60)/b.Elapsed().Seconds(), "intents/s")
			b.ReportMetric(float64(trips)/float64(b.N), "trips/batch")
		})
	}
}

// BenchmarkJointLane decides the commonest workflow of workloads/real-day.toml. It also moves money
// from a customer's account to one that all share, in a second database, with an entry for each.
func BenchmarkJointLane(b *testing.B) {
	const rows = 200_000
	first, second := pgtest.Start(b), pgtest.Start(b)
	for _, server := range []*pgtest.Database{first, second} {
		server.Run(b, "ALTER SYSTEM SET fsync = on")
		server.Run(b, "SELECT pg_reload_conf()")
	}
	for _, c := range []struct {
		size int
		path string
	}{{1, "folded"}, {25, "folded"}, {256, "folded"}, {1, "unfolded"}, {25, "unfolded"}} {
		b.Run(fmt.Sprintf("batch=%d/%s", c.size, c.path), func(b *testing.B) {
			all := newDatabases(b, first, second)
			for _, db := range all {
				db.Run(b, fmt.Sprintf(`ALTER TABLE stock DROP CONSTRAINT stock_n_check, ADD CHECK (n >= 0);
					INSERT INTO stock SELECT i, 1e6 FROM generate_series(0, %d) i; ANALYZE stock;`, 2*rows)+entriesSchema)
			}
			r := all.relay(b, 1, nil, strings.Replace(entriesConfig, "'s'", "'p'", 1))
			if c.path == "unfolded" {
				r.driver.NeverFold()
			}
			random, orders := rand.New(rand.NewPCG(1, 1)), make([]int, rows)
			var batches []*driver.Batch
			for range b.N {
				var intents []steps
				for range c.size {
					order, customer, entry := random.IntN(rows), random.IntN(rows), random.Uint64()
					key, seen := fmt.Sprint("s/", order), -1
					if random.IntN(100) >= 3 {
						seen = 1e6 + orders[order]
						orders[order]++
					}
					intents = append(intents, steps{r.saw(key, fmt.Sprintf(`{"n":%d}`, seen)), r.add(fmt.Sprint("s/", rows+random.IntN(rows)), -1),
						r.add(fmt.Sprint("p/", customer), -1), r.put(fmt.Sprint("entries/c", entry), fmt.Sprintf(`{"item":"%d","n":-1}`, customer)),
						r.add("p/a", 1), r.put(fmt.Sprint("entries/r", entry), `{"item":"a","n":1}`), r.put(key, fmt.Sprintf(`{"n":%d}`, seen+1))})
				}
				batches = append(batches, r.batch(intents...))
				r.after += uint64(c.size)
			}
			b.ResetTimer()
			for _, batch := range batches {
				r.finish(batch)
			}
			b.ReportMetric(float64(b.N*c.size)/b.Elapsed().Seconds(), "intents/s")
		})
	}
}
