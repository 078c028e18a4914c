package txn

import (
	"cmp"
	"fmt"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// taker is what a worker knows of submitted workflows.
type taker struct {
	takes  uint64 // how many it has sent
	heard  uint64
	grants map[string]uint64 // by workflow
}

func (w *world) taker(name string) *taker {
	if w.takers == nil {
		w.takers = map[string]*taker{}
	}
	if w.takers[name] == nil {
		w.takers[name] = &taker{grants: map[string]uint64{}}
	}
	return w.takers[name]
}

func stepKey(name string) []byte { return fmt.Appendf(nil, "%-16s", name) }

func (w *world) submission(id string, a arguments) *wire.Submit {
	r := &api.SubmitRequest{Workflow: id, Name: cmp.Or(a.named["name"], "job"), DelayMs: w.duration(a.named["delay"]).Milliseconds()}
	r.AtMs = w.duration(a.named["at"]).Milliseconds()
	r.Key, r.Priority = a.named["key"], api.Priority(api.Priority_value[a.named["priority"]])
	r.After, r.TimeoutMs = api.After(api.After_value[a.named["after"]]), w.duration(a.named["timeout"]).Milliseconds()
	r.Children = strings.Fields(strings.ReplaceAll(a.named["children"], ",", " "))
	r.Derived, r.MayBeDerived = a.named["is"] == "derived", a.named["is"] == "perhaps-derived"
	if since, given := a.named["first-tried"]; given {
		r.FirstTriedMs = w.duration(since).Milliseconds()
	}
	return &wire.Submit{Request: r, Digest: uint64(w.number(a.named["input"]))}
}

func (w *world) stepSubmission(verb string, a arguments) bool {
	command := new(wire.Command)
	switch verb {
	case "submit":
		f, submit := w.flow(a.words[0]+".0"), w.submission(a.words[0], a)
		f.id.Digest = submit.Digest
		w.submit(f, submit)
		return true
	case "signal":
		w.signal(a.words[0], a.words[1])
		return true
	case "signals":
		w.printf("%d are early, and %d were dropped", w.machine.log.Unclaimed.GetSignals(), w.machine.log.Unclaimed.GetDropped())
		return true
	case "take":
		w.takeSubmissions(a.words[0], a)
		return true
	case "disconnect":
		take := &wire.Take{Id: w.taker(a.words[0]).takes, Request: &api.Take{Lease: w.workers[a.words[0]]}}
		take.Id -= uint64(w.number(a.named["takes-ago"]))
		w.log(1, &wire.Command{Body: &wire.Command_UnansweredTake{UnansweredTake: take}}, func(*wire.Reply) {})
		return true
	case "waker":
		w.steerWaker(a.words[0] == "lags")
		return true
	case "submissions":
		for _, s := range w.query(&wire.Query{Body: &wire.Query_Submissions{Submissions: &api.ListSubmissionsRequest{}}}).Submissions {
			w.printf("%s is %s after %d starts, of which %d were lost", s.Workflow, s.State, s.Starts, s.Lost)
			if s.Asleep && s.After != api.After_NOTHING {
				w.printf("%s sleeps, and awaits %d", s.Workflow, s.Awaited)
			}
			if s.Unfit {
				w.printf("%s fits no worker", s.Workflow)
			}
		}
		return true
	case "concurrency":
		w.settings.Workflows = []*wire.WorkflowLimits{{Name: "job", Concurrency: uint32(w.number(a.words[0]))}}
		w.reconfigure()
		return true
	case "keys":
		for _, s := range w.query(&wire.Query{Body: &wire.Query_Submissions{Submissions: &api.ListSubmissionsRequest{}}}).Submissions {
			w.printf("%s has the key %q and the priority %s", withoutPosition(s.Workflow), s.Key, cmp.Or(s.Priority, api.Priority_NORMAL))
		}
		return true
	case "record":
		steps := []*api.RecordedStep{{Key: stepKey(a.words[1]), ResultJson: a.words[2]}}
		command.Body = &wire.Command_RecordSteps{RecordSteps: &api.RecordSteps{Workflow: a.words[0], Grant: w.taker(a.named["by"]).grants[a.words[0]], Steps: steps}}
	case "release":
		command.Body = &wire.Command_Release{Release: &api.Release{
			Workflow: a.words[0], Grant: w.taker(a.named["by"]).grants[a.words[0]], Kind: api.Release_Kind(api.Release_Kind_value[a.words[1]]),
			Attempt: uint32(w.number(a.named["attempt"])), Reason: "the script says so", Question: &api.Question{Key: stepKey(a.named["question"])},
			SawRefusal: a.named["has"] == "read",
		}}
	case "watch":
		command.Body = &wire.Command_Watch{Watch: &api.GetSubmissionRequest{Workflow: a.words[0], WaitMs: 1}}
	case "answer", "cancel", "retry":
		command.Body = &wire.Command_Steer{Steer: &api.SteerRequest{
			Workflow: a.words[0], Action: api.SteerRequest_Action(api.SteerRequest_Action_value[strings.ToUpper(verb)]),
			Key: stepKey(a.named["question"]), AnswerJson: a.named["with"], Reason: "cancelled",
		}}
	default:
		return w.stepSchedule(verb, a)
	}
	w.log(1, command, func(r *wire.Reply) { w.showSubmission(verb+" "+a.words[0], r) })
	return true
}

func (w *world) submit(f *flow, submit *wire.Submit) {
	command := &wire.Command{Attempt: f.id, Body: &wire.Command_Submit{Submit: submit}}
	var handle func(*wire.Reply)
	handle = func(r *wire.Reply) {
		if !f.renewLookup(command, r, handle) {
			w.showSubmission("submit "+f.id.Workflow, r)
		}
	}
	w.log(1, command, handle)
}

func (w *world) showSubmission(what string, r *wire.Reply) {
	switch {
	case r.Error != nil:
		w.printf("%s: %s", what, r.Error.Code)
	case r.Outcome != nil:
		w.printf("%s: %s", what, describeOutcome(r.Outcome, r.Outcome.Attempt))
	case r.Submission != nil:
		w.printf("%s: %s", what, r.Submission.State)
	}
}

// takeSubmissions has a worker ask for work, and ask again after each answer, unless it is deaf to the first.
func (w *world) takeSubmissions(worker string, a arguments) {
	k := w.taker(worker)
	take := &api.Take{Lease: w.workers[worker], Names: []string{"job"}, Slots: uint32(w.number(cmp.Or(a.named["slots"], "10"))), After: k.heard}
	take.Offers = []*api.Offer{{
		Schema: uint64(w.number(a.named["schema"])), Tries: uint32(w.number(a.named["tries"])), Branches: uint32(w.number(a.named["branches"])),
	}}
	if handler := a.named["on-failure"]; handler != "" {
		take.Offers[0].OnFailure = handler
		take.Names, take.Offers = append(take.Names, handler), append(take.Offers, &api.Offer{})
	}
	k.takes++
	number := k.takes
	w.log(1, &wire.Command{Body: &wire.Command_Take{Take: &wire.Take{Id: k.takes, Request: take, Most: uint32(w.number(a.named["most"])), TimeoutUs: w.duration(cmp.Or(a.named["timeout"], "5m")).Microseconds()}}}, func(r *wire.Reply) {
		ended := len(r.Assignments) == 0 && (r.Error != nil || take.Slots == 0 || number != k.takes)
		if ended || a.named["is"] == "deaf" {
			return
		}
		if len(r.Assignments) == 0 {
			w.printf("%s is given nothing, and asks again", worker)
		}
		for _, given := range r.Assignments {
			text := worker + " is given " + describeGiven(given)
			if given.Attempt != 0 {
				text += fmt.Sprintf(", to adopt attempt %d", given.Attempt)
			}
			for _, step := range given.Steps {
				text += fmt.Sprintf(", with %s=%s", strings.TrimSpace(string(step.Key)), step.ResultJson)
			}
			w.printf("%s", text)
			k.heard, k.grants[given.Workflow] = given.Grant, given.Grant
		}
		if a.named["most"] == "" { // or its gateway holds the next Take back
			w.takeSubmissions(worker, a)
		}
	})
}

// runOn makes a flow the attempt of the grant that a worker has.
func (f *flow) runOn(worker string) {
	f.id.Lease, f.id.Grant, f.id.Incarnation = f.workers[worker], f.taker(worker).grants[f.id.Workflow], 0
}

// cancelSubmissions ends those that a script has left. The first cancellation only parks a stage with an unread refusal.
func (w *world) cancelSubmissions() {
	for range 2 {
		for _, s := range w.machine.submissions.List(&api.ListSubmissionsRequest{}) {
			w.stepSubmission("cancel", arguments{words: []string{s.Workflow}})
		}
	}
}

// runWaker logs what the leader's waker finds, unless the script holds that back. Its store may be newer than its machine's, as the twin's is.
func (w *world) runWaker() {
	errand := w.machine.NextErrand()
	if errand == nil {
		return
	}
	if wake := errand(w.twinStore); wake != nil && w.wakerIsSlow {
		w.lateWakes = append(w.lateWakes, wake)
	} else if wake != nil {
		w.send(0, wake)
	}
}

// steerWaker has the waker's commands held back, or has all those logged.
func (w *world) steerWaker(slow bool) {
	late := w.lateWakes
	w.wakerIsSlow, w.lateWakes = slow, nil
	for _, wake := range late {
		w.send(0, wake)
	}
}
