package check

import (
	"slices"

	"sluice/internal/lab/history"
)

// A carrier that may refuse and takes no hold decides its workflow. So a booking is sent before its commit, and a refused one
// leaves a request. It must leave nothing else: checkNothingStray finds a mail, checkLeftover an entry, and the replay a row.

// isDecidingCall reports whether a memo names such a booking, of a run that has asked to commit.
func (c *checker) isDecidingCall(memo string, reached history.Time) bool {
	return c.workload.CarrierDecides() && slices.ContainsFunc(c.w.Runs, func(run history.Run) bool {
		s, made := keptStep(&run, parseMemo(memo))
		return made && s.Verb == history.Book && run.Ending == history.Sealed && !c.before(reached, run.At)
	})
}

// carrierRefused reports whether a run's deciding call had been refused by some moment.
func (c *checker) carrierRefused(run *history.Run, by history.Time) bool {
	for i, s := range run.Steps {
		if e, _ := c.find(history.Refusal, run.Memo(i)); s.Verb == history.Book && e != nil && !c.before(by, e.Applied) {
			return c.workload.CarrierDecides()
		}
	}
	return false
}

// dateDecidingCall notes when a commit's booking reached the carrier, and when it took effect.
func (c *checker) dateDecidingCall(this *commit) {
	for _, e := range c.w.Effects {
		if e.Kind == history.Booking && c.isDecidingCall(e.Memo, e.Reached) {
			this.called, this.booked = e.Reached, e.Applied
		}
	}
}

// checkCallsWaited sees that no deciding call left before a commit that has an earlier epoch, and conflicts with it on a row.
func (c *checker) checkCallsWaited() {
	for _, k := range c.rows {
		var latest [modes]history.Time // before which some such commit was not decided
		for _, u := range k.row.uses {
			for _, s := range u.steps {
				early := func(m mode) bool { return u.called != 0 && c.before(u.called, latest[m]) }
				if slices.ContainsFunc(conflicts[modeOf(s)], early) {
					c.report(EarlyEffect, "%v: its booking reached the carrier at %s, before an earlier commit on %s", u.commit, c.since(u.called), s.Key)
				}
			}
			for _, s := range u.steps {
				latest[modeOf(s)] = max(latest[modeOf(s)], u.requested, *u.transactionFor(k))
			}
		}
	}
}

// notePrepared follows noteRowsUsed. A booking that overwrites a record which outsiders may write must keep that locked during its call.
// So its overwrites may commit in one transaction, and its adds in another.
func (c *checker) notePrepared(this *commit) {
	steps := c.w.Runs[this.run].Steps
	isShared := func(s history.Step) bool {
		return isOverwrite(s.Verb) && c.key(s.Key).isRecord && !c.workload.KeyspaceOf(s.Key).SoleWriter
	}
	books := func(s history.Step) bool { return s.Verb == history.Book }
	if !c.workload.CarrierDecides() || !slices.ContainsFunc(steps, books) || !slices.ContainsFunc(steps, isShared) {
		return
	}
	for _, s := range steps {
		if isOverwrite(s.Verb) && c.key(s.Key).isRecord {
			this.prepared = append(this.prepared, c.key(s.Key))
		}
	}
}
