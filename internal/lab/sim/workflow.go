package sim

import (
	"fmt"
	"slices"
	"time"
)

const (
	fickleRuns    = 3 // after which a function settles down
	wayward       = 2 // attempts, after which a workflow neither hangs nor loses patience
	rivalInterval = 150 * ms
)

// workflow is a function and its caller, who tries until it commits or ends it by its own choice.
type workflow struct {
	id       string
	worker   int
	steps    []step
	scope    []string
	branches int

	submitted *submission // nil unless it is submitted by name
	child     *workflow   // which its commit submits
	join      *workflow   // likewise, to wait for the child

	snapshot  bool // see reports.go
	fickle    bool // its function does other things when it is run again
	sloppy    bool // in its first repair it answers calls as the last run was told, against the rules
	hanging   bool // its first attempts stop for good, in a live worker
	impatient bool // its first attempts abort at any moment, or have a short deadline
	quitting  bool // it aborts instead of committing
	rival     bool // another follows it, for as long as there are workflows to starve
	refused   bool // by its decider, in some attempt
	barred    bool // it has been told that it needs an operator's retry

	judged, unwanted, ghost bool // a person has seen it, and says no, or leaves it waiting
	denied                  bool // a worker has been told of that no

	traces    []string        // the resources on which its scans show an undone swap
	yeses     map[string]*yes // by digest
	attempts  int
	committed *run
	done      bool
}

type step struct {
	number  int
	tool    *tool
	path    int
	n       int64
	think   time.Duration
	derived bool // its amount, and
	steered bool // its path, depend on what the run has seen
	vital   bool // a refusal or a failure ends the attempt
	quoting bool // it quotes the run's last booking
}

func (w *world) drawWorkflow(rival bool) *workflow {
	p := w.plan
	if p.SellOut {
		return w.drawCustomer()
	}
	flow := &workflow{id: fmt.Sprint("w", len(w.workflows)), worker: w.rand.IntN(p.Workers), branches: 1, rival: rival}
	if p.Reports.Think > 0 {
		return w.drawReportOrOrder(flow)
	}
	if rival && p.relentless() {
		flow.steps = []step{{tool: toolNamed("restock"), n: 1}}
		return flow
	}
	if rival {
		flow.steps = []step{w.drawStep(0), w.drawStep(1)}
		flow.steps[0].think, flow.steps[1].think = 0, 0
		return flow
	}
	for i := range 1 + w.rand.IntN(p.Steps) {
		flow.steps = append(flow.steps, w.drawStep(i))
		if w.chance(0.05) { // the very same call again
			flow.steps = append(flow.steps, pick(w.dice, flow.steps...))
		}
	}
	flow.steps = w.joinCrowd(flow.steps)
	if w.chance(p.Branched) {
		flow.branches = pick(w.dice, 2, 2, 3)
	}
	if w.chance(p.Scoped) {
		flow.scope = w.drawScope(flow.steps)
	}
	flow.fickle, flow.sloppy, flow.hanging = w.chance(p.Fickle), w.chance(p.Sloppy), w.chance(p.Hanging)
	flow.impatient, flow.quitting = w.chance(p.Impatient), w.chance(p.Quitting/2)
	return flow
}

func (w *world) drawStep(number int) step {
	s := step{
		number: number, tool: toolNamed(pick(w.dice, w.plan.Tools...)), path: w.rand.IntN(w.plan.Keys), n: 1 + w.rand.Int64N(5),
		derived: w.chance(0.4), steered: w.chance(0.1), vital: w.chance(0.3), quoting: w.chance(0.5),
	}
	if s.tool.wide && w.chance(0.4) {
		s.path = leaves + w.rand.IntN(len(paths)-leaves)
	}
	if w.chance(0.5) {
		s.think = w.upTo(w.plan.Think)
	}
	return s
}

// drawScope covers some of the steps, exactly or by a prefix.
func (w *world) drawScope(steps []step) (scope []string) {
	for _, s := range some(w.dice, 0.7, steps) {
		if root := s.tool.root; root != "" {
			scope = append(scope, pick(w.dice, root+"/"+paths[s.path], root+"/"+paths[s.path], root+"/t/a", root))
		}
	}
	return scope
}

// stepsOf returns what the function does in one run.
func (w *world) stepsOf(flow *workflow, run uint32) []step {
	if !flow.fickle || run == 1 || run > fickleRuns {
		return flow.steps
	}
	steps := slices.Clone(flow.steps)
	switch i, j := w.rand.IntN(len(steps)), w.rand.IntN(len(steps)); w.rand.IntN(3) {
	case 0:
		return slices.Delete(steps, i, i+1)
	case 1:
		return slices.Insert(steps, i, w.drawStep(len(steps)))
	default:
		steps[i], steps[j] = steps[j], steps[i]
		return steps
	}
}

func (w *world) arrive(rival bool) {
	flow := w.drawWorkflow(rival)
	w.workflows = append(w.workflows, flow)
	if !w.drawSnapshot(flow) {
		w.drawSubmission(flow)
	}
	w.unfinished++
	if k := w.workers[flow.worker]; !k.dead {
		k.run(flow)
	}
}

func (w *world) finish(flow *workflow) {
	flow.done = true
	w.followChild(flow)
	if w.unfinished--; !flow.rival {
		w.awaited--
		return
	}
	interval := rivalInterval
	if w.plan.relentless() {
		interval /= 10
	}
	w.after(nil, w.upTo(interval), func() {
		if w.awaited > 0 {
			w.arrive(true)
		}
	})
}
