//go:build integration

package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

// invoicesSchema has nothing of Sluice's. A customer may have one invoice.
const invoicesSchema = `
	CREATE TABLE invoices (id serial PRIMARY KEY, request text UNIQUE, customer text, tracking text);
	CREATE TABLE items (id serial PRIMARY KEY, invoice int NOT NULL REFERENCES invoices, price numeric(14, 2));
	CREATE FUNCTION only_one() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF (SELECT count(*) FROM invoices WHERE customer = new.customer) > 1 THEN RAISE 'one is the limit'; END IF; RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER only_one AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION only_one();`

const invoicesConfig = `
[tools.invoice]
service = 'db'
tier = 'bufferable'
resources = ['invoice/{key}']
OWN
request.sql = """WITH made AS (INSERT INTO invoices (request, customer) VALUES ($1, $2) RETURNING id)
	INSERT INTO items (invoice, price) SELECT id, unnest('{4.50, 9.99}'::numeric[]) FROM made"""
request.params = ['{key}', '{customer}']
[tools.track]
service = 'db'
tier = 'irreversible'
never_refuses = true
resources = ['tracking/{key}']
schema.additionalProperties = true
request = { sql = 'UPDATE invoices SET tracking = $2 WHERE request = $1', params = ['{key}', '{tracking}'] }
`

func (c promising) addInvoices(ownRows bool) promising {
	c.db.Run(c.t, invoicesSchema)
	c.text += strings.Replace(invoicesConfig, "OWN", map[bool]string{true: "own_rows = true"}[ownRows], 1)
	c.configure()
	return c
}

func startInvoicing(t *testing.T, ownRows bool) promising {
	c := preparePromising(t, ownURL).addInvoices(ownRows)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

func (c promising) order(workflow, customer, seat string) attempt {
	w := c.begin(workflow)
	w.call("invoice", "{'key':'"+workflow+"','customer':'"+customer+"'}").has("answer.kind", "HELD")
	w.call("pick", "{'key':'a','n':3}").has("answer.kind", "OK")
	w.call("ship", "{'key':'"+seat+"'}").has("answer.kind", "HELD")
	w.call("track", "{'key':'"+workflow+"','tracking':'{{sluice:2.reference}}'}").has("answer.kind", "HELD")
	return w
}

func (c promising) awaitInvoices(want string) {
	c.t.Helper()
	const all = "SELECT coalesce(string_agg(concat_ws(' ', request, tracking, (SELECT sum(price) FROM items WHERE invoice = i.id)), ', ' ORDER BY request), '') FROM invoices i"
	c.await("the invoices are "+want, func() bool { return c.db.Text(c.t, all) == want })
}

const listPrepared = "SELECT coalesce(string_agg(gid, ',' ORDER BY gid), '') FROM pg_prepared_xacts"

func (c promising) awaitNothingPrepared() {
	c.t.Helper()
	c.await("nothing is prepared", func() bool { return c.db.Text(c.t, listPrepared) == "" })
}

func TestAnOrdinarySchemaSharesItsCommitWithACall(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		ownRows    bool
		duringCall string
	}{"all early": {false, "10 0 0 0"}, "with a late take": {true, "10 3 0 1"}} {
		t.Run(name, func(t *testing.T) {
			c := startInvoicing(t, test.ownRows)
			answer := c.send(c.order("first", "ann", "7"))
			c.want(test.duringCall)
			c.awaitInvoices("")
			c.curl("GetStatus", "{}").has("open_promises", "1", "oldest_promise", "first")
			(<-answer()).has("outcome.state", "COMMITTED")
			c.order("the seat is taken", "bob", "7").commit().has("outcome.state", "ABORTED", "outcome.error.code", "REFUSED_AT_COMMIT")
			c.order("over the limit", "ann", "8").commit().has("outcome.state", "ABORTED", "outcome.error.code", "REFUSED_AT_COMMIT")
			c.awaitInvoices("first ref-7 14.49")
			c.want("7 0 0 0")
			c.delivered("sit 7")
			c.awaitNothingPrepared()
		})
	}
}

func TestAStatementSeesItsOwnWorkflowsTake(t *testing.T) {
	c := preparePromising(t, ownURL).addInvoices(true)
	c.text = strings.Replace(c.text, "VALUES ($1, $2) RETURNING id", "SELECT $1, $2 || n FROM counts WHERE k = 'a' FOR NO KEY UPDATE RETURNING id", 1)
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("first")
	w.call("pick", "{'key':'a','n':3}").has("answer.kind", "OK")
	w.call("invoice", "{'key':'first','customer':'leaves '}").has("answer.kind", "HELD")
	w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
	w.commit().has("outcome.state", "COMMITTED")
	if got := c.db.Text(t, "SELECT customer FROM invoices"); got != "leaves 7" {
		t.Fatalf("the invoice says %q", got)
	}
}

func TestCodeThatMayReadAnyRowHasItsDatabaseToItself(t *testing.T) {
	t.Run("by a statement", func(t *testing.T) { invoiceTwice(t, "invoice", "'customer':'ann'") })
	t.Run("by a put", func(t *testing.T) { invoiceTwice(t, "bill", "'row':{'customer':'ann'}") })
}

func invoiceTwice(t *testing.T, tool, arguments string) {
	c := preparePromising(t, ownURL).addInvoices(false)
	c.text += "[records.invoices]\nservice = 'db'\ntable = 'invoices'\nkey_columns = ['request']\ncolumns = ['customer']\n" +
		"[tools.bill]\nrecords = 'invoices'\nop = 'put'\nkey = '{key}'\nvalue = 'row'\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	first, second, outcome := c.begin("first"), c.begin("second"), make(chan response, 1)
	for seat, w := range map[string]attempt{"7": first, "8": second} {
		w.call(tool, "{'key':'"+seat+"',"+arguments+"}")
		w.call("ship", "{'key':'"+seat+"'}")
	}
	answer := c.send(first)
	go func() { outcome <- second.commit() }()
	c.await("it waits, or has ended", func() bool {
		return len(outcome) > 0 || strings.Contains(c.curl("ListWorkflows", "{'workflow':'second'}").Raw, ")/db")
	})
	(<-answer()).has("outcome.state", "COMMITTED")
	(<-outcome).has("outcome.state", "ABORTED")
	c.delivered("sit 7")
}

func TestABookingMayReadAndWriteInTwoDatabases(t *testing.T) {
	c := preparePromising(t, ownURL).addInvoices(true)
	crm := c.db.Another(t)
	crm.Run(t, "CREATE TABLE customers (k text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('a', true), ('b', true)")
	c.db.Run(t, "INSERT INTO counts VALUES ('b', 1)")
	c.text += "[services.crm]\ndriver = 'postgres'\nurl = '" + crm.URL + "'" + customersConfig +
		"[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.order("first", "ann", "7")
	w.call("customer", "{'key':'a'}").has("answer.kind", "OK")
	w.call("customer", "{'key':'b'}").has("answer.kind", "OK")
	w.call("amend", "{'key':'b','value':{'open':false}}").has("answer.kind", "OK")
	w.call("look", "{'key':'b'}").has("answer.kind", "OK")
	answer := c.send(w)

	other, err := c.db.Begin(t.Context()) // which keeps the late take waiting
	if err == nil {
		_, err = other.Exec(t.Context(), "SELECT FROM counts WHERE k = 'a' FOR UPDATE")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer other.Rollback(t.Context()) // or a failure would hang
	outcome := answer()
	c.await("the early writes have committed", func() bool { return crm.Text(t, "SELECT count(*) FROM customers WHERE NOT open") == "1" })
	for db, sql := range map[*pgtest.Database]string{crm: "DELETE FROM customers WHERE k = 'a'", c.db: "DELETE FROM counts WHERE k = 'b'"} {
		if _, err := db.Exec(t.Context(), "SET LOCAL lock_timeout = 1;"+sql); err == nil || !strings.Contains(err.Error(), "55P03") {
			t.Fatalf("%s before the late write: %v", sql, err)
		}
	}
	if err := other.Rollback(t.Context()); err != nil {
		t.Fatal(err)
	}
	(<-outcome).has("outcome.state", "COMMITTED")
	c.awaitNothingPrepared()
	c.db.Run(t, "DELETE FROM counts WHERE k = 'b'")
	c.want("7 0 0 0")
	c.awaitInvoices("first ref-7 14.49")
}

func TestAYesAfterAReleaseMakesTheWritesOnceOrIsParked(t *testing.T) {
	c := preparePromising(t, ownURL).addInvoices(true)
	c.text = strings.Replace(c.text, "[services.db]", "[services.db]\nrelease_after = '1s'", 1)
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	answer := c.send(c.order("first", "ann", "7"))
	c.awaitNothingPrepared()
	c.want("10 3 0 1")
	c.db.Run(t, "INSERT INTO invoices (request) VALUES ('first')")
	outcome := answer()
	parked := c.awaitOneParked("shop has accepted its call, but the promised writes cannot be made")
	c.want("10 3 0 1")
	c.db.Run(t, "DELETE FROM invoices")
	c.resolveAfterTimeout("RETRY", parked)
	(<-outcome).has("outcome.state", "COMMITTED")
	c.awaitInvoices("first ref-7 14.49")
	c.want("7 0 0 0")
}

func TestASweepEndsWhatAPausedRelayHasPrepared(t *testing.T) {
	c := startInvoicing(t, true)
	answer := c.send(c.order("first", "ann", "7"))
	open := c.db.Text(t, listPrepared)
	words := strings.Fields(open)
	words[1] = "1" // a promise that has long ended
	c.db.Run(t, "BEGIN; INSERT INTO invoices (request) VALUES ('orphan'); PREPARE TRANSACTION '"+strings.Join(words, " ")+"'")
	c.await("the orphan has been ended", func() bool { return !strings.Contains(c.db.Text(t, listPrepared), "sluice-promise 1 ") })
	time.Sleep(time.Second)                               // for the rest of that sweep
	if left := c.db.Text(t, listPrepared); left != open { // which is the older of the two
		t.Fatalf("%q is prepared, want %q", left, open)
	}
	(<-answer()).has("outcome.state", "COMMITTED")
	c.awaitInvoices("first ref-7 14.49")
}

func TestAFailoverLosesNoEarlyWrite(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) (promising, *lossy) {
		c, db := prepareLossyPromising(t)
		c = c.addInvoices(true)
		db.cluster = c.cluster
		c.launch(replica.Config{Found: true}, vfs.NewMem())
		c.once("first", "pick", "{'key':'a','n':1}")
		return c, db
	}
	order := func(c promising) attempt {
		w := c.begin("w")
		w.call("invoice", "{'key':'w','customer':'ann'}")
		w.call("pick", "{'key':'a','n':3}")
		w.call("ship", "{'key':'7'}")
		return w
	}
	t.Run("the standby has it prepared", func(t *testing.T) {
		c, db := start(t)
		answer := c.send(order(c))
		db.detach()
		(<-answer()).has("outcome.state", "COMMITTED")
		db.promote()
		c.db = db.standby
		c.awaitLost("['w']")
		c.replay("db").has("replayed", "1")
		c.awaitInvoices("w 14.49")
		c.want("6 0 0 0")
	})
	t.Run("it lacks the promise", func(t *testing.T) {
		c, db := start(t)
		db.detach()
		answer := c.send(order(c))
		db.promote()
		c.db = db.standby
		c.awaitLost("['w']")
		c.replay("db")
		(<-answer()).has("outcome.state", "COMMITTED")
		c.awaitInvoices("w 14.49")
		c.want("6 0 0 0")
	})
	t.Run("it lacks the commit too", func(t *testing.T) {
		c, db := start(t)
		db.detach()
		order(c).commit().has("outcome.state", "COMMITTED")
		db.promote()
		c.db = db.standby
		c.awaitLost("['w','w']")
		if r := c.replay("db"); !strings.Contains(r.Raw, "may store other values") {
			t.Fatalf("a statement was repeated without the operator's word: %s", r.Raw)
		}
		c.curl("Resolve", "{'action':'REPLAY','service':'db','inexact':true}")
		c.awaitInvoices("w 14.49")
		c.want("6 0 0 0")
	})
}

func TestARestoreLeavesAPreparedPromiseToItsOperator(t *testing.T) {
	t.Parallel()
	for reason, backsUpFirst := range map[string]bool{"COMMIT PREPARED 'sluice-promise": false, "began after the backup, 1 in all": true} {
		t.Run(reason, func(t *testing.T) {
			c := preparePromising(t, ownURL).addInvoices(false)
			stopReplicas := c.launchForBackups()
			backup := c.backUp()
			answer := c.send(c.order("first", "ann", "7"))
			if !backsUpFirst {
				backup = c.backUp()
			}
			name := c.db.Text(t, listPrepared)
			(<-answer()).has("outcome.state", "COMMITTED")
			stopAll(c.stops, stopReplicas)
			c.db.Run(t, "BEGIN; INSERT INTO invoices (request) VALUES ('lost'); PREPARE TRANSACTION '"+name+"'") // as if it had died during the call
			words := strings.Fields(name)
			words[1] = "1"
			c.db.Run(t, "BEGIN; INSERT INTO invoices (request) VALUES ('orphan'); PREPARE TRANSACTION '"+strings.Join(words, " ")+"'")

			c.launchRestored(backup)
			c.once("next", "pick", "{'key':'a','n':1}")
			parked := c.awaitOneParked(reason)
			c.await("a sweep has ended only the orphan", func() bool { return c.db.Text(t, listPrepared) == name })
			c.resolveAfterTimeout("GIVE_UP", parked)
			c.awaitNothingPrepared()
		})
	}
}

func TestReleaseAfterSparesWhatNoYesCouldMakeAgain(t *testing.T) {
	c := preparePromising(t, ownURL).addInvoices(false)
	c.text = strings.Replace(c.text, "[services.db]", "[services.db]\nrelease_after = '4s'", 1)
	c.configure()
	stopReplicas := c.launchForBackups()
	backup := c.backUp()
	answer := c.send(c.order("first", "ann", "7"))
	name := c.db.Text(t, listPrepared)
	(<-answer()).has("outcome.state", "COMMITTED")
	stopAll(c.stops, stopReplicas)
	c.db.Run(t, "BEGIN; INSERT INTO invoices (request) VALUES ('lost'); PREPARE TRANSACTION '"+name+"'") // as if it had died during the call

	c.launchRestored(backup)
	time.Sleep(2 * time.Second) // and a sweep waits as long again for an orphan
	words := strings.Fields(name)
	words[1] = "1"
	c.db.Run(t, "BEGIN; INSERT INTO invoices (request) VALUES ('orphan'); PREPARE TRANSACTION '"+strings.Join(words, " ")+"'")
	c.await("a sweep has ended the orphan", func() bool { return !strings.Contains(c.db.Text(t, listPrepared), "sluice-promise 1 ") })
	time.Sleep(time.Second) // for the rest of that sweep
	if left := c.db.Text(t, listPrepared); left != name {
		t.Fatalf("%q is prepared, want %q, which is all that is left of a booking", left, name)
	}
}

func TestNoReplayWaitsForReadLocksWhoseEndWasLost(t *testing.T) {
	c, db := prepareLossyPromising(t)
	c = c.addInvoices(true)
	db.cluster = c.cluster
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	answer := c.send(c.order("first", "ann", "7"))
	name := strings.Replace(c.db.Text(t, listPrepared), "writes", "reads", 1)
	(<-answer()).has("outcome.state", "COMMITTED")
	c.awaitInvoices("first ref-7 14.49")
	c.db.Run(t, "BEGIN; SELECT FROM counts FOR SHARE; PREPARE TRANSACTION '"+name+"'") // as just after its apply
	db.detach()
	_, _ = c.db.Exec(t.Context(), "ROLLBACK PREPARED '"+name+"'") // unless a sweep has done that
	c.once("next", "pick", "{'key':'a','n':1}")
	db.promote()
	c.db = db.standby
	c.awaitLost("['next']")
	c.replay("db").has("replayed", "1")
	c.want("6 0 0 0")
}
