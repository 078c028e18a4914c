//go:build integration

package pgdriver_test

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
	"time"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/cluster"
)

const auditedRows = 100_000

// BenchmarkAudited decides intents like those of workloads/audited.toml, on a table with a foreign key and an audit trigger, 1 ms away.
// They arrive at a steady rate, and each batch takes up to 256 that are waiting. The higher rate finds the ceiling.
func BenchmarkAudited(b *testing.B) {
	server := pgtest.Start(b)
	server.Run(b, "ALTER SYSTEM SET fsync = on")
	server.Run(b, "SELECT pg_reload_conf()")
	const rtt = time.Millisecond
	for _, way := range []string{"scripted", "folded"} {
		for _, rate := range []time.Duration{3000, 1_000_000} {
			b.Run(fmt.Sprintf("%s/rate=%d", way, rate), func(b *testing.B) {
				l := newLab(b, server.Another(b))
				l.unfolded = way == "scripted"
				l.startAudited(rtt)
				intents := l.auditedIntents(b.N)
				var waits []time.Duration
				b.ResetTimer()
				for began := time.Now(); len(waits) < b.N; {
					arrived := min(1+int(time.Since(began)*rate/time.Second), len(waits)+256, b.N)
					for range l.finish(l.batch(intents[len(waits):arrived]...)) {
						waits = append(waits, time.Since(began)-time.Duration(len(waits))*time.Second/rate)
					}
				}
				slices.Sort(waits)
				trips, statements := l.driver.LaneTraffic()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "intents/s")
				b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(float64(b.N)/float64(l.requests.Load()), "intents/batch")
				b.ReportMetric(float64(trips)/float64(l.requests.Load()), "trips/batch")
				b.ReportMetric(float64(statements)/float64(b.N), "statements/intent")
			})
		}
	}
}

func (l *lab) startAudited(rtt time.Duration) {
	network := cluster.NewNetwork(rtt)
	l.Cleanup(network.Close)
	address, err := url.Parse(l.url)
	l.must(err)
	address.Host, err = network.Route("gateway", "database", address.Host)
	l.must(err)
	l.url = address.String()
	l.start(fmt.Sprintf(`CREATE TABLE sites (id int PRIMARY KEY); INSERT INTO sites SELECT generate_series(0, 99);
		CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL CHECK (n < 1e9), site int NOT NULL);
		INSERT INTO t SELECT kind || i, n, i %% 100 FROM generate_series(0, %d) i, (VALUES ('order', 0), ('stock', 1e8)) kinds (kind, n);
		ALTER TABLE t ADD FOREIGN KEY (site) REFERENCES sites; CREATE INDEX ON t (site); ANALYZE t;
		CREATE TABLE audit (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, k text, before bigint, after bigint);`, auditedRows)+
		trigger("audit", "AFTER UPDATE ON t", "INSERT INTO audit (k, before, after) VALUES (new.k, old.n, new.n)"), collection("t", "n"))
}

// auditedIntents get an order, check and take some stock, and put the order. 30% take a second item, 5% use one popular
// item, 2% are stale and 1% are refused.
func (l *lab) auditedIntents(n int) (intents []steps) {
	random, orders := rand.New(rand.NewPCG(rand.Uint64(), 1)), make([]int, auditedRows)
	for range n {
		order, stock, delta := random.IntN(auditedRows), fmt.Sprint("t/stock", random.IntN(auditedRows)), int64(-1)
		if random.IntN(20) == 0 {
			stock = "t/stock0"
		}
		key, seen := fmt.Sprint("t/order", order), orders[order]
		switch percent := random.IntN(100); {
		case percent < 2:
			seen = -1
		case percent < 3:
			delta = 1e9
		default:
			orders[order]++
		}
		intent := steps{l.saw(key, fmt.Sprintf(`{"n":%d}`, seen)), l.atLeast(stock, 1), l.add(stock, delta)}
		if random.IntN(10) < 3 {
			intent = append(intent, l.add(fmt.Sprint("t/stock", random.IntN(auditedRows)), -1))
		}
		intents = append(intents, append(intent, l.put(key, fmt.Sprintf(`{"n":%d}`, seen+1))))
	}
	return intents
}
