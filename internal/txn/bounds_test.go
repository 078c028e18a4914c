package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestAPageIsBoundedInBytes(t *testing.T) {
	w, long := newWorld(t), strings.Repeat("x", wire.PageBytes/3)
	for i := range 6 {
		w.step(fmt.Sprintf("open%d: begin %s", i, long))
		w.step(fmt.Sprintf("parked%d: hold mail/%s", i, long[:len(long)/2])) // the effect has its resource's name twice
		w.step(fmt.Sprintf("parked%d: seal", i))
		w.step(fmt.Sprintf("doubt e%d", i+1))
	}
	parked := w.query(&wire.Query{Body: &wire.Query_Parked{Parked: &api.ListParkedRequest{}}}).Parked
	open := w.query(&wire.Query{Body: &wire.Query_Workflows{Workflows: &api.ListWorkflowsRequest{}}}).Workflows.Workflows
	if len(parked) != 3 || len(open) != 3 {
		t.Errorf("the pages have %d effects and %d workflows", len(parked), len(open))
	}
}

func TestFreshValuesAreBoundedInBytes(t *testing.T) {
	w, seal, probe := newWorld(t), &wire.Seal{}, &wire.Probe{}
	for i := range 8 {
		name := fmt.Sprint("doc/", i)
		w.step(fmt.Sprintf(`w%d: put %s "%s"`, i, name, strings.Repeat("x", wire.PageBytes/2)))
		w.step(fmt.Sprintf("w%d: seal", i))
		seal.Records = append(seal.Records, &wire.Access{Base: &wire.Base{Resource: name}, Ops: []*wire.Op{{Kind: wire.Op_GET}}})
		probe.Bases = append(probe.Bases, &wire.Base{Resource: name})
	}
	var repair *wire.Reply
	w.log(1, &wire.Command{Attempt: w.flow("a").id, Body: &wire.Command_Seal{Seal: seal}}, func(r *wire.Reply) { repair = r })
	if len(repair.Bases) != 8 || repair.Bases[7].State == wire.Base_KNOWN || repair.SizeVT() > 2*wire.PageBytes {
		t.Errorf("the repair has %d bases in %d bytes", len(repair.Bases), repair.SizeVT())
	}
	if page := w.query(&wire.Query{Body: &wire.Query_Probe{Probe: probe}}).Bases; len(page) != 2 {
		t.Errorf("the probe got %d bases", len(page))
	}
}

func TestTheReplyToAResumedBeginIsBoundedInBytes(t *testing.T) {
	w, long := newWorld(t), make([]byte, wire.PageBytes/2)
	for i := range uint64(8) {
		var job *wire.Job
		p := &wire.PendingCall{Name: []byte{byte(i), byte(i >> 8)}, Service: "doc", Payload: long}
		w.log(1, &wire.Command{Attempt: w.flow("a").id, Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: p}}}, func(r *wire.Reply) { job = r.Jobs[0] })
		report := &wire.Report{Effect: job.Effects[0].Id, Grant: job.Grant, Result: &wire.Result{Value: long}}
		w.log(1, &wire.Command{Body: &wire.Command_Report{Report: report}}, nil)
	}
	var resumed *wire.Reply
	w.log(1, &wire.Command{Attempt: w.flow("a'").id, Body: &wire.Command_Begin{Begin: &wire.Begin{}}}, func(r *wire.Reply) { resumed = r })
	if len(resumed.PendingCalls) != 8 || resumed.PendingCalls[0].Result == nil || resumed.SizeVT() > 2*wire.PageBytes {
		t.Errorf("the reply has %d pending calls in %d bytes", len(resumed.PendingCalls), resumed.SizeVT())
	}
}

func TestManyAddsToALargeRecordAreRefused(t *testing.T) {
	w := newWorld(t)
	w.step(fmt.Sprintf(`given doc/1={"text":"%s"}`, strings.Repeat("x", maxCopiedBytes/8)))
	f := w.flow("a")
	f.adopt(f.probe(&wire.Base{Resource: "doc/1"}))
	for range 8 {
		f.use("doc/1", &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: 1}, false)
	}
	w.step("a: seal")
	if got := w.out.String(); !strings.HasPrefix(got, "a: aborted, TOO_LARGE: with those to doc/1") {
		t.Errorf("got %.200s", got)
	}
}

func TestOnlyExpiredOutcomesAreSwept(t *testing.T) {
	w := newWorld(t)
	for _, line := range []string{"old: seal", "owed: hold mail/1", "owed: seal", "tick 30m", "new: seal", "tick 30m"} {
		w.step(line)
	}
	var kept []string
	prefix, expired := w.machine.Sweep()
	w.twinStore.Scan(prefix, func(key, value []byte) {
		switch id := string(key[len(prefix):]); {
		case expired(value):
		case id[0] == 0:
			kept = append(kept, "a page of the list")
		default:
			kept = append(kept, id)
		}
	})
	if !slices.Equal(slices.Sorted(slices.Values(kept)), []string{"a page of the list", "new", "owed"}) {
		t.Errorf("kept %q", kept)
	}
}

// If it did, an effect whose duplicate had landed could be sent again after its service had forgotten the key.
func TestAPauseDoesNotRestartTheLifetimeOfAKey(t *testing.T) {
	w := newWorld(t)
	for _, line := range []string{"tick 1s", "a: hold mail/1", "a: seal"} {
		w.step(line)
	}
	first := w.sending("e1").job.Effects[0].FirstWallMs
	w.step("postpone e1 pause=1s is=harmless")
	w.step("tick 1500ms")
	if again := w.sending("e1").job.Effects[0]; first == 0 || again.Grants != 1 || again.FirstWallMs != first {
		t.Errorf("it was first given out at %d, and is now %v", first, again)
	}
}

// Otherwise a service that refuses connections for longer than key_lifetime would leave its whole backlog in doubt.
func TestTheLifetimeOfAKeyStartsOnlyWhenItIsFirstSent(t *testing.T) {
	w := newWorld(t)
	for _, line := range []string{"tick 1s", "a: hold mail/1", "a: seal"} {
		w.step(line)
	}
	first := w.sending("e1").job.Effects[0].FirstWallMs
	w.step("postpone e1 pause=1s is=unsent")
	w.step("tick 1500ms")
	if again := w.sending("e1").job.Effects[0]; again.FirstWallMs <= first {
		t.Errorf("it was first given out at %d, and is now %v", first, again)
	}
}

func TestTheListOfLeasesIsBoundedInBytes(t *testing.T) {
	w := newWorld(t)
	for range 20 {
		w.log(1, &wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{Worker: strings.Repeat("x", 1<<20)}}}, nil)
	}
	if size := w.query(&wire.Query{Body: &wire.Query_Leases{Leases: &api.ListLeasesRequest{}}}).SizeVT(); size > 10<<20 {
		t.Errorf("the list has %d bytes", size)
	}
}
