package sim

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// workflowName is the one name that every worker offers. The id says what to run.
const workflowName = "flow"

// submittedPlan is empty in most seeds.
type submittedPlan struct {
	// The share of workflows that are submitted by name, and of those, the shares that pause and that are cancelled.
	Share, Pausing, Cancelled float64
	Parents                   float64 // the share of all workflows that submit another
	Slots                     uint32
	// The shares that raise in their first tries, that only a newer worker can parse, and that race two branches.
	Raising, Newer, Racing float64
	keyPlan
}

// FirstSeedWithDeploys starts 10^12 seeds whose submitted workflows raise, race, and meet workers that cannot parse them.
const FirstSeedWithDeploys = 6 * FirstSeedWithHomes

func (p *plan) drawDeploys(seed uint64) {
	if d := diceOf(seed ^ 0xde9107); seed/FirstSeedWithHomes == FirstSeedWithDeploys/FirstSeedWithHomes && !p.SellOut {
		p.Submitted = drawSubmittedPlan(d)
		p.Submitted.Raising, p.Submitted.Newer, p.Submitted.Racing = pick(d, 0, 0.3), pick(d, 0, 0.4), pick(d, 0, 0.3, 1)
	}
}

func (p *plan) drawSubmitted(d dice) {
	if d.chance(0.3) && !p.SellOut {
		p.Submitted = drawSubmittedPlan(d)
	}
}

func drawSubmittedPlan(d dice) submittedPlan {
	return submittedPlan{
		Share: pick(d, 0.5, 1), Pausing: pick(d, 0, 0.4), Cancelled: pick(d, 0, 0, 0.2), Parents: pick(d, 0, 0.3), Slots: pick[uint32](d, 3, 100),
	}
}

// submission is what the world knows of a workflow that is submitted by name.
type submission struct {
	parent    *workflow // which submits it, or nil if its caller does
	pauseAt   int       // the step before which it asks a question, or -1
	cancelAt  time.Duration
	delay     time.Duration
	firstSent time.Duration       // its Submit
	results   map[string][]string // all that its steps have ever returned, by key
	answered  bool                // its question has been, and the log has said so
	mayFail   bool                // a worker has given it up for good
	failed    bool                // its caller has been told so
	lastGrant uint64              // the newest that the log has made
	raises    int                 // how many more of its attempts raise
	schema    uint64              // the oldest that can parse its input
	races     bool
	group     keyGroup
	stage     *stage
	handler   string // the id of the workflow that has been told of its failure
	givenUp   bool   // its caller has cancelled it, since it was parked
}

// drawSubmission decides whether a new workflow is submitted, and whether it submits another.
func (w *world) drawSubmission(flow *workflow) {
	plan := w.plan.Submitted
	if flow.rival {
		return
	}
	if w.chance(plan.Share) {
		w.makeSubmitted(flow)
	}
	if w.chance(plan.Parents) {
		flow.child = w.drawChild(flow)
	}
	w.drawStages(flow)
}

func (w *world) drawChild(parent *workflow) *workflow {
	child := w.drawWorkflow(false)
	w.makeSubmitted(child)
	child.submitted.parent, child.done = parent, true // until its parent has committed
	child.submitted.group = parent.keyGroup()
	w.workflows = append(w.workflows, child)
	return child
}

func (w *world) makeSubmitted(flow *workflow) {
	s := &submission{pauseAt: -1, delay: w.delayOf(flow), results: map[string][]string{}}
	if w.chance(w.plan.Submitted.Pausing) {
		s.pauseAt = w.rand.IntN(len(flow.steps))
	}
	if w.chance(w.plan.Submitted.Cancelled) {
		s.cancelAt = w.now + w.upTo(time.Second)
	}
	if w.chance(w.plan.Submitted.Raising) {
		s.raises = pick(w.dice, 1, 2, 3)
	}
	if w.chance(w.plan.Submitted.Newer) {
		s.schema = 1
	}
	s.races = w.chance(w.plan.Submitted.Racing)
	s.group = w.drawKeyGroup()
	flow.submitted, flow.branches = s, 1
}

// followChild has somebody wait for the workflows that a commit has submitted.
func (w *world) followChild(parent *workflow) {
	for _, child := range []*workflow{parent.child, parent.join} {
		if child == nil || parent.committed == nil {
			continue
		}
		child.done = false
		w.unfinished++
		w.awaited++
		if k := w.workers[child.worker]; !k.dead {
			k.run(child)
		}
	}
}

func (flow *workflow) submissions() []*api.SubmitRequest {
	if flow.child == nil {
		return nil
	}
	requests := []*api.SubmitRequest{flow.child.submitted.stage.addTo(&api.SubmitRequest{Workflow: flow.child.id, Name: workflowName})}
	if join := flow.join; join != nil {
		requests = append(requests, join.submitted.stage.addTo(&api.SubmitRequest{Workflow: join.id, Name: workflowName, Children: []string{flow.child.id}}))
	}
	return requests
}

// insist has a request served on one stream after another, until it is answered.
func (k *worker) insist(serve func(*session) response) response {
	for {
		if r := k.ask(context.Background(), k.awaitStream(), serve); r != nil && r.err.GetCode() != api.Error_UNAVAILABLE {
			return *r
		}
		k.sleep(k.world.upTo(50 * ms))
	}
}

func told(s *api.Submission, err error) response { return respond(response{submission: s}, err) }

// follow is a workflow's caller, and also the person and the operator whom it needs. It starts again if its host dies.
func (k *worker) follow(flow *workflow) {
	w, s := k.world, flow.submitted
	submit := func(d *session) response {
		s.firstSent = cmp.Or(s.firstSent, w.now)
		r := &api.SubmitRequest{Workflow: flow.id, Name: workflowName, Key: s.group.key, Priority: s.group.priority, DelayMs: s.delay.Milliseconds()}
		return told(d.gateway.Submit(d.ctx, s.stage.addTo(r)))
	}
	for s.parent == nil && k.insist(submit).err != nil { // no worker has offered the name yet, or a home is down
		k.sleep(w.upTo(200 * ms))
	}
	for {
		answered := s.answered
		r := k.insist(func(d *session) response { return d.watch(flow.id, s.cancelAt == 0) })
		steer := &api.SteerRequest{Workflow: flow.id}
		switch state := r.submission.GetState(); {
		case r.err != nil:
			w.fail("%s was submitted, and its caller is told: %v", flow.id, r.err)
			return
		case r.submission.Outcome != nil:
			w.promises.ended(flow, r.submission.Outcome)
			w.finish(flow)
			return
		case s.cancelAt != 0 && w.now > s.cancelAt:
			steer.Action, steer.Reason = api.SteerRequest_CANCEL, "cancelled"
		case state == api.Submission_PARKED && strings.HasSuffix(r.submission.Reason, "was not approved in time"):
			w.promises.lapsed(flow, r.submission.Reason)
			steer.Action, steer.Reason, s.mayFail, s.givenUp = api.SteerRequest_CANCEL, "cancelled", true, true
		case state == api.Submission_PARKED && w.plan.Traces.Shown > 0 && strings.Contains(r.submission.Reason, "(undo_leaves_trace)"):
			steer.Action, steer.Reason, s.mayFail, s.givenUp = api.SteerRequest_CANCEL, "cancelled", true, true
		case state == api.Submission_PARKED && strings.Contains(r.submission.Reason, "without having read that"):
			w.promises.parkedAsUnread(flow)
			steer.Action = api.SteerRequest_RETRY
		case state == api.Submission_PARKED:
			w.count("submission: parked " + whyParked(r.submission))
			steer.Action = api.SteerRequest_RETRY
		case state == api.Submission_PAUSED && answered:
			w.fail("%s asks again, though its answer was confirmed", flow.id)
		case state == api.Submission_PAUSED:
			steer.Action, steer.Key, steer.AnswerJson = api.SteerRequest_ANSWER, r.submission.Question.Key, "true"
			s.results[string(steer.Key)] = []string{steer.AnswerJson}
		}
		if k.sleep(w.upTo(pick(w.dice, 20*ms, 1000*ms))); steer.Action != 0 {
			r = k.insist(func(d *session) response { return told(d.gateway.Steer(d.ctx, wire.Copy(steer))) })
			s.answered = s.answered || steer.Action == api.SteerRequest_ANSWER && r.err == nil
		}
	}
}

func whyParked(s *api.Submission) string {
	switch {
	case s.Unfit:
		return "as unfit"
	case s.Raised > 0:
		return "after it raised"
	}
	return "after lost attempts"
}

// watch stands for Gateway.Submission, which has a timer of the system's.
func (d *session) watch(workflow string, waits bool) response {
	if waits {
		reply, err := d.router.Do(d.ctx, &wire.Command{Body: &wire.Command_Watch{Watch: &api.GetSubmissionRequest{Workflow: workflow, WaitMs: 1}}})
		if reply.GetSubmission() != nil || err != nil {
			return told(reply.GetSubmission(), err)
		}
	}
	return told(d.gateway.Submission(d.ctx, &api.GetSubmissionRequest{Workflow: workflow}))
}

// keepTaking asks for submitted workflows for as long as the worker lives.
func (k *worker) keepTaking() {
	plan, offer := k.world.plan.Submitted, &api.Offer{Tries: 2}
	if plan.Racing > 0 {
		offer.Branches = 2
	}
	for heard := uint64(0); ; {
		k.awaitStream()
		if k.world.chance(plan.Newer) { // its release is rolled out
			offer.Schema = 1
		}
		take := &api.Take{Lease: k.lease, Names: []string{workflowName}, Slots: k.world.plan.Submitted.Slots, After: heard}
		take.Offers = []*api.Offer{wire.Copy(offer)}
		if k.world.plan.Stages.Handled {
			take.Offers[0].OnFailure = handlerName
			take.Names, take.Offers = append(take.Names, handlerName), append(take.Offers, &api.Offer{})
		}
		r := k.insist(func(d *session) response {
			if take.After%3 != 0 { // as if admission control had timed a probe, which is sometimes slow
				probe := &wire.Probe{QueueingUs: 1 + int64(take.After%5)*100_000}
				d.router.Send(&wire.Command{Body: &wire.Command_Query{Query: &wire.Query{Body: &wire.Query_Probe{Probe: probe}}}})
			}
			assignments, err := d.gateway.Take(d.ctx, take, "")
			return respond(response{assignments: assignments}, err)
		})
		if r.err != nil {
			k.sleep(heartbeatEvery)
		}
		for _, a := range r.assignments {
			heard = a.Grant
			k.world.spawn(k.process, func() { k.work(a, take.Offers[0].Schema) })
		}
	}
}

func (w *world) workflowNamed(id string) *workflow {
	return w.workflows[slices.IndexFunc(w.workflows, func(flow *workflow) bool { return flow.id == id })]
}

// work runs a submitted workflow's branches, and releases its grant unless one has committed or hangs.
func (k *worker) work(a *api.Assignment, schema uint64) {
	if isScheduled(a.Workflow) {
		k.failScheduled(a)
		return
	}
	if a.Name == handlerName {
		k.release(a, &api.Release{Kind: api.Release_FAIL})
		return
	}
	flow := k.world.workflowNamed(a.Workflow)
	if schema < flow.submitted.schema {
		k.world.count("submission: handed back")
		k.release(a, &api.Release{Kind: api.Release_UNFIT})
		return
	}
	if !flow.submitted.races || a.Attempt != 0 || a.Winner != nil {
		k.release(a, k.runBranch(flow, a).Release)
		return
	}
	k.world.count("submission: raced")
	var ends []branchEnd
	for range 2 {
		k.world.spawn(k.process, func() {
			end := k.runBranch(flow, a)
			if end.settlesRace() {
				k.release(a, end.Release)
			} else if ends = append(ends, end); len(ends) == 2 {
				k.release(a, k.finishRace(flow, a, ends))
			}
		})
	}
}

// branchEnd has no Release if its branch has committed or hangs.
type branchEnd struct {
	*api.Release
	code api.Error_Code
}

func (end branchEnd) settlesRace() bool { return end.Release == nil || end.Kind == api.Release_PAUSE }

// finishRace runs a branch again if the other may have been in its way.
func (k *worker) finishRace(flow *workflow, a *api.Assignment, ends []branchEnd) *api.Release {
	for i, end := range ends {
		if end.code != api.Error_DEADLOCK && end.code != api.Error_OVERLOADED {
			continue
		}
		k.world.count("submission: a branch ran again alone")
		if ends[i] = k.runBranch(flow, a); ends[i].settlesRace() {
			return ends[i].Release
		}
	}
	order := []api.Release_Kind{api.Release_RETRY, api.Release_RAISED, api.Release_FAIL}
	return slices.MinFunc(ends, func(a, b branchEnd) int { return slices.Index(order, a.Kind) - slices.Index(order, b.Kind) }).Release
}

func (k *worker) runBranch(flow *workflow, a *api.Assignment) branchEnd {
	t := k.newAttempt(flow)
	if t.assignment = a; a.Attempt != 0 {
		t.adopt(k.world.attempts[a.Attempt-1])
	}
	t.raises = flow.submitted.raises > 0
	flow.submitted.raises--
	release := &api.Release{Attempt: t.number}
	switch final := t.play(); {
	case t.hung || flow.committed != nil:
		return branchEnd{}
	case t.question != nil:
		release.Kind, release.Question, t.consent.asked = api.Release_PAUSE, t.question, true
	case final && t.raises:
		release.Kind = api.Release_RAISED
	case final:
		release.Kind = api.Release_FAIL
	}
	return branchEnd{release, t.endedWith}
}

func (k *worker) release(a *api.Assignment, r *api.Release) {
	if r == nil {
		return
	}
	r.Workflow, r.Grant = a.Workflow, a.Grant
	r.SawRefusal = len(a.Woke.GetEffects()) > 0 && k.world.workflowNamed(a.Workflow).readsRefusals()
	if r.Kind == api.Release_FAIL && !isScheduled(a.Workflow) && a.Name != handlerName {
		k.world.workflowNamed(a.Workflow).submitted.mayFail = true
	}
	k.insist(func(d *session) response {
		ran := d.attempts[r.Attempt]
		if ran != nil && ran.Grant() == r.Grant { // as in the API server
			delete(d.attempts, r.Attempt)
		}
		return respond(response{}, d.gateway.Release(d.ctx, wire.Copy(r), ran))
	})
}

// adopt makes a new attempt the continuation of one that has left its worker.
func (t *attempt) adopt(earlier *attempt) {
	t.world.count("submission: its attempt was adopted")
	t.number, t.consent, t.sentAt, t.begunAt = earlier.number, earlier.consent, earlier.sentAt, earlier.begunAt
	t.commitsBefore, t.stocksBefore, t.outsideBefore = earlier.commitsBefore, earlier.stocksBefore, earlier.outsideBefore
	t.sessions = slices.Clone(earlier.sessions)
	if t.assignment.Grant > earlier.assignment.Grant {
		t.world.attempts[t.number-1] = t
	}
}

func stepKey(name any) []byte {
	sum := sha256.Sum256(fmt.Append(nil, name))
	return sum[:16]
}

func (t *attempt) recorded(name any) bool {
	return slices.ContainsFunc(t.assignment.GetSteps(), func(step *api.RecordedStep) bool { return string(step.Key) == string(stepKey(name)) })
}

// pauses reports whether the run stops before a step, to wait for an answer.
func (t *attempt) pauses(index int) bool {
	if !t.hasQuestion(index) {
		return false
	}
	t.world.count("submission: paused")
	t.question = &api.Question{Key: stepKey("question")}
	return true
}

func (t *attempt) hasQuestion(index int) bool {
	return t.assignment != nil && index == t.flow.submitted.pauseAt && !t.recorded("question")
}

// thinkOrRecall takes a model step, unless an earlier worker has recorded it. Nobody waits for the record.
func (t *attempt) thinkOrRecall(s step) {
	if t.recorded(s.number) && !s.derived {
		t.world.count("submission: reused a recorded step")
		return
	}
	t.think(s)
	if t.assignment == nil || t.stream == nil {
		return
	}
	step := &api.RecordedStep{Key: stepKey(s.number), ResultJson: fmt.Sprintf(`"%s.%d at %v"`, t.flow.id, t.number, t.world.now)}
	results := t.flow.submitted.results
	results[string(step.Key)] = append(results[string(step.Key)], step.ResultJson)
	record, d := &api.RecordSteps{Workflow: t.flow.id, Grant: t.assignment.Grant, Steps: []*api.RecordedStep{step}}, t.stream.session
	t.stream.up.send(func() {
		t.world.spawn(d.process, func() {
			if d.gateway.RecordSteps(record, func() {}) {
				_ = t.world.sleep(context.Background(), 20*ms)
				d.gateway.FlushSteps(d.ctx)
			}
		})
	})
}

// granted checks an assignment at the moment that the log makes it, or tells of it again.
func (p *promises) granted(a *api.Assignment) {
	if a.Name == handlerName {
		p.handlerGranted(a)
		return
	}
	if isScheduled(a.Workflow) {
		return
	}
	w, flow := p.world, p.world.workflowNamed(a.Workflow)
	s := flow.submitted
	switch {
	case s.parent != nil && s.parent.committed == nil:
		w.fail("%s is given to a worker, though %s, which submits it, has not committed", flow.id, s.parent.id)
	case flow.committed != nil || s.failed:
		w.fail("%s is given to a worker after its end", flow.id)
	case a.Grant < s.lastGrant:
		w.fail("a worker is told of grant %d of %s, which grant %d has replaced", a.Grant, flow.id, s.lastGrant)
	case a.Grant == s.lastGrant:
		w.count("submission: a worker was told again of its grant")
	case s.lastGrant != 0:
		w.count("submission: resumed")
	}
	s.lastGrant = a.Grant
	p.checkWoke(flow, a.Woke)
	p.checkSlept(flow)
	for _, step := range a.Steps {
		if !slices.Contains(s.results[string(step.Key)], step.ResultJson) {
			w.fail("%s is resumed with the step %s, which it never took", flow.id, step.ResultJson)
		}
	}
}

// suspended takes a worker's being told that a workflow has left it. Its attempt may commit only after a yes.
func (p *promises) suspended(t *attempt) {
	p.world.count("submission: a worker was told that it had left")
	if winner := t.flow.committed; winner != nil && winner.attempt == t && !t.consent.asked {
		p.world.fail("%v is told that it has left its worker, but it committed", winner)
	}
}

// ended takes the final outcome that a submitted workflow's caller hears.
func (p *promises) ended(flow *workflow, outcome *api.Outcome) {
	w, s := p.world, flow.submitted
	if (outcome.State == api.Outcome_COMMITTED) != (flow.committed != nil) {
		w.fail("the caller of %s is told %v, but the log's commit of it is %v", flow.id, outcome, flow.committed)
	}
	if flow.committed != nil {
		w.count("submission: committed")
		return
	}
	w.count("submission: failed")
	reason := outcome.Error
	subject, _, isRefusal := strings.Cut(reason.Message, " is refused: ")
	refused := flow.refused && isRefusal && (subject == "its commit" || subject == fmt.Sprintf("workflow %q", flow.id))
	if s.failed = true; !s.mayFail && !w.hasListener(flow) && s.cancelAt == 0 && !refused && !(reason.Code == api.Error_DENIED && flow.unwanted) {
		w.fail("%s has failed, though nobody said no: %v", flow.id, reason)
	}
}

// lapsed takes a caller's being told that its submission is parked for want of a yes.
func (p *promises) lapsed(flow *workflow, reason string) {
	w := p.world
	w.count("submission: parked for want of a yes")
	if w.plan.Approval.Wait >= time.Hour && !flow.impatient && !flow.hanging { // the last two set deadlines of their own
		w.fail("%s had an hour, and is parked: %s", flow.id, reason)
	}
	for _, t := range slices.Backward(w.attempts) { // the attempt that asked has left its worker, so only the caller hears
		if t.flow == flow && t.consent.asked && t.consent.since != 0 {
			p.checkLapse(t, &api.Outcome{Error: &api.Error{Message: reason}})
			break
		}
	}
}
