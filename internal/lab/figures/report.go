package figures

import (
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"sluice/internal/lab/check"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// Report is the figures of one run. Those about workflows leave out the ones that
// arrived during the warm-up; the peaks and the timeline cover the whole run.
type Report struct {
	Workload   string  `json:"workload"`
	Seed       uint64  `json:"seed"`
	Scale      float64 `json:"scale"`
	Cores      int     `json:"cores"`
	Claims     string  `json:"claims"`
	SDK        string  `json:"sdk"`
	RTT        Millis  `json:"rtt_ms"`
	Violations int     `json:"violations"`
	InDoubt    int     `json:"in_doubt"`

	Group
	ReleaseLag Waits             `json:"release_lag_ms"`
	EndToEnd   Waits             `json:"end_to_end_ms"`
	Parts      []Part            `json:"added_wait_parts_ms"`
	Shapes     map[string]*Group `json:"shapes"`
	Phases     []Phase           `json:"phases"`
	Held       *Held             `json:"held,omitempty"`     // of a ramp
	Machines   []Machine         `json:"machines,omitempty"` // between the warm-up and the end of the load

	AttemptsPerWorkflow float64 `json:"attempts_per_workflow"`

	CPU             CPU       `json:"cpu_ms_per_workflow"`
	PerCommit       PerCommit `json:"per_commit"`
	PeakOpen        int       `json:"peak_open"`
	PeakHeldEffects uint64    `json:"peak_held_effects"`
	PeakRSSMB       float64   `json:"peak_rss_mb"`
	// RSSRiseMB is the most that a runtime process grew beyond its peak before the first fault.
	RSSRiseMB          float64 `json:"rss_rise_mb"`
	SlowestLeaseExpiry Millis  `json:"slowest_lease_expiry_ms"`
	// WaitedForDatabase counts the stalled workers' workflows that outlived their lease while the database
	// was down, since only the database can end an intent. SlowestLeaseExpiry leaves them out.
	WaitedForDatabase int        `json:"waited_for_database"`
	SlowestRecovery   Millis     `json:"slowest_recovery_ms"`
	Recoveries        []Recovery `json:"recoveries,omitempty"`
	// NormalAfter is how long after the last fault the waits were normal again, or 0 if too little came before the first.
	NormalAfter Millis `json:"normal_after_ms,omitempty"`
	// BacklogRate is the commits a second from the end of the load's highest rate until a quarter of that backlog was left, or 0.
	BacklogRate float64 `json:"backlog_commits_per_s,omitempty"`
	// Unanswered counts the seconds in which the cluster took over 900 ms to give its status.
	Unanswered   int     `json:"unanswered_status"`
	DrainSeconds float64 `json:"drain_s"`
	// CalmAddedWait is of the workflows that were not open during a fault, or in the 10 s after it.
	CalmAddedWait    Waits  `json:"calm_added_wait_ms"`
	WorstSettledWait Millis `json:"worst_settled_wait_ms"` // of the Recoveries
	// Throttled has the requests that each service answered 429, as a share of those that it took.
	Throttled map[string]float64 `json:"throttled"`
	// Overdue is the longest that an effect was due and not at its stub, faults aside. Beyond the limit it is a violation.
	Overdue      Millis `json:"most_overdue_effect_ms"`
	OverdueLimit Millis `json:"overdue_limit_ms"`

	// RepeatedSteps is set if the workflows were submitted by name. It is the share of the
	// PausesOnKilledWorkers, which workflows had finished when their workers were killed, that they paid for again.
	RepeatedSteps         *float64 `json:"repeated_steps,omitempty"`
	PausesOnKilledWorkers int      `json:"pauses_on_killed_workers,omitempty"`
	// RepeatedModelSteps counts the model steps paid again because of a fault.
	RepeatedModelSteps int            `json:"repeated_model_steps"`
	Failures           map[string]int `json:"failures"` // failed workflows, by error code
	BusiestRecord      Record         `json:"busiest_record"`
	Notes              []string       `json:"notes"`
	Timeline           []Second       `json:"timeline"`

	Evidence []check.Violation `json:"evidence,omitempty"`
	Verdict  *check.Verdict    `json:"-"`

	manifest history.Manifest
	arrivals []arrival
}

// AddedWaitAround returns the added wait of the workflows that arrived before a moment, and of the others.
func (r *Report) AddedWaitAround(moment history.Time) (before, after Waits) {
	waits := map[bool][]Millis{}
	for _, a := range r.arrivals {
		waits[a.at < moment] = append(waits[a.at < moment], a.wait)
	}
	return summarize(waits[true]), summarize(waits[false])
}

// Group is the figures of all workflows, or of one shape's or phase's.
type Group struct {
	Workflows       Counts `json:"workflows"`
	AddedWait       Waits  `json:"added_wait_ms"`
	StrictAddedWait Waits  `json:"strict_added_wait_ms"`
	// RoundTrips is the slope of the median added wait against the round trip, if several were compared.
	RoundTrips         float64 `json:"round_trips,omitempty"`
	Rethinks           int     `json:"rethinks"`
	RepairsPerWorkflow float64 `json:"repairs_per_workflow"`
	// InTail is how many of a shape's workflows are among the slowest 1% of all that committed.
	InTail int `json:"-"`

	waits, strictWaits []Millis
	repairs            int
}

// Phase is the figures of those that arrived during one step of the load.
type Phase struct {
	Rate float64 `json:"rate"`
	Group

	end history.Time
}

// Counts says what became of the workflows that arrived.
type Counts struct {
	Arrived   int `json:"arrived"`
	Committed int `json:"committed"`
	Aborted   int `json:"aborted"`
	Declined  int `json:"declined"`
	Failed    int `json:"failed"`
	Lost      int `json:"lost"`
}

// Recovery is how long after a fault on a node or a zone, or a database's return, commits were back at 90% of their rate.
type Recovery struct {
	Do        string  `json:"do"`
	Process   string  `json:"process"`
	AtSeconds float64 `json:"at_s"`
	Took      Millis  `json:"took_ms"`
	// SettledWait is the p99 added wait of those that arrived from 5 s into a fault on one node until it was undone.
	SettledWait Millis `json:"settled_wait_ms"`
}

// CPU is processor time per committed workflow.
type CPU struct {
	Runtime Millis `json:"runtime"`
	Workers Millis `json:"workers"`
}

// Record is the record that most commits wrote, and how fast they came between the
// warm-up and the end of the load.
type Record struct {
	Key              string  `json:"key"`
	CommitsPerSecond float64 `json:"commits_per_s"`
}

// Second is one second of the run, with the added wait of those that arrived in it.
type Second struct {
	Arrivals int    `json:"arrivals"`
	Commits  int    `json:"commits"`
	P50      Millis `json:"p50"`
	P99      Millis `json:"p99"`

	waits []Millis
}

// Millis is a time in milliseconds. It may be infinite, which JSON has as null.
type Millis float64

var infinite = Millis(math.Inf(1))

// millis converts a duration. Less than nothing, as when an effect beats the
// acknowledgement of its commit, is nothing.
func millis(d time.Duration) Millis { return Millis(max(d.Microseconds(), 0)) / 1000 }

// MarshalJSON writes a number or null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == infinite {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON reads a number or null.
func (m *Millis) UnmarshalJSON(data []byte) error {
	*m = infinite
	return json.Unmarshal(data, (*float64)(m))
}

// Waits is a distribution. With nothing to measure, it is all zero.
type Waits struct {
	P50  Millis `json:"p50"`
	P99  Millis `json:"p99"`
	P999 Millis `json:"p999"`
	Max  Millis `json:"max"`
}

// summarize sorts the waits, and takes percentiles by nearest rank.
func summarize(waits []Millis) Waits {
	if len(waits) == 0 {
		return Waits{}
	}
	slices.Sort(waits)
	perMille := func(n int) Millis { return waits[(len(waits)*n+999)/1000-1] }
	return Waits{P50: perMille(500), P99: perMille(990), P999: perMille(999), Max: perMille(1000)}
}

// Read checks a run directory and computes its figures. A violation is not an error:
// see Report.Violations.
func Read(dir string) (*Report, error) {
	return read(dir, check.CheckWithMeasurements)
}

func read(dir string, judge func(*history.History, *workload.Workload) *check.Verdict) (*Report, error) {
	file, err := history.ReadWorkload(dir)
	if err != nil {
		return nil, err
	}
	h, err := history.Load(dir)
	if err != nil {
		return nil, err
	}
	report := Compute(h, file, judge(h, file))
	return report, h.Close()
}

// WriteJSON writes the report to a file.
func (r *Report) WriteJSON(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// ErrViolated is what Err returns for a run that broke a promise.
var ErrViolated = errors.New("the run broke a promise")

// Err says whether the run passed its check.
func (r *Report) Err() error {
	if r.Violations > 0 {
		return ErrViolated
	}
	return nil
}
