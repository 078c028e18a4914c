package relay

import (
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// DescribeWait tells the log what a reversible call may have to wait for once it has a slot: see txn/slots.go.
func (c *Relay) DescribeWait(call *catalog.Call, logCall *wire.LogCall) {
	service := call.Tool.Service
	if service.Driver == catalog.DriverWorker {
		return
	}
	if service.Rate.HasKeys() {
		logCall.RateKey = new(service.Rate.KeyOf(call.Arguments))
	}
	if health := c.latest.Load().breakers[service.Name]; health != nil {
		logCall.Unreachable = health.unreachable.Load()
	}
}

// noteReach takes the answer to each request. Silence may have either cause, and so changes nothing.
func (h *health) noteReach(answer driver.Answer) {
	if unsent := answer.Kind == driver.Retry && answer.NotSent; unsent || answer.Kind != driver.NoAnswer && !answer.NotSent {
		h.unreachable.Store(unsent)
	}
}
