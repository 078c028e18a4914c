//go:build integration

package node_test

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/replica"
)

// prepareParents gives the count an owner, b. A booking closes the customer a, and so locks that row against its children's checks.
func prepareParents(t *testing.T, schema string) promising {
	c := preparePromising(t, ownURL)
	c.db.Run(t, `SET sluice_guard.force = on; CREATE TABLE customers (k text PRIMARY KEY, open boolean, UNIQUE (k, open));
		INSERT INTO customers VALUES ('a', true), ('b', true); ALTER TABLE counts ADD owner text DEFAULT 'b';`+schema)
	c.text += strings.ReplaceAll(customersConfig, "crm", "db") + "[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n"
	return c
}

func (c promising) closeAndBook() (answer func() <-chan response) {
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("w")
	w.call("customer", "{'key':'a'}").has("answer.kind", "OK")
	w.call("pick", "{'key':'a','n':3}").has("answer.kind", "OK")
	w.call("amend", "{'key':'a','value':{'open':false}}").has("answer.kind", "OK")
	w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
	return c.send(w)
}

func TestNoLateWriteWaitsForItsPartitionsParent(t *testing.T) {
	t.Parallel()
	for owner, duringCall := range map[string]string{"a": "10 0 0 0", "b": "10 3 0 1"} {
		t.Run("its owner is "+owner, func(t *testing.T) {
			c := prepareParents(t, `ALTER TABLE counts RENAME TO old; CREATE TABLE counts (LIKE old INCLUDING ALL) PARTITION BY LIST (k);
				CREATE TABLE all_counts PARTITION OF counts DEFAULT; ALTER TABLE all_counts ADD FOREIGN KEY (owner) REFERENCES customers;
				INSERT INTO counts VALUES ('a', 10, 0, '`+owner+`'); DROP TABLE old`)
			room := pgdriver.Room{Table: "counts", Pins: "public.sluice_pins_counts", Column: "n", Limit: math.MaxInt32, IsOwnPin: "pin.key1 = new.k"}
			kept := pgdriver.KeptTable{Schema: "public", Table: "public.counts", Key: []string{`"k"`}, Pinned: true, Held: "held"}
			c.db.Run(t, room.Statements()+"DO $all$ BEGIN "+kept.Statements()+" END $all$")
			answer := c.closeAndBook()
			c.want(duringCall)
			(<-answer()).has("outcome.state", "COMMITTED")
			c.want("7 0 0 0")
		})
	}
}

func TestAReleasedPromiseWaitsOnlyForOthersLocksOnItsParents(t *testing.T) {
	t.Parallel()
	release := func(t *testing.T) (promising, func() <-chan response) {
		c := prepareParents(t, "ALTER TABLE counts ADD FOREIGN KEY (owner) REFERENCES customers")
		c.text = strings.Replace(c.text, "[services.db]", "[services.db]\nrelease_after = '1s'", 1)
		answer := c.closeAndBook()
		c.awaitNothingPrepared()
		c.want("10 3 0 1")
		return c, answer
	}
	t.Run("nothing has changed", func(t *testing.T) {
		c, answer := release(t)
		(<-answer()).has("outcome.state", "COMMITTED")
		c.want("7 0 0 0")
	})
	t.Run("another has locked one", func(t *testing.T) {
		c, answer := release(t)
		c.db.Run(t, "BEGIN; SELECT FROM customers WHERE k = 'b' FOR UPDATE; PREPARE TRANSACTION 'other'")
		outcome, writers := answer(), map[string]bool{}
		c.await("it has given way twice", func() bool { // a write that is rolled back leaves its transaction's id in the row
			writers[c.db.Text(t, "SELECT xmax::text FROM customers WHERE k = 'a'")] = true
			return len(writers) > 3
		})
		c.want("10 3 0 1")
		c.db.Run(t, "ROLLBACK PREPARED 'other'")
		(<-outcome).has("outcome.state", "COMMITTED")
		c.want("7 0 0 0")
	})
	t.Run("it now locks one itself", func(t *testing.T) {
		c, answer := release(t)
		c.db.Run(t, "UPDATE counts SET owner = 'a'")
		(<-answer()).has("outcome.state", "COMMITTED")
		c.want("7 0 0 0")
	})
}
