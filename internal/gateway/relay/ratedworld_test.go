package relay

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox"
	"sluice/internal/txn/rates"
	"sluice/internal/txn/table"
)

// ratedWorld is three gateways, the real outbox and rates, and a service that limits its requests, all on a fake clock.
type ratedWorld struct {
	driver.Unsupported
	t       *testing.T
	catalog *catalog.Catalog
	began   time.Time
	relays  []*Relay
	pools   []*Pool

	readsTwice bool // as the HTTP driver does with no cache_buster

	mu         sync.Mutex
	outbox     *outbox.Outbox
	rates      *rates.Table
	random     *rand.Rand
	limit      limiter
	lockedOut  bool // it turns effects away with 401, and takes every read
	lastID     uint64
	parked     int
	definition uint64 // of the service, as the log knows it
	requests   []ratedRequest
}

type ratedRequest struct {
	at        time.Duration
	tool, key string
	taken     bool
}

// A limiter says whether the service takes a request, and otherwise gives its Retry-After.
type limiter func(key string) (taken bool, retryAfter time.Duration)

func unlimited(string) (bool, time.Duration) { return true, 0 }

func tokenBucket(perSecond float64, burst int, retryAfter time.Duration) limiter {
	bucket := rate.NewLimiter(rate.Limit(perSecond), burst)
	return func(string) (bool, time.Duration) { return bucket.Allow(), retryAfter }
}

func fixedWindow(requests int, window time.Duration) limiter {
	counts := map[time.Time]int{}
	return func(string) (bool, time.Duration) {
		start := time.Now().Truncate(window)
		counts[start]++
		return counts[start] <= requests, time.Until(start.Add(window)).Truncate(time.Second) + time.Second
	}
}

func inRatedWorld(t *testing.T, settings string, body func(*testing.T, *ratedWorld)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		set := table.NewSet(table.Memory{})
		w := &ratedWorld{t: t, began: time.Now(), rates: rates.Load(set), random: rand.New(rand.NewPCG(1, 2)), limit: unlimited}
		w.catalog = parse(t, `
			tools.act = { service = "s", request.path = "/act" }
			tools.ask = { service = "s", request.path = "/ask", tier = "read" }
			[services.s]
			url = "http://service"
			done = "2xx"
			dedupe = "key"
			timeout = "2500ms"
			`+settings)
		w.outbox = outbox.Load(set, ratedOwner{ratedWorld: w})
		for gateway := range uint64(3) {
			r := New(Config{
				Catalog: w.catalog, Drivers: map[string]driver.Driver{"s": w}, Log: ratedLog{w, gateway + 1}, AtLevel: func(uint32) bool { return true },
			})
			w.relays, w.pools = append(w.relays, r), append(w.pools, NewPool(r))
			defer w.pools[gateway].Close()
			w.outbox.Renew(gateway+1, math.MaxInt64)
		}
		go w.tick()
		body(t, w)
	})
}

func (w *ratedWorld) now() time.Duration { return time.Since(w.began) }

func (w *ratedWorld) locked(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	w.outbox.Dispatch()
}

func (w *ratedWorld) tick() {
	for (SystemClock{}).Sleep(w.t.Context(), 50*time.Millisecond) == nil {
		w.locked(func() {
			w.outbox.PassTime()
			w.rates.Sweep(w.now().Microseconds())
			status := &api.Status{Services: []*api.ServiceStatus{{Name: "s"}}}
			w.rates.Describe(status.Services, w.now().Microseconds())
			for _, r := range w.relays {
				r.HearStatus(status)
			}
		})
	}
}

// owe commits effects, half of them on the first gateway.
func (w *ratedWorld) owe(count int, key string) {
	w.locked(func() {
		for range count {
			w.add(key, max((w.lastID+1)%4, 1))
		}
	})
}

// add is called with the lock held.
func (w *ratedWorld) add(key string, gateway uint64) {
	w.lastID++
	e := w.outbox.New(w.lastID, "s")
	e.Payload, e.Links.Gateway = payload("act", fmt.Sprintf(`{"carrier":%q}`, key)), gateway
	w.outbox.Add(e, 0)
}

func (w *ratedWorld) read(gateway int, key string) *api.Error {
	_, _, err := w.relays[gateway].Read(w.t.Context(), &catalog.Call{Tool: w.catalog.Tools["ask"], Arguments: fmt.Appendf(nil, `{"carrier":%q}`, key)})
	return err
}

// readAt makes reads at a steady rate, and returns when all have ended.
func (w *ratedWorld) readAt(perSecond int, span time.Duration) (slowest time.Duration, failed int) {
	var reads sync.WaitGroup
	for i := range perSecond * int(span.Seconds()) {
		reads.Go(func() {
			began := time.Now()
			err := w.read(i%3, "")
			w.locked(func() {
				slowest = max(slowest, time.Since(began))
				if err != nil {
					failed++
				}
			})
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	reads.Wait()
	return slowest, failed
}

// drainsBy fails unless all is delivered by then, and nothing parked.
func (w *ratedWorld) drainsBy(limit time.Duration) {
	w.t.Helper()
	for owed, parked := uint64(1), 0; owed > 0; time.Sleep(100 * time.Millisecond) {
		w.locked(func() { owed, parked = w.outbox.Owed("s"), w.parked })
		if w.now() > limit || parked > 0 {
			w.t.Fatalf("after %v, %d effects are owed and %d are parked", w.now(), owed, parked)
		}
	}
	w.t.Logf("drained after %v, with 429s for %.2f%%", w.now(), 100*w.shareThrottled(0))
}

func (w *ratedWorld) count(wanted func(ratedRequest) bool) (n int) {
	w.locked(func() {
		for _, r := range w.requests {
			if wanted(r) {
				n++
			}
		}
	})
	return n
}

func (w *ratedWorld) shareThrottled(since time.Duration) float64 {
	return float64(w.count(func(r ratedRequest) bool { return r.at >= since && !r.taken })) / float64(w.count(func(r ratedRequest) bool { return r.at >= since && r.taken }))
}

func (w *ratedWorld) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	answer := w.answer(ctx, call)
	if !w.readsTwice || call.Tool.Held() {
		return answer
	}
	if _, err := driver.AwaitSecondRequest(ctx, answer, deadline); err != nil {
		return driver.Unsent(err.Error())
	}
	return w.answer(ctx, call)
}

// answer comes after 50 ms to 2 s, also with a 429.
func (w *ratedWorld) answer(ctx context.Context, call *driver.Call) driver.Answer {
	var latency time.Duration
	answer := driver.Answer{Kind: driver.Done, Value: []byte("1")}
	w.locked(func() {
		key := gjson.GetBytes(call.Arguments, "carrier").Str
		taken, retryAfter := w.limit(key)
		if !taken {
			answer = driver.Answer{Kind: driver.Retry, Throttled: true, RetryAfter: retryAfter, Reason: "429"}
		}
		if w.lockedOut && call.Tool.Held() {
			answer, taken = driver.Answer{Kind: driver.Retry, Status: http.StatusUnauthorized, Reason: "401"}, false
		}
		w.requests = append(w.requests, ratedRequest{w.now(), call.Tool.Name, key, taken})
		latency = time.Duration(float64(50*time.Millisecond) * math.Pow(40, w.random.Float64()))
	})
	_ = SystemClock{}.Sleep(ctx, latency)
	return answer
}

type ratedLog struct {
	w       *ratedWorld
	gateway uint64
}

func (l ratedLog) Do(ctx context.Context, command *wire.Command) (*wire.Reply, error) {
	reply := &wire.Reply{ClockUs: l.w.now().Microseconds()}
	l.w.locked(func() {
		switch body := proto.CloneOf(command).Body.(type) {
		case *wire.Command_AskPermit:
			reply.Permit = l.w.rates.Ask(body.AskPermit, reply.ClockUs)
		case *wire.Command_Report:
			l.w.outbox.Report(l.gateway, body.Report)
		}
	})
	return reply, ctx.Err()
}

func (l ratedLog) Send(command *wire.Command) { _, _ = l.Do(context.Background(), command) }

type ratedOwner struct {
	outbox.Owner
	*ratedWorld
}

func (o ratedOwner) Push(gateway uint64, job *wire.Job) {
	o.pools[gateway-1].Take([]*wire.Job{proto.CloneOf(job)})
}
func (o ratedOwner) Finished(*wire.Effect, *wire.Result) {}
func (o ratedOwner) Parked(*wire.Effect)                 { o.parked++ }
func (o ratedOwner) Limits(string) *wire.ServiceLimits {
	return &wire.ServiceLimits{Concurrency: uint32(o.catalog.Services["s"].Concurrency), Definition: o.definition}
}
func (o ratedOwner) WallMs() int64  { return time.Now().UnixMilli() }
func (o ratedOwner) ClockUs() int64 { return o.now().Microseconds() }
func (o ratedOwner) Level() uint32  { return wire.Level }
