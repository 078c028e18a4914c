package dispatch

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox"
)

// A backup must have each group at one cut: neither may have applied, or dropped as acknowledged, a chunk that the
// other's copy knows nothing of. So it pauses the returns, and with them the acknowledgements of the feeds, and
// copies the homes and then the orderer. Commits and deliveries go on. Without the pause:
//
//	a home is copied, and owes a mail      it delivers the mail, and returns FINISHED
//	the orderer is copied, and owes none   after a restore the home finishes a mail that the orderer never counted

// maxPauseUs bounds how long a backup that has died can hold up the effects that wait for another home's.
const maxPauseUs = 5_000_000

func (d *Dispatcher) paused() bool { return d.owner.ClockUs() < d.row.PausedUntilUs }

// PauseReturns starts, extends or ends a backup's pause, and replies with the homes to copy.
func (d *Dispatcher) PauseReturns(p *wire.Pause) *wire.Reply {
	own := d.row.PausedBy == p.Backup
	switch {
	case (own || p.Continues) && !(own && d.paused()):
		return unavailable("the backup was too slow, and the orderer has taken returns meanwhile")
	case !own && d.paused():
		return unavailable("another backup is starting")
	}
	if err := d.Diverged(); err != nil {
		return &wire.Reply{Error: err}
	}
	d.row.PausedBy, d.row.PausedUntilUs = p.Backup, d.owner.ClockUs()+min(p.ForUs, maxPauseUs)
	return &wire.Reply{Placement: d.Placement()}
}

func unavailable(reason string) *wire.Reply {
	return &wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "%s", reason)}
}

// Restored is EndEntry for the changes of a restore. It has every home doubt what it was fed until now.
// Nothing starts until every home has taken these chunks, which shows that the home is not ahead of the backup.
func (d *Dispatcher) Restored(loss *wire.Loss) {
	d.row.PausedUntilUs, d.row.Rewound = 0, false
	d.ShareSettings()
	d.noteLoss()
	d.supersede(loss)
	d.row.Superseded = false
	for i := range d.feeds {
		d.feedLoss(uint32(i+1), loss)
		d.row.Homes[i].AskedForRestored = false
	}
	d.EndEntry(loss.History)
	for i, f := range d.feeds {
		d.row.Homes[i].MustAcknowledge = f.Sent()
	}
}

// takeRecovery answers a home's RECOVERED. If the home's backup is older than the last loss, the two are one event, as
// when all groups are restored from one backup, and one RESEND speaks for both. A home that had applied a chunk from
// after that loss was lost later, whatever the clocks say. Otherwise:
//
//	all groups are restored, and a mail is withheld     a home is lost 10 s later, and its recovery is dated a minute back
//	an operator vouches for that recovery alone         the mail is sent, though the first lost history had retried it
func (d *Dispatcher) takeRecovery(home uint32, loss *wire.Loss, lastFed uint64) {
	d.noteLoss()
	if lastFed > d.row.Homes[home-1].FedBeforeLoss || loss.SinceWallMs > d.row.LostWallMs {
		d.supersede(loss)
	}
	d.feedLoss(home, loss)
	d.row.Homes[home-1].AskedForRestored = true
}

func (d *Dispatcher) noteLoss() {
	d.row.LostPosition = d.owner.Position()
}

// PredatesLoss reports whether an effect was made before the latest restore or recovery of any group.
func (d *Dispatcher) PredatesLoss(effect uint64) bool { return effect <= d.row.LostPosition }

// supersede has a RESEND speak for a new loss, and no longer for what any home withholds now: see outbox/inherited.go.
func (d *Dispatcher) supersede(loss *wire.Loss) {
	d.row.LostWallMs, d.row.Superseded = max(d.owner.WallMs(), loss.SinceWallMs), true
	for i, home := range d.row.Homes {
		home.Superseded, home.FedBeforeLoss = true, d.feeds[i].Sent()
	}
}

// feedLoss marks the end of all that a lost history can have sent from a home: see home/restore.go.
func (d *Dispatcher) feedLoss(home uint32, loss *wire.Loss) {
	row, fed := d.row.Homes[home-1], wire.Copy(loss)
	fed.Later = row.Superseded
	fed.WantsAnswer, row.UnansweredLoss = true, loss.History
	d.send(home, &wire.Item{Kind: wire.Item_RESTORED, Loss: fed})
	row.Resent, row.Superseded = nil, false
	for _, t := range d.row.Tallies {
		if t.Owed > 0 && !slices.Contains(d.row.Withheld, t.Service) {
			d.row.Withheld = append(d.row.Withheld, t.Service)
		}
	}
}

// Unsettled says why a home cannot take an operator's word yet, or returns nil. Otherwise:
//
//	all groups are restored, and an operator gives up a mail that the backup lists     the home takes its RESTORED, and starts a new round
//	the operator is told that the mail is given up                                     the home drops a decision about the old round
func (d *Dispatcher) Unsettled(home uint32) *api.Error {
	if home == BuiltIn || d.row.Homes[home-1].UnansweredLoss == 0 {
		return nil
	}
	return api.Errorf(api.Error_UNAVAILABLE, "home %d has not yet listed what it owes after the restore or recovery, so nothing was done: "+
		"see that it runs, look at `sluice parked` anew, and try again", home)
}

// AnyUnsettled is Unsettled for a RESEND, which names no round, and so need only follow each home's last RESTORED in its feed.
// A home that has yet to return its RECOVERED will get another, and would then withhold its effects again.
func (d *Dispatcher) AnyUnsettled() *api.Error {
	for i := range d.inForce().Homes {
		if err := d.Unsettled(i + 1); err != nil && !d.row.Homes[i].AskedForRestored {
			return err
		}
	}
	return nil
}

// Resend is Outbox.Resend for all homes that had the latest loss.
func (d *Dispatcher) Resend(r *api.ResolveRequest) bool {
	builtIn := !d.row.Superseded && d.Outbox.Resend(r.Service)
	i := slices.Index(d.row.Withheld, r.Service)
	if i < 0 {
		return builtIn
	}
	d.row.Withheld = slices.Delete(d.row.Withheld, i, i+1)
	for i, f := range d.feeds {
		home := d.row.Homes[i]
		if home.Superseded {
			continue
		}
		f.Send(&wire.Item{Kind: wire.Item_RESEND, Resolve: r})
		if !slices.Contains(home.Resent, r.Service) {
			home.Resent = append(home.Resent, r.Service)
		}
	}
	d.unlistResent(1)
	return true
}

// Exempt is Outbox.Exempt in every home, since the orderer does not know which has an effect that is not listed.
func (d *Dispatcher) Exempt(effect uint64) {
	d.Outbox.Exempt(effect)
	for _, f := range d.feeds {
		f.Send(&wire.Item{Kind: wire.Item_EXEMPT, Effect: &wire.Effect{Id: effect}})
	}
}

// unlistResent takes some of the proxies that a RESEND has let go off the list. Later sweeps take the rest.
func (d *Dispatcher) unlistResent(from uint64) {
	d.row.UnlistFrom = d.Outbox.SweepParked(from, func(e *wire.Effect) {
		if d.IsBeingResent(e) {
			d.Outbox.UnparkProxy(e.Id)
		}
	})
}

// IsBeingResent reports whether an effect is listed only because no sweep has reached it. Its home may have sent it already.
func (d *Dispatcher) IsBeingResent(listed *wire.Effect) bool {
	return listed.Links.Proxy && d.isResent(listed.Links.Home, listed)
}

// isResent reports whether a home has parked an effect only because it had not yet taken a RESEND, which will send it.
// Such an effect is not listed. Otherwise:
//
//	a home parks an inherited mail, and returns that     the orderer feeds a RESEND, and then hears of the mail, and lists it
//	the home sends the mail                              an operator gives it up, and is told that it will not be sent
//
// That is kept for each home, since the recovery of another has the service withheld again.
func (d *Dispatcher) isResent(home uint32, parked *wire.Effect) bool {
	return outbox.Resendable(parked) && slices.Contains(d.row.Homes[home-1].Resent, parked.Service)
}

// NoteRewind stops the orderer until it is recovered.
func (d *Dispatcher) NoteRewind() { d.row.Rewound = true }

// Rewound says why nothing may start, commit or be sent after NoteRewind, or returns nil.
func (d *Dispatcher) Rewound() *api.Error {
	if !d.row.Rewound {
		return nil
	}
	return api.Errorf(api.Error_UNAVAILABLE, "the orderer has stopped: %s", wire.RewoundReason)
}
