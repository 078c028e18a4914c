package run

import (
	"math"
	"slices"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A purchase's lead is how long its own run's requests may take before it can leave. The log refuses a seal
// whose lead could outlast a hold (I28). If a lead left any of those requests out:
//
//	an order makes eight notes on one customer, and buys a seat     it commits, and the notes go one after another
//	the hold expires behind them                                    the notes stand, and the seat is somebody else's

// leadingWrite is a write that the run's purchases follow after the commit.
type leadingWrite struct {
	service *catalog.Service
	rateKey uint64
	held    *wire.Held   // either a held call,
	access  *wire.Access // or the writes to a record
}

// timePurchases follows putPurchasesFirst. It gives each purchase its lead, and marks the leading writes, which must not wait behind other runs either.
func (t *Attempt) timePurchases(seal *wire.Seal) {
	first := slices.IndexFunc(seal.Held, (*wire.Held).IsPurchase)
	if first < 0 {
		return
	}
	writes := t.leadingWrites(seal, first)
	var purchasesMs, timeoutsMs int64
	permits := permitCounts{}
	for _, held := range seal.Held {
		if !held.IsPurchase() {
			continue
		}
		c := t.calls[held.Index]
		permitMs := permits.takeMs(c.Tool.Service, held.RateKey)
		held.LeadMs = t.leadMs(writes, longestAllowance(c)) + max(purchasesMs, permitMs)
		purchasesMs += held.RequestMs
		timeoutsMs += c.Tool.Service.Timeout.Milliseconds()
		if len(writes) > 1 {
			held.SlowestMs = t.leadMs(writes, math.MaxInt64) + timeoutsMs + permitMs
		}
	}
	for _, w := range writes {
		requestMs := max(1, allowanceMs(t.calls[seal.Held[first].Index], w.service.Timeout))
		if w.held != nil {
			w.held.LeadingMs, w.held.RateKey = requestMs, w.rateKey
		} else {
			w.access.LeadingMs = requestMs
		}
	}
}

// leadingWrites takes the place of a seal's first purchase.
func (t *Attempt) leadingWrites(seal *wire.Seal, first int) (writes []leadingWrite) {
	followsRefusable := slices.ContainsFunc(seal.Held, func(held *wire.Held) bool { return held.IsPurchase() && held.Irreversible })
	for i, held := range seal.Held {
		if !held.Decided && (held.Chained && i < first || !held.Chained && held.Refusable && followsRefusable) {
			c := t.calls[held.Index]
			writes = append(writes, leadingWrite{service: c.Tool.Service, rateKey: c.Tool.Service.Rate.KeyOf(c.Arguments), held: held})
		}
	}
	for _, a := range seal.Records {
		if followsRefusable && a.Refusable && slices.ContainsFunc(a.Ops, record.Writes) {
			i := slices.IndexFunc(t.calls, func(c *Call) bool { return c.counts() && c.Tool.Service.Name == a.Service })
			writes = append(writes, leadingWrite{service: t.calls[i].Tool.Service, access: a})
		}
	}
	return writes
}

// leadMs returns how long the run's decider and its leading writes may take. Chained writes go one after another,
// and the others side by side, as far as their service's concurrency allows. The decider and the slowest write share one allowance.
func (t *Attempt) leadMs(writes []leadingWrite, longest time.Duration) int64 {
	countedMs := func(timeout time.Duration) int64 { return min(timeout, longest).Milliseconds() }
	var slowest time.Duration
	var chainMs, besideMs, permitsMs int64
	beside, permits := map[*catalog.Service]int{}, permitCounts{}
	for _, w := range writes {
		slowest = max(slowest, w.service.Timeout)
		requestMs := countedMs(w.service.Timeout)
		if w.held.GetChained() {
			chainMs += requestMs
		} else {
			besideMs = max(besideMs, requestMs*int64(1+beside[w.service]/w.service.Concurrency))
			beside[w.service]++
		}
		permitsMs = max(permitsMs, permits.takeMs(w.service, w.rateKey)+requestMs)
	}
	return countedMs(t.decidersTimeout()+slowest) + max(chainMs, besideMs, permitsMs) - countedMs(slowest)
}

// permitCounts counts a run's requests under each rate.
type permitCounts map[keyedRate]int

type keyedRate struct {
	service *catalog.Service
	key     uint64
}

// takeMs counts a request, and returns how long its rate keeps it behind the earlier ones.
func (p permitCounts) takeMs(service *catalog.Service, key uint64) int64 {
	if service.Rate.PerSecond == 0 {
		return 0
	}
	earlier := p[keyedRate{service, key}]
	p[keyedRate{service, key}]++
	return int64(float64(earlier) * 1000 / service.Rate.PerSecond)
}

// decidersTimeout returns how long the run's deciding call may take, and then its deciding stores.
func (t *Attempt) decidersTimeout() time.Duration {
	var call, store time.Duration
	for _, c := range t.calls {
		switch {
		case !c.counts():
		case c.Tool.Decides:
			call = c.Tool.Service.Timeout
		case c.Tool.Decider() != "":
			store = max(store, c.Tool.Service.Timeout)
		}
	}
	return call + store
}
