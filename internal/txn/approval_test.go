package txn

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func (f *flow) ask(a arguments) *wire.Ask {
	if a.named["ask"] == "" {
		return nil
	}
	return &wire.Ask{Digest: a.named["ask"], Effects: a.named["effects"], WaitUs: f.duration(cmp.Or(a.named["wait"], "1h")).Microseconds(), StopsClock: a.named["clock"] != "runs"}
}

func (w *world) stepPerson(verb string, a arguments) bool {
	switch verb {
	case "approve", "deny":
		v := &api.ApprovalDecision{Workflow: a.words[0], Digest: a.words[1], Kind: api.ApprovalDecision_Kind(api.ApprovalDecision_Kind_value[strings.ToUpper(verb)]), By: "ann", Reason: "too dear"}
		w.log(1, &wire.Command{Body: &wire.Command_ApprovalDecision{ApprovalDecision: v}}, func(r *wire.Reply) {
			if r.Error != nil {
				w.printf("%s %s %s: %s", verb, v.Workflow, v.Digest, r.Error.Code)
			}
		})
	case "approvals":
		pending := w.query(&wire.Query{Body: &wire.Query_Approvals{Approvals: &api.ListApprovalsRequest{}}}).Approvals.Pending
		if len(pending) == 0 {
			w.printf("nobody asks")
		}
		for _, p := range pending {
			w.printf("%s asks about %s, for %d s now", p.Workflow, p.Digest, p.AgeMs/1000)
		}
	default:
		return false
	}
	return true
}

func TestAGatewaysResendOfAYesThatCountedSucceeds(t *testing.T) {
	w := newWorld(t)
	for _, step := range []string{"a: seal ask=x", "a.2: seal ask=y", "a': begin"} {
		w.step(step)
	}
	yes := &wire.Command{Id: 1 << 40, Body: &wire.Command_ApprovalDecision{ApprovalDecision: &api.ApprovalDecision{Workflow: "a", Digest: "x", Kind: api.ApprovalDecision_APPROVE}}}
	var codes []api.Error_Code
	for _, gateway := range []uint64{1, 1, 2} {
		w.handlers[yes.Id] = func(r *wire.Reply) { codes = append(codes, r.Error.GetCode()) }
		w.send(gateway, yes)
	}
	if !slices.Equal(codes, []api.Error_Code{0, 0, api.Error_NOT_FOUND}) {
		t.Errorf("a yes, its resend and another gateway's got %v", codes)
	}
}
