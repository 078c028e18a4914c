package sim

import (
	"context"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/workerdriver"
	"sluice/internal/transport/wire"
)

// In some seeds the workers run the tools of some services as hosted functions. A gateway then offers such a service
// only while a worker is connected to it, and a worker's answer may miss its relay and come late through any gateway.
//
// The outbox's routing, the logging of offers and what a late answer proves are the real ones. The workers' slots and
// the forwarding of calls have goroutines, and are modelled here.

type hostedPlan struct {
	Services []string // in order
	Slots    uint32   // of each worker
}

func (p *plan) drawHosted(seed uint64) {
	d := diceOf(seed ^ 0x405_7ed)
	if seed < FirstSeedWithFunctions || !d.chance(0.4) {
		return
	}
	p.Hosted.Slots = pick[uint32](d, 1, 2, 100)
	for _, name := range some(d, 0.7, []string{"board", "carrier", "email"}) {
		s := p.Services[name]
		if name == "carrier" && p.Deciding.Booking && s.Dedupe != catalog.DedupeKey { // a function needs a key to decide
			continue
		}
		if s.Dedupe == catalog.DedupeLookup { // and cannot be looked up
			s.Dedupe = catalog.DedupeNone
		}
		p.Services[name], p.Hosted.Services = s, append(p.Hosted.Services, name)
	}
}

func (h hostedPlan) configure(c *catalog.Catalog) {
	for _, name := range h.Services {
		if service := c.Services[name]; service != nil {
			delete(c.Services, name)
			service.Name, service.Driver = wire.HostedService(name), catalog.DriverWorker
			c.Services[service.Name] = service
		}
	}
}

func (w *world) hostServices() {
	for _, name := range w.plan.Hosted.Services {
		w.services[wire.HostedService(name)] = w.services[name]
	}
}

// connected counts the live workers that use a gateway.
func (f *front) connected() (n uint32) {
	for _, k := range f.world.workers {
		if k != nil && k.running() && k.confirmed && k.stream.session.front == f {
			n++
		}
	}
	return n
}

// offer is gateway.Config.Offers.
func (f *front) offer() *wire.Offers {
	plan := f.world.plan.Hosted
	slots := f.connected() * plan.Slots
	if len(plan.Services) == 0 || slots == f.offeredSlots {
		return f.offers
	}
	f.offeredSlots, f.offers = slots, &wire.Offers{Number: f.offers.GetNumber() + 1}
	for _, name := range plan.Services {
		if slots > 0 {
			f.offers.Offers = append(f.offers.Offers, &wire.Offer{Service: wire.HostedService(name), Slots: slots})
		}
	}
	return f.offers
}

// checkOffered fails if a hosted job is pushed to a gateway that has never had a worker.
func (f *front) checkOffered(jobs []*wire.Job) {
	for _, job := range jobs {
		if len(job.Effects) == 0 || !wire.IsHosted(job.Effects[0].Service) {
			continue
		}
		f.world.count("hosted: a job was pushed to a gateway")
		if job.Home != 0 {
			f.world.count("hosted: a home pushed a job")
		}
		if f.offers == nil {
			f.world.fail("effect %d was pushed to %s, which has never offered %s", job.Effects[0].Id, f.name, job.Effects[0].Service)
		}
	}
}

// hostedCaller is a gateway's driver for a hosted service.
type hostedCaller struct {
	caller
	front *front
}

// Send implements driver.Driver.
func (c hostedCaller) Send(ctx context.Context, deadline time.Time, sent *driver.Call) driver.Answer {
	if sent.Tool.Completes { // it runs no function, and these have neither defaults nor validators
		return driver.Answer{Kind: driver.Done, Value: []byte("null")}
	}
	w := c.world
	_, awaited := driver.CallerOf(ctx)
	forwarded := awaited && slices.ContainsFunc(w.fronts, func(f *front) bool { return f.running() && f.connected() > 0 })
	if c.front.connected() == 0 && !forwarded {
		w.count("hosted: a call found no worker")
		return driver.Answer{Kind: driver.Retry, Reason: "no live worker offers it", NotSent: true, RetryAfter: 50 * ms}
	}
	answer := c.caller.Send(ctx, deadline, sent)
	kind, answered := returnKinds[answer.Kind]
	if sent.Job == nil || !answered {
		return answer
	}
	missed := w.stormy() && w.chance(0.15)
	if missed || sent.Tool.Dedupe == catalog.DedupeNone {
		w.settleLate(workerdriver.TicketOf(sent, deadline), &api.Return{Kind: kind, ValueJson: string(answer.Value)})
	}
	if missed {
		w.count("hosted: an answer missed its relay")
		return driver.Answer{Kind: driver.NoAnswer, Reason: "its worker's stream ended while it ran"}
	}
	return answer
}

var returnKinds = map[driver.Kind]api.Return_Kind{
	driver.Done: api.Return_DONE, driver.Refused: api.Return_REFUSED, driver.Retry: api.Return_RETRY,
}

// settleLate has a worker bring its answer to some gateway, at some time, unless that gateway is down.
func (w *world) settleLate(ticket *wire.Ticket, answer *api.Return) {
	command := workerdriver.Proof(ticket, answer)
	if command == nil {
		return
	}
	w.after(nil, w.upTo(pick(w.dice, 10*ms, maxLateness)), func() {
		if f := pick(w.dice, w.fronts...); f.running() && f.gateway != nil && len(f.router.Homes()) >= int(ticket.Report.Home) {
			w.count("hosted: a worker brought an answer with its ticket")
			f.router.Send(command)
		}
	})
}
