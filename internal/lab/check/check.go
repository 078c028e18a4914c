package check

import (
	"fmt"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// commit is a committed workflow.
type commit struct {
	id     history.ID
	epoch  uint64
	number int32 // in the history
	run    int32 // the index of the run that committed, among the workflow's

	begun     history.Time // when that run's attempt sent its begin
	requested history.Time // no later than when it asked to commit
	acked     history.Time // when anyone was first told
	released  history.Time // when the first of its irreversible effects reached a stub, or never

	// When its deciding call reached the carrier and took effect, or 0 if it has none.
	called, booked history.Time

	// The decision was made between these moments. Both rise with the epoch.
	earliest, latest history.Time
	// When its transaction in each database committed. See transactionFor.
	inventoryAt, ledgerAt history.Time
	// The records that it may have written in a prepared transaction, and when that committed. See notePrepared.
	prepared   []*key
	preparedAt history.Time
}

func (c commit) String() string { return fmt.Sprintf("workflow %d (epoch %d)", c.id, c.epoch) }

const never = history.Time(1 << 62)

type checker struct {
	*Verdict
	history  *history.History
	workload *workload.Workload
	shapes   map[string]*workload.Shape
	slack    history.Time // the allowed clock error
	saga     bool         // writes are made at their calls and taken back, also in a database
	parked   parked

	commits     []commit // in epoch order, once ordered
	places      []int32  // by a workflow's number, its index in commits, or -1
	keys        map[string]*key
	rows        []*key           // those of the keys that are in PostgreSQL
	uncommitted []int32          // the numbers of workflows with a run that did not commit
	undelivered []undelivered    // irreversible effects that are missing or parked
	unsent      map[string]int32 // by subject, the first commit whose mail is parked and was never applied
	leftovers   map[string]int64 // by account, the entries whose reversal is parked
	holders     map[claim][]holder
	busy        map[string]map[history.Time]time.Duration // by service and second: see rate.go
	queues      map[history.Kind]*queue                   // of the services with a rate
	mailsDue    map[string]history.Time                   // by memo, as far as its own workflow goes

	pendingReads map[string][]*pendingRead // by key

	w history.Workflow // the one being looked at
}

// Check checks a run of the workload against every promise.
func Check(h *history.History, file *workload.Workload) *Verdict {
	c := newChecker(h, file)
	c.readWorkflows()
	c.readOutsiders()
	c.order()
	c.readRows()
	c.replay()
	c.checkUncommittedRuns()
	c.checkPendingReads()
	c.checkUndelivered()
	c.checkMailOrder()
	c.checkAudit()
	c.checkWritten()
	c.checkCallsWaited()
	c.checkFinalState()
	for _, stuck := range h.Manifest.Stuck {
		c.Add(Stuck, stuck)
	}
	c.findBusiest()
	return c.Verdict
}

// Unordered makes only the checks that need no epochs, for a system that names no
// serial order: each run follows its shape; a committed workflow's entries, bookings
// and mails took effect once, as it made them; and the others left none. It says
// nothing of records or of what was read.
func Unordered(h *history.History, file *workload.Workload, saga bool) *Verdict {
	c := newChecker(h, file)
	c.saga = saga
	c.readWorkflows()
	for _, u := range c.undelivered {
		if !u.applied {
			c.report(MissingEffect, "the %v %v about %s never took effect", kindOf(u.step.Verb), u.memo, u.step.Key)
		}
	}
	return c.Verdict
}

func newChecker(h *history.History, file *workload.Workload) *checker {
	c := &checker{
		Verdict: &Verdict{
			Workflows:    h.Len(),
			Counts:       map[Kind]int{},
			InDoubt:      len(h.Manifest.Parked),
			OverdueLimit: overdueLimit(file),
			Deliveries:   make([]Delivery, h.Len()),
		},
		history:      h,
		workload:     file,
		shapes:       map[string]*workload.Shape{},
		slack:        history.Time(h.Manifest.ClockError.Microseconds()),
		parked:       indexParked(h.Manifest.Parked),
		keys:         map[string]*key{},
		pendingReads: map[string][]*pendingRead{},
		unsent:       map[string]int32{},
		leftovers:    map[string]int64{},
		mailsDue:     map[string]history.Time{},
		holders:      map[claim][]holder{},
	}
	for _, shape := range file.Shapes {
		c.shapes[shape.Name] = shape
	}
	c.readRates()
	return c
}

// readWorkflows checks all that can be said of each workflow alone, and lists the commits.
func (c *checker) readWorkflows() {
	for _, e := range c.history.Strays {
		c.report(StrayEffect, "%v on %s has the memo %q, which names no workflow", e.Kind, e.Key, e.Memo)
	}
	for number := range c.history.Len() {
		c.history.Read(number, &c.w)
		c.checkFences()
		if !c.checkShape() {
			continue
		}
		decided, committed := c.decision(number)
		var winner *history.Run
		acked := never
		if committed {
			winner, acked = &c.w.Runs[decided.run], decided.acked
			c.checkFencing(winner)
			decided.released = c.firstRelease()
			c.dateDecidingCall(&decided)
			c.dateEntries(&decided)
			c.commits = append(c.commits, decided)
		} else {
			c.noteHolders()
		}
		c.checkEffects(number, winner)
		c.checkPromptness(acked)
		if len(c.w.Runs) > 1 || len(c.w.Runs) == 1 && !committed {
			c.uncommitted = append(c.uncommitted, int32(number))
		}
	}
	c.Committed = len(c.commits)
}

// before says whether a is earlier than b whatever the clocks' error.
func (c *checker) before(a, b history.Time) bool { return a+c.slack < b }

// since renders a moment as the time since the start of the load.
func (c *checker) since(t history.Time) string {
	return t.Sub(c.history.Manifest.Start).String()
}
