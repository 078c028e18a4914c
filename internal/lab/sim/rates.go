package sim

import (
	"time"

	"golang.org/x/time/rate"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// The seeds from FirstSeedWithRates, for 10^12, have services that turn away the requests beyond a rate, or all while a quota is used up.
const FirstSeedWithRates = 9 * FirstSeedWithHomes

// ratePlan is empty for a service that takes any number of requests.
type ratePlan struct {
	PerSecond  float64
	Configured float64       // 0 if the cluster must learn it
	RetryAfter time.Duration // in each 429
	Quota      int           // how many requests it takes in the storm, or 0 for any number
}

func (p *plan) drawRates(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithRates/FirstSeedWithHomes {
		return
	}
	d := diceOf(seed ^ 0x429)
	for _, name := range some(d, 0.7, serviceNames) {
		s := p.Services[name]
		s.Rate = ratePlan{PerSecond: pick(d, 10.0, 40), RetryAfter: pick(d, 0, 200*ms), Quota: pick(d, 0, 0, 3)}
		s.Rate.Configured = s.Rate.PerSecond * pick(d, 0.0, 0, 1, 4)
		p.Services[name] = s
	}
}

func (p *plan) configureRates(c *catalog.Catalog) {
	for name, s := range p.Services {
		if service := c.Services[name]; mayHaveRate(service) {
			service.Rate.PerSecond = s.Rate.Configured
		}
	}
}

// mayHaveRate is false for a database, and for a service that workers host, which has another name.
func mayHaveRate(service *catalog.Service) bool { return service != nil && !service.HasLane }

// unlessThrottled serves a request, or answers 429.
func (s *service) unlessThrottled(serve func() driver.Answer) driver.Answer {
	if s.Rate.PerSecond == 0 || !mayHaveRate(s.world.catalog.Services[s.name]) {
		return serve()
	}
	if s.limiter == nil {
		s.limiter = rate.NewLimiter(rate.Limit(s.Rate.PerSecond), 3)
	}
	overQuota := s.world.stormy() && s.Rate.Quota > 0 && s.taken >= s.Rate.Quota
	if overQuota || !s.limiter.AllowN(time.Unix(0, int64(s.world.now)), 1) {
		s.world.count("service: answered 429")
		return driver.Answer{Kind: driver.Retry, Throttled: true, RetryAfter: s.Rate.RetryAfter, Reason: "too many requests"}
	}
	s.taken++
	return serve()
}

// countPermit takes one that a gateway is told of, or nil.
func (w *world) countPermit(permit *wire.Permit) {
	switch {
	case permit.GetPaused():
		w.count("relay: found its service paused")
	case permit.GetSlowedUs() != 0:
		w.count("relay: found its service slowed")
	case permit.GetWaitUs() > 0:
		w.count("relay: waited for a permit")
	}
}
