package sleepers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/client"
	"sluice/internal/lab/cluster"
)

const (
	name = "settle"
	week = 7 * 24 * time.Hour

	callers, callsEach = 16, 256
	workers, slotsEach = 4, 200
	stalledAfter       = time.Minute
	sampled            = 200
)

// Plan is empty for a run with no sleepers.
type Plan struct {
	Count    int     // that are submitted before the workload starts
	Rate     float64 // a second
	Stampede int     // how many of them time out at once. The others wait for a week
}

// Check refuses a plan that makes no sense.
func (p Plan) Check() error {
	if p.Count < 0 || p.Stampede < 0 || p.Stampede > p.Count || p.Count > 0 && !(p.Rate >= 1) {
		return fmt.Errorf("--stampede must be from 0 to --asleep, and --asleep-rate at least 1, but they are %d, %d and %v", p.Stampede, p.Count, p.Rate)
	}
	return nil
}

// LoadTime is how long Load takes if the cluster keeps up.
func (p Plan) LoadTime() time.Duration { return p.timeFor(p.Count) }

func (p Plan) timeFor(n int) time.Duration {
	return time.Duration(float64(n) / p.Rate * float64(time.Second))
}

// stampedes spreads the stampede evenly among the others, so that its rows lie far apart on the disk.
func (p Plan) stampedes(n int) bool { return n*p.Stampede/p.Count != (n+1)*p.Stampede/p.Count }

// shipment is an input of about 180 bytes.
type shipment struct {
	Number   int    `json:"number"`
	Customer string `json:"customer"`
	Booking  string `json:"booking"`
	Charge   string `json:"charge"`
	Cents    int    `json:"cents"`
	Carrier  string `json:"carrier"`
}

// Herd is one run's sleepers.
type Herd struct {
	Plan
	Seed    uint64
	Cluster *cluster.Cluster
	Admin   *cluster.Admin
	Due     time.Time // of the stampede

	clients []*client.Client
	servers []*client.Server
	loaded  time.Duration

	mu     sync.Mutex
	late   map[int]time.Duration // by number, at its first start
	starts int
}

func (h *Herd) submission(n int) client.Submission {
	draw := rand.New(rand.NewPCG(h.Seed, uint64(n)))
	s := client.Submission{Name: name, ID: fmt.Sprintf("delivery/%016x-%d", draw.Uint64(), n), Input: shipment{
		Number: n, Customer: fmt.Sprintf("customer-%d@example.com", draw.IntN(1+draw.IntN(1_000_000))), Cents: draw.IntN(1_000_000),
		Booking: fmt.Sprintf("bk_%016x%08x", draw.Uint64(), draw.Uint32()), Charge: fmt.Sprintf("ch_%016x%08x", draw.Uint64(), draw.Uint32()),
		Carrier: fmt.Sprint("carrier-", draw.IntN(20)),
	}}
	s.After = client.AfterSignal() // which never comes
	if h.stampedes(n) {
		s.Timeout = max(time.Until(h.Due), 0) + 2*time.Millisecond // it and the log's clock are both rounded down
	} else {
		s.Timeout = week + time.Duration(draw.Int64N(int64(24*time.Hour)))
	}
	return s
}

func (h *Herd) settle(_ context.Context, _ *client.Tx, s shipment) (int, error) {
	late := time.Since(h.Due)
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, again := h.late[s.Number]; !again {
		h.late[s.Number] = late
	}
	h.starts++
	return s.Number, nil
}

// Load starts the workers, and submits all sleepers. Close must follow, even after an error.
func (h *Herd) Load(ctx context.Context) error {
	if err := h.connect(ctx); err != nil {
		return err
	}
	var next atomic.Int64
	began := time.Now()
	calling, ctx := errgroup.WithContext(ctx)
	for i := range min(callers*callsEach, h.Count) {
		calling.Go(func() error {
			for n := int(next.Add(1)) - 1; n < h.Count; n = int(next.Add(1)) - 1 {
				if err := h.submitAt(ctx, h.clients[i%callers], n, began.Add(h.timeFor(n))); err != nil {
					return fmt.Errorf("sleeper %d: %w", n, err)
				}
			}
			return nil
		})
	}
	err := calling.Wait()
	h.loaded = time.Since(began)
	return err
}

func (h *Herd) connect(ctx context.Context) error {
	h.late = make(map[int]time.Duration, h.Stampede)
	for i := range callers {
		c, err := client.Dial(ctx, client.Config{Gateways: h.Cluster.GatewayAddrs(), Name: fmt.Sprint("sleepers-", i), TLS: h.Cluster.Secure})
		if err != nil {
			return err
		}
		h.clients = append(h.clients, c)
	}
	for _, c := range h.clients[:workers] {
		server, err := c.Serve(ctx, map[string]client.Handler{name: client.Handle(h.settle)}, slotsEach)
		if err != nil {
			return err
		}
		h.servers = append(h.servers, server)
	}
	return nil
}

func (h *Herd) submitAt(ctx context.Context, c *client.Client, n int, at time.Time) error {
	for pause, tries := time.Until(at), 0; ; tries++ {
		if err := cluster.Sleep(ctx, pause); err != nil {
			return err
		}
		_, err := c.Submit(ctx, h.submission(n))
		hint, retryable := client.Retryable(err)
		if !retryable || tries == 600 {
			return err
		}
		pause = hint + 100*time.Millisecond
	}
}

// Close ends the workers and the connections.
func (h *Herd) Close() {
	for _, server := range h.servers {
		server.Stop()
	}
	for _, c := range h.clients {
		c.Close()
	}
}

// AwaitStampede waits until only those that sleep for a week are left, and then checks a sample of all.
func (h *Herd) AwaitStampede(ctx context.Context) error {
	least, progressed := uint64(h.Count), time.Now()
	for time.Since(progressed) < stalledAfter {
		switch status, err := h.Admin.Status(ctx); {
		case err != nil:
		case status.Submissions <= uint64(h.Count-h.Stampede):
			return h.checkSample(ctx)
		case status.Submissions < least:
			least, progressed = status.Submissions, time.Now()
		}
		if err := cluster.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return fmt.Errorf("the stampede has stalled with %d submissions left", least)
}

// checkSample asks the leader for its counts, and about some sleepers.
func (h *Herd) checkSample(ctx context.Context) error {
	for range sampled {
		n := rand.IntN(h.Count)
		s, err := h.clients[0].Status(ctx, h.submission(n).ID, 0)
		if err != nil || s.Asleep == h.stampedes(n) || h.stampedes(n) && s.Outcome.GetResultJson() != fmt.Sprint(n) {
			return errors.Join(fmt.Errorf("sleeper %d, of which stampedes is %t, is %v", n, h.stampedes(n), s), err)
		}
	}
	status, err := h.Admin.Status(ctx)
	if left := uint64(h.Count - h.Stampede); err == nil && status.AsleepSubmissions != left {
		return fmt.Errorf("%d workflows are asleep, and not %d", status.AsleepSubmissions, left)
	}
	return err
}

// Judge prints how late the stampede started. It fails if any sleeper started early, or one that was due did not start.
func (h *Herd) Judge(out io.Writer) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	fmt.Fprintf(out, "%d sleepers were loaded in %.1f s\n", h.Count, h.loaded.Seconds())
	var all []time.Duration
	for n, late := range h.late {
		if late < 0 || !h.stampedes(n) {
			return fmt.Errorf("sleeper %d started before it was due", n)
		}
		all = append(all, late)
	}
	if len(all) != h.Stampede {
		return fmt.Errorf("%d sleepers were due, and %d started", h.Stampede, len(all))
	}
	if len(all) > 0 {
		slices.Sort(all)
		fmt.Fprintf(out, "%d fell due, and had %d starts. Late by: first %.2f s, p50 %.1f s, p99 %.1f s, last %.1f s\n",
			len(all), h.starts, all[0].Seconds(), all[len(all)/2].Seconds(), all[len(all)*99/100].Seconds(), all[len(all)-1].Seconds())
	}
	return nil
}
