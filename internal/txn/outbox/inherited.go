package outbox

import (
	"cmp"

	"sluice/internal/transport/wire"
)

// A restored history parks each effect that it inherited when that effect's turn comes, and sends nothing
// for it. Not even a resend under the old key is safe:
//
//   - A mail is owed at the backup. The service refuses it, and an operator's retry sends it under a new
//     key. After a restore the service has no record of the old key, and would send the mail again.
//   - The history may be a copy for staging, whose configuration still names production's services.
//
// The state cannot show either, so an operator settles each effect, or calls Resend for a whole service.
//
// Resend rests on the operator's word about what happened after the latest backup. So it leaves what was withheld already:
//
//	a mail is retried and sent, and a restore parks it     the operator leaves it parked, and takes a new backup
//	that backup is restored                                nothing was resolved after it, and yet the mail would go twice
//
// It also leaves what that word does not make safe (whyNeverResent), and what the operator has taken out of it (Exempt).

// ResentPerSweep is how many parked effects one step of the log looks at, as for a Resend.
// A million in one step would stop every replica for half a minute. Only tests change it.
var ResentPerSweep = 1024

func (o *Outbox) withholds(e *wire.Effect) bool {
	return e.Links.Inherited && (e.Links.NeverResent || o.peek(e.Service).Withholding)
}

// Resendable reports whether a Resend of its service lets a parked effect go.
func Resendable(parked *wire.Effect) bool {
	return parked.Links.Inherited && !parked.Links.NeverResent
}

// whyNeverResent says why an inherited effect may be unwanted though no operator has resolved it, or returns "".
// Sluice itself gives up a refused call that a stage hears, and so no log names that:
//
//	an order is refused, and a stage refunds its charge     after a restore the supplier has more, and a resend orders the goods
//
// A relay sends no call that is older than its key. But a write has no key, and its version shows only that it was not made:
//
//	a commit is in the survivor's log alone, and the majority aborts it     a resend finds the old version, and makes the write
func whyNeverResent(e *wire.Effect) string {
	switch {
	case e.Links.Heard && e.Links.Irreversible:
		return "its service may have refused it, and a stage have acted on that"
	case len(e.Writes) > 0 && e.FirstWallMs == wire.BeforeAnyKey:
		return "its commit may never have reached a majority"
	}
	return ""
}

// Exempt keeps a withheld effect from every Resend, so that it is parked when its turn comes. It returns nil if nothing has changed.
func (o *Outbox) Exempt(id uint64) *wire.Effect {
	if e := o.get(id); e == nil || e.Links.Proxy || e.Links.NeverResent || !e.Links.Inherited {
		return nil
	}
	e := o.edit(id)
	e.Links.NeverResent = true
	return e
}

// leaveWithheldBehind ends head's job before the first write that is withheld, which would otherwise travel with it.
func (o *Outbox) leaveWithheldBehind(head *wire.Effect) {
	for e, size := head, uint32(1); size < head.Links.JobSize; size++ {
		if e = o.get(e.Links.Followers[0]); e.Links.Inherited && e.Links.NeverResent {
			head.Links.JobSize = size
		}
	}
}

func (o *Outbox) parkInherited(e *wire.Effect) {
	o.resume(e)
	advice := "resolve it, or see `sluice resend --help`"
	if e.Links.NeverResent {
		advice = "resolve it, since " + cmp.Or(whyNeverResent(e), "`sluice resend` leaves what an earlier restore has withheld, or a `resolve` has named")
	}
	o.Park(e, &wire.Result{
		Kind:   wire.Result_IN_DOUBT,
		Reason: "the cluster was restored, and this may have been sent, retried or given up in the history that was lost: " + advice,
	})
}

// Resend lets a service's inherited effects go under their old keys, both those that are parked and those
// whose turn has not come. It reports whether the service's effects were being withheld.
// A parked effect stays so, and may be resolved, until a sweep reaches it.
func (o *Outbox) Resend(service string) bool {
	if !o.peek(service).Withholding {
		return false
	}
	o.service(service).Withholding = false
	o.resendFrom(service, 1)
	return true
}

func (o *Outbox) continueResends() {
	for _, name := range o.Services() {
		if from := o.peek(name).ResendFrom; from != 0 {
			o.resendFrom(name, from)
		}
	}
}

func (o *Outbox) resendFrom(service string, from uint64) {
	o.service(service).ResendFrom = o.SweepParked(from, func(parked *wire.Effect) {
		if parked.Service != service || !Resendable(parked) || parked.Links.Proxy {
			return
		}
		e := o.edit(parked.Id)
		o.parked.remove(e.Id)
		e.Parked = nil
		e.Links.Resends++ // what an operator found out before this copy was sent must not justify a retry
		o.ready(e)
	})
}

// SweepParked visits as many parked effects as one step may, from an id on. It returns where to go on, or 0 at the end.
func (o *Outbox) SweepParked(from uint64, visit func(*wire.Effect)) (next uint64) {
	limit := ResentPerSweep
	page := o.ListParked(from-1, limit)
	if len(page) == limit {
		next = page[limit-1].Id + 1
	}
	for _, e := range page {
		visit(e)
	}
	return next
}
