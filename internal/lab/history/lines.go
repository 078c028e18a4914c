package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// A worker in another language logs one JSON object a line, after this header. Its duties are those of any worker.
const linesHeader = "sluice worker log, in JSON lines\n"

// CreateLinesLog creates a worker log for a program that appends JSON lines, and returns its path.
func CreateLinesLog(dir, name string) (path string, err error) {
	l, err := createLog(dir, workersDir, name)
	if err != nil {
		return "", err
	}
	_, err = l.file.WriteString(linesHeader)
	return l.file.Name(), errors.Join(err, l.close())
}

// line has the fields of all kinds of record. Times and durations are in microseconds.
type line struct {
	Kind     string // arrival, run, outcome, end, stint or pause
	Workflow ID
	At       Time

	Shape string // of an arrival

	Name       string // of a run, or of the run that an outcome says has committed: a [RunID.String]
	Ending     string // sealed, refused or withdrawn
	Qty        int64
	BeginSent  Time `json:"begin_sent"`
	BeginAcked Time `json:"begin_acked"`
	Declared   []string
	Steps      []stepLine
	Fenced     bool
	Outward    bool

	Attempt, Branch uint32      // that was told an outcome. An end has the number of its last attempt.
	State           string      // as the API spells it
	Epoch           json.Number // or a string, for a language without 64-bit numbers
	Code            string

	Status                      string // of an end
	Think                       int64
	Waits                       []stepLine
	Repairs, Rethinks, Repeated uint32

	Started Time   // of a stint, which is over At
	Step    uint32 // of a pause, which took Think
}

type stepLine struct {
	Verb, Key      string
	Amount, Value  int64
	Refused        bool
	Sent, Answered Time
	Requests       [][3]int64 // of a wait: the fields of each [StubRequest]
}

// framesOf converts JSON lines to the frames that a worker in Go would have written. It ignores a torn last line.
func framesOf(lines []byte) ([]byte, error) {
	frames := &WorkerLog{new(log)}
	for text := range bytes.Lines(lines[:bytes.LastIndexByte(lines, '\n')+1]) {
		var l line
		err := json.Unmarshal(text, &l)
		if err == nil {
			err = l.writeTo(frames)
		}
		if err != nil {
			return nil, fmt.Errorf("%w, in the line %s", err, text)
		}
	}
	return frames.log.pending, nil
}

func (l *line) writeTo(log *WorkerLog) error {
	switch l.Kind {
	case "arrival":
		return log.Arrival(Arrival{Workflow: l.Workflow, Shape: l.Shape, Scheduled: l.At})
	case "run":
		run, err := l.run()
		return errors.Join(err, log.Run(run))
	case "outcome":
		outcome, err := l.outcome()
		return errors.Join(err, log.Outcome(outcome))
	case "end":
		end, err := l.end()
		return errors.Join(err, log.End(end))
	case "stint":
		stint := Stint{Workflow: l.Workflow, Attempt: l.Attempt, Started: l.Started, Over: l.At, Repairs: l.Repairs, Rethinks: l.Rethinks}
		stint.Waits, stint.StubWait = l.waits()
		return log.Stint(stint, false)
	case "pause":
		return log.Pause(Pause{Workflow: l.Workflow, Attempt: l.Attempt, Step: l.Step, Took: micros(l.Think)}, false)
	}
	return fmt.Errorf("unknown kind %q", l.Kind)
}

func (l *line) run() (Run, error) {
	id, err := ParseRunID(l.Name)
	ending, unknown := numberOf[Ending](l.Ending, "", "sealed", "refused", "withdrawn")
	run := Run{
		Workflow: l.Workflow, RunID: id, Qty: l.Qty, BeginSent: l.BeginSent, BeginAcked: l.BeginAcked,
		Declared: l.Declared, Ending: ending, At: l.At, Fenced: l.Fenced, Outward: l.Outward,
	}
	for _, s := range l.Steps {
		run.Steps = append(run.Steps, Step{ParseVerb(s.Verb), s.Key, s.Amount, s.Value, s.Refused, s.Sent, s.Answered})
	}
	return run, errors.Join(err, unknown)
}

func (l *line) outcome() (Outcome, error) {
	decision, err := numberOf[Decision](l.State, "UNKNOWN", "OPEN", "COMMITTED", "ABORTED")
	told := Outcome{Workflow: l.Workflow, Attempt: l.Attempt, Branch: l.Branch, Decision: decision, Code: l.Code, At: l.At}
	if decision == Commit {
		told.Winner, _ = ParseRunID(l.Name) // The checker reports a winner that is no run.
		told.Epoch, err = strconv.ParseUint(l.Epoch.String(), 10, 64)
	}
	return told, err
}

func (l *line) end() (End, error) {
	status, err := numberOf[Status](l.Status, "lost", "committed", "aborted", "declined", "failed")
	end := End{
		Workflow: l.Workflow, Status: status, At: l.At, Think: micros(l.Think), Attempts: l.Attempt,
		Repairs: l.Repairs, Rethinks: l.Rethinks, RepeatedSteps: l.Repeated,
	}
	if status == Failed {
		end.Code = l.Code
	}
	end.Waits, end.StubWait = l.waits()
	return end, err
}

func (l *line) waits() (waits []Wait, total time.Duration) {
	for _, s := range l.Waits {
		var requests []StubRequest
		for _, r := range s.Requests {
			requests = append(requests, StubRequest{r[0] != 0, micros(r[1]), micros(r[2])})
		}
		wait := Wait{Verb: ParseVerb(s.Verb), Key: s.Key, Sent: s.Sent, Answered: s.Answered}
		wait.Served, wait.Failed = StubTime(requests)
		waits, total = append(waits, wait), total+wait.Total()
	}
	return waits, total
}

func numberOf[T ~uint8](name string, names ...string) (T, error) {
	if i := slices.Index(names, name); i >= 0 {
		return T(i), nil
	}
	return 0, fmt.Errorf("%q is not one of %q", name, names)
}

func micros(n int64) time.Duration { return time.Duration(n) * time.Microsecond }
