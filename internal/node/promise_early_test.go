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

func TestARowThatWasReadAndLockedOutlastsTheLateWrites(t *testing.T) {
	c := preparePromising(t, ownURL).addInvoices(true)
	c.db.Run(t, "CREATE TABLE clients AS SELECT 'ann' AS k, 1 AS n; ALTER TABLE clients ADD PRIMARY KEY (k)")
	c.text = strings.Replace(c.text, "VALUES ($1, $2) RETURNING id", "SELECT $1, k FROM clients WHERE k = $2 FOR UPDATE RETURNING id", 1) +
		"[records.clients]\nservice = 'db'\ntable = 'clients'\nkey_columns = ['k']\ncolumns = ['n']\n[tools.client]\nrecords = 'clients'\nop = 'get'\nkey = '{key}'\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.order("first", "ann", "7")
	w.call("client", "{'key':'ann'}").has("answer.kind", "OK")
	answer := c.send(w)
	c.want("10 3 0 1")
	other, err := c.db.Begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer other.Rollback(t.Context()) // or a failure would hang
	c.db.Run(t, "SET sluice_guard.force = on; CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.05); RETURN NULL; END';"+
		"CREATE TRIGGER dawdle AFTER UPDATE ON counts FOR EACH ROW EXECUTE FUNCTION dawdle()")
	outcome := answer()
	var left int
	if _, err = other.Exec(t.Context(), "SELECT FROM clients FOR NO KEY UPDATE"); err == nil {
		err = other.QueryRow(t.Context(), "SELECT n FROM counts").Scan(&left)
	}
	if left != 7 {
		t.Errorf("a program that has locked the client finds %d units: %v", left, err)
	}
	(<-outcome).has("outcome.state", "COMMITTED")
	c.awaitInvoices("first ref-7 14.49")
}

func TestNobodySpendsACreditBeforeItsEpoch(t *testing.T) {
	c := preparePromising(t, ownURL)
	c.db.Run(t, "CREATE TABLE customers (k text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('a', true)")
	c.text += strings.ReplaceAll(customersConfig, "crm", "db") + "[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n" +
		"[tools.give]\nrecords = 'counts'\nop = 'add'\nkey = '{key}'\nfield = 'n'\namount = 'n'\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("return")
	w.call("customer", "{'key':'a'}").has("answer.kind", "OK")
	w.call("amend", "{'key':'a','value':{'open':false}}").has("answer.kind", "OK")
	w.call("give", "{'key':'a','n':5}").has("answer.kind", "OK")
	w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
	answer := c.send(w)
	c.want("10 0 0 1")

	credit, take, taken := c.begin("credit"), c.begin("take"), make(chan struct{})
	credit.call("give", "{'key':'a','n':1}").has("answer.kind", "OK")
	credit.commit().has("outcome.state", "COMMITTED")
	decline := c.begin("decline")
	decline.call("give", "{'key':'a','n':1}").has("answer.kind", "OK")
	decline.send("Commit", decline.count()+",'decline':'no'").has("outcome.declined", "true") // which only needs the row to exist
	take.call("pick", "{'key':'a','n':2}").has("answer.kind", "OK")
	go func() {
		defer close(taken)
		take.commit().has("outcome.state", "COMMITTED")
	}()
	select {
	case <-taken:
		t.Error("a take has passed the promise")
	case <-time.After(300 * time.Millisecond):
	}
	(<-answer()).has("outcome.state", "COMMITTED")
	<-taken
	c.want("14 0 0 0")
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
	for _, db := range []*pgtest.Database{crm, c.db} {
		if left := db.Text(t, "SELECT count(*) FROM sluice_verdicts WHERE kind = 'MARKER'"); left != "0" {
			t.Errorf("%s markers have outlasted the apply", left)
		}
	}
	c.awaitNothingPrepared()
	c.db.Run(t, "DELETE FROM counts WHERE k = 'b'")
	c.want("7 0 0 0")
	c.awaitInvoices("first ref-7 14.49")
}

func TestTheDatabaseThatAloneLocksWhatWasReadCommitsLast(t *testing.T) {
	c := preparePromising(t, ownURL).addInvoices(true)
	crm := pgtest.Start(t)
	crm.Run(t, "CREATE TABLE customers (k text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('a', true)")
	c.text += "[services.crm]\ndriver = 'postgres'\nurl = '" + crm.URL + "'" + customersConfig +
		"[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("first")
	w.call("customer", "{'key':'a'}").has("answer.kind", "OK")
	w.call("amend", "{'key':'a','value':{'open':false}}").has("answer.kind", "OK")
	w.call("invoice", "{'key':'first','customer':'ann'}").has("answer.kind", "HELD")
	w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
	answer := c.send(w)

	waitFor := func(standbys string) { // until which the invoice does not show
		c.db.Run(t, "ALTER SYSTEM SET synchronous_standby_names = '"+standbys+"'")
		c.db.Run(t, "SELECT pg_reload_conf()")
		c.await("it has been reloaded", func() bool { return c.db.Text(t, "SHOW synchronous_standby_names") == standbys })
	}
	waitFor("nobody")
	outcome := answer()
	c.await("the invoice's commit waits", func() bool {
		return c.db.Text(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ '^COMMIT PREPARED'") != "0"
	})
	if _, err := crm.Exec(t.Context(), "SET LOCAL lock_timeout = 200; DELETE FROM customers"); err == nil || !strings.Contains(err.Error(), "55P03") {
		t.Errorf("a delete before the invoice shows: %v", err)
	}
	waitFor("")
	(<-outcome).has("outcome.state", "COMMITTED")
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

func TestAPromiseThatOneDatabaseHasLostIsMissingInAll(t *testing.T) {
	c := preparePromising(t, ownURL).addInvoices(true)
	crm := c.db.Another(t)
	crm.Run(t, "CREATE TABLE customers (k text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('a', true)")
	c.text += "[services.crm]\ndriver = 'postgres'\nurl = '" + crm.URL + "'" + customersConfig +
		"[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.order("first", "ann", "7")
	w.call("amend", "{'key':'a','value':{'open':false}}").has("answer.kind", "OK")
	answer := c.send(w)
	const own = listPrepared + " WHERE database = current_database()"
	c.db.Run(t, "ROLLBACK PREPARED '"+c.db.Text(t, own)+"'")
	c.db.Run(t, "INSERT INTO invoices (request) VALUES ('first')")
	outcome := answer()
	parked := c.awaitOneParked("These writes are missing: counts/a, invoice, customers/a")
	crm.Run(t, "SET lock_timeout = 1; UPDATE customers SET open = false") // so no write is left for done to end
	c.resolveAfterTimeout("DONE", parked)
	(<-outcome).has("outcome.state", "COMMITTED")
	c.want("10 0 0 0") // the take was the operator's to make
}

func TestDoneRollsBackNoPreparedWrite(t *testing.T) {
	c := prepareParents(t, "")
	answer := c.closeAndBook()
	name := c.db.Text(t, listPrepared)
	c.db.Run(t, "SET sluice_guard.force = on; ALTER TABLE counts ADD CHECK (n > 8)")
	outcome := answer()
	c.resolveAfterTimeout("DONE", c.awaitOneParked("run COMMIT PREPARED for its others: '"+name))
	parked := c.awaitOneParked("db still has its writes prepared")
	c.db.Run(t, "COMMIT PREPARED '"+name+"'")
	c.resolveAfterTimeout("DONE", parked)
	(<-outcome).has("outcome.state", "COMMITTED")
	if open := c.db.Text(t, "SELECT count(*) FROM customers WHERE k = 'a' AND open"); open != "0" {
		t.Fatal("the write to the customer is lost")
	}
	c.want("10 0 0 0") // the take was the operator's to make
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

func TestAFailoverLosesNeitherOfTwoApplies(t *testing.T) {
	for name, lacksPromise := range map[string]bool{"the standby has it prepared": false, "it lacks that too": true} {
		t.Run(name, func(t *testing.T) {
			c, db := prepareLossyPromising(t)
			c.db.Run(t, "CREATE TABLE customers (k text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('a', true)")
			c.text += strings.ReplaceAll(customersConfig, "crm", "db") + "[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n"
			c.configure()
			db.cluster = c.cluster
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			c.once("first", "pick", "{'key':'a','n':1}")
			w := c.begin("w")
			w.call("customer", "{'key':'a'}")
			w.call("amend", "{'key':'a','value':{'open':false}}")
			w.call("pick", "{'key':'a','n':3}")
			w.call("ship", "{'key':'7'}")
			if lacksPromise {
				db.detach()
				w.commit().has("outcome.state", "COMMITTED")
			} else {
				answer := c.send(w)
				db.detach()
				(<-answer()).has("outcome.state", "COMMITTED")
			}
			db.promote()
			c.db = db.standby
			c.awaitLost(map[bool]string{false: "['w','w']", true: "['w','w','w']"}[lacksPromise])
			c.replay("db")
			c.want("6 0 0 0")
			if got := c.db.Text(t, "SELECT concat(open, (SELECT count(*) FROM sluice_verdicts WHERE kind = 'MARKER')) FROM customers"); got != "f0" {
				t.Fatalf("whether the customer is open, and the markers: %s", got)
			}
		})
	}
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

func TestNoLateWriteWaitsForItsOwnPromise(t *testing.T) {
	for name, test := range map[string]struct{ tool, arguments, duringCall string }{
		"a put changes a unique column of its parent": {"amend", ",'value':{'open':false}", "10 0 0 0"},
		"a statement locks its parent":                {"lock", "", "10 0 0 0"},
		"the lock on its parent spares the key":       {"amend", ",'value':{'open':true}", "10 3 0 1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := preparePromising(t, ownURL)
			c.db.Run(t, `SET sluice_guard.force = on; CREATE TABLE customers (k text PRIMARY KEY, open boolean UNIQUE); INSERT INTO customers VALUES ('a', true);
				CREATE TABLE notes (k text); ALTER TABLE counts ADD owner text DEFAULT 'a' REFERENCES customers`)
			c.text += strings.ReplaceAll(customersConfig, "crm", "db") + "[tools.amend]\nrecords = 'customers'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n" +
				"[tools.lock]\nservice = 'db'\ntier = 'bufferable'\nresources = ['notes/{key}']\nown_rows = true\n" +
				"request = { sql = 'INSERT INTO notes SELECT k FROM customers WHERE k = $1 FOR UPDATE', params = ['{key}'] }\n"
			c.configure()
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			w := c.begin("w")
			w.call("customer", "{'key':'a'}").has("answer.kind", "OK")
			w.call("pick", "{'key':'a','n':3}").has("answer.kind", "OK")
			w.call(test.tool, "{'key':'a'"+test.arguments+"}")
			w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
			answer := c.send(w)
			c.want(test.duringCall)
			(<-answer()).has("outcome.state", "COMMITTED")
			c.want("7 0 0 0")
		})
	}
}

// Each booking locks a customer in one database, and takes units in the other, from a row that refers to the other booking's customer.
func TestNoTwoBookingsWaitForEachOthersParents(t *testing.T) {
	c := preparePromising(t, ownURL)
	crm := c.db.Another(t)
	installPromising(t, crm)
	c.text += "[services.crm]\ndriver = 'postgres'\nurl = '" + crm.URL + "'\n"
	for name, db := range map[string]*pgtest.Database{"db": c.db, "crm": crm} {
		db.Run(t, `SET sluice_guard.force = on; CREATE TABLE customers (k text PRIMARY KEY, open boolean UNIQUE); INSERT INTO customers VALUES ('a', true);
			ALTER TABLE counts ADD owner text DEFAULT 'a' REFERENCES customers`)
		c.text += strings.ReplaceAll("[records.customers_X]\nservice = 'X'\ntable = 'customers'\nkey_columns = ['k']\ncolumns = ['open']\n"+
			"[tools.customer_X]\nrecords = 'customers_X'\nop = 'get'\nkey = 'a'\n"+
			"[tools.amend_X]\nrecords = 'customers_X'\nop = 'put'\nkey = 'a'\nvalue = 'value'\n", "X", name)
	}
	c.text += "[records.points]\nservice = 'crm'\ntable = 'counts'\nkey_columns = ['k']\ncolumns = ['n']\nheld = { n = 'held' }\n" +
		"[tools.spend]\nrecords = 'points'\nop = 'add'\nkey = '{key}'\nfield = 'n'\namount = 'n'\nnegate = true\nmin = 0\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	book := func(database, take string) func() <-chan response {
		w := c.begin(database)
		w.call("customer_"+database, "{}").has("answer.kind", "OK")
		w.call("amend_"+database, "{'value':{'open':false}}").has("answer.kind", "OK")
		w.call(take, "{'key':'a','n':3}").has("answer.kind", "OK")
		w.call("ship", "{'key':'"+database+"'}").has("answer.kind", "HELD")
		return c.send(w)
	}
	answerFirst, answerSecond := book("db", "spend"), book("crm", "pick")
	first, second := answerFirst(), answerSecond()
	c.await("both have taken their units", func() bool {
		return c.db.Text(t, promisedState) == "7 0 0 0" && crm.Text(t, promisedState) == "7 0 0 0"
	})
	(<-first).has("outcome.state", "COMMITTED")
	(<-second).has("outcome.state", "COMMITTED")
}

func TestNoSnapshotDeclinesOnHalfOfAPromise(t *testing.T) {
	c := preparePromising(t, ownURL)
	crm := c.db.Another(t)
	crm.Run(t, "CREATE TABLE points (k text PRIMARY KEY, n int); INSERT INTO points VALUES ('a', 5)")
	c.db.Run(t, "INSERT INTO counts VALUES ('b', 1)")
	c.text += "[services.crm]\ndriver = 'postgres'\nurl = '" + crm.URL + "'\n" +
		"[records.points]\nservice = 'crm'\ntable = 'points'\nkey_columns = ['k']\ncolumns = ['n']\n" +
		"[tools.set_points]\nrecords = 'points'\nop = 'put'\nkey = '{key}'\nvalue = 'value'\n" +
		"[tools.has_points]\nrecords = 'points'\nop = 'check'\nkey = '{key}'\nfield = 'n'\nmin = 5\n" +
		"[tools.has_units]\nrecords = 'counts'\nop = 'check'\nkey = '{key}'\nfield = 'n'\nmin = 15\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("move") // five points become units
	w.call("set_points", "{'key':'a','value':{'n':0}}").has("answer.kind", "OK")
	w.call("refill", "{'key':'a','n':5}").has("answer.kind", "OK")
	w.call("pick", "{'key':'b','n':1}").has("answer.kind", "OK")
	w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
	answer := c.send(w)
	other, err := c.db.Begin(t.Context()) // which keeps the late writes waiting
	if err == nil {
		_, err = other.Exec(t.Context(), "SELECT FROM counts WHERE k = 'b' FOR UPDATE")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer other.Rollback(t.Context()) // or a failure would hang
	outcome := answer()
	c.await("the early write has committed", func() bool { return crm.Text(t, "SELECT n FROM points") == "0" })

	report, declined := c.named("report"), make(chan response, 1)
	report.send("Begin", "'snapshot':true")
	report.call("has_units", "{'key':'a'}").has("answer.kind", "REFUSED")
	report.call("has_points", "{'key':'a'}").has("answer.kind", "REFUSED")
	go func() { declined <- report.send("Commit", report.count()+",'decline':'it has neither'") }()
	select {
	case r := <-declined:
		t.Fatalf("during the half: %s", r.Raw)
	case <-time.After(300 * time.Millisecond):
	}
	if err := other.Rollback(t.Context()); err != nil {
		t.Fatal(err)
	}
	(<-outcome).has("outcome.state", "COMMITTED")
	if r := <-declined; !r.Get("repair").Exists() {
		t.Fatalf("after the half: %s", r.Raw)
	}
}
