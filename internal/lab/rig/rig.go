package rig

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"sluice/api"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/lab/workload"
	"sluice/internal/transport/wire"
)

// rateEach is how many workflows a synthetic gateway starts in a second.
const rateEach = 1000

// Options describes the synthetic share of a run.
type Options struct {
	Rate     int // workflows a second at the workload's peak, in whole thousands
	Homes    int
	Seed     uint64
	Workload *workload.Workload // whose rate it rises and falls with
}

// Rig is synthetic gateways with their World. Call Tools, Start, Stop and Judge in that order, and Close in any case.
type Rig struct {
	Options
	phases   phases
	world    *World
	ledger   net.Listener // for the undos that are given to real gateways
	gateways []*gateway
	start    time.Time
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// New starts the services.
func New(options Options) (r *Rig, err error) {
	if options.Rate <= 0 || options.Rate%rateEach != 0 {
		return nil, fmt.Errorf("the synthetic rate must be in whole thousands, not %d", options.Rate)
	}
	shape := Shape{Scale: (options.Rate + 2999) / 3000, Homes: options.Homes, Prefix: "rig_"}
	r = &Rig{Options: options, stop: func() {}}
	var workflows int
	r.phases, workflows = phasesOf(options.Workload, options.Rate/rateEach)
	r.world = NewWorld(shape, workflows)
	if r.ledger, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return nil, err
	}
	go func() { _ = http.Serve(r.ledger, http.HandlerFunc(r.serveUndo)) }() // until Close
	return r, nil
}

func (r *Rig) serveUndo(w http.ResponseWriter, request *http.Request) {
	if body, err := io.ReadAll(request.Body); err == nil && request.URL.Path == "/reversals" {
		result := r.world.undo(body, xxhash.Sum64String(request.Header.Get("Idempotency-Key")))
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"balance":%d,"version":%d}`, result.GetBalance(), result.Version)
	}
}

// Tools returns what the cluster's configuration must have added to it.
func (r *Rig) Tools() (text []byte) {
	for _, name := range []string{"carrier", "email", "inventory", "ledger"} {
		text = fmt.Appendf(text, "\n[services.rig_%s]\nurl = \"http://%s\"\nconcurrency = %d\ndedupe = \"key\"\nkey_lifetime = \"24h\"\nremembers_refusals = true\ncache_buster = \"\"\n",
			name, r.ledger.Addr(), max(6144, 2*r.Rate))
	}
	return append(text, `done = { has = ["balance"] }

[records.rig_ledger]
service = "rig_ledger"
account = true
sole_writer = true
never_refuses_undo = true
load = { path = "/accounts/{@record...}" }

[tools.rig_enter]
records = "rig_ledger"
op = "add"
key = "{account...}"
amount = "amount"
fee = 0
min = 0
max = inf
request = { path = "/entries", body = { account = "{@record}", amount = "{@amount}", memo = "{memo}" } }
undo_leaves_trace = false
undo = { path = "/reversals", body = { entry = "{@result.entry}" } }
schema.type = "object"
schema.properties = { account = { type = "string" }, amount = { type = "integer" }, delta = { type = "integer" }, memo = { type = "string" } }
`...)
}

// Start has the gateways join a cluster, and offer their load from a time on. They go on delivering until Stop.
func (r *Rig) Start(ctx context.Context, orderer leaderclient.Config, start time.Time) error {
	r.start = start
	ctx, r.stop = context.WithCancel(ctx)
	seeds := rand.New(rand.NewPCG(r.Seed, 0))
	for n := range r.Rate / rateEach {
		g := &gateway{id: seeds.Uint64() &^ wire.LocalGateway, waits: map[*phase][]time.Duration{}}
		g.Traffic = NewTraffic(g, r.world, seeds.Uint64())
		r.gateways = append(r.gateways, g)
		if err := g.join(ctx, orderer); err != nil {
			return err
		}
		r.running.Go(func() { g.keepLeases(ctx) })
		r.running.Go(func() {
			g.run(ctx, start, func(at time.Duration) {
				g.measuring = r.phases.measuring(time.Since(start))
				if p := r.phases.at(at); p != nil && n < p.gateways {
					g.Start(p.firstWorkflow+int((at-p.from).Milliseconds())*p.gateways+n, g.id)
				}
			})
		})
	}
	return nil
}

// Unfinished counts the workflows that have yet to be told their outcome.
func (r *Rig) Unfinished() int { return len(r.world.fates) - int(r.world.ended.Load()) }

// Stop ends the deliveries, and asks the cluster for the outcome of every id. Call it once nothing is owed.
func (r *Rig) Stop(ctx context.Context) error {
	r.stop()
	r.running.Wait()
	const atOnce = 4096
	asking, ctx := errgroup.WithContext(ctx)
	for first := range atOnce {
		asking.Go(func() error {
			for number := first; number < len(r.world.fates); number += atOnce {
				id := idOf(number, r.world.fates[number].salt)
				q := &wire.Query{Body: &wire.Query_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: id}}}
				reply, err := r.gateways[0].links[wire.HomeOf(id, uint32(r.Homes))].Ask(ctx, q)
				if err != nil {
					return err
				}
				r.world.checkOutcome(number, reply.Outcome)
			}
			return nil
		})
	}
	return asking.Wait()
}

// Close ends the connections and the services.
func (r *Rig) Close() {
	r.stop()
	r.running.Wait()
	for _, g := range r.gateways {
		g.close()
	}
	_ = r.ledger.Close()
}

// Judge prints the figures of each phase. It fails if a promise was broken.
func (r *Rig) Judge(out io.Writer) error {
	lags := map[*phase][]time.Duration{}
	for i := range r.world.fates {
		if f := &r.world.fates[i]; f.state == api.Outcome_COMMITTED {
			p := r.phases.measuring(f.toldAt - r.start.Sub(r.world.began))
			lags[p] = append(lags[p], max(0, f.releasedAt-f.toldAt))
		}
	}
	for _, p := range r.phases {
		var waits []time.Duration
		for _, g := range r.gateways {
			waits = append(waits, g.waits[p]...)
		}
		fmt.Fprintf(out, "synthetic: %d offered, %.0f commits/s; a command's wait %s; release lag %s\n",
			p.gateways*rateEach, float64(len(lags[p]))/(p.until-p.measuredFrom).Seconds(), percentiles(waits), percentiles(lags[p]))
	}
	err := r.world.Check()
	fmt.Fprintf(out, "synthetic: checked %d workflows, with %.2f repairs each: %d violations\n",
		len(r.world.fates), float64(r.world.Repairs())/float64(len(r.world.fates)), r.world.violations)
	if len(r.world.failures) > 0 {
		fmt.Fprintf(out, "synthetic: these failed: %v\n", r.world.failures)
	}
	return err
}

func percentiles(times []time.Duration) string {
	if len(times) == 0 {
		return "was not measured"
	}
	slices.Sort(times)
	ms := func(percent int) float64 { return times[(len(times)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, most %.0f ms", ms(50), ms(99), ms(100))
}
