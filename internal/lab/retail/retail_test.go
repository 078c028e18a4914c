package retail

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/lab/seeds"
	"sluice/internal/lab/workload"
)

var seed = flag.Uint64("seed", rand.Uint64N(1e9), "decides the benchmark's conversations")

// traffic describes the conversations of one run.
type traffic struct {
	conversations, customers int
	spread                   time.Duration // over which they begin
	pause                    [2]time.Duration
	orderFirst               float64 // the share that read an order before its customer
	twoCustomers             float64 // the share that overwrite two customers, in either order
	readOnly                 float64
	orderOnly                float64 // the share of the others that leave their customer as it is
	popular                  bool    // all of them also read one customer that nobody changes
}

var plain = traffic{conversations: 570, customers: 52, pause: [2]time.Duration{20 * time.Millisecond, 200 * time.Millisecond}, readOnly: 0.1, orderOnly: 0.3}

type record struct{ collection, key string }

// conversation reads some records, and then adds one to some of them. A model step comes before each call, and after the last.
type conversation struct {
	begins        time.Duration
	reads, writes []record
	pauses        []time.Duration
}

func (w traffic) draw(seed uint64) (all []conversation) {
	dice := workload.NewRand(seed, "retail")
	random := rand.New(&dice)
	chance := func(p float64) bool { return random.Float64() < p }
	for range w.conversations {
		// Squaring part of the draw makes the first customers about twice as busy as the average.
		u := random.Float64()
		n := int(float64(w.customers) * (u + u*u) / 2)
		customer, order := record{"customers", fmt.Sprint(n)}, record{"orders", fmt.Sprint(n, "/", random.IntN(3))}
		c := conversation{begins: time.Duration(random.Float64() * float64(w.spread)), reads: []record{customer, order}, writes: []record{order}}
		if chance(1 - w.orderOnly) {
			c.writes = append(c.writes, customer)
		}
		if chance(w.orderFirst) {
			slices.Reverse(c.reads)
		}
		if chance(w.twoCustomers) {
			c.reads = []record{customer, {"customers", fmt.Sprint((n + 1 + random.IntN(w.customers-1)) % w.customers)}}
			c.writes = c.reads
		}
		if chance(w.readOnly) {
			c.writes = nil
		}
		if w.popular {
			c.reads = append(slices.Clone(c.reads), record{"customers", "house"})
		}
		for calls := 5 + random.IntN(8); len(c.reads)+len(c.writes) < calls; {
			c.reads = append(slices.Clip(c.reads), record{"products", fmt.Sprint(random.IntN(50))})
		}
		for range len(c.reads) + len(c.writes) + 1 {
			c.pauses = append(c.pauses, w.pause[0]+time.Duration(random.Int64N(int64(w.pause[1]-w.pause[0]))))
		}
		all = append(all, c)
	}
	return all
}

// play runs a conversation through Sluice. Each step is given all that has been read, as a model's context would be.
func (c conversation) play(ctx context.Context, tx *client.Tx, steps *atomic.Int64) error {
	var seen []int
	think := func(i int) error {
		_, err := client.PureStep(ctx, tx, fmt.Sprint("turn ", i), seen, func(context.Context) (any, error) {
			steps.Add(1)
			time.Sleep(c.pauses[i])
			return nil, nil
		})
		return err
	}
	for i, r := range slices.Concat(c.reads, c.writes) {
		if err := think(i); err != nil {
			return err
		}
		tool, arguments := ".get", client.Args{"key": r.key}
		if i >= len(c.reads) {
			tool, arguments["value"] = ".put", seen[slices.Index(c.reads, r)]+1
		}
		value, err := client.Call[int](ctx, tx, r.collection+tool, arguments)
		if err != nil {
			return err
		}
		seen = append(seen, value)
	}
	return think(len(c.pauses) - 1)
}

// together begins each conversation at its time, and returns how long they took in all.
func together(all []conversation, play func(int, conversation)) time.Duration {
	start := time.Now()
	var running sync.WaitGroup
	for i, c := range all {
		running.Go(func() {
			time.Sleep(c.begins)
			play(i, c)
		})
	}
	running.Wait()
	return time.Since(start)
}

// onSluice returns the time taken and the share of model steps that were repeats. It checks that no update was lost.
// setting is a line for the tables of customers and orders.
func onSluice(t testing.TB, all []conversation, setting string) (took time.Duration, repeated float64) {
	const longLease = "runtime.lease = '1m'\n" // or a busy machine could end an attempt, whose steps would count as repeats
	s := clienttest.Start(t, longLease+fmt.Sprintf("[records.products]\n[records.customers]\n%s\n[records.orders]\n%[1]s\n", setting))
	var steps atomic.Int64
	took = together(all, func(i int, c conversation) {
		_, err := client.Run(t.Context(), s.Client, client.Workflow{ID: fmt.Sprint(i), MaxAttempts: 100},
			func(ctx context.Context, tx *client.Tx) (any, error) { return nil, c.play(ctx, tx, &steps) })
		if err != nil {
			t.Error(err)
		}
	})
	needed, updates := 0, map[record]int{}
	for _, c := range all {
		needed += len(c.pauses)
		for _, r := range c.writes {
			updates[r]++
		}
	}
	for r, want := range updates {
		got, err := client.Run(t.Context(), s.Client, client.Workflow{ID: fmt.Sprint("check ", r)}, func(ctx context.Context, tx *client.Tx) (int, error) {
			return client.Call[int](ctx, tx, r.collection+".get", client.Args{"key": r.key})
		})
		if err != nil || got.Value != want {
			t.Errorf("%v was updated %d times, and has %d (%v)", r, want, got.Value, err)
		}
	}
	return took, 1 - float64(needed)/float64(steps.Load())
}

// onMutexes gives each conversation its customers from its start to its end. Its calls and its locks cost nothing.
func onMutexes(all []conversation, customers int) time.Duration {
	locks := map[string]*sync.Mutex{}
	for n := range customers {
		locks[fmt.Sprint(n)] = &sync.Mutex{}
	}
	return together(all, func(_ int, c conversation) {
		var keys []string
		for _, r := range c.reads {
			if r.collection == "customers" && locks[r.key] != nil {
				keys = append(keys, r.key)
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			locks[key].Lock()
			defer locks[key].Unlock()
		}
		for _, pause := range c.pauses {
			time.Sleep(pause)
		}
	})
}

var settings = map[string]string{"repair": "queue_reads = false", "declared": "queue_reads = true", "learned": ""}

// Every conversation here overwrites its customer, so no two are ever let in together.
func TestNoModelStepIsRepeatedWhenReadsQueue(t *testing.T) {
	seeds.Run(t, 1, 1, func(t *testing.T, seed uint64) {
		all := traffic{conversations: 40, customers: 3, pause: [2]time.Duration{time.Millisecond, 5 * time.Millisecond}}.draw(seed)
		if _, repeated := onSluice(t, all, settings["declared"]); repeated != 0 {
			t.Errorf("%.1f%% of the steps were repeats", 100*repeated)
		}
	})
}

func TestNoUpdateIsLostWhenReadsQueueInEitherOrder(t *testing.T) {
	w := traffic{conversations: 40, customers: 3, pause: [2]time.Duration{time.Millisecond, 5 * time.Millisecond}}
	w.orderFirst, w.twoCustomers, w.readOnly, w.popular = 0.3, 0.3, 0.1, true
	seeds.Run(t, 1, 1, func(t *testing.T, seed uint64) { onSluice(t, w.draw(seed), settings["declared"]) })
}

func BenchmarkRetail(b *testing.B) {
	cases := []struct {
		name   string
		change func(*traffic)
	}{
		{"at-once", func(*traffic) {}},
		{"over-10s", func(w *traffic) { w.spread = 10 * time.Second }},
		{"either-order", func(w *traffic) { w.orderFirst = 0.3 }},
		{"two-customers", func(w *traffic) { w.twoCustomers = 0.1 }},
		{"one-popular-read", func(w *traffic) { w.popular = true }},
		{"mostly-reads", func(w *traffic) { w.readOnly = 0.9 }},
	}
	for _, c := range cases {
		w := plain
		c.change(&w)
		all := w.draw(*seed)
		for _, name := range []string{"repair", "declared", "learned"} {
			b.Run(fmt.Sprintf("%s/%s/seed=%d", c.name, name, *seed), func(b *testing.B) {
				mutex := make(chan time.Duration)
				go func() { mutex <- onMutexes(all, w.customers) }() // which only sleeps
				took, repeated := onSluice(b, all, settings[name])
				b.ReportMetric(took.Seconds(), "s")
				b.ReportMetric((<-mutex).Seconds(), "mutex-s")
				b.ReportMetric(100*repeated, "%repeated")
			})
		}
	}
}
