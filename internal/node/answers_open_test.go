//go:build integration

package node_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
	"sluice/internal/replica"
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

func TestAnAddToARowThatARivalHasDeletedIsRepaired(t *testing.T) {
	if knownbug.Open(t, "add-to-a-deleted-row-is-refused", "REFUSED_AT_COMMIT") {
		return
	}
	_, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("pay_in", "{'id':'eve','n':30}").has("answer.kind", "OK")
	c.once("rival", "drop_wallet", "{'id':'eve'}")
	w.commit().has("repair.changes.0.tool", "pay_in")
	w.call("pay_in", "{'id':'eve','n':30}").fails(400, "INVALID", "there is no record")
}

func TestARowThatARunHasDeletedDoesNotCountTowardsItsSearch(t *testing.T) {
	if knownbug.Open(t, "search-counts-replaced-rows", "longer than max_answer") {
		return
	}
	db, c := pgtest.Start(t), prepare(t)
	c.text = strings.Replace(c.text, "[runtime]", "[runtime]\nrecords = 'db'", 1) +
		"\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nmax_answer = 4096\nurl = '" + db.URL + "'\n[records.notes]\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	for _, key := range []string{"a", "b"} {
		c.once(key, "notes.put", "{'key':'"+key+"','value':{'text':'"+strings.Repeat("x", 3000)+"'}}")
	}
	w := c.begin("w")
	w.call("notes.delete", "{'key':'a'}").has("answer.kind", "OK")
	w.call("notes.find", "{}").has("answer.value.#.key", `["b"]`)
	w.commit().has("outcome.state", "COMMITTED")
}
