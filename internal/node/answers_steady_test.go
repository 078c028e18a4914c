//go:build integration

package node_test

import (
	"sync"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
)

// moveMoney has another program move an amount from Bob's row to his account. It always takes before it gives.
func moveMoney(t *testing.T, db *pgtest.Database, c *cluster, amount int) {
	if amount > 0 {
		db.Run(t, "UPDATE wallets SET cents = 0 WHERE id = 'bob'")
	}
	c.shop.mu.Lock()
	c.shop.enter("bob", amount, false)
	c.shop.mu.Unlock()
	if amount < 0 {
		db.Run(t, "UPDATE wallets SET cents = 100 WHERE id = 'bob'")
	}
}

func TestNoRunCommitsOnMoneyThatItSawBothInARowAndInAnAccount(t *testing.T) {
	db, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("get_wallet", "{'id':'bob'}").has("answer.value.cents", "100")
	moveMoney(t, db, c, +100)
	w.call("balance", "{'key':'bob'}").has("answer.value", "100")
	moveMoney(t, db, c, -100)
	w.commit().has("repair.changes.0.tool", "balance", "repair.answers.1.value", "0")
}

// The money stays in the account until the commit has asked the ledger again.
func TestARunIsRepairedToTheRowThatWasTrueWithItsBalance(t *testing.T) {
	db, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("get_wallet", "{'id':'bob'}").has("answer.value.cents", "100")
	moveMoney(t, db, c, +100)
	w.call("balance", "{'key':'bob'}").has("answer.value", "100")
	w.commit().has("repair.changes.0.tool", "get_wallet", "repair.answers.0.value.cents", "0")
}

// Another program writes a column that the record lacks, during each of the ledger's answers, unless the row is locked.
func TestABusyColumnDoesNotStarveARunThatReadsARowAndABalance(t *testing.T) {
	db, c := startWithWallets(t, "")
	db.Run(t, "ALTER TABLE wallets ADD visits int DEFAULT 0")
	var other sync.WaitGroup
	defer other.Wait()
	done := make(chan struct{})
	defer close(done)
	arrived, release := c.shop.stall("/accounts/bob")
	other.Go(func() {
		for {
			select {
			case <-done:
				release()
				return
			case <-arrived:
			}
			if _, err := db.Exec(t.Context(), "UPDATE wallets SET visits = visits + 1 WHERE id IN (SELECT id FROM wallets FOR UPDATE SKIP LOCKED)"); err != nil {
				t.Error(err)
			}
			answer := release
			arrived, release = c.shop.stall("/accounts/bob")
			answer()
		}
	})
	w := c.begin("w")
	w.call("get_wallet", "{'id':'bob'}").has("answer.kind", "OK")
	w.call("balance", "{'key':'bob'}").has("answer.kind", "OK")
	w.commit().has("outcome.state", "COMMITTED")
}

func TestNoRunCommitsOnMoneyThatItSawBothInAQueryAndInAnAccount(t *testing.T) {
	if knownbug.Open(t, "query-and-balance-never-true-together", "it commits on 200 in all") {
		return
	}
	db, c := startWithWallets(t, walletStatements)
	w := c.begin("w")
	w.call("cents", "{'id':'bob'}").has("answer.value.rows.0.cents", "100")
	moveMoney(t, db, c, +100)
	w.call("balance", "{'key':'bob'}").has("answer.value", "100")
	moveMoney(t, db, c, -100)
	if w.commit().Get("outcome.state").Str == "COMMITTED" {
		t.Error("it commits on 200 in all")
	}
}
