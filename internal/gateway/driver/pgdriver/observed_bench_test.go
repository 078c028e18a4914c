//go:build integration

package pgdriver_test

import (
	"fmt"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// BenchmarkObserved decides batches of 50 adds, on a table whose trigger the server may have to report on. Each other table has an index.
func BenchmarkObserved(b *testing.B) {
	server := pgtest.Start(b)
	for name, body := range map[string]string{
		"none":           "",
		"static-update":  "UPDATE totals SET hits = hits + 1 WHERE k = new.k",
		"dynamic-insert": "EXECUTE 'INSERT INTO audit VALUES ($1)' USING new.k",
		"dynamic-update": "EXECUTE 'UPDATE totals SET hits = hits + 1 WHERE k = $1' USING new.k",
	} {
		for _, setting := range []struct {
			busy        bool
			otherTables int
		}{{false, 0}, {true, 0}, {true, 1000}} {
			b.Run(fmt.Sprintf("%s/busy=%t/tables=%d", name, setting.busy, setting.otherTables), func(b *testing.B) {
				l := newLab(b, server.Another(b))
				schema := fmt.Sprintf(`CREATE TABLE t (k text PRIMARY KEY, n bigint NOT NULL); INSERT INTO t SELECT generate_series(0, 999), 0;
					CREATE TABLE totals (k text PRIMARY KEY, hits bigint); INSERT INTO totals TABLE t; CREATE TABLE audit (k text); CREATE TABLE noise (n int);
					DO $$ BEGIN FOR i IN 1..%d LOOP EXECUTE format('CREATE TABLE other%%s (k int PRIMARY KEY)', i); END LOOP; END $$; ANALYZE;`, setting.otherTables)
				if body != "" {
					schema += trigger("fired", "AFTER UPDATE ON t", body)
				}
				l.start(schema, collection("t", "n"))
				if setting.busy {
					keepCommitting(l, "INSERT INTO noise SELECT 1 FROM generate_series(1, 1500) n WHERE n = 1")
				}
				b.ResetTimer()
				for done := 0; done < b.N; {
					var intents []steps
					for i := done; i < min(done+50, b.N); i++ {
						intents = append(intents, steps{l.add(fmt.Sprint("t/", i%1000), 1)})
					}
					done += len(l.finish(l.batch(intents...)))
				}
			})
		}
	}
}
