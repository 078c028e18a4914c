//go:build integration

package node_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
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
	db, c := startWithWallets(t, walletStatements)
	for _, queries := range [][]string{{"cents"}, {"currency", "cents"}} {
		w := c.begin(queries[0])
		for _, query := range queries {
			w.call(query, "{'id':'bob'}").has("answer.kind", "OK")
		}
		moveMoney(t, db, c, +100)
		w.call("balance", "{'key':'bob'}").has("answer.value", "100")
		moveMoney(t, db, c, -100)
		w.commit().has("repair.changes.0.tool", "balance", fmt.Sprintf("repair.answers.%d.value", len(queries)), "0")
		w.send("Abort", "")

		w = c.begin("calm-" + queries[0])
		for _, query := range queries {
			w.call(query, "{'id':'bob'}")
		}
		w.call("balance", "{'key':'bob'}").has("answer.value", "0")
		w.commit().has("outcome.state", "COMMITTED")
	}
}

func TestARunIsRepairedToTheQueryThatWasTrueWithItsBalance(t *testing.T) {
	db, c := startWithWallets(t, walletStatements)
	w := c.begin("w")
	w.call("cents", "{'id':'bob'}").has("answer.value.rows.0.cents", "100")
	moveMoney(t, db, c, +100)
	w.call("balance", "{'key':'bob'}").has("answer.value", "100")
	w.commit().has("repair.changes.0.tool", "cents", "repair.answers.0.value.rows.0.cents", "0")
}

// Another program keeps a debt in a row of its own for just as long as the account has the money.
func TestNoRunCommitsOnABalanceAndOnTheLackOfItsDebt(t *testing.T) {
	for tool, arguments := range map[string]string{"get_wallet": "{'id':'debt'}", "debts.get": "{'key':'bob'}", "debts.find": "{}"} {
		t.Run(tool, func(t *testing.T) {
			db, c := pgtest.Start(t), prepare(t)
			db.Run(t, walletSchema)
			c.text += "\n[records.debts]\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + db.URL + "'\n" + walletTools
			c.configure("[runtime]\nclaims", "[runtime]\nrecords = 'db'\nclaims")
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			c.once("table", "debts.put", "{'key':'ann','value':1}")
			w := c.begin("w")
			w.call(tool, arguments).has("answer.kind", "OK")
			var other sync.WaitGroup
			arrived, release := c.shop.stall("/accounts/bob")
			other.Go(func() { w.call("balance", "{'key':'bob'}").has("answer.kind", "OK") })
			<-arrived
			db.Run(t, "INSERT INTO wallets VALUES ('debt', 100, 'EUR'); INSERT INTO records_debts VALUES ('bob', '100')")
			enter := func(amount int) {
				c.shop.mu.Lock()
				defer c.shop.mu.Unlock()
				c.shop.enter("bob", amount, false)
			}
			enter(+100)
			release()
			other.Wait()
			enter(-100)
			db.Run(t, "DELETE FROM wallets WHERE id = 'debt'; DELETE FROM records_debts WHERE key = 'bob'")
			w.commit().has("repair.changes.0.tool", "balance", "repair.answers.1.value", "0")
		})
	}
}
