//go:build integration

package node_test

import "testing"

func TestAReadOfAnotherColumnDoesNotClearARowOfASnapshotsList(t *testing.T) {
	db, c := startWithWallets(t, `list = { service = "db", tier = "read", resources = ["wallet"], isolation = "claim", request.sql = "SELECT id, cents FROM wallets" }`+
		walletStatements)
	w := c.begin("w")
	s := c.snapshot("of-w", "'caller':'w','caller_attempt':1,")
	s.call("list", "{}").has("answer.kind", "OK")
	s.commit().has("outcome.state", "COMMITTED")
	c.once("rival", "pay_in", "{'id':'bob','n':50}")
	w.call("currency", "{'id':'bob'}").has("answer.kind", "OK")
	w.call("set_cents", "{'id':'bob'}")
	w.commit()
	if db.Text(t, "SELECT cents FROM wallets WHERE id = 'bob'") != "150" {
		t.Error("the rival's deposit is lost")
	}
}

// The log knows a row from the last verdict on its record, and a statement's verdict reports no rows.
func TestNoRunEndsOnARowAsItWasBeforeAStatement(t *testing.T) {
	t.Parallel()
	_, c := startWithWallets(t, walletStatements)
	for name, end := range map[string]string{"commits": "", "declines": ",'decline':'no'"} {
		w := c.begin(name)
		seen := w.call("get_wallet", "{'id':'bob'}").Get("answer.value.cents").Raw
		c.once("adds-"+name, "pay_in", "{'id':'bob','n':50}")
		c.commitAll("sets-"+name, "set_cents", "{'id':'bob'}")
		for {
			answer := w.send("Commit", w.count()+end)
			if answer.Get("outcome").Exists() {
				break
			}
			answer.has("repair.changes.0.tool", "get_wallet")
			seen = w.call("get_wallet", "{'id':'bob'}").Get("answer.value.cents").Raw
			t.Logf("%s is repaired to %s", name, seen)
		}
		if seen != "110" {
			t.Errorf("it %s on %s cents, and the row has 110", name, seen)
		}
	}
}
