package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"sluice/client"
	"sluice/internal/transport/codec"
)

func TestACallToADeadServiceEndsAtTheDeadlineAndIsStillUndone(t *testing.T) {
	t.Parallel()
	c := start(t, "timeout = '3s'")
	c.shop.fail("/sit", http.StatusServiceUnavailable)
	_, err := run(t, c.dial(c.gateways...), client.Workflow{ID: "sdk"}, func(s *script) any { return s.call("sit", "1", 0) })
	if err == nil || !strings.Contains(err.Error(), "passed its deadline") {
		t.Fatal(err)
	}
	c.begin("curl").call("sit", "{'key':'2'}").has("outcome.error.code", "DEADLINE")
	c.shop.fail("/sit", 0)
	c.delivered("sit 1", "stand 1", "sit 2", "stand 2")
}

// It is not parallel, since the race detector needs ten seconds of a core for it. large_repair_test.go runs it in a busy process.
func TestARepairOfMoreThanAMessageHoldsStillCommits(t *testing.T) { repairMoreThanAMessage(t) }

func repairMoreThanAMessage(t *testing.T) {
	c := start(t)
	seat := strings.Repeat("x", 250_000)
	c.shop.mu.Lock()
	c.shop.seats[seat] = true
	c.shop.mu.Unlock()
	runs := 0
	commit(t, c.dial(c.gateways...), "w", "5", func(s *script) any {
		for range codec.MaxMessageBytes/len(seat) + 1 {
			if got := fmt.Sprint(s.call("seats", "", 0)); s.err == nil && got != seat {
				t.Errorf("read %.20s", got)
			}
		}
		stock := s.call("get", "a", 0)
		if runs++; runs == 1 {
			c.once("rival", "put", "{'key':'a','n':5}")
		}
		return stock
	})
}
