//go:build integration

package node_test

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

// Another program moves 100 from Bob's row to his account and back, and always takes before it gives.
func TestNoRunCommitsOnMoneyThatItSawBothInARowAndInAnAccount(t *testing.T) {
	if knownbug.Open(t, "row-and-balance-never-true-together", "it commits on 200 in all") {
		return
	}
	db, c := startWithWallets(t, "")
	enter := func(amount int) {
		c.shop.mu.Lock()
		defer c.shop.mu.Unlock()
		c.shop.enter("bob", amount, false)
	}
	w := c.begin("w")
	seen := w.call("get_wallet", "{'id':'bob'}").Get("answer.value.cents").Int()
	db.Run(t, "UPDATE wallets SET cents = 0 WHERE id = 'bob'")
	enter(+100)
	seen += w.call("balance", "{'key':'bob'}").Get("answer.value").Int()
	enter(-100)
	db.Run(t, "UPDATE wallets SET cents = 100 WHERE id = 'bob'")
	if w.commit().Get("outcome.state").Str == "COMMITTED" && seen != 100 {
		t.Errorf("it commits on %d in all, and there were never over 100", seen)
	}
}
