//go:build integration

package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

func TestABookingOutlivesTheNameOfItsRead(t *testing.T) {
	c := preparePromising(t, ownURL)
	c.text += promisedStatements
	c = c.addInvoices(true)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("w")
	w.call("tally", "{'n':3}").has("answer.kind", "OK")
	c.invoiceAndBook(w, "7")
	answer := c.send(w)
	if err := c.apply(false, "[tools.tally]", "[tools.count]"); err != nil && !strings.Contains(err.Error(), "version 1 is in force") {
		t.Fatal(err)
	}
	(<-answer()).has("outcome.state", "COMMITTED")
	c.awaitInvoices("w 14.49")
	c.want("7 0 0 0")
	c.awaitNothingPrepared()
}

func (c promising) invoiceAndBook(w attempt, seat string) attempt {
	w.call("invoice", "{'key':'w','customer':'ann'}").has("answer.kind", "HELD")
	w.call("pick", "{'key':'a','n':3}").has("answer.kind", "OK")
	w.call("ship", "{'key':'"+seat+"'}").has("answer.kind", "HELD")
	return w
}

func startLossyInvoicing(t *testing.T) (promising, *lossy) {
	c, db := prepareLossyPromising(t)
	c = c.addInvoices(true)
	db.cluster = c.cluster
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c, db
}

func TestWhatAnOperatorHasMadeForABookingIsMissedIfItIsLost(t *testing.T) {
	c, db := startLossyInvoicing(t)
	answer := c.send(c.invoiceAndBook(c.begin("w"), "7"))
	c.db.Run(t, "ROLLBACK PREPARED '"+c.db.Text(t, listPrepared)+"'")
	c.db.Run(t, "INSERT INTO invoices (request) VALUES ('w')")
	outcome := answer()
	parked := c.awaitOneParked("These writes are missing")
	db.detach()
	c.resolveAfterTimeout("DONE", parked)
	(<-outcome).has("outcome.state", "COMMITTED")

	db.promote()
	c.await("its writes are named as lost", func() bool {
		lost := c.curl("ListParked", "{}").Get("parked.#(lost==true)#.arguments").Raw
		return strings.Contains(lost, "writes") && strings.Contains(lost, "counts/a") && strings.Contains(lost, "invoice")
	})
}

// The promoted standby has two prepared promises. The replay of a write waits for the one that has ended, and the booked one comes after that.
func TestAReplayRollsBackARefusedPromiseAndCommitsABookedOne(t *testing.T) {
	c, db := startLossyInvoicing(t)
	c.once("first", "pick", "{'key':'a','n':1}")
	answer := c.send(c.invoiceAndBook(c.begin("w"), "7"))
	words := strings.Fields(c.db.Text(t, listPrepared))
	words[1] = "1" // a promise that has ended
	refused := strings.Join(words, " ")
	db.detach()
	c.once("next", "pick", "{'key':'a','n':1}")
	(<-answer()).has("outcome.state", "COMMITTED")
	db.promote()
	c.db = db.standby
	c.awaitLost("['next','w']")
	c.db.Run(t, "BEGIN; UPDATE counts SET n = n + 100; PREPARE TRANSACTION '"+refused+"'")
	c.replay("db").has("replayed", "2") // which would need --inexact if it had to make the invoice again
	c.awaitInvoices("w 14.49")
	c.want("5 0 0 0")
}

func TestAWorkflowSaysWhichProcessItsLateWriteWaitsFor(t *testing.T) {
	c := startPromising(t)
	answer := c.send(c.shipment("w", "7"))
	other, err := c.db.Begin(t.Context())
	must(t, err)
	defer other.Rollback(t.Context())
	_, err = other.Exec(t.Context(), "SELECT FROM counts FOR UPDATE")
	must(t, err)
	outcome := answer()
	c.await("it names that process", func() bool {
		return strings.Contains(c.curl("ListWorkflows", "{}").Get("workflows.0.waits.0.reason").Str, fmt.Sprint("waits for process ", other.Conn().PgConn().PID(), " "))
	})
	must(t, other.Rollback(t.Context()))
	(<-outcome).has("outcome.state", "COMMITTED")
}

func TestAPromiseThatOneDatabaseHasLostIsMadeInAll(t *testing.T) {
	t.Parallel()
	for _, call := range [][2]string{{"customer", "{'key':'a'}"}, {"amend", "{'key':'a','value':{'open':false}}"}} {
		t.Run(call[0], func(t *testing.T) {
			c := preparePromising(t, ownURL).addInvoices(true)
			crm := c.db.Another(t)
			crm.Run(t, "CREATE TABLE customers (k text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('a', true)")
			c.text += "[services.crm]\ndriver = 'postgres'\nurl = '" + crm.URL + "'" + customersConfig +
				"[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n"
			c.configure()
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			w := c.begin("w")
			w.call(call[0], call[1]).has("answer.kind", "OK")
			answer := c.send(c.invoiceAndBook(w, "7"))
			crm.Run(t, "ROLLBACK PREPARED '"+crm.Text(t, listPrepared+" WHERE database = current_database()")+"'")
			(<-answer()).has("outcome.state", "COMMITTED")
			c.awaitInvoices("w 14.49")
			c.want("7 0 0 0")
			c.awaitNothingPrepared()
			if closed := crm.Text(t, "SELECT count(*) FROM customers WHERE NOT open") == "1"; closed != (call[0] == "amend") {
				t.Fatalf("the customer is closed: %v", closed)
			}
		})
	}
}
