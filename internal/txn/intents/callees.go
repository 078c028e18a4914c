package intents

import (
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/claims"
)

// A call that has been sent cannot be withdrawn. So while a service fails, the seals that need it wait before their promises, where they
// reserve nothing and can still abort (P26). One promise is made in each time-out all the same, since only a call can show the service to be up.

// calleeQueue starts the name of the queue in which those seals wait.
const calleeQueue = "(answers of) "

// AwaitCallee returns the queue that a valid seal must join before it may be promised, or nil.
func (in *Table) AwaitCallee(seal *wire.Seal) *claims.Blocker {
	if !isPromise(seal) || in.mayCall(DecidingCall(seal).Service) {
		return nil
	}
	return &claims.Blocker{Resource: calleeQueue + DecidingCall(seal).Service, InServiceQueue: true}
}

// CalleeOf returns the service whose call decides a seal's promise, or "".
func CalleeOf(seal *wire.Seal) string {
	if !isPromise(seal) {
		return ""
	}
	return DecidingCall(seal).Service
}

// SparesCallee reports whether a submitted workflow should not try a service now. Each that tries keeps its worker's slot
// until the service is back. So the longer an outage has lasted, the more seldom one does.
func (in *Table) SparesCallee(service string) bool {
	const longestPauseUs = 300_000_000
	c := in.callees.Get(service)
	return c != nil && in.log.ClockUs >= c.FailingUs && in.log.ClockUs < c.ProbeUs+min(max(0, c.ProbeUs-c.FailingUs)/4, longestPauseUs)
}

func (in *Table) mayCall(service string) bool {
	c := in.callees.Get(service)
	return c == nil || in.log.ClockUs < c.FailingUs || in.log.ClockUs >= c.ProbeUs
}

func (in *Table) noteProbe(seal *wire.Seal) {
	if c := in.callees.Get(DecidingCall(seal).Service); c != nil && in.log.ClockUs >= c.FailingUs {
		in.callees.Edit(c.Service).ProbeUs = in.log.ClockUs + seal.Decider.CallMs*1000
	}
}

func (in *Table) noteCall(seal *wire.Seal) {
	if service := DecidingCall(seal).Service; in.callees.Get(service) == nil {
		service = strings.Clone(service)
		c := in.callees.Insert(service)
		c.Service, c.FailingUs = service, in.log.ClockUs+seal.Decider.CallMs*1000
	}
}

func (in *Table) noteAnswer(seal *wire.Seal) {
	if service := DecidingCall(seal).Service; in.callees.Get(service) != nil {
		in.callees.Delete(service)
	}
}
