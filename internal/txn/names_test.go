package txn

import (
	"fmt"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestNamesOfWorkflowsAreBoundedForEachOwnerAndCanBeReplaced(t *testing.T) {
	w := newWorld(t)
	do := func(command *wire.Command) (reply *wire.Reply) {
		w.log(1, command, func(r *wire.Reply) { reply = wire.Copy(r) })
		return reply
	}
	grant := func(owner string) uint64 {
		return do(&wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{Worker: "w", Owner: owner}}}).Lease
	}
	offer := func(owner string, lease uint64, from, to int) *api.Error {
		take := &wire.Take{Owner: owner, Request: &api.Take{Lease: lease}}
		for i := from; i < to; i++ {
			take.Request.Names = append(take.Request.Names, fmt.Sprintf("%s%05d", owner, i))
		}
		return do(&wire.Command{Body: &wire.Command_Take{Take: take}}).Error
	}
	submit := func(id, name string) *api.Error {
		submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: id, Name: name}, Digest: 1}
		return do(&wire.Command{Attempt: &wire.Attempt{Workflow: id, Digest: 1}, Body: &wire.Command_Submit{Submit: submit}}).Error
	}
	expect := func(what string, err *api.Error, want api.Error_Code) {
		t.Helper()
		if err.GetCode() != want {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	first, second := grant("eve:"), grant("eve:")
	expect("all of one owner's names", offer("eve:", first, 0, 4096), 0)
	expect("one more, while all are offered", offer("eve:", second, 5000, 5001), api.Error_TOO_LARGE)
	expect("another owner's", offer("ann:", grant("ann:"), 0, 1), 0)
	expect("a submission", submit("eve:a", "eve:00000"), 0)
	expect("fewer", offer("eve:", first, 1, 2), 0)
	expect("one more, in place of one that is not used", offer("eve:", second, 5000, 5001), 0)
	expect("the name that has a submission", submit("eve:b", "eve:00000"), 0)
	expect("the name that is offered", submit("eve:c", "eve:00001"), 0)
	expect("the name that made room", submit("eve:d", "eve:00002"), api.Error_NOT_FOUND)
}

func TestTheOpenAttemptsOfOneIDAreBounded(t *testing.T) {
	w := newWorld(t)
	w.step("limit open=1000")
	for attempt := range maxBranches + 1 {
		w.step(fmt.Sprintf("a.%d: begin", attempt+1))
	}
	if open := len(w.machine.attempts.Branches("a")); open != maxBranches {
		t.Errorf("%d attempts are open", open)
	}
}
