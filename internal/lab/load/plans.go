package load

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"sluice/internal/lab/fault"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// A worker in another language makes no draws. It reads them from a file of JSON lines: one
// setupLine, and then a planLine for each of its arrivals. Times and durations are in microseconds.

type setupLine struct {
	Gateways []string     `json:"gateways"`
	Local    string       `json:"local_gateway"`
	CA       string       `json:"ca"`
	Workers  []string     `json:"workers"` // the name of each one's lease
	Log      string       `json:"log"`     // the file to append its history to
	End      history.Time `json:"end"`     // of the load
	Patience int64        `json:"patience"`
	// With submitted workflows, each planLine is a submission's input, and the worker serves until the file Until exists.
	Until   string               `json:"until,omitempty"`
	Exposed bool                 `json:"exposed"` // it may be killed, so it must not buffer stints and pauses
	Shapes  map[string]shapeLine `json:"shapes"`
}

type shapeLine struct {
	Steps     []stepLine `json:"steps"`
	Rethink   bool       `json:"rethink"`
	Priced    bool       `json:"priced"`
	Payload   int        `json:"payload"`
	HangLimit int64      `json:"hang_limit"`
}

type stepLine struct {
	Verb     workload.Verb `json:"verb"`
	Optional bool          `json:"optional"`
	Stub     bool          `json:"stub"` // its service is a stub, so its waits are subtracted. Otherwise its key is a row
}

type planLine struct {
	Workflow history.ID   `json:"workflow"`
	ID       string       `json:"id"`
	Worker   int          `json:"worker"` // an index into setupLine.Workers
	At       history.Time `json:"at"`
	Shape    string       `json:"shape"`
	Declared []string     `json:"declared,omitempty"`
	Scope    []string     `json:"scope,omitempty"`
	Branches []branchLine `json:"branches"`
}

type branchLine struct {
	Qty     int64    `json:"qty"`
	Abort   bool     `json:"abort"`
	Keys    []string `json:"keys"`              // by step
	Think   []int64  `json:"think"`             // by step, for every attempt; null if the shape has no pauses
	Rethink []int64  `json:"rethink,omitempty"` // used in rotation
}

// writePlans creates the process's log and its file of plans, and returns the path of the plans.
func writePlans(o Options) (path string, err error) {
	log, err := history.CreateLinesLog(o.Dir, o.Name)
	if err != nil {
		return "", err
	}
	file, err := os.Create(log[:len(log)-len(filepath.Ext(log))] + ".plans")
	if err != nil {
		return "", err
	}
	out := bufio.NewWriter(file) // It keeps its first error.
	lines := json.NewEncoder(out)
	_ = lines.Encode(o.setupLine(log))
	if !o.Durable {
		for arrival := range o.share() {
			_ = lines.Encode(o.planLine(arrival))
		}
	}
	return file.Name(), errors.Join(out.Flush(), file.Close())
}

func (o Options) setupLine(log string) setupLine {
	w := o.Workload
	setup := setupLine{
		Gateways: o.Gateways, Local: o.LocalGateway, CA: o.CA, Log: log, End: history.At(o.Start.Add(w.Duration())),
		Patience: w.Patience.Microseconds(), Exposed: o.Exposed, Shapes: map[string]shapeLine{},
	}
	if o.Durable {
		setup.Until = filepath.Join(o.Dir, callerFinished)
	}
	for _, worker := range o.Workers {
		setup.Workers = append(setup.Workers, fault.LeaseName(worker, o.Born))
	}
	for _, shape := range w.Shapes {
		line := shapeLine{
			Rethink: shape.Rethink, Priced: shape.Priced, Payload: shape.Payload, HangLimit: hangLimit(w, shape).Microseconds(),
		}
		for _, step := range shape.Steps {
			line.Steps = append(line.Steps, stepLine{step.Verb, step.Optional, !w.InPostgres(step.Verb.Service())})
		}
		setup.Shapes[shape.Name] = line
	}
	return setup
}

func (o Options) planLine(arrival workload.Arrival) planLine {
	id, shape := history.ID(arrival.Index+1), o.Workload.Shape(o.Seed, arrival.Index)
	line := planLine{
		Workflow: id, ID: WorkflowID(o.Seed, id), Worker: slices.Index(o.Workers, arrival.Worker),
		At: history.At(o.Start.Add(arrival.At)), Shape: shape.Name,
	}
	plans := make([]workload.Plan, shape.Branches)
	for i := range plans {
		plans[i] = o.Workload.Plan(o.Seed, arrival.Index, i)
		line.Branches = append(line.Branches, branchLineOf(plans[i]))
	}
	if shape.Declared {
		line.Declared, line.Scope = scopeOf(plans)
	}
	return line
}

func branchLineOf(plan workload.Plan) branchLine {
	const rethinks = 4
	line := branchLine{Qty: plan.Qty, Abort: plan.Abort}
	for i, step := range plan.Shape.Steps {
		line.Keys = append(line.Keys, plan.Key(step))
		if plan.Shape.Think.High > 0 {
			line.Think = append(line.Think, plan.Think(1, i).Microseconds())
		}
	}
	for run := 0; plan.Shape.Rethink && run < rethinks; run++ {
		line.Rethink = append(line.Rethink, plan.Rethink(1, run).Microseconds())
	}
	return line
}
