package core

import "time"

// The time of day in the log ages keys and holds, and starts submissions. So it is not taken from the leader's clock alone,
// which may be stepped, but from the clocks of a majority. Otherwise:
//
//	the leader's clock is two days ahead for a second     a mail is first sent, and its key seems young for two days more
//	its service is down, and forgets the key              the mail is sent again
//
// Each Hello carries its sender's clock. A replica uses its own clock while a majority agrees with that, and the others' if they
// agree without it. While no majority agrees, it goes on by its monotonic clock from the last time that it used.

const (
	// agreeWithinMs is how far two clocks may differ and still agree.
	agreeWithinMs = 500
	// outvotedFor is how long the others must agree on a new time before a replica takes it. Their Hellos may only be late.
	outvotedFor = time.Second
)

// Clocks is what a replica says of the time of day. Both are 0 from a release that does not say.
type Clocks struct {
	OwnMs    int64
	AgreedMs int64 // 0 until it has heard a majority agree
}

// timeOfDay keeps each time of day as an offset from this replica's monotonic clock, in milliseconds.
type timeOfDay struct {
	own, used int64
	read      bool          // own is set
	agreed    bool          // used goes back to a majority
	outvoted  time.Duration // since when the others have agreed on another time, or 0
}

func agree(a, b int64) bool { return max(a-b, b-a) <= agreeWithinMs }

func (n *Node) clocks() (c Clocks) {
	if n.day.read {
		c.OwnMs = n.day.own + n.lastTick.Milliseconds()
	}
	if n.day.agreed {
		c.AgreedMs = n.day.used + n.lastTick.Milliseconds()
	}
	return c
}

// votesFor counts the replicas whose clocks agree with an offset.
func (n *Node) votesFor(offset int64) (votes int) {
	if agree(n.day.own, offset) {
		votes++
	}
	for _, p := range n.peers {
		if n.tellsTime(p) && agree(p.clocks.OwnMs-p.clocksAt, offset) {
			votes++
		}
	}
	return votes
}

func (n *Node) tellsTime(p *peer) bool { return n.isAlive(p) && p.clocks.OwnMs != 0 }

// readTimeOfDay returns the time of day that this replica would log now.
func (n *Node) readTimeOfDay(now Time) (wallMs int64) {
	d, majority := &n.day, len(n.cfg.Voters)/2+1
	d.own, d.read = now.WallMs-now.Mono.Milliseconds(), true
	var outvoting, informed *peer
	for _, p := range n.peers {
		if n.tellsTime(p) && n.votesFor(p.clocks.OwnMs-p.clocksAt) >= majority {
			outvoting = p
		}
		if n.isAlive(p) && p.clocks.AgreedMs != 0 {
			informed = p
		}
	}
	outvoted := d.outvoted
	d.outvoted = 0
	switch {
	case n.votesFor(d.own) >= majority:
		d.used, d.agreed = d.own, true
	case outvoting != nil:
		theirs := outvoting.clocks.OwnMs - outvoting.clocksAt
		if outvoted == 0 {
			outvoted = n.clock
		}
		if d.agreed && !agree(theirs, d.used) && n.clock-outvoted < outvotedFor {
			d.outvoted = outvoted
		} else if !d.agreed || max(theirs-d.used, d.used-theirs) > agreeWithinMs/4 { // less may be the delay of one Hello
			d.used, d.agreed = theirs, true
		}
	case !d.agreed && informed != nil: // it has started with a wrong clock, or the other's has gone wrong since
		d.used, d.agreed = informed.clocks.AgreedMs-informed.clocksAt, true
	case !d.agreed || agree(d.own, d.used):
		d.used = d.own
	}
	n.noteWrongClock(now)
	return d.used + now.Mono.Milliseconds()
}

// noteWrongClock logs, at most once a minute, that this machine's clock is not being used.
func (n *Node) noteWrongClock(now Time) {
	if d := &n.day; !agree(d.own, d.used) && now.Mono >= n.nextClockWarning {
		n.nextClockWarning = now.Mono + time.Minute
		n.cfg.Logger.Warn("no majority of the replicas agrees with this machine's clock, so it is not used",
			"ahead_by", time.Duration(d.own-d.used)*time.Millisecond)
	}
}
