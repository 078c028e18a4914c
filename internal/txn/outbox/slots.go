package outbox

import (
	"slices"
	"strings"
)

// This file says who has a service's slots. The rule that shares them is in txn/slots.go.

func (s *service) countDirect(gateway uint64, n int) {
	if s.callsOf == nil {
		s.callsOf = map[uint64]int{}
	}
	s.calls += n
	s.callsOf[gateway] += n
	if s.callsOf[gateway] == 0 {
		delete(s.callsOf, gateway)
	}
}

// CallsHaveHalf reports whether reversible calls have half of a service's slots.
func (o *Outbox) CallsHaveHalf(service string) bool { return o.isHalf(service, o.peek(service).calls) }

func (o *Outbox) isHalf(service string, slots int) bool {
	return slots >= max(1, int(o.owner.Limits(service).Concurrency)/2)
}

// NoteReach takes a gateway's word on whether it can reach a service.
func (o *Outbox) NoteReach(gateway uint64, service string, cutOff bool) {
	if o.isCutOff(gateway, service) == cutOff || o.relays.Get(gateway) == nil {
		return
	}
	relay := o.relays.Edit(gateway)
	if cutOff {
		relay.Unreachable = append(relay.Unreachable, strings.Clone(service))
	} else {
		relay.Unreachable = slices.DeleteFunc(relay.Unreachable, func(name string) bool { return name == service })
	}
}

func (o *Outbox) isCutOff(gateway uint64, service string) bool {
	return slices.Contains(o.relays.Get(gateway).GetUnreachable(), service)
}

// CutOffHaveHalf reports whether a gateway cannot reach a service, and the calls of such gateways have half of its slots.
// It is false for a gateway with no call there, which needs one to find out that it has recovered.
func (o *Outbox) CutOffHaveHalf(gateway uint64, service string) bool {
	s, calls := o.peek(service), 0
	if !o.isCutOff(gateway, service) || s.callsOf[gateway] == 0 {
		return false
	}
	for other, n := range s.callsOf {
		if o.isCutOff(other, service) {
			calls += n
		}
	}
	return o.isHalf(service, calls)
}
