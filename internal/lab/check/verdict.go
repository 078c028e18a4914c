package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice/internal/lab/history"
)

// Kind is a way to break a promise.
type Kind string

// The kinds of violation.
const (
	// WrongShape: a run's steps, keys, amounts or written values do not follow its
	// shape. The worker is at fault, or an SDK that replayed the wrong call.
	WrongShape Kind = "wrong shape"
	// Disagreement: an id committed twice, or two answers about it contradict each
	// other, or it committed a run that never asked to.
	Disagreement Kind = "disagreement"
	// Unsettled: a run asked to commit, and nobody was ever told what became of it.
	Unsettled Kind = "unsettled"
	// Unfenced: an attempt committed after its paused worker had lost the lease.
	Unfenced Kind = "unfenced"
	// SharedEpoch: two workflows committed at one epoch.
	SharedEpoch Kind = "shared epoch"
	// RealTime: a commit was acknowledged before one with a lower epoch was requested,
	// or before the database had accepted it.
	RealTime Kind = "real-time order"
	// DeclaredOrder: a workflow was decided ahead of a conflicting one that had begun
	// earlier and held a claim.
	DeclaredOrder Kind = "declared order"
	// NotSerial: a committed workflow was told something other than what the replay
	// in epoch order gives.
	NotSerial Kind = "not serial"
	// DirtyRead: a run that did not commit read a value that no commit had written. Only a fenced run that was discarded may, if a workflow was trying to write it.
	DirtyRead Kind = "dirty read"
	// BrokenFence: a fenced run paid for a model step or waited for a service, or no collection chains.
	BrokenFence Kind = "broken fence"
	// FalseRefusal: a refusal that ended an attempt, the database's included, was never true
	// while the attempt ran, or a carrier's refusal did not come from the carrier.
	FalseRefusal Kind = "false refusal"
	// MissingEffect: a committed effect is not at its stub, nor parked, nor behind a parked one.
	MissingEffect Kind = "missing effect"
	// DuplicateEffect: an effect was applied twice.
	DuplicateEffect Kind = "duplicate effect"
	// WrongContent: an effect differs from what its workflow committed.
	WrongContent Kind = "wrong content"
	// StrayEffect: a write, booking or mail that no committed run made reached a stub, or such an entry a database.
	StrayEffect Kind = "stray effect"
	// EarlyEffect: an effect reached its stub before its own commit was requested, or
	// before that of a workflow with a lower epoch, or before the database had accepted
	// its workflow.
	EarlyEffect Kind = "early effect"
	// LateEffect: a write, booking, mail or compensation reached its stub later than the
	// stubs' settings, the faults and what it had to follow can explain.
	LateEffect Kind = "late effect"
	// Unpaced: a service with a rate answered 429 to more than a tenth as many requests as it took.
	Unpaced Kind = "unpaced"
	// DeferredCall: a charge, credit or hold was answered before it had taken effect.
	DeferredCall Kind = "deferred call"
	// OutsideChange: an outsider's log and its service's log disagree. A change that a
	// workflow overwrote or ignored is NotSerial or WrongContent.
	OutsideChange Kind = "outside change"
	// EffectOrder: a workflow's irreversible effects, or the mails about one subject,
	// were applied out of order.
	EffectOrder Kind = "effect order"
	// NotCompensated: an entry or hold that no committed run keeps was not undone.
	NotCompensated Kind = "not compensated"
	// WrongCompensation: an entry or hold was undone twice, or before it was made.
	WrongCompensation Kind = "wrong compensation"
	// Torn: a workflow's changes to one database were not in one transaction.
	Torn Kind = "torn transaction"
	// WrongAudit: the audit table does not have each committed change to a record, once and in order.
	WrongAudit Kind = "wrong audit"
	// FinalState: a service's final state is not the replay's.
	FinalState Kind = "final state"

	// These two are found by [CheckWithMeasurements].

	// WrongSchedule: the workflows in the logs are not the ones that the seed gives.
	WrongSchedule Kind = "wrong schedule"
	// FalseWait: a workflow leaves more out of its added wait than the stubs' logs bear out.
	FalseWait Kind = "false wait"

	// These two are seen while a run goes on, and not in its logs.

	// Stuck: the cluster never drained, or a replica never caught up.
	Stuck Kind = "stuck"
	// LeaseKept: a worker stalled for longer than a lease may last, and was never seen to lose it.
	LeaseKept Kind = "lease kept"
)

// examplesPerKind bounds the violations that are kept with their evidence.
const examplesPerKind = 10

// Violation is one broken promise.
type Violation struct {
	Kind     Kind   `json:"kind"`
	Evidence string `json:"evidence"` // who and what; times count from the start of the load
}

// Verdict is what the checker found.
type Verdict struct {
	Workflows int
	Committed int          // by the runtime's word, so a lost workflow may be among them
	Outside   int          // the outsiders' changes that took effect
	Counts    map[Kind]int // of all violations
	Examples  []Violation  // the first few of each kind
	InDoubt   int          // parked effects, and those behind them
	// Overdue is the longest that an effect was due and not at its stub, faults aside.
	Overdue, OverdueLimit time.Duration
	// Throttled has the requests that each service answered 429, as a share of those that it took.
	Throttled map[string]float64

	// The rest is what the replay learns on the way, for the figures.

	Deliveries []Delivery // by a workflow's number in the history
	Busiest    Busiest
}

// Delivery is how a workflow's effects, writes and compensations included, arrived.
type Delivery struct {
	Last       history.Time // when the last took effect; 0 if none did
	Incomplete bool         // one that it committed never did
	// Unconfirmed is the part of its StubWait that the stubs' logs do not bear out.
	// UnconfirmedStrict counts only the steps whose answer can depend on a service.
	Unconfirmed, UnconfirmedStrict time.Duration
}

// Busiest is the record that most commits wrote.
type Busiest struct {
	Key     string
	Commits []history.Time // when each was acknowledged
}

// Violations counts the broken promises.
func (v *Verdict) Violations() int {
	total := 0
	for _, n := range v.Counts {
		total += n
	}
	return total
}

// String gives the verdict and, kind by kind, the evidence.
func (v *Verdict) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "checked %d workflows, %d committed: %d violations, %d effects in doubt\n",
		v.Workflows, v.Committed, v.Violations(), v.InDoubt)
	if v.Outside > 0 {
		fmt.Fprintf(&b, "the serial order includes %d changes by outsiders\n", v.Outside)
	}
	for _, kind := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(&b, "%s: %d\n", kind, v.Counts[kind])
		for _, example := range v.Examples {
			if example.Kind == kind {
				fmt.Fprintf(&b, "  %s\n", example.Evidence)
			}
		}
	}
	return b.String()
}

// Add records a violation that is no one workflow's.
func (v *Verdict) Add(kind Kind, evidence string) { v.report(kind, "%s", evidence) }

func (v *Verdict) report(kind Kind, format string, args ...any) {
	v.Counts[kind]++
	if v.Counts[kind] <= examplesPerKind {
		v.Examples = append(v.Examples, Violation{kind, fmt.Sprintf(format, args...)})
	}
}

// blame reports a violation by the workflow being looked at.
func (c *checker) blame(kind Kind, format string, args ...any) {
	c.report(kind, "workflow %d (%s): "+format, append([]any{c.w.Workflow, c.w.Shape}, args...)...)
}

// describe renders a step with its answer, for evidence.
func describe(index int, s history.Step) string {
	call := fmt.Sprintf("step %d, %v %s", index, s.Verb, s.Key)
	switch {
	case isExactRead(s.Verb):
		return fmt.Sprintf("%s = %d", call, s.Value)
	case s.Refused:
		return fmt.Sprintf("%s %d, refused", call, s.Amount)
	}
	return fmt.Sprintf("%s %d", call, s.Amount)
}
