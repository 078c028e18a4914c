package history

import (
	"cmp"
	"fmt"
	"time"

	"sluice/internal/lab/workload"
)

// Time is a wall-clock reading in microseconds since 1970. Zero means unknown.
type Time int64

// Now reads the clock.
func Now() Time { return At(time.Now()) }

// At converts a clock reading.
func At(t time.Time) Time { return Time(t.UnixMicro()) }

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

// ID numbers a workflow. It is unique within a run, and need not be dense.
type ID uint64

// Arrival says that a worker was dealt a workflow.
type Arrival struct {
	Workflow  ID
	Shape     string
	Scheduled Time // when the open loop meant it to arrive
}

// Verb is what a step does; workloads/README.md defines each.
type Verb uint8

// The verbs of a workload file.
const (
	Get Verb = iota + 1
	Check
	Reserve
	Restock
	Put
	Rewrite
	Balance
	Charge
	Credit
	Quote
	Book
	Mail
)

var verbNames = []string{"", "get", "check", "reserve", "restock", "put", "rewrite",
	"balance", "charge", "credit", "quote", "book", "email"}

func (v Verb) String() string { return nameOf(verbNames, v) }

// ParseVerb returns the verb that a workload file spells name, without its "?",
// or 0 if there is none.
func ParseVerb(name string) Verb {
	for v, known := range verbNames {
		if known == name {
			return Verb(v)
		}
	}
	return 0
}

// Service names the service that the verb calls.
func (v Verb) Service() string { return workload.Verb(v.String()).Service() }

// NeedsService reports whether a step's answer can depend on a service.
// The strict added wait subtracts nothing for any other step.
func (v Verb) NeedsService(w *workload.Workload) bool {
	switch v {
	case Restock, Put, Rewrite, Mail:
		return false
	case Book:
		return w.Services[workload.Carrier].Reject > 0 && !w.CarrierDecides() // Only then does the carrier offer a hold.
	}
	return true
}

func nameOf[T ~uint8](names []string, v T) string {
	if int(v) < len(names) {
		return names[v]
	}
	return fmt.Sprint("unknown ", uint8(v))
}

// Step is one answered tool call, as the workflow's function saw it.
type Step struct {
	Verb Verb
	// Key is the record, account or subject, spelled as the stubs log it:
	// "keyspace/number". It is empty for a quote.
	Key string
	// Amount is what was sent, never negated: the quantity of a check, reserve or
	// restock, the value written by a put or rewrite, the amount of a charge or
	// credit. A priced amount follows the gets and balances so far, not the quotes.
	Amount int64
	// Value is the answer to a get, balance or quote.
	Value   int64
	Refused bool
	// Sent and Answered bracket the call.
	Sent, Answered Time
}

// Signed is the step's amount as the ledger has it, which is negative for a charge.
func (s Step) Signed() int64 {
	if s.Verb == Charge {
		return -s.Amount
	}
	return s.Amount
}

// Ending is how a run of the workflow's function ended.
type Ending uint8

// The endings of a run.
const (
	Sealed      Ending = iota + 1 // it made every step and is about to ask for the commit
	Refused                       // its last step was refused, so it declines
	Withdrawn                     // it made every step and aborts by its own choice
	Interrupted                   // a call failed or the attempt was decided; writing such a run is optional
)

// Run is one pass of a workflow's function: an attempt's first, or a repair.
type Run struct {
	Workflow ID
	RunID
	Qty int64
	// BeginSent is no later than when this attempt's begin was first sent, and
	// BeginAcked no earlier than when the runtime acknowledged it.
	BeginSent, BeginAcked Time
	Declared              []string // the keys in this attempt's scope
	Steps                 []Step   // Steps[i] is the shape's i-th step
	Ending                Ending
	At                    Time // after the last answer, before asking to commit or abort
	// Fenced is the SDK's word that the run may have had pending values. Outward says that it paid for a model step, or waited for a service.
	Fenced, Outward bool
}

// Memo is what the step at that index puts in its effect.
func (r *Run) Memo(step int) Memo {
	return Memo{Workflow: r.Workflow, Attempt: r.Attempt, Branch: r.Branch, Step: uint32(step)}
}

// Decision is what the runtime said of an attempt or an id. The values are the API's.
type Decision uint8

// The decisions, and their absence.
const (
	Unknown Decision = iota
	Open
	Commit
	Abort
)

func (d Decision) String() string {
	return nameOf([]string{"unknown", "open", "committed", "aborted"}, d)
}

// Outcome is a decision as someone was told it. Write only what the runtime said:
// an attempt that was given up without an answer has no Outcome.
type Outcome struct {
	Workflow ID
	// Attempt and Branch say who was told. Attempt is 0 for the bench's question about the id.
	Attempt, Branch uint32
	Decision        Decision
	Epoch           uint64 // of a commit
	Winner          RunID  // of a commit: ParseRunID of the result that the runtime returned
	Code            string // of an abort: the error code's name
	At              Time   // after the answer came
}

// RefusedAtCommit is the [Outcome.Code] of an attempt whose writes the database refused.
const RefusedAtCommit = "REFUSED_AT_COMMIT"

// Status is how a workflow counts in the report.
type Status uint8

// The statuses. A worker never writes Lost: that is a workflow with no [End].
const (
	Lost Status = iota
	Committed
	Aborted // by its own choice
	Declined
	Failed // out of patience, or an error that no retry can cure
)

func (s Status) String() string {
	return nameOf([]string{"lost", "committed", "aborted", "declined", "failed"}, s)
}

// End says that a worker is done with a workflow.
type End struct {
	Workflow ID
	Status   Status
	At       Time   // when its outcome was acknowledged, or the worker gave up
	Code     string // why it failed: the last error code's name
	// Think and StubWait are what the added wait leaves out, by the definition in
	// workloads/README.md: one pause per step, and the waits of each step's first run.
	Think, StubWait time.Duration
	Attempts        uint32
	Repairs         uint32 // runs after the first, over all attempts and branches
	Rethinks        uint32 // extra model pauses because results were replaced
	RepeatedSteps   uint32 // model steps paid again because of a fault
	// Faulted is set if its worker was paused or cut off while it was open.
	// Workflows open during a [Fault] that names their log need not set it.
	Faulted bool
	// Waits are the parts of StubWait.
	Waits []Wait
}

// Wait is how long the first run of a step waited for a stub, by the runtime's word.
type Wait struct {
	Verb           Verb
	Key            string
	Sent, Answered Time          // of the call
	Served         time.Duration // what the stub reported for the one request that it answered
	Failed         time.Duration // the failed requests before that one
}

// Total is what the wait adds to [End.StubWait]. It cannot be longer than its call.
func (w Wait) Total() time.Duration { return min(w.Served+w.Failed, w.Answered.Sub(w.Sent)) }

// StubRequest is one request to a stub that a call waited for.
type StubRequest struct {
	Answered bool          // false for a time-out or a retryable error
	Elapsed  time.Duration // as the caller saw it
	Reported time.Duration // as the stub reported it, or 0
}

// FailedRequestCap is the most that one failed request to a stub takes off the added wait.
const FailedRequestCap = 3 * time.Second

// StubTime is the part of a call's waits that is the stub's doing: one answered
// request, and the failed ones before it.
func StubTime(requests []StubRequest) (served, failed time.Duration) {
	for _, request := range requests {
		if request.Answered {
			return request.Reported, failed
		}
		failed += min(cmp.Or(request.Reported, request.Elapsed), FailedRequestCap)
	}
	return 0, failed
}

// WorkerLog is the file of one worker process, which may hold many workers. It is
// safe for concurrent use. A record is in the operating system's hands, and so
// outlives the process, by the time its method returns; only Outcome waits for
// the next record or Close.
type WorkerLog struct{ log *log }

// CreateWorkerLog creates workers/NAME.log in a run directory. If a killed process
// left that file behind, it creates NAME.2.log, and so on.
func CreateWorkerLog(dir, name string) (*WorkerLog, error) {
	l, err := createLog(dir, workersDir, name)
	if err != nil {
		return nil, err
	}
	return &WorkerLog{l}, nil
}

// Arrival writes a.
func (w *WorkerLog) Arrival(a Arrival) error { return w.log.write(tagArrival, a.code, true) }

// Run writes r. If it fails, the run must not be committed.
func (w *WorkerLog) Run(r Run) error { return w.log.write(tagRun, r.code, true) }

// Outcome writes o.
func (w *WorkerLog) Outcome(o Outcome) error { return w.log.write(tagOutcome, o.code, false) }

// End writes e.
func (w *WorkerLog) End(e End) error { return w.log.write(tagEnd, e.code, true) }

// Close writes what is buffered and closes the file.
func (w *WorkerLog) Close() error { return w.log.close() }
