package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// testApproval has a cluster of its own, whose leader it kills.
func testApproval(t *testing.T, binary string, command []string) {
	rig, shop := StartShop(t, binary, time.Minute, WireTool)
	r := startRunner(t, command, rig.GatewayList())
	approvalThroughKillsAndARepair(stage{r, rig, shop, "approved"})
	denial(stage{r, rig, shop, "denied"})
	rerunBesideAWaitingSeal(stage{r, rig, shop, "rerun"})
	branchBesideItsSiblingsSeal(stage{r, rig, shop, "sibling"})
}

func (s stage) wireAll(f fn) {
	s.t.Helper()
	f.call("charge", s.text("fee"))
	f.call("wire", s.text(fmt.Sprint(f.call("get", s.key()))))
	f.finish(nil)
}

func (s stage) operatorSees(text string, command ...string) {
	s.t.Helper()
	if out, _ := s.rig.Operate(s.t, command...); !strings.Contains(out, text) {
		s.t.Fatalf("%v lacks %q:\n%s", command, text, out)
	}
}

func approvalThroughKillsAndARepair(s stage) {
	j, f := s.begin()
	s.wireAll(f)
	ten := s.rig.Asked(s.t, s.name)
	s.interfere(7)
	s.rig.Leader(s.t.Context()).Kill()
	s.rig.Restart(s.t, s.rig.Gateways[0])
	s.rig.Restart(s.t, s.rig.Gateways[1])
	equal(s.t, "the request after the kills", s.rig.Asked(s.t, s.name), ten)
	s.operatorSees(`"text":"10"`, "why", s.name)
	s.rig.Judge(s.t, "approve", s.name, ten)

	s.wireAll(j.entered())
	seven := s.rig.Asked(s.t, s.name)
	s.operatorSees("is not waiting with that preview", "approve", s.name, ten, "--by", "bob")
	s.operatorSees(`"text":"7"`, "approvals")
	equal(s.t, "effects before the second yes", s.shop.Effects(s.name), []string{"charge(fee)"})
	s.operatorSees("It has committed", "approve", s.name, seven, "--by", "ann", "--timeout", "1m")
	done := j.committed()
	equal(s.t, "attempts and repairs", []int{done.Attempts, done.Repairs}, []int{1, 1})
	s.operatorSees("approved by :ann", "outcome", s.name)
	s.expect(7, "charge(fee)", "wire(7)")
}

func rerunBesideAWaitingSeal(s stage) {
	first, f := s.begin()
	s.wireAll(f)
	digest := s.rig.Asked(s.t, s.name)
	second := s.run(object{"id": s.name})
	second.entered().throw()
	equal(s.t, "the error of a second run that says no", second.done().Error.Type, "unknown")
	s.rig.Judge(s.t, "approve", s.name, digest)
	first.committed()
	s.expect(10, "charge(fee)", "wire(10)")
}

func branchBesideItsSiblingsSeal(s stage) {
	j := s.run(object{"id": s.name, "branches": 2})
	asks, declines := j.entered(), j.entered()
	s.wireAll(asks)
	digest := s.rig.Asked(s.t, s.name)
	declines.throw()
	Await(s.t, "the first abort", func() bool {
		out, _ := s.rig.Operate(s.t, "history")
		return strings.Contains(out, s.name)
	})
	s.rig.Judge(s.t, "deny", s.name, digest)
	equal(s.t, "a doubt once both branches have aborted", j.done().Error.Type == "unknown", false)
}

func denial(s stage) {
	j, f := s.begin()
	s.wireAll(f)
	s.rig.Judge(s.t, "deny", s.name, s.rig.Asked(s.t, s.name))
	denied := failure{Type: "aborted", Code: "DENIED"}
	equal(s.t, "error", j.done().Error, denied)
	equal(s.t, "the same id again", s.run(object{"id": s.name}).done().Error, denied)
	s.expect(10, "charge(fee)", "refund(fee)")
}
