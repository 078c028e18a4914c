package check

import (
	"slices"

	"sluice/internal/lab/history"
)

// checkEffects checks the entries, holds, bookings and mails that name the workflow.
// winner is the run that committed, or nil.
func (c *checker) checkEffects(number int, winner *history.Run) {
	for _, e := range c.w.Effects {
		if e.Kind != history.Refusal {
			c.Deliveries[number].Last = max(c.Deliveries[number].Last, e.Applied)
		}
	}
	c.checkReversibles(winner)
	c.checkMadeAtCall()
	c.checkNothingStray(winner)
	c.checkCarrierRefusals()
	if winner != nil {
		c.checkIrreversibles(number, winner)
	}
}

// parseMemo reads a memo that the history has filed under a workflow, and so is well formed.
func parseMemo(memo string) history.Memo {
	m, _ := history.ParseMemo(memo)
	return m
}

// keptStep finds the step of the committed run that a memo names, unless it was refused.
func keptStep(winner *history.Run, memo history.Memo) (history.Step, bool) {
	if winner == nil || int(memo.Step) >= len(winner.Steps) || memo != winner.Memo(int(memo.Step)) {
		return history.Step{}, false
	}
	return winner.Steps[memo.Step], !winner.Steps[memo.Step].Refused
}

// reversible is a ledger entry or a hold, by content, and how often it stands.
type reversible struct {
	memo     history.Memo
	key      string
	amount   int64
	hold     bool
	standing int
}

// tally finds or adds the reversible with the same content as r.
func tally(all *[]reversible, r reversible) *reversible {
	for i := range *all {
		if r.standing = (*all)[i].standing; (*all)[i] == r {
			return &(*all)[i]
		}
	}
	r.standing = 0
	*all = append(*all, r)
	return &(*all)[len(*all)-1]
}

// checkReversibles sees that the entries of the committed run stand once each, and that
// every other entry and hold was undone once. A repair may drop a call and a later one
// make it again, so the same content may stand and fall several times.
func (c *checker) checkReversibles(winner *history.Run) {
	all := make([]reversible, 0, 8)
	for _, e := range c.w.Effects {
		if e.Kind == history.Reversal && c.buffersEntries() {
			c.blame(StrayEffect, "its entry %s was changed or deleted at %s", e.Memo, c.since(e.Applied))
			continue
		}
		if c.saga && e.Kind == history.Reversal && e.Key == "" { // of a deleted row, a database logs only the id
			if i := slices.IndexFunc(all, func(r reversible) bool { return r.memo == parseMemo(e.Memo) }); i >= 0 {
				e.Key, e.Amount = all[i].key, -all[i].amount
			}
		}
		c.countReversible(&all, e)
	}
	if winner != nil {
		for i, s := range winner.Steps {
			if !isEntry(s.Verb) || s.Refused {
				continue
			}
			change, _ := perform(s, 0)
			r := tally(&all, reversible{memo: winner.Memo(i), key: s.Key, amount: change})
			if r.standing == 0 {
				c.blame(MissingEffect, "it committed %s, but no such entry stands in the ledger", describe(i, s))
			}
			r.standing = 0 // a second one has been reported as a duplicate
		}
	}
	for _, r := range all {
		if r.standing > 0 {
			c.checkLeftover(winner, r)
		}
	}
}

func (c *checker) countReversible(all *[]reversible, e history.Effect) {
	content := reversible{memo: parseMemo(e.Memo), key: e.Key, hold: e.Kind != history.Entry && e.Kind != history.Reversal}
	switch e.Kind {
	case history.Entry, history.Hold:
		content.amount = e.Amount
		r := tally(all, content)
		if r.standing++; r.standing > 1 {
			c.blame(DuplicateEffect, "the %v %s of %d on %s was applied again at %s", e.Kind, e.Memo, e.Amount, e.Key, c.since(e.Applied))
		}
	case history.Reversal, history.Cancellation:
		content.amount = -e.Amount
		r := tally(all, content)
		if r.standing == 0 {
			c.blame(WrongCompensation, "the %v %s of %d on %s at %s had nothing to undo", e.Kind, e.Memo, e.Amount, e.Key, c.since(e.Applied))
		}
		r.standing = max(r.standing-1, 0)
	case history.Booking:
		if e.Held {
			r := tally(all, content)
			r.standing = max(r.standing-1, 0)
		}
	}
}

// checkLeftover accounts for an entry or hold that stands and that nothing has used.
func (c *checker) checkLeftover(winner *history.Run, r reversible) {
	_, kept := keptStep(winner, r.memo)
	booked := slices.ContainsFunc(c.w.Effects, func(e history.Effect) bool {
		return e.Kind == history.Booking && parseMemo(e.Memo) == r.memo
	})
	switch {
	case r.hold && kept && !booked: // it waits for its booking, which is accounted for as missing
	case !r.hold && c.buffersEntries():
		c.blame(StrayEffect, "the entry %v of %d on %s is in the database, but is not committed", r.memo, r.amount, r.key)
	case c.parked.undoes(r.memo):
		c.leftovers[r.key] += r.amount * int64(r.standing)
	case r.hold:
		c.blame(NotCompensated, "the hold %v on %s was neither used nor cancelled", r.memo, r.key)
	default:
		c.blame(NotCompensated, "the entry %v of %d on %s is not committed, and was not reversed", r.memo, r.amount, r.key)
	}
}

// checkMadeAtCall sees that each entry and hold had taken effect when its step was answered. A repair
// may keep the one that an earlier run made. A step that never took effect is reported as missing.
func (c *checker) checkMadeAtCall() {
	for r := range c.w.Runs {
		run := &c.w.Runs[r]
		for i, s := range run.Steps {
			if reversible := s.Verb == history.Book || isEntry(s.Verb) && !c.buffersEntries(); s.Refused || !reversible {
				continue
			}
			if made := c.firstMade(run.Memo(i), s); made != nil && c.before(s.Answered, made.Applied) {
				c.blame(DeferredCall, "run %v: %s was answered at %s, but its %v took effect only at %s",
					run.RunID, describe(i, s), c.since(s.Answered), made.Kind, c.since(made.Applied))
			}
		}
	}
}

// firstMade returns the first entry or hold with a step's content, or nil.
func (c *checker) firstMade(memo history.Memo, s history.Step) *history.Effect {
	amount, _ := perform(s, 0)
	for i := range c.w.Effects {
		e := &c.w.Effects[i]
		if (e.Kind == history.Hold || e.Kind == history.Entry && e.Amount == amount) && parseMemo(e.Memo) == memo {
			return e
		}
	}
	return nil
}

// checkNothingStray sees that only the committed run's bookings and mails were released.
// A request that the stub lost was released all the same.
func (c *checker) checkNothingStray(winner *history.Run) {
	for _, e := range c.w.Effects {
		if e.Kind != history.Booking && e.Kind != history.Message {
			continue
		}
		if s, kept := keptStep(winner, parseMemo(e.Memo)); !kept || kindOf(s.Verb) != e.Kind {
			c.blame(StrayEffect, "the %v %s about %s was applied at %s, but is not committed", e.Kind, e.Memo, e.Key, c.since(e.Applied))
			return
		}
	}
	for _, r := range c.w.Requests {
		if s, kept := keptStep(winner, parseMemo(r.Memo)); (!kept || !isIrreversible(s.Verb)) && !c.isDecidingCall(r.Memo, r.Reached) {
			c.blame(StrayEffect, "a request for %s reached its stub at %s, but is not committed", r.Memo, c.since(r.Reached))
			return
		}
	}
}

// kindOf is the irreversible effect that a verb has, or 0.
func kindOf(v history.Verb) history.Kind {
	switch v {
	case history.Book:
		return history.Booking
	case history.Mail:
		return history.Message
	}
	return 0
}

// firstRelease is when the first of the workflow's irreversible effects reached a stub, apart from a deciding call.
func (c *checker) firstRelease() history.Time {
	first := never
	for _, e := range c.w.Effects {
		if e.Kind == history.Booking && !c.isDecidingCall(e.Memo, e.Reached) || e.Kind == history.Message {
			first = min(first, e.Reached)
		}
	}
	for _, r := range c.w.Requests {
		if !c.isDecidingCall(r.Memo, r.Reached) {
			first = min(first, r.Reached)
		}
	}
	return first
}

func (c *checker) checkCarrierRefusals() {
	for r := range c.w.Runs {
		run := &c.w.Runs[r]
		for i, s := range run.Steps {
			if s.Verb != history.Book || !s.Refused {
				continue
			}
			if e, _ := c.find(history.Refusal, run.Memo(i)); e == nil || c.before(run.At, e.Applied) {
				c.blame(FalseRefusal, "run %v: %s, but the carrier had not refused it", run.RunID, describe(i, s))
			}
		}
	}
}

// find returns the workflow's first effect of a kind with a memo, and how many there are.
func (c *checker) find(kind history.Kind, memo history.Memo) (first *history.Effect, count int) {
	for i := range slices.Backward(c.w.Effects) {
		if e := &c.w.Effects[i]; e.Kind == kind && parseMemo(e.Memo) == memo {
			first, count = e, count+1
		}
	}
	return first, count
}

// checkIrreversibles sees that each booking and mail of the committed run was applied
// once, in order, as it was made. Whether one may be missing is judged later.
func (c *checker) checkIrreversibles(number int, winner *history.Run) {
	var previous *history.Effect
	gap := false
	for _, i := range c.irreversiblesInOrder(winner) {
		s, memo := winner.Steps[i], winner.Memo(i)
		e, count := c.find(kindOf(s.Verb), memo)
		if _, parked := c.parked.memos[memo]; parked || e == nil {
			c.undelivered = append(c.undelivered, undelivered{int32(number), memo, s, e != nil})
		}
		if e == nil {
			c.Deliveries[number].Incomplete, gap = true, true
			continue
		}
		if count > 1 {
			c.blame(DuplicateEffect, "the %v %v about %s was applied %d times", e.Kind, memo, e.Key, count)
		}
		if gap || previous != nil && c.before(e.Applied, previous.Applied) {
			c.blame(EffectOrder, "the %v %v was applied at %s, ahead of an earlier irreversible effect", e.Kind, memo, c.since(e.Applied))
		}
		c.checkContent(winner, i, e)
		previous = e
	}
}

// irreversiblesInOrder returns the steps of a run's bookings and mails. A booking that has a hold is a purchase, and goes first.
func (c *checker) irreversiblesInOrder(run *history.Run) []int {
	var purchases, others []int
	for i, s := range run.Steps {
		if !isIrreversible(s.Verb) || s.Refused {
			continue
		}
		if hold, _ := c.find(history.Hold, run.Memo(i)); hold != nil {
			purchases = append(purchases, i)
		} else {
			others = append(others, i)
		}
	}
	return append(purchases, others...)
}

func (c *checker) checkContent(winner *history.Run, i int, e *history.Effect) {
	subject, padding, text := winner.Steps[i].Key, c.shapes[c.w.Shape].Payload, e.Text
	if e.Kind == history.Message {
		text = history.MailBody(winner.Steps[:i], func(step int) string {
			if booking, _ := c.find(history.Booking, winner.Memo(step)); booking != nil {
				return booking.Text
			}
			return "(no booking)"
		})
	}
	if e.Key != subject || e.Padding != padding || e.Text != text {
		c.blame(WrongContent, "the %v %s is %q about %s with %d bytes of padding, not %q about %s with %d",
			e.Kind, e.Memo, e.Text, e.Key, e.Padding, text, subject, padding)
	}
}
