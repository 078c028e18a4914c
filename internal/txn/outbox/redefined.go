package outbox

import "sluice/internal/transport/wire"

// EndPauses takes a change of the settings. What a service has asked for says nothing of its successor. Otherwise:
//
//	a host answers 503 with a Retry-After of an hour     an operator gives the service a healthy host's url, and nothing is sent
func (o *Outbox) EndPauses(before, after *wire.Settings) {
	if !o.redefinitionEndsPauses() {
		return
	}
	for _, s := range after.Services {
		if s.Definition != before.LimitsOf(s.Name).GetDefinition() {
			o.postponed.hasten(s.Name, o.owner.ClockUs())
		}
	}
}
