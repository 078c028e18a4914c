package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

type turnsCase struct {
	name           string
	importers      int
	keyed          bool
	bulk, bookings api.Priority
	config         string
}

// BenchmarkBookingsBesideAnImport has imports of 5,000 rows fill 100 slots for ten seconds, while another customer books 20 times a second.
// Run it with -benchtime 1x.
func BenchmarkBookingsBesideAnImport(b *testing.B) {
	for _, c := range []turnsCase{
		{name: "no import"},
		{name: "no keys", importers: 1},
		{name: "keys", importers: 1, keyed: true},
		{name: "keys and concurrency", importers: 1, keyed: true, config: "workflows.book.concurrency = 95"},
		{name: "200 importers", importers: 200, keyed: true},
		{name: "200 importers and priorities", importers: 200, keyed: true, bulk: api.Priority_LOW, bookings: api.Priority_HIGH},
	} {
		b.Run(c.name, c.measure)
	}
}

func (c turnsCase) measure(b *testing.B) {
	ctx, rig := b.Context(), Start(b, Build(b, "sluice/cmd/sluice"), c.config+"\nruntime.lease = '1m'")
	worker, err := client.Dial(ctx, client.Config{Gateways: rig.GatewayAddrs()})
	must(b, err)
	defer worker.Close()
	book := client.Handle(func(_ context.Context, _ *client.Tx, ms int) (int, error) {
		time.Sleep(time.Duration(ms) * time.Millisecond)
		return ms, nil
	})
	_, err = worker.Serve(ctx, map[string]client.Handler{"book": book}, 100)
	must(b, err)
	var submitted atomic.Int64
	run := func(customer string, priority api.Priority, ms int) {
		s := client.Submission{Name: "book", Input: ms, Priority: priority}
		if c.keyed {
			s.Key = customer
		}
		id, refusal := worker.Submit(ctx, s)
		submitted.Add(1)
		if got, err := client.Await[int](ctx, worker, id); got != ms || err != nil {
			b.Errorf("%s returned %d, %v, %v", id, got, refusal, err)
		}
	}

	var all sync.WaitGroup
	rows, began := 5000*min(c.importers, 1), time.Now()
	for i := range rows {
		all.Go(func() { run(fmt.Sprint("importer ", i%c.importers), c.bulk, 100+rand.IntN(200)) })
	}
	Await(b, "the import is submitted", func() bool { return int(submitted.Load()) == rows })
	waits := make([]time.Duration, 100)
	for i := range waits {
		time.Sleep(50 * time.Millisecond)
		all.Go(func() {
			asked := time.Now()
			run("urgent", c.bookings, 0)
			waits[i] = time.Since(asked)
		})
	}
	all.Wait()
	slices.Sort(waits)
	b.ReportMetric(waits[50].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[99].Seconds()*1000, "max-ms")
	b.ReportMetric(float64(rows)/time.Since(began).Seconds(), "rows/s")
}
