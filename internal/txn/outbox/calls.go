package outbox

import "sluice/internal/transport/wire"

// Nearly every reversible call is sent once, by the gateway that logged it, and answered. The outbox has no row for such
// a call, and only counts it: the orderer has the call anyway. When anything else happens, the orderer first hands the
// call over with AdoptCall. It is from then on an effect like any other, as if it had been one from the start.

// StartCall counts a call that a gateway is about to send, and returns the grant of that send.
// The gateway must have a relay's lease.
func (o *Outbox) StartCall(service string, gateway uint64) (grant uint64) {
	s := o.service(service)
	s.Owed++
	s.Grants++
	o.countCall(s, gateway, +1)
	return s.Grants
}

// CountCall follows Load, for each call that has been started, and neither ended nor adopted.
func (o *Outbox) CountCall(service string, gateway uint64) { o.countCall(o.peek(service), gateway, +1) }

// EndCall follows StartCall for a call that has been answered.
func (o *Outbox) EndCall(service string, gateway uint64) {
	s := o.service(service)
	s.Owed--
	o.countCall(s, gateway, -1)
	o.noteRoom(s)
}

func (o *Outbox) countCall(s *service, gateway uint64, n int) {
	s.countDirect(gateway, n)
	o.countJob(s, gateway, n)
}

// AdoptCall follows StartCall in place of EndCall. It copies the effect, whose job the gateway keeps.
func (o *Outbox) AdoptCall(call *wire.Effect, grant, gateway, command uint64) {
	s := o.service(call.Service)
	o.countCall(s, gateway, -1)
	e := o.effects.Insert(call.Id)
	e.overwrite(call, s)
	e.Links.JobSize = 1
	e.Detach()
	job := o.jobs.Insert(e.Id)
	*job = wire.JobRow{Effect: e.Id, Grant: grant, Service: e.Service, Gateway: gateway, Direct: true, Command: command}
	o.index(s, job)
}

// isCall reports whether an effect is a reversible call.
func isCall(e *wire.Effect) bool { return e.Links.Attempt != 0 && !e.Undo }
