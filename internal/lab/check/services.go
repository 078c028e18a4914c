package check

import (
	"fmt"
	"maps"
	"slices"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// checkMailOrder sees that the mails about each subject were applied in epoch order.
func (c *checker) checkMailOrder() {
	latest, applied := map[string]int32{}, map[string]history.Time{}
	for e := range c.history.Effects(workload.Email) {
		number, known := c.history.Number(e.Memo)
		if !known || c.places[number] < 0 {
			continue // reported as stray
		}
		place := c.places[number]
		this := c.commits[place]
		if due, matters := c.mailsDue[e.Memo]; matters {
			c.checkPrompt(this.id, &e, max(due, applied[e.Key]))
		}
		applied[e.Key] = e.Applied
		if later := latest[e.Key]; later > place {
			c.report(EffectOrder, "%v: its mail about %s came at %s, after that of %v", this, e.Key, c.since(e.Applied), c.commits[later])
			continue
		}
		if earlier, stuck := c.unsent[e.Key]; stuck && earlier < place {
			c.report(EffectOrder, "%v: its mail about %s passed the parked one of %v", this, e.Key, c.commits[earlier])
		}
		latest[e.Key] = place
	}
}

// checkWritten sees that each record and row was given the replay's values: by a stub one by one, and by a database at each transaction's end.
func (c *checker) checkWritten() {
	if !c.workload.InPostgres(workload.Inventory) {
		for e := range c.history.Effects(workload.Inventory) {
			if k := c.key(e.Key); !k.diverged {
				k.diverged = !c.checkWrites(k, 1, e)
			}
		}
	}
	for _, k := range c.rows {
		k.diverged = !c.checkRow(k)
	}
	for name, k := range c.keys {
		if (k.isRecord || k.row != nil) && !k.diverged && int(k.applied) < len(k.writes) {
			c.checkUnwritten(name, k)
		}
	}
}

// checkWrites matches a logged write to the next few that the replay made. Writes carry no memo, so
// what went wrong with one that does not match can only be guessed from its value.
func (c *checker) checkWrites(k *key, count int, e history.Effect) bool {
	first := int(k.applied)
	last := first + max(count-1, 0)
	if count == 0 || last >= len(k.writes) || k.writes[last].value != e.Value || (k.writes[last].place == byOutsider) != (e.Memo != "") {
		c.reportWrite(k, min(last, len(k.writes)), e)
		return false
	}
	k.applied += int32(count)
	for _, w := range k.writes[first : last+1] {
		if w.place != byOutsider {
			c.checkTiming(k, w, e)
		}
	}
	return true
}

func (c *checker) checkTiming(k *key, w write, e history.Effect) {
	this := &c.commits[w.place]
	c.Deliveries[this.number].Last = max(c.Deliveries[this.number].Last, e.Applied)
	c.checkPrompt(this.id, &e, max(this.latest, k.written))
	k.written = e.Applied
	if c.before(e.Reached, w.earliest) {
		c.report(EarlyEffect, "%v: its write to %s reached its service at %s, but cannot have been decided before %s",
			this, e.Key, c.since(e.Reached), c.since(w.earliest))
	}
	if k.row != nil {
		c.checkAccepted(this, *this.transactionFor(k), e)
	}
}

func (c *checker) reportWrite(k *key, n int, e history.Effect) {
	kind, expected := StrayEffect, "the replay has no more"
	if n < len(k.writes) {
		kind, expected = WrongContent, fmt.Sprintf("%v wrote %d", c.author(k.writes[n]), k.writes[n].value)
	}
	if n > 0 && k.after(n) == e.Value {
		kind = DuplicateEffect
	}
	c.report(kind, "write %d to %s, at %s, was %d, but %s", n+1, e.Key, c.since(e.Applied), e.Value, expected)
}

// checkUnwritten accounts for a record whose last writes were never applied.
func (c *checker) checkUnwritten(name string, k *key) {
	missing := k.writes[k.applied:]
	for _, w := range missing {
		if w.place != byOutsider {
			c.Deliveries[c.commits[w.place].number].Incomplete = true
		}
	}
	if parked := c.parked.records[name]; parked > 0 {
		c.InDoubt += max(len(missing)-parked, 0)
		k.writes = k.writes[:k.applied]
		return
	}
	c.report(MissingEffect, "%v: its write of %d to %s never took effect, nor did the %d after it",
		c.author(missing[0]), missing[0].value, name, len(missing)-1)
}

// checkFinalState compares what the services hold at the end with the replay.
func (c *checker) checkFinalState() {
	for _, service := range []string{workload.Inventory, workload.Ledger} {
		for state := range c.history.Final(service) {
			k := c.key(state.Key)
			k.dumped = true
			c.checkFinalValue(state.Key, k, state.Value)
		}
	}
	for name, k := range c.keys {
		if !k.dumped {
			c.checkFinalValue(name, k, k.initial)
		}
	}
	c.checkFinalCounts(workload.Carrier, history.Booking)
	c.checkFinalCounts(workload.Email, history.Message)
}

func (c *checker) checkFinalValue(name string, k *key, value int64) {
	if want := k.current() + c.leftovers[name]; value != want {
		c.report(FinalState, "%s ends at %d, but should hold %d %s", name, value, want, c.origin(k))
	}
}

// checkFinalCounts compares a service's counts with its effects, each of which has
// been matched to the replay.
func (c *checker) checkFinalCounts(service string, kind history.Kind) {
	surplus := map[string]int64{}
	for state := range c.history.Final(service) {
		surplus[state.Key] += state.Value
	}
	for e := range c.history.Effects(service) {
		if e.Kind == kind {
			surplus[e.Key]--
		}
	}
	maps.DeleteFunc(surplus, func(_ string, n int64) bool { return n == 0 })
	for _, subject := range slices.Sorted(maps.Keys(surplus)) {
		c.report(FinalState, "the %s service's count for %s is off by %+d", service, subject, surplus[subject])
	}
}
