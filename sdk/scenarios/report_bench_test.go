//go:build integration

package scenarios

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/testbuild"
)

var (
	orderRate   = flag.Float64("report.rate", 500, "orders a second in BenchmarkOrdersBesideAReport")
	reportThink = flag.Duration("report.think", 20*time.Second, "how long its report's model thinks")
	reportRows  = flag.Int("report.rows", 2_000_000, "the shipments that its table starts with")
)

const reportTools = `
[services]
db = { driver = "postgres", url = %q }
mail = { url = %q, done = "2xx", dedupe = "key", key_lifetime = "24h" }
[records]
stock = { service = "db", table = "stock", key_columns = ["sku"], columns = ["qty"] }
shipments = { service = "db", table = "shipments", key_columns = ["id"], columns = ["state"] }
[tools]
take = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = "n", negate = true, min = 0 }
ship = { records = "shipments", op = "put", key = "{id}", value = "row" }
mail = { service = "mail", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/" }
taken = { service = "db", tier = "read", resources = ["stock"], isolation = %[3]q, request.sql = "SELECT sum(1000000 - qty) AS n FROM stock" }
booked = { service = "db", tier = "read", resources = ["shipments"], isolation = %[3]q, request.sql = "SELECT count(*) AS n FROM shipments WHERE state = 'booked'" }
`

// BenchmarkOrdersBesideAReport times orders on real processes and PostgreSQL, while one report reads two whole tables, asks a model and mails.
// Orders arrive at random whether or not earlier ones have ended, and each is timed from when it was due. Run it with -benchtime 1x.
func BenchmarkOrdersBesideAReport(b *testing.B) {
	for _, form := range []string{"none", "tx.snapshot", "isolation=snapshot", "isolation=claim"} {
		b.Run(form, func(b *testing.B) {
			for b.Loop() {
				timeOrdersBeside(b, form)
			}
		})
	}
}

func timeOrdersBeside(b *testing.B, form string) {
	db, mail := pgtest.Start(b), httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	b.Cleanup(mail.Close)
	db.Run(b, fmt.Sprintf(`CREATE TABLE stock (sku text PRIMARY KEY, qty int); INSERT INTO stock SELECT n, 1000000 FROM generate_series(0, 999) n;
		CREATE TABLE shipments AS SELECT n::text AS id, 'delivered' AS state FROM generate_series(1, %d) n; ALTER TABLE shipments ADD PRIMARY KEY (id)`, *reportRows))
	db.Run(b, "VACUUM ANALYZE")
	db.Run(b, "CHECKPOINT")
	isolation := "claim"
	if form == "isolation=snapshot" {
		isolation = "snapshot"
	}
	rig := Start(b, testbuild.Sluice(b), fmt.Sprintf(reportTools, db.URL, mail.URL, isolation))
	worker, err := client.Dial(b.Context(), client.Config{Gateways: rig.GatewayAddrs()})
	must(b, err)
	defer worker.Close()

	warmUp, _ := placeOrdersDuring(b, worker, func() { time.Sleep(3 * time.Second) })
	asked := 0
	took, worstAt := placeOrdersDuring(b, worker, func() { asked = report(b, worker, form) })
	if got, want := db.Text(b, "SELECT count(*), (SELECT sum(1000000 - qty) FROM stock) FROM shipments WHERE state = 'booked'"), len(warmUp)+len(took); got != fmt.Sprint(want, ",", want) {
		b.Errorf("%d orders have committed, and the database has %s shipments and takes", want, got)
	}
	slices.Sort(took)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "worst-ms": 1} {
		b.ReportMetric(took[int(share*float64(len(took)-1))].Seconds()*1000, name)
	}
	b.ReportMetric(worstAt.Seconds(), "worst-at-s")
	b.ReportMetric(float64(len(took)), "orders")
	b.ReportMetric(float64(asked), "model-calls")
}

// placeOrdersDuring returns how long each order took, and when the slowest was due.
func placeOrdersDuring(b *testing.B, worker *client.Client, job func()) (took []time.Duration, worstAt time.Duration) {
	began, worst := time.Now(), time.Duration(0)
	var done atomic.Bool
	var running sync.WaitGroup
	var mu sync.Mutex
	running.Go(func() { defer done.Store(true); job() })
	popular := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0)), 1.1, 1, 999)
	for next := time.Now(); !done.Load(); next = next.Add(time.Duration(mathrand.ExpFloat64() / *orderRate * float64(time.Second))) {
		due, id, sku := next, rand.Text(), fmt.Sprint(popular.Uint64())
		time.Sleep(time.Until(due))
		running.Go(func() {
			if _, err := client.Run(b.Context(), worker, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
				return nil, placeOrder(ctx, tx, id, sku)
			}); err != nil {
				b.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(due))
			if last := took[len(took)-1]; last > worst {
				worst, worstAt = last, due.Sub(began)
			}
		})
	}
	running.Wait()
	return took, worstAt
}

func placeOrder(ctx context.Context, tx *client.Tx, id, sku string) error {
	if _, err := tx.Call(ctx, "take", fmt.Appendf(nil, `{"sku":%q,"n":1}`, sku)); err != nil {
		return err
	}
	if _, err := tx.Call(ctx, "ship", fmt.Appendf(nil, `{"id":%q,"row":{"state":"booked"}}`, id)); err != nil {
		return err
	}
	_, err := tx.Call(ctx, "mail", fmt.Appendf(nil, `{"text":%q}`, id))
	return err
}

// report returns how often it has asked its model.
func report(b *testing.B, worker *client.Client, form string) (asked int) {
	if form == "none" {
		time.Sleep(*reportThink)
		return 0
	}
	_, err := client.Run(b.Context(), worker, client.Workflow{ID: "report"}, func(ctx context.Context, tx *client.Tx) (_ any, err error) {
		var counts []int64
		if form != "tx.snapshot" {
			counts, err = readCounts(ctx, tx)
		} else if counts, err = client.Snapshot(ctx, tx, readCounts); err == nil && counts[0] != counts[1] {
			err = fmt.Errorf("the snapshot has %d shipments and %d takes", counts[0], counts[1])
		}
		if err != nil {
			return nil, err
		}
		summary, err := client.PureStep(ctx, tx, "summary", counts, func(context.Context) (string, error) {
			asked++
			time.Sleep(*reportThink)
			return fmt.Sprint(counts), nil
		})
		if err == nil {
			_, err = tx.Call(ctx, "mail", fmt.Appendf(nil, `{"text":%q}`, summary))
		}
		return nil, err
	})
	if err != nil {
		b.Error(err)
	}
	return asked
}

func readCounts(ctx context.Context, tx *client.Tx) (counts []int64, _ error) {
	for _, tool := range []string{"booked", "taken"} {
		answer, err := tx.Call(ctx, tool, nil)
		if err != nil {
			return nil, err
		}
		counts = append(counts, gjson.GetBytes(answer.Value, "rows.0.n").Int())
	}
	return counts, nil
}
