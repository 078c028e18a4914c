package check

import (
	"iter"
	"math"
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
	writes  []write // each write of each commit and, for a row, of each outsider, in order
	own     int     // how many of those are commits'
	row     *row    // nil unless it is in PostgreSQL, which decides the workflows that use it

	outside []outside // in the service's order
	placed  int       // how many of them the replay has placed
	// offset is the sum of the placed outside entries of a stub's account, which its writes leave out.
	offset int64

	// youngest is, by mode, the commit so far whose attempt began last.
	youngest [modes]*commit

	applied    int32 // how many writes the inventory has logged so far
	diverged   bool  // the inventory logged one that was not the replay's
	isRecord   bool
	hasHolders bool
	dumped     bool // it is in its service's final state
}

type write struct {
	place int32 // of its commit, or byOutsider
	value int64
	// It became the committed value between these moments. After the replay both rise from write to write.
	earliest, latest history.Time
}

const byOutsider = -1

// key finds or adds a key. One outside every keyspace starts at 0.
func (c *checker) key(name string) *key {
	k := c.keys[name]
	if k == nil {
		k = new(key)
		if space := c.workload.KeyspaceOf(name); space != nil {
			k.initial, k.isRecord = space.Initial, space.Kind == workload.Record
			if c.workload.InPostgres(space.Kind.Service()) {
				k.row, c.rows = new(row), append(c.rows, k)
			}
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

// current is the key's value at this point of the replay.
func (k *key) current() int64 { return k.after(len(k.writes)) + k.offset }

// finish places the last outside changes, and narrows each write's moments by its neighbours'.
func (k *key) finish() {
	k.place(len(k.unplaced()))
	for i := 1; i < len(k.writes); i++ {
		k.writes[i].earliest = max(k.writes[i].earliest, k.writes[i-1].earliest)
	}
	for i := len(k.writes) - 2; i >= 0; i-- {
		k.writes[i].latest = min(k.writes[i].latest, k.writes[i+1].latest)
	}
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
			sameKey := func(earlier history.Step) bool { return earlier.Key == s.Key && hasValue(earlier.Verb) }
			if len(k.unplaced()) > 0 && !slices.ContainsFunc(run.Steps[:i], sameKey) {
				c.placeOutside(this, run, s.Key, k)
			}
			c.replayStep(place, i, s, k)
			c.checkNotOvertaken(this, run, i, k)
			if k.hasHolders {
				c.checkWaited(this, s)
			}
		}
		c.noteUses(this, run)
	}
	for _, k := range c.keys {
		k.finish()
	}
}

func (c *checker) replayStep(place, i int, s history.Step, k *key) {
	this, value := &c.commits[place], k.current()
	after, truthful := perform(s, value)
	if !truthful {
		c.blame(NotSerial, "at epoch %d, %s, but it held %d %s", this.epoch, describe(i, s), value, c.origin(k))
	}
	if !writes(s) {
		return
	}
	if space := c.workload.KeyspaceOf(s.Key); space.Exceeds(after) {
		c.blame(NotSerial, "at epoch %d, %s makes %d, but the maximum is %d", this.epoch, describe(i, s), after, *space.Max)
	}
	made := write{place: int32(place), value: after - k.offset, earliest: this.earliest, latest: this.latest}
	if k.row != nil {
		// The row changes before the epoch is assigned. A workflow that does not use the database
		// may ask to commit after that, and still have a lower epoch.
		made.earliest = this.requested
	}
	k.writes, k.own = append(k.writes, made), k.own+1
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
	origin := "from the start"
	if len(k.writes) > 0 {
		origin = "after " + c.author(k.writes[len(k.writes)-1])
	}
	if k.placed > 0 {
		origin += ", counting all up to " + k.outside[k.placed-1].String()
	}
	return origin
}

func (c *checker) author(w write) string {
	if w.place == byOutsider {
		return "an outsider"
	}
	return c.commits[w.place].String()
}

// checkUncommittedRuns checks what was told to the runs that are not in the replay.
func (c *checker) checkUncommittedRuns() {
	for _, number := range c.uncommitted {
		c.history.Read(int(number), &c.w)
		c.checkConstraintRefusals()
		for r := range c.w.Runs {
			if place := c.places[number]; place >= 0 && int(c.commits[place].run) == r {
				continue
			}
			run := &c.w.Runs[r]
			discarded := c.isFenced(run) && !c.takeAcceptedDecline(r)
			c.checkReads(run, discarded)
			if !discarded && refusedByValue(run) {
				c.checkRefusal(run)
			}
		}
	}
}

// possiblyWritten counts the writes that may have been committed by t.
func (c *checker) possiblyWritten(k *key, t history.Time) int {
	return sort.Search(len(k.writes), func(i int) bool { return c.before(t, k.writes[i].earliest) })
}

// surelyWritten counts the writes that had been committed by t.
func (c *checker) surelyWritten(k *key, t history.Time) int {
	return sort.Search(len(k.writes), func(i int) bool { return !c.before(k.writes[i].latest, t) })
}

// statesBetween yields each value that may have been a key's committed one at some moment
// of a span. The values of a stub's account leave out the outsiders' entries.
func (c *checker) statesBetween(k *key, since, until history.Time) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		from := c.surelyWritten(k, since)
		to := max(from, c.possiblyWritten(k, until))
		for n := from; n <= to; n++ {
			halfACommit := n > from && n < to && k.writes[n].place != byOutsider && k.writes[n].place == k.writes[n-1].place
			if !halfACommit && !yield(k.after(n)) {
				return
			}
		}
	}
}

// ownValue is what the key of the run's i-th step holds after the run's earlier steps, had it held value.
func ownValue(run *history.Run, i int, value int64) int64 {
	for _, s := range run.Steps[:i] {
		if s.Key == run.Steps[i].Key {
			value, _ = perform(s, value)
		}
	}
	return value
}

// explains says whether the run's i-th step was told the truth, had its key held
// value before the run's own writes.
func explains(run *history.Run, i int, value int64) bool {
	_, truthful := perform(run.Steps[i], ownValue(run, i, value))
	return truthful
}

// checkReads sees that each record's value had been committed. It may be stale, since
// only a commit validates it; and a stub's balance may show entries that are pending.
// A fenced run that was discarded may also have had a pending value, but not of a balance, since no account chains.
func (c *checker) checkReads(run *history.Run, discarded bool) {
	for i, s := range run.Steps {
		if !isExactRead(s.Verb) || s.Verb == history.Balance && !c.buffersEntries() {
			continue
		}
		k := c.key(s.Key)
		n := c.possiblyWritten(k, run.At)
		for n >= 0 && !explains(run, i, k.after(n)) {
			n--
		}
		if n < 0 && s.Verb == history.Get && discarded {
			c.notePendingRead(run, i)
		} else if n < 0 {
			c.blame(DirtyRead, "run %v: %s, which no commit had written by %s", run.RunID, describe(i, s), c.since(run.At))
		}
	}
}

// checkRefusal sees that the refusal which ended a run was true of some state that may
// have been the committed one while its attempt ran.
func (c *checker) checkRefusal(run *history.Run) {
	i := len(run.Steps) - 1
	k := c.key(run.Steps[i].Key)
	offset, lowest := c.lowestOffset(k, run.BeginSent, run.At), int64(math.MaxInt64)
	for value := range c.statesBetween(k, run.BeginSent, run.At) {
		if explains(run, i, value+offset) {
			return
		}
		lowest = min(lowest, value+offset)
	}
	c.blame(FalseRefusal, "run %v: %s, but from %s to %s the committed value was never below %d",
		run.RunID, describe(i, run.Steps[i]), c.since(run.BeginSent), c.since(run.At), lowest)
}

func (c *checker) findBusiest() {
	var busiest *key
	for name, k := range c.keys {
		if k.isRecord && k.own > 0 && (busiest == nil || k.own > busiest.own || k.own == busiest.own && name < c.Busiest.Key) {
			busiest, c.Busiest.Key = k, name
		}
	}
	if busiest == nil {
		return
	}
	for _, w := range slices.CompactFunc(slices.Clone(busiest.writes), func(a, b write) bool { return a.place == b.place }) {
		if w.place != byOutsider {
			c.Busiest.Commits = append(c.Busiest.Commits, c.commits[w.place].acked)
		}
	}
}
