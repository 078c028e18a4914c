package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
)

// shop is a service with one order number. It answers the tools of the invoice: paid looks for the order, and add_fee opens it.
type shop struct {
	*company
	keepsTrace bool // a cancelled order is still found, and its number stays taken
	rivalAfter int  // unless 0, another program opens the order after so many have been cancelled
	open       bool
	cancelled  int
	said       []string
}

func (s *shop) Send(_ context.Context, _ time.Time, c *driver.Call) driver.Answer {
	s.lock.Lock()
	defer s.lock.Unlock()
	taken := s.open || s.keepsTrace && s.cancelled > 0
	answer := driver.Answer{Kind: driver.Done, Value: []byte("null")}
	switch {
	case c.Tool.Name == "paid":
		answer.Value = fmt.Append(nil, taken)
	case c.Undo:
		s.cancelled++
		s.open = s.cancelled == s.rivalAfter
	case taken:
		answer = driver.Answer{Kind: driver.Refused, Reason: "duplicate"}
	default:
		s.open = true
	}
	s.said = append(s.said, fmt.Sprint(c.Tool.Name, c.Undo, string(c.Arguments), answer.Kind, string(answer.Value)))
	return answer
}

// orderOnce plays a function that opens its order unless that exists, and is repaired because another workflow changes the price.
// It learns that the order exists from a read or from a refusal.
func orderOnce(t *testing.T, s *shop, looksFirst bool) (end string) {
	onRig(t, invoiceTools, func(r *rig) {
		s.company = r.company
		r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": s})
		r.committed("first price", "put", "price", 1)
		a := r.begin("a")
		for end = "REPAIR"; end == "REPAIR"; end = a.commit() {
			price := len(a.call("get", "price", 0))
			if !looksFirst || a.call("paid", "ann", 0) == "false" {
				a.call("add_fee", "ann", price)
			}
			if a.run == 1 {
				r.committed("second price", "put", "price", 10)
			}
		}
	})
	return end
}

func TestNoRunCommitsOnTheTraceOfACallThatARepairHasUndone(t *testing.T) {
	if knownbug.Open(t, "repair-commits-on-its-own-undo") {
		return
	}
	for _, looksFirst := range []bool{false, true} {
		s := &shop{keepsTrace: true}
		if end := orderOnce(t, s, looksFirst); end == "COMMITTED" && !s.open {
			t.Errorf("it has committed with no open order, after %q", s.said)
		}
	}
}

func TestARepairCommitsWithItsOrderIfTheUndoLeavesNoTrace(t *testing.T) {
	for _, looksFirst := range []bool{false, true} {
		s := &shop{}
		if end := orderOnce(t, s, looksFirst); end != "COMMITTED" || !s.open {
			t.Errorf("the end is %s, after %q", end, s.said)
		}
	}
}

// Here the undo leaves nothing, and the order that the last run finds is another program's. So that run is right, and must commit.
func TestARepairCommitsOnAnotherProgramsOrderThatLooksLikeATrace(t *testing.T) {
	for _, looksFirst := range []bool{false, true} {
		traced := &shop{keepsTrace: true}
		orderOnce(t, traced, looksFirst)
		s := &shop{rivalAfter: 1}
		if end := orderOnce(t, s, looksFirst); end != "COMMITTED" || !s.open || fmt.Sprint(s.said) != fmt.Sprint(traced.said) {
			t.Errorf("the end is %s, after\n%q, and a service that keeps a trace says\n%q", end, s.said, traced.said)
		}
	}
}
