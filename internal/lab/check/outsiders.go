package check

import (
	"fmt"
	"slices"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// An outsider's change has no epoch, so the replay must find it a place. The service's log
// says which changes took effect, and in what order. Each is placed as late as the commits
// allow, which leaves the most freedom to those that follow.
//
// PostgreSQL's log also says between which two of the runtime's writes to a row a change came: see matching.go.
// So if a workflow reads 10, an outsider makes it 13, and the workflow then writes 10 + 2, the
// replay has the workflow read 13, and its answer of 10 is a violation.
//
// The ledger's stub cannot keep an outside entry from coming between a workflow's read and its commit. So
// such an entry may go before or after any workflow that was open while it was under way.

// outside is a change by an outsider that took effect.
type outside struct {
	*history.Change
	applied history.Time
	follows int // for a row: how many of the runtime's writes to it came first
}

func (o outside) String() string {
	return fmt.Sprintf("the outside change %v (%v %d)", o.ID, o.Verb, o.Amount)
}

// after is the value that the change makes of another.
func (o outside) after(value int64) int64 {
	value, _ = perform(o.Step, value)
	return value
}

// over is a moment by which the change had surely taken effect, and was known to have.
func (o outside) over() history.Time {
	if o.Unanswered {
		return never
	}
	return o.Answered
}

// readOutsiders holds the outsiders' log against the services', and gives each key its changes.
func (c *checker) readOutsiders() {
	if len(c.workload.Outsiders) == 0 && len(c.history.Changes) == 0 {
		return
	}
	unapplied := map[history.ChangeID]*history.Change{}
	for i := range c.history.Changes {
		unapplied[c.history.Changes[i].ID] = &c.history.Changes[i]
	}
	entries := map[history.ChangeID]history.Effect{} // in a database, where the change itself is the write of the account
	for _, service := range []string{workload.Inventory, workload.Ledger} {
		for e := range c.history.Effects(service) {
			switch id, isOutside := history.ParseChangeID(e.Memo); {
			case !isOutside || e.Kind == history.Refusal:
			case e.Kind == history.Entry && c.buffersEntries():
				entries[id] = e
			default:
				c.noteOutside(unapplied[id], e)
				delete(unapplied, id)
			}
		}
	}
	for _, change := range c.history.Changes {
		if unapplied[change.ID] != nil && !change.Refused && !change.Unanswered {
			c.report(OutsideChange, "%v on %s was confirmed at %s, but is not in its service's log",
				outside{Change: &change}, change.Key, c.since(change.Answered))
		}
		if isEntry(change.Verb) && c.buffersEntries() {
			e, entered := entries[change.ID]
			if applied := unapplied[change.ID] == nil; entered != applied || entered && (e.Key != change.Key || e.Amount != change.Signed()) {
				c.report(OutsideChange, "%v on %s: its account and its entry disagree", outside{Change: &change}, change.Key)
			}
		}
	}
}

func (c *checker) noteOutside(change *history.Change, e history.Effect) {
	if change == nil || change.Refused || change.Key != e.Key {
		c.report(OutsideChange, "the %v %s on %s at %s is not a change that an outsider made, or it came twice",
			e.Kind, e.Memo, e.Key, c.since(e.Applied))
		return
	}
	o := outside{Change: change, applied: e.Applied}
	if !change.Unanswered && change.Value != e.Value {
		c.report(OutsideChange, "%v was told that it left %s at %d, but the service logged %d", o, e.Key, change.Value, e.Value)
	}
	k := c.key(e.Key)
	k.outside = append(k.outside, o)
	c.Outside++
}

// placeOutside places the changes to a key that must go before a commit, and as few more as make
// the commit's answers true.
func (c *checker) placeOutside(this *commit, run *history.Run, name string, k *key) {
	must, may := c.outsideBefore(this, run, name, k)
	value, n := k.current(), 0
	for ; n <= may && (n < must || !explainsAll(run, name, value)); n++ {
		if n < may {
			value = k.unplaced()[n].after(value)
		}
	}
	if n > may { // No place will do, and the replay says which answer is wrong.
		n = must
	}
	k.place(n)
}

// outsideBefore says how many of a key's unplaced changes must go before a commit, and how many may.
func (c *checker) outsideBefore(this *commit, run *history.Run, name string, k *key) (must, may int) {
	uses := func(test func(history.Step) bool) bool {
		return slices.ContainsFunc(run.Steps, func(s history.Step) bool { return s.Key == name && test(s) })
	}
	// The database checks a workflow's reads when it is asked to commit. The ledger's stub is asked earlier.
	seenFrom, overwrites := this.requested, k.row != nil && uses(writes)
	if k.row == nil {
		if !uses(func(s history.Step) bool { return hasValue(s.Verb) && s.Verb != history.Credit }) {
			return 0, 0 // A credit is the same before and after any other entry.
		}
		seenFrom = this.begun
	}
	for _, o := range k.unplaced() {
		if k.row != nil && o.follows > k.own || !overwrites && c.before(this.acked, o.applied) {
			break
		}
		may++
		if overwrites || c.before(o.over(), seenFrom) {
			must = may
		}
	}
	return must, may
}

// explainsAll says whether all the run's steps on a key were told the truth, had the key held value.
func explainsAll(run *history.Run, name string, value int64) bool {
	truthful := true
	for _, s := range run.Steps {
		if s.Key == name && truthful {
			value, truthful = perform(s, value)
		}
	}
	return truthful
}

func (k *key) unplaced() []outside { return k.outside[k.placed:] }

// place gives the next n outside changes their place in the replay.
func (k *key) place(n int) {
	for _, o := range k.unplaced()[:n] {
		if k.row != nil {
			made := write{place: byOutsider, value: o.after(k.current()), earliest: o.applied, latest: o.over()}
			k.writes = append(k.writes, made)
		} else {
			k.offset = o.after(k.offset)
		}
	}
	k.placed += n
}

// lowestOffset is the least that outsiders may have added to an account at any moment of a span.
func (c *checker) lowestOffset(k *key, from, to history.Time) (lowest int64) {
	if k.row != nil {
		return 0
	}
	var offset int64
	for _, o := range k.outside {
		if c.before(to, o.applied) {
			break
		}
		offset = o.after(offset)
		if c.before(o.over(), from) {
			lowest = offset
		}
		lowest = min(lowest, offset)
	}
	return lowest
}
