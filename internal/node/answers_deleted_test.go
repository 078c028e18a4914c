//go:build integration

package node_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

func TestAnAddToARowThatARivalHasDeletedIsRepaired(t *testing.T) {
	_, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("pay_in", "{'id':'eve','n':30}").has("answer.kind", "OK")
	c.once("rival", "drop_wallet", "{'id':'eve'}")
	w.commit().has("repair.changes.0.tool", "pay_in")
	w.call("pay_in", "{'id':'eve','n':30}").fails(400, "INVALID", "there is no record")
}

func TestARowThatARunHasDeletedDoesNotCountTowardsItsSearch(t *testing.T) {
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
