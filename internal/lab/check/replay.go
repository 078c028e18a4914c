package check

import (
	"slices"
	"sort"
	"strings"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// key is a record or an account as the replay sees it.
type key struct {
	written history.Time // when the last of its applied writes took effect
	initial int64
	writes  []write // each write of each commit, in order
	// youngest is, by mode, the commit so far whose try began last.
	youngest [modes]*commit

	applied    int32 // how many writes the inventory has logged so far
	diverged   bool  // the inventory logged one that was not the replay's
	isRecord   bool
	hasHolders bool
	dumped     bool // it is in its service's final state
}

type write struct {
	place int32 // of its commit
	value int64
}

// key finds or adds a key. One outside every keyspace starts at 0.
func (c *checker) key(name string) *key {
	k := c.keys[name]
	if k == nil {
		k = new(key)
		if space := c.workload.KeyspaceOf(name); space != nil {
			k.initial, k.isRecord = space.Initial, space.Kind == workload.Record
		}
		c.keys[strings.Clone(name)] = k
	}
	return k
}

// after is the key's value after its first n writes.
func (k *key) after(n int) int64 {
	if n == 0 {
		return k.initial
	}
	return k.writes[n-1].value
}

// writesBefore counts the writes by the commits before a place.
func (k *key) writesBefore(place int) int {
	return sort.Search(len(k.writes), func(i int) bool { return int(k.writes[i].place) >= place })
}

// replay runs the committed workflows one at a time, in epoch order. After a wrong
// answer it goes on with what the workflow really wrote, so one fault is reported once.
func (c *checker) replay() {
	c.sortHolders()
	for place := range c.commits {
		this := &c.commits[place]
		c.history.ReadWorker(int(this.number), &c.w)
		run := &c.w.Runs[this.run]
		for i, s := range run.Steps {
			if !hasValue(s.Verb) {
				continue
			}
			k := c.key(s.Key)
			c.replayStep(place, i, s, k)
			c.checkNotOvertaken(this, run, i, k)
			if k.hasHolders {
				c.checkWaited(this, s)
			}
		}
		c.noteUses(this, run)
	}
}

func (c *checker) replayStep(place, i int, s history.Step, k *key) {
	value := k.after(len(k.writes))
	after, truthful := perform(s, value)
	if !truthful {
		c.blame(NotSerial, "at epoch %d, %s, but it held %d %s", c.commits[place].epoch, describe(i, s), value, c.origin(k))
	}
	if writes(s) {
		k.writes = append(k.writes, write{int32(place), after})
	}
}

func (c *checker) noteUses(this *commit, run *history.Run) {
	for _, s := range run.Steps {
		if hasValue(s.Verb) {
			youngest := &c.keys[s.Key].youngest[modeOf(s)]
			if *youngest == nil || this.begun > (*youngest).begun {
				*youngest = this
			}
		}
	}
}

// origin says where a key's latest value came from.
func (c *checker) origin(k *key) string {
	if len(k.writes) == 0 {
		return "from the start"
	}
	return "after " + c.commits[k.writes[len(k.writes)-1].place].String()
}

// checkUncommittedRuns checks what was told to the runs that are not in the replay.
func (c *checker) checkUncommittedRuns() {
	for _, number := range c.uncommitted {
		c.history.ReadWorker(int(number), &c.w)
		for r := range c.w.Runs {
			if place := c.places[number]; place >= 0 && int(c.commits[place].run) == r {
				continue
			}
			run := &c.w.Runs[r]
			c.checkReads(run)
			if refusedByValue(run) {
				c.checkRefusal(run)
			}
		}
	}
}

// possiblyDecided counts the commits that may have been decided by t.
func (c *checker) possiblyDecided(t history.Time) int {
	return sort.Search(len(c.commits), func(i int) bool { return c.before(t, c.commits[i].earliest) })
}

// surelyDecided counts the commits that had been decided by t.
func (c *checker) surelyDecided(t history.Time) int {
	return sort.Search(len(c.commits), func(i int) bool { return !c.before(c.commits[i].latest, t) })
}

// explains says whether the run's i-th step was told the truth, had its key held
// value before the run's own writes.
func explains(run *history.Run, i int, value int64) bool {
	for _, s := range run.Steps[:i] {
		if s.Key == run.Steps[i].Key {
			value, _ = perform(s, value)
		}
	}
	_, truthful := perform(run.Steps[i], value)
	return truthful
}

// checkReads sees that each record's value had been committed. It may be stale, since
// only a commit validates it; and a balance may show entries that are pending.
func (c *checker) checkReads(run *history.Run) {
	for i, s := range run.Steps {
		if s.Verb != history.Get {
			continue
		}
		k := c.key(s.Key)
		n := k.writesBefore(c.possiblyDecided(run.At))
		for n >= 0 && !explains(run, i, k.after(n)) {
			n--
		}
		if n < 0 {
			c.blame(DirtyRead, "run %v: %s, which no commit had written by %s", run.RunID, describe(i, s), c.since(run.At))
		}
	}
}

// checkRefusal sees that the refusal which ended a run was true of some state that may
// have been the committed one while its try ran.
func (c *checker) checkRefusal(run *history.Run) {
	i := len(run.Steps) - 1
	k := c.key(run.Steps[i].Key)
	from := k.writesBefore(c.surelyDecided(run.BeginSent))
	to := max(from, k.writesBefore(c.possiblyDecided(run.At)))
	lowest := k.after(from)
	for n := from; n <= to; n++ {
		if n > from && n < to && k.writes[n-1].place == k.writes[n].place {
			continue // half a commit is not a state
		}
		if explains(run, i, k.after(n)) {
			return
		}
		lowest = min(lowest, k.after(n))
	}
	c.blame(FalseRefusal, "run %v: %s, but from %s to %s the committed value was never below %d",
		run.RunID, describe(i, run.Steps[i]), c.since(run.BeginSent), c.since(run.At), lowest)
}

func (c *checker) findBusiest() {
	var busiest *key
	for name, k := range c.keys {
		if k.isRecord && len(k.writes) > 0 && (busiest == nil || len(k.writes) > len(busiest.writes) ||
			len(k.writes) == len(busiest.writes) && name < c.Busiest.Key) {
			busiest, c.Busiest.Key = k, name
		}
	}
	if busiest == nil {
		return
	}
	for _, w := range slices.CompactFunc(slices.Clone(busiest.writes), func(a, b write) bool { return a.place == b.place }) {
		c.Busiest.Commits = append(c.Busiest.Commits, c.commits[w.place].acked)
	}
}
