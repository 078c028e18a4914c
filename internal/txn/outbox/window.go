package outbox

import "sluice/internal/transport/wire"

// A job for a service with a rate waits in its relay for a permit. So each report says how many jobs that rate can keep busy,
// and the rest of a backlog stays here, in order and on disk. Otherwise:
//
//	a service takes 20 requests a second, and is owed 20,000 effects      they take all its slots, and wait for permits
//	a workflow asks the service for a hold                                it waits for a slot, though it would get the next permit

// hasRoomInWindow reports whether a service's rate leaves room for another job.
func (o *Outbox) hasRoomInWindow(s *service) bool {
	if s.Window == 0 {
		return true
	}
	window := s.Window
	if limits := o.owner.Limits(s.Name); limits.Mixed {
		window = min(window, limits.Concurrency-limits.Concurrency/4)
	}
	return s.inFlight-s.calls-s.passed < int(window)
}

// passesWindow reports whether an effect neither queues for the window, nor takes a place in it. Otherwise:
//
//	repairs undo their old holds, and those undos fill the window     the committed purchases stay here until their holds expire
func passesWindow(s *service, e *wire.Effect) bool { return s.Window != 0 && isAwaited(e) }

// isAwaited reports whether some workflow may be waiting for an effect.
func isAwaited(e *wire.Effect) bool {
	return e.Links.Attempt != 0 || e.Links.Intent != 0 || e.Undo || e.Record != "" || isLeading(e)
}

// List has a service listed in the status, though it may never be owed anything.
func (o *Outbox) List(service string) {
	if o.services.Get(service) == nil {
		o.service(service)
	}
}
