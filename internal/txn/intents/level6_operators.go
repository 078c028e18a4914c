package intents

import "sluice/internal/transport/wire"

// queuesForHeldUnits is false at level 6, whose replicas do not know that a seal has met held units.
func (in *Table) queuesForHeldUnits() bool { return in.log.Level() >= 7 }

// checksDone is false at level 6, where an operator's "done" ends a promise even if some of its writes are still prepared.
func (in *Table) checksDone() bool { return in.log.Level() >= 7 }

const earlyWritesAtLevel6 = "its prepared transactions commit first, and no word of yours takes those back"

// warningForParked ends the reason of a parked apply that has early steps.
func (in *Table) warningForParked() string {
	if !in.checksDone() {
		return "; " + earlyWritesAtLevel6
	}
	return "; " + earlyWritesMayStand
}

// warningForBroken follows the cause in the reason of a broken promise.
func (in *Table) warningForBroken(decider *wire.Decider, p *wire.Promise) string {
	switch {
	case in.checksDone() && decider.Prepares:
		return "; " + earlyWritesMayStand
	case in.checksDone():
	case p.Stage == wire.Promise_APPLYING && decider.Prepares:
		return ". Only its late writes may be missing: " + earlyWritesAtLevel6
	case p.Stage == wire.Promise_REMAKING && len(decider.Databases) > 1:
		return ". Its other databases may have theirs: " + earlyWritesAtLevel6
	}
	return ""
}
