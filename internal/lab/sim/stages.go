package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// FirstSeedWithStages starts 10^12 seeds whose submitted workflows wait for signals, effects or children, and whose failures have handlers.
const FirstSeedWithStages = 22 * FirstSeedWithHomes

// handlerName is offered too, in the seeds whose failures are handled. Its runs only say no.
const handlerName = "handler"

// stagesPlan is empty in most seeds.
type stagesPlan struct {
	Timeout time.Duration // the longest, which is also how late a signal may be sent
	// Effects says that stages hear of refusals, so some bookings and mails are never made. No workflow then reads those.
	Effects bool
	Handled bool
}

func (p *plan) drawStages(seed uint64) {
	d := diceOf(seed ^ 0x57a9e)
	if seed/FirstSeedWithHomes != FirstSeedWithStages/FirstSeedWithHomes || p.SellOut {
		return
	}
	p.Submitted = drawSubmittedPlan(d)
	p.Submitted.Parents, p.Submitted.Raising = 0.6, pick(d, 0, 0.4)
	p.Stages = stagesPlan{Timeout: pick(d, 200*ms, 2000*ms), Effects: d.chance(0.5) && p.Holds.Lifetime == 0, Handled: d.chance(0.4)}
	if p.Stages.Effects {
		p.Tools = append(slices.DeleteFunc(p.Tools, func(name string) bool { return !slices.Contains([]string{"get", "reserve", "charge"}, name) }), "book", "mail")
	}
}

// refusesForStages makes refusals common where stages may hear of them.
func (w *world) refusesForStages(sent *driver.Call) bool {
	if w.plan.Holds.Crowded && needsOption(sent.Tool) { // a purchase that an operator retries has lost its place in the backlog
		return false
	}
	return w.plan.Stages.Effects && sent.Tool.Held() && w.stormy() && w.chance(0.2)
}

// stage is what the world knows of a submission that waits for something.
type stage struct {
	after   api.After
	timeout time.Duration // or 0
	drawn   time.Duration // before which no parent has submitted it
	woke    *api.Woke     // as its first grant had it
	// heedless says that its code does not look for refusals. The operator mends that once the stage is parked for it.
	heedless, mended bool
	// answers has what the senders were told, by value.
	answers map[string]api.SignalResponse_Result
}

// drawStages takes a new workflow, once its child has been drawn.
func (w *world) drawStages(flow *workflow) {
	if w.plan.Stages.Timeout == 0 {
		return
	}
	if flow.submitted != nil && w.chance(0.4) {
		w.makeStage(flow, api.After_SIGNAL)
	}
	switch {
	case flow.child == nil:
		return
	case w.plan.Stages.Effects && w.chance(0.7):
		w.makeStage(flow.child, api.After_EFFECTS)
	case w.chance(0.5):
		w.makeStage(flow.child, api.After_SIGNAL)
	}
	if w.chance(0.5) {
		flow.join = w.drawChild(flow)
		w.makeStage(flow.join, api.After_CHILDREN)
	}
}

func (w *world) makeStage(flow *workflow, after api.After) {
	s := &stage{after: after, drawn: w.now, answers: map[string]api.SignalResponse_Result{}}
	if w.chance(0.6) {
		s.timeout = ms + w.upTo(w.plan.Stages.Timeout)
	}
	s.heedless = after == api.After_EFFECTS && len(w.workflows)%2 == 0
	flow.submitted.stage, flow.submitted.delay = s, 0
	if after == api.After_SIGNAL {
		for _, value := range []string{`"a"`, `"b"`, `"a"`} {
			w.awaitedSignals++
			w.after(nil, w.upTo(3*w.plan.Stages.Timeout), func() { w.sendSignal(flow, value, new(false)) })
		}
	}
}

func (s *stage) addTo(r *api.SubmitRequest) *api.SubmitRequest {
	if s != nil {
		r.After, r.TimeoutMs = s.after, s.timeout.Milliseconds()
	}
	return r
}

// sendSignal is a webhook, which goes to one gateway after another until a copy is answered.
func (w *world) sendSignal(flow *workflow, value string, answered *bool) {
	if *answered {
		return
	}
	w.after(nil, 500*ms, func() { w.sendSignal(flow, value, answered) })
	f := pick(w.dice, w.fronts...)
	if !f.running() || f.gateway == nil {
		return
	}
	w.spawn(f.process, func() {
		answer, err := f.gateway.Signal(context.Background(), &api.SignalRequest{Workflow: flow.id, ValueJson: value})
		if err != nil {
			return
		}
		if !*answered {
			w.awaitedSignals--
		}
		*answered = true
		w.promises.signalled(flow, value, answer.Result)
	})
}

func (p *promises) signalled(flow *workflow, value string, result api.SignalResponse_Result) {
	w, s := p.world, flow.submitted.stage
	w.count(fmt.Sprint("stage: a signal was ", result))
	if parent := flow.submitted.parent; parent != nil && parent.committed == nil {
		w.count("stage: a signal came early")
	}
	if earlier, again := s.answers[value]; again && earlier != result {
		w.fail("the signal %s for %s is %v, and was %v", value, flow.id, result, earlier)
	}
	s.answers[value] = result
	p.checkSignals(flow)
}

// checkSignals is W17.
func (p *promises) checkSignals(flow *workflow) {
	s := flow.submitted.stage
	if s.answers[`"a"`] == api.SignalResponse_ACCEPTED && s.answers[`"b"`] == api.SignalResponse_ACCEPTED {
		p.world.fail("two signals for %s are accepted", flow.id)
	}
	for _, value := range []string{`"a"`, `"b"`} {
		if result, told := s.answers[value]; told && s.woke != nil && (result == api.SignalResponse_ACCEPTED) != (s.woke.SignalJson == value) {
			p.world.fail("the signal %s is %v, and %s sees %q", value, result, flow.id, s.woke.SignalJson)
		}
	}
}

// checkWoke takes any submission that is given to a worker (W18).
func (p *promises) checkWoke(flow *workflow, woke *api.Woke) {
	w, s := p.world, flow.submitted.stage
	switch {
	case (s == nil) != (woke == nil):
		w.fail("%s is a stage or not, against its assignment", flow.id)
		return
	case s == nil:
		return
	case s.woke != nil:
		if !proto.Equal(s.woke, woke) {
			w.fail("%s sees %v, and saw %v", flow.id, woke, s.woke)
		}
		return
	}
	s.woke = wire.Copy(woke)
	w.count(fmt.Sprintf("stage: woke after %v, timed out: %t", s.after, woke.TimedOut))
	pending := slices.ContainsFunc(slices.Concat(woke.Effects, woke.Children), func(e *api.Ending) bool { return e.State == api.Ending_PENDING })
	if lacks := pending || s.after == api.After_SIGNAL && woke.SignalJson == ""; lacks && !woke.TimedOut || woke.TimedOut && s.timeout == 0 {
		w.fail("%s has woken too soon: %v", flow.id, woke)
	}
	if waited := w.now - max(flow.submitted.firstSent, s.drawn); woke.TimedOut && waited < s.timeout-ms {
		w.fail("%s times out after %v of %v", flow.id, waited, s.timeout)
	}
	p.checkSignals(flow)
	for _, e := range woke.Effects {
		w.count(fmt.Sprint("stage: an effect was ", e.State))
		if owed, told := p.countOwed(flow.submitted.parent, e.Name), countEndings(woke, e.Name, api.Ending_PENDING, api.Ending_FAILED, api.Ending_DROPPED); owed > told {
			w.fail("%s is told that a %s is done which is still owed", flow.id, e.Name)
		}
	}
}

func (p *promises) countOwed(flow *workflow, tool string) int {
	return len(slices.DeleteFunc(slices.Clone(p.owed[flow.committed]), func(c *call) bool { return c.tool.name != tool }))
}

func countEndings(woke *api.Woke, tool string, states ...api.Ending_State) (n int) {
	for _, e := range woke.GetEffects() {
		if e.Name == tool && slices.Contains(states, e.State) {
			n++
		}
	}
	return n
}

func (flow *workflow) readsRefusals() bool {
	return flow.submitted != nil && flow.submitted.stage != nil && (!flow.submitted.stage.heedless || flow.submitted.stage.mended)
}

func (p *promises) parkedAsUnread(flow *workflow) {
	p.world.count("stage: parked for a refusal that it had not read")
	s := flow.submitted.stage
	if !s.heedless {
		p.world.fail("%s is parked for a refusal that it has read", flow.id)
	}
	s.mended = true
}

// handlerGranted takes the assignment of a failure's handler.
func (p *promises) handlerGranted(a *api.Assignment) {
	p.world.count("stage: a failure was handled")
	s := p.world.workflowNamed(a.Woke.GetFailure().GetWorkflow()).submitted
	if s.handler != "" && s.handler != a.Workflow {
		p.world.fail("%s and %s handle one failure", s.handler, a.Workflow)
	}
	s.handler = a.Workflow
}

// hasListener reports whether a submission may fail where another would be parked.
func (w *world) hasListener(flow *workflow) bool { return w.plan.Stages.Handled || flow.isJoined() }

func (flow *workflow) isJoined() bool {
	s := flow.submitted
	return s != nil && s.parent != nil && s.parent.join != nil && s.parent.child == flow
}

// settleStages is W19: what was told has come true, and what was not made was told. It returns the runs whose unmade effects that excuses.
func (p *promises) settleStages() map[*run]bool {
	w, excused := p.world, map[*run]bool{}
	if w.plan.Stages.Effects {
		p.leaveOutUnmade()
	}
	for _, flow := range w.workflows {
		s := flow.submitted
		if s == nil {
			continue
		}
		if s.handler != "" && flow.committed != nil || w.plan.Stages.Handled && s.failed && s.cancelAt == 0 && !s.givenUp && s.handler == "" {
			w.fail("%s has the handler %q, and its commit is %v", flow.id, s.handler, flow.committed)
		}
		if s.stage == nil {
			continue
		}
		for _, e := range s.stage.woke.GetChildren() {
			w.count(fmt.Sprint("stage: a child was ", e.State))
			if e.State != api.Ending_PENDING && (e.State == api.Ending_DONE) != (s.parent.child.committed != nil) {
				w.fail("%s was told that %s is %v", flow.id, e.Workflow, e.State)
			}
		}
		if s.stage.after == api.After_EFFECTS && p.settleEffects(flow) {
			excused[s.parent.committed] = true
		}
	}
	return excused
}

// leaveOutUnmade has the serial run end without the bookings and mails that were never made. The rest must still be in epoch order.
func (p *promises) leaveOutUnmade() {
	s, last := p.serial[0], &p.serial[len(p.serial)-1]
	for _, commit := range p.commits {
		for _, c := range p.held[commit.run] {
			if !slices.Contains(p.owed[commit.run], c) {
				c.tool.do(&s, c)
			}
		}
	}
	last.booked, last.mail = s.booked, s.mail
}

// settleEffects reports whether a stage accounts for its parent's unmade effects.
func (p *promises) settleEffects(flow *workflow) bool {
	parent, woke := flow.submitted.parent, flow.submitted.stage.woke
	for _, e := range woke.GetEffects() {
		if p.countOwed(parent, e.Name) < countEndings(woke, e.Name, api.Ending_FAILED, api.Ending_DROPPED) {
			p.world.fail("%s was told that a %s would never be made, and it has been", flow.id, e.Name)
		}
	}
	heard := slices.ContainsFunc(woke.GetEffects(), func(e *api.Ending) bool { return e.State == api.Ending_FAILED })
	if heard && !flow.readsRefusals() && (flow.committed != nil || flow.submitted.cancelAt == 0 && !flow.submitted.givenUp) {
		p.world.fail("%s has ended without reading of a refusal, and nobody was told", flow.id)
	}
	cancelled := woke == nil && flow.submitted.cancelAt != 0
	return heard || cancelled
}
