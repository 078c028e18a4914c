package run_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

const resumedTools = `
pin = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["board/{key}"], request = { path = "/" }, undo = { path = "/" } }
note = { service = "company", resources = ["customer/{key}/notes"], request = { path = "/" } }
`

var question = &api.Question{Key: []byte("0123456789abcdef"), ValueJson: `"keep it?"`}

// take has a new worker take the one submission, which it first makes, and begin or adopt its attempt.
func (r *rig) take() *agent {
	lease, err := r.gateway.Grant(r.Context(), "worker", "")
	r.must(err)
	take := &api.Take{Lease: lease.Id, Names: []string{"job"}, Offers: []*api.Offer{{}}}
	_, err = r.gateway.Take(r.Context(), take, "")
	r.must(err)
	_, err = r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: "a", Name: "job"})
	r.must(err)
	take.Slots = 1
	assignments, err := r.gateway.Take(r.Context(), take, "")
	r.must(err)
	given := assignments[0]
	a := &agent{rig: r, run: 1, request: &api.BeginRequest{
		Workflow: "a", Name: "job", Attempt: cmp.Or(given.Attempt, given.Start), Lease: lease.Id, Grant: given.Grant, Adopts: given.Attempt != 0,
	}}
	a.open()
	return a
}

func (a *agent) pause() {
	synctest.Wait()
	a.must(a.gateway.Release(a.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant, Kind: api.Release_PAUSE, Question: question}, a.attempt))
}

func (r *rig) answer(text string) error {
	_, err := r.gateway.Steer(r.Context(), &api.SteerRequest{Workflow: "a", Action: api.SteerRequest_ANSWER, Key: question.Key, AnswerJson: text})
	return err
}

// waitForPerson has a run pause or ask for approval, and a person reply after some time and a change.
func (a *agent) waitForPerson(pauses bool, meanwhile func()) {
	if pauses {
		a.pause()
	} else {
		a.call("ship", "ann", 1)
		a.want("the run that asks", a.commit(), "ABORTED SUSPENDED")
	}
	a.pass(2 * time.Minute) // which is longer than changes are remembered
	meanwhile()
	if pauses {
		a.must(a.answer("true"))
	} else {
		a.approve()
	}
	a.pass(2 * time.Minute) // with no worker
}

func (a *agent) finishAfterWait(pauses bool) string {
	if !pauses {
		a.call("ship", "ann", 1)
	}
	return a.commit()
}

func forBothWaits(t *testing.T, story func(r *rig, pauses bool)) {
	for name, pauses := range map[string]bool{"pause": true, "approval": false} {
		t.Run(name, func(t *testing.T) { onRig(t, resumedTools, func(r *rig) { story(r, pauses) }) })
	}
}

func (r *rig) putAndCommit(workflow string) {
	b := r.begin(workflow)
	b.call("put", workflow, 1)
	r.want("a bystander", b.commit(), "COMMITTED")
}

func TestAnAdoptedRunKeepsItsReadAndTheCallOnTopOfIt(t *testing.T) {
	forBothWaits(t, func(r *rig, pauses bool) {
		a := r.take()
		r.want("the profile", a.call("profile", "ann", 0), "[0,0]")
		a.call("open_order", "ann", 0)
		r.putAndCommit("b") // once this is forgotten, the read is older than all that the log remembers
		a.waitForPerson(pauses, func() {})
		a = r.take()
		r.want("the profile, which does not show the run's own later order", a.call("profile", "ann", 0), "[0,0]")
		r.want("the order", a.call("open_order", "ann", 0), "1")
		r.want("the end", a.finishAfterWait(pauses), "COMMITTED")
		r.want("undos", r.count("undo open_order ann 0"), 0)
	})
}

func TestAnAdoptedRunSeesWhatAnotherProgramChangedBeneathItsCall(t *testing.T) {
	forBothWaits(t, func(r *rig, pauses bool) {
		a := r.take()
		a.call("profile", "ann", 0)
		a.call("open_order", "ann", 0)
		a.waitForPerson(pauses, func() { r.profile++ })
		a = r.take()
		r.want("the profile", a.call("profile", "ann", 0)[:3], "[1,")
		r.want("undos", r.count("undo open_order ann 0"), 1)
		a.call("open_order", "ann", 0)
		r.want("the end", a.finishAfterWait(pauses), "COMMITTED")
		r.want("undos at the end", r.count("undo open_order ann 0"), 1)
	})
}

// The other workflow's note does not show in the profile, as when the run's own call hides it.
func TestAKeptReadIsStillValidatedAgainstOtherWorkflows(t *testing.T) {
	forBothWaits(t, func(r *rig, pauses bool) {
		a := r.take()
		a.call("profile", "ann", 0)
		a.call("open_order", "ann", 0)
		a.waitForPerson(pauses, func() {
			b := r.begin("b")
			b.call("note", "ann", 0)
			r.want("the other workflow", b.commit(), "COMMITTED")
		})
		a = r.take()
		a.call("profile", "ann", 0)
		a.call("open_order", "ann", 0)
		r.want("the end", a.finishAfterWait(pauses), "REPAIR")
	})
}

func TestARefusedCallIsMadeAgainWithoutUndoingTheOneThatTookItsPlace(t *testing.T) {
	forBothWaits(t, func(r *rig, pauses bool) {
		r.lines["full"] = 2
		run := func() *agent {
			a := r.take()
			r.want("the first choice", a.call("pin", "full", 0), "REFUSED")
			r.want("the second choice", a.call("pin", "free", 0), "null")
			return a
		}
		run().waitForPerson(pauses, func() {})
		r.want("the end", run().finishAfterWait(pauses), "COMMITTED")
		r.want("requests for the first choice", r.count("pin full 0"), 2)
		r.want("requests for the second", r.count("pin free 0"), 1)
	})
}

func TestAfterTheEndOnlyARepeatOfTheAnswerThatCountedSucceeds(t *testing.T) {
	for _, commits := range []bool{true, false} {
		onRig(t, "", func(r *rig) {
			r.take().pause()
			r.must(r.answer("true"))
			if commits {
				r.want("the end", r.take().commit(), "COMMITTED")
			} else {
				r.apply(&wire.Command{Body: &wire.Command_Steer{Steer: &api.SteerRequest{Workflow: "a", Action: api.SteerRequest_CANCEL}}}, 0)
			}
			r.must(r.answer("true"))
			refusal, _ := errors.AsType[*api.Error](r.answer("false"))
			r.want("another answer", refusal.GetCode(), api.Error_NOT_FOUND)
		})
	}
}

func TestASubmissionWhoseEffectsChangeAfterEveryYesIsParked(t *testing.T) {
	onRig(t, "", func(r *rig) {
		state := func() api.Submission_State {
			s, _ := r.gateway.Submission(r.Context(), &api.GetSubmissionRequest{Workflow: "a"})
			return s.GetState()
		}
		yeses := 0
		for state() != api.Submission_PARKED && yeses < 50 {
			a := r.take()
			a.call("get", "stock", 0)
			a.call("ship", "ann", yeses)
			if a.commit() == "ABORTED SERVICE_FAILED" {
				r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant}, nil))
				r.pass(3 * time.Second) // for its next attempt to fall due
				continue
			}
			yeses++
			r.pass(r.config.Runtime.Idle) // the person is never prompt
			sale := r.begin(fmt.Sprint("sale", yeses))
			sale.call("put", "stock", yeses)
			r.want("a sale", sale.commit(), "COMMITTED")
			r.approve()
		}
		r.want("the yeses before it is parked", yeses, 20)
	})
}

// Nothing changes while a person thinks, and each question quotes all that the run has been told. Whatever the run has read,
// been refused and opened before its questions, it must commit, with two wasted answers for each question at most. The second is
// because the profile counts an order that was undone. Only a run that quotes an order which follows a refusal may be parked instead.
func TestEveryMixOfCallsAndQuestionsCommitsIfNothingChanges(t *testing.T) {
	steps := []struct {
		tool, key string
		n         int
	}{{"profile", "ann", 0}, {"open_order", "ann", 0}, {"pin", "full", 0}, {"charge", "ann", 1}, {"charge", "ann", 1e6}, {"charge", "ann", 50}, {tool: "pause"}}
	pins := []string{`["customer/ann/orders"]`, `["customer/ann/orders"], commutes_with = ["pin"], undo_commutes = true, answer_commutes = true`}
	const length = 4
	ordersAfterRefusal := regexp.MustCompile("REFUSED.*open_order").MatchString
	for mix := range int(math.Pow(float64(len(steps)), length)) {
		onRig(t, strings.Replace(resumedTools, `["board/{key}"]`, pins[mix%2], 1), func(r *rig) {
			r.lines["full"], r.dailyLimit, r.balances["ann"], r.versions["ann"] = 2, 10, 100, 1
			answered, story, parked := map[string]bool{}, []string{}, false
			for len(answered) <= 8*length && !parked {
				a, told, number := r.take(), "", uint32(0)
				pauses := func() bool {
					number++
					key := sha256.Sum256(fmt.Append(nil, number, told))
					if answered[string(key[:16])] {
						return false
					}
					answered[string(key[:16])] = true
					synctest.Wait()
					r.must(r.gateway.Release(r.Context(), &api.Release{Workflow: "a", Grant: a.request.Grant, Kind: api.Release_PAUSE,
						Question: &api.Question{Key: key[:16], ValueJson: "1"}, QuestionNumber: number}, a.attempt))
					_, err := r.gateway.Steer(r.Context(), &api.SteerRequest{Workflow: "a", Action: api.SteerRequest_ANSWER, Key: key[:16], AnswerJson: "1"})
					status, _ := r.gateway.Submission(r.Context(), &api.GetSubmissionRequest{Workflow: "a"})
					parked = status.GetState() == api.Submission_PARKED && slices.ContainsFunc(story, ordersAfterRefusal)
					if err != nil && !parked {
						r.Fatalf("mix %d, after %q: %v", mix, story, err)
					}
					return true
				}
				paused := false
				for i, rest := 0, mix; i < length && !paused; i, rest = i+1, rest/len(steps) {
					if step := steps[rest%len(steps)]; step.tool == "pause" {
						paused = pauses()
					} else {
						told += fmt.Sprint(step) + a.call(step.tool, step.key, step.n) + " "
					}
				}
				if story = append(story, told); paused || pauses() {
					continue
				}
				if end := a.commit(); end != "COMMITTED" || len(answered) > int(3*number) {
					t.Errorf("mix %d ends as %s, after %q", mix, end, story)
				}
				return
			}
			if !parked {
				t.Errorf("mix %d does not end: %q", mix, story)
			}
		})
	}
}

// Each mail quotes a record that is sold from while the person reads. A person says yes to all, so one should go out.
func TestAWorkflowThatIsApprovedEveryTimeCommitsOnABusyRecord(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		for sales := 0; ; sales++ {
			a.call("ship", a.call("get", "stock", 0), 1)
			end := a.startCommit()
			if end.waits() {
				sale := r.begin(fmt.Sprint("sale", sales))
				sale.call("put", "stock", sales+1)
				sale.startCommit() // it may be made to wait
				r.approve()
			}
			if how := end.result(); how != "REPAIR" {
				r.want("the end", how, "COMMITTED")
				return
			}
		}
	})
}
