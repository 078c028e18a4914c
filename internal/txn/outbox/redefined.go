package outbox

import "sluice/internal/transport/wire"

// EndPauses takes a change of the settings. What a service has asked for says nothing of its successor. Otherwise:
//
//	a host answers 503 with a Retry-After of an hour     an operator gives the service a healthy host's url, and nothing is sent
func (o *Outbox) EndPauses(before, after *wire.Settings) {
	for _, s := range after.Services {
		if s.Definition != before.LimitsOf(s.Name).GetDefinition() {
			o.postponed.hasten(s.Name, o.owner.ClockUs())
		}
	}
}

// maxOutdatedPauseUs is time enough for a gateway to hear of a change.
const maxOutdatedPauseUs = 2_000_000

// pauseUs cuts short the pause of a relay that has yet to hear of such a change, and so has asked the old host.
func (o *Outbox) pauseUs(service string, p *wire.Postponement) int64 {
	present := o.owner.Limits(service).Definition
	if present != 0 && p.Definition != 0 && p.Definition != present {
		return min(p.PauseUs, maxOutdatedPauseUs)
	}
	return p.PauseUs
}
