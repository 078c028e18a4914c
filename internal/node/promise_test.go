//go:build integration

package node_test

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"

	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

const promisingSchema = `
	CREATE TABLE counts (k text PRIMARY KEY, n int NOT NULL, held int NOT NULL DEFAULT 0, CHECK (held >= 0 AND n >= held));
	CREATE TABLE sluice_pins_counts (cluster text, promise bigint, held bigint, key1 text);
	CREATE TABLE parcels (k text PRIMARY KEY, n int);
	INSERT INTO counts VALUES ('a', 10);`

const promisingConfig = `
[services.db]
driver = 'postgres'
url = 'URL'
[records.counts]
service = 'db'
table = 'counts'
key_columns = ['k']
columns = ['n']
held = { n = 'held' }
[records.parcels]
service = 'db'
table = 'parcels'
key_columns = ['k']
columns = ['n']
own_keys = true
[tools.pick]
records = 'counts'
op = 'add'
key = '{key}'
field = 'n'
amount = 'n'
negate = true
min = 0
[tools.refill]
records = 'counts'
op = 'add'
key = '{key}'
field = 'n'
amount = 'n'
[tools.look]
description = 'first words'
records = 'counts'
op = 'get'
key = '{key}'
[tools.pack]
records = 'parcels'
op = 'put'
key = '{key}'
value = 'value'
[tools.purge]
service = 'db'
tier = 'bufferable'
resources = []
request = { sql = 'DELETE FROM parcels' }
[tools.ship]
service = 'shop'
decides = true
resources = []
request = { path = '/sit', done.has = ['reference'] }
`

const promisedState = "SELECT concat_ws(' ', n, held, (SELECT count(*) FROM parcels), (SELECT count(*) FROM sluice_pins_counts)) FROM counts"

type promising struct {
	*cluster
	db *pgtest.Database
}

func preparePromising(t *testing.T, url func(*pgtest.Database) string) promising {
	t.Parallel()
	c := promising{prepare(t), pgtest.Start(t)}
	installPromising(t, c.db)
	c.text += strings.Replace(promisingConfig, "URL", url(c.db), 1)
	c.configure()
	return c
}

func installPromising(t *testing.T, db *pgtest.Database) {
	db.Run(t, promisingSchema)
	db.Run(t, pgdriver.Room{Table: "counts", Pins: "public.sluice_pins_counts", Column: "n", Limit: math.MaxInt32, IsOwnPin: "pin.key1 = new.k"}.Statements())
	counts := pgdriver.KeptTable{Schema: "public", Table: "public.counts", Key: []string{`"k"`}, Pinned: true, Held: "held"}
	parcels := pgdriver.KeptTable{Schema: "public", Table: "public.parcels", Key: counts.Key}
	db.Run(t, pgdriver.GuardStatements("CURRENT_USER", true)+"DO $all$ BEGIN "+counts.Statements()+parcels.Statements()+" END $all$")
}

func ownURL(db *pgtest.Database) string { return db.URL }

func startPromising(t *testing.T) promising {
	c := preparePromising(t, ownURL)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

func (c promising) shipment(workflow, seat string) attempt {
	w := c.begin(workflow)
	w.call("pick", "{'key':'a','n':3}").has("answer.kind", "OK")
	w.call("ship", "{'key':'"+seat+"'}").has("answer.kind", "HELD")
	w.call("pack", "{'key':'"+workflow+"','value':{'n':3}}").has("answer.kind", "OK")
	w.call("mail", "{'key':'{{sluice:1.reference}}'}").has("answer.kind", "HELD")
	return w
}

// callOut returns once a shipment's call has reached the shop. The function that it returns lets the shop answer.
func (c promising) callOut(workflow, seat string) (answer func() <-chan response) {
	return c.send(c.shipment(workflow, seat))
}

// send is callOut for any run.
func (c promising) send(w attempt) (answer func() <-chan response) {
	arrived, release := c.shop.stall("/sit")
	c.t.Cleanup(release)
	outcome := make(chan response, 1)
	go func() { outcome <- w.commit() }()
	select {
	case <-arrived:
	case r := <-outcome:
		c.t.Fatalf("it has ended with no call: %s", r.Raw)
	}
	return func() <-chan response {
		release()
		return outcome
	}
}

func (c promising) want(state string) {
	c.t.Helper()
	if got := c.db.Text(c.t, promisedState); got != state {
		c.t.Fatalf("the count, its held units, the parcels and the pins are %s, want %s", got, state)
	}
}

func (c promising) awaitOneParked(reason string) (parked gjson.Result) {
	c.t.Helper()
	c.await("an effect is parked with "+reason, func() bool {
		parked = c.curl("ListParked", "{}").Get("parked.0")
		return strings.Contains(parked.Get("reason").Str, reason)
	})
	return parked
}

func TestADatabaseAndACallDecideTogether(t *testing.T) {
	c := startPromising(t)
	answer := c.callOut("first", "7")
	c.shop.fail("/sit", http.StatusServiceUnavailable) // on a slow host the call times out, and is sent again
	c.want("10 3 0 1")
	c.once("passes", "pick", "{'key':'a','n':1}")
	if err := c.apply(false, "own_keys", "sole_writer"); !strings.Contains(fmt.Sprint(err), "records.parcels") {
		t.Fatalf("a change to the terms of a promised row got %v", err)
	}
	if err := c.apply(false, "first words", "other words"); !strings.Contains(fmt.Sprint(err), "is in force") {
		t.Fatalf("a change to a description got %v", err)
	}
	c.shop.fail("/sit", 0)
	(<-answer()).has("outcome.state", "COMMITTED")
	c.want("6 0 1 0")

	c.shipment("second", "7").commit().has("outcome.state", "ABORTED", "outcome.error.code", "REFUSED_AT_COMMIT")
	c.want("6 0 1 0")
	c.delivered("sit 7", "mail ref-7")
}

func TestASaleThatNeedsHeldUnitsWaitsInTheLog(t *testing.T) {
	c := preparePromising(t, ownURL)
	c.configure("[services.shop]", "[services.shop]\ntimeout = '2m'") // so the call is neither sent again nor overdue
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	answer := c.callOut("first", "7")
	w, sold := c.begin("sale"), make(chan response, 1)
	w.call("pick", "{'key':'a','n':8}").has("answer.kind", "OK")
	go func() { sold <- w.commit() }()
	c.await("it waits for the booking", func() bool { return strings.Contains(c.curl("ListWorkflows", "{'workflow':'sale'}").Raw, `"first"`) })
	(<-answer()).has("outcome.state", "COMMITTED")
	if r := <-sold; !r.Get("repair").Exists() {
		t.Fatalf("with seven units left: %s", r.Raw)
	}
	c.want("7 0 1 0")
}

func TestPromisedCreditsShareARowThatExists(t *testing.T) {
	c := startPromising(t)
	credit := func(key string) response {
		w := c.begin("credit " + key)
		w.call("refill", "{'key':'"+key+"','n':5}")
		w.call("ship", "{'key':'"+key+"'}")
		return w.commit()
	}
	answer := c.callOut("first", "7")
	credit("a").has("outcome.state", "COMMITTED")
	credit("absent").has("outcome.state", "COMMITTED") // in a prepared transaction
	(<-answer()).has("outcome.state", "COMMITTED")
	c.db.Run(t, "DELETE FROM counts WHERE k = 'absent' AND n = 5")
	c.want("12 0 1 0")
	c.delivered("sit a", "sit absent", "sit 7", "mail ref-7")
}

func TestAnyStepCanBePromisedButNoSecondCall(t *testing.T) {
	c := startPromising(t)
	w := c.shipment("statement", "1")
	w.call("purge", "{}").has("answer.kind", "HELD")
	w.call("look", "{'key':'a'}").has("answer.kind", "OK")
	w.call("ship", "{'key':'2'}").fails(http.StatusBadRequest, "INVALID", "only one decider")
	w.commit().has("outcome.state", "COMMITTED")
	c.want("7 0 0 0")
}

func TestAStatementThatMayUseAnyTableWaitsForPromises(t *testing.T) {
	c := startPromising(t)
	answer := c.callOut("first", "7")
	w, purged := c.begin("purge"), make(chan response, 1)
	w.call("purge", "{}")
	go func() { purged <- w.commit() }()
	c.await("it waits", func() bool {
		return strings.Contains(c.curl("ListWorkflows", "{'workflow':'purge'}").Raw, "(database)/db")
	})
	(<-answer()).has("outcome.state", "COMMITTED")
	(<-purged).has("outcome.state", "COMMITTED")
	c.want("7 0 0 0")
}

func TestABrokenPromiseIsParkedAndHoldsItsMail(t *testing.T) {
	c := startPromising(t)
	answer := c.callOut("first", "7")
	c.db.Run(t, "SET LOCAL sluice_guard.force = on; ALTER TABLE parcels ADD CONSTRAINT small CHECK (n < 3)")
	outcome := answer()
	parked := c.awaitOneParked("shop has accepted its call")
	c.want("10 3 0 1")
	if effects, _ := c.shop.seen(); len(effects) != 1 {
		t.Fatalf("the shop has seen %q", effects)
	}
	c.db.Run(t, "SET LOCAL sluice_guard.force = on; ALTER TABLE parcels DROP CONSTRAINT small")
	c.resolveAfterTimeout("RETRY", parked)
	(<-outcome).has("outcome.state", "COMMITTED")
	c.want("7 0 1 0")
	c.delivered("sit 7", "mail ref-7")
}

func TestAnOperatorEndsAPromiseWhoseCallIsInDoubt(t *testing.T) {
	t.Parallel()
	for action, want := range map[string]string{"DONE": "7 0 1 0", "GIVE_UP": "10 0 0 0"} {
		t.Run(action, func(t *testing.T) {
			c := preparePromising(t, ownURL)
			c.text = strings.Replace(c.text, shopsKeyLifetime, "timeout = '1s'\nclock_error = '10ms'\nkey_lifetime = '3s'\n", 1)
			c.configure()
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			c.shop.fail("/sit", http.StatusInternalServerError)
			w, outcome := c.begin("w"), make(chan response, 1)
			w.call("pick", "{'key':'a','n':3}")
			w.call("pack", "{'key':'w','value':{'n':3}}")
			w.call("ship", "{'key':'7'}")
			go func() { outcome <- w.commit() }()
			parked := c.awaitOneParked("its rows in db stay reserved")
			c.want("10 3 0 1")
			c.resolveAfterTimeout(action, parked)
			<-outcome
			c.want(want)
		})
	}
}

func prepareLossyPromising(t *testing.T) (promising, *lossy) {
	db := &lossy{}
	c := preparePromising(t, func(primary *pgtest.Database) string {
		db.primary, db.standby = primary, primary.Standby(t)
		return strings.Replace(primary.URL, primary.Address, primary.Address+","+db.standby.Address, 1)
	})
	c.text = strings.Replace(c.text, "[services.db]", "[services.db]\naccept_lost_commits = true", 1)
	c.configure()
	db.cluster = c.cluster
	return c, db
}

func TestALostPromiseIsReplayedBeforeAnybodyTakesItsUnits(t *testing.T) {
	c, db := prepareLossyPromising(t)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	answer := c.callOut("applied", "1")
	db.detach()
	(<-answer()).has("outcome.state", "COMMITTED")
	c.shipment("released", "1").commit().has("outcome.state", "ABORTED")
	answer = c.callOut("promised", "2")

	db.promote()
	c.db = db.standby
	c.awaitLost("['applied','released','released','promised']")
	c.want("10 3 0 1")
	c.replay("db").has("replayed", "4")
	c.want("7 3 1 1")
	(<-answer()).has("outcome.state", "COMMITTED")
	c.want("4 0 2 0")
}

func TestAStoppedLaneSaysThatAnApplyHasItsBooking(t *testing.T) {
	c := startPromising(t)
	answer := c.callOut("first", "7")
	c.db.Run(t, "UPDATE sluice_progress SET decided = decided + 5") // as a copy of the cluster would
	answer()
	c.resolveAfterTimeout("RETRY", c.awaitOneParked("service shop has accepted its call"))
	c.delivered("sit 7", "mail ref-7")
	c.want("7 0 1 0")
}

func TestARestoreKeepsReservationsUntilTheyAreResolved(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		backsUpFirst bool
		reason       string
	}{
		"open at the backup":    {false, "may have been made at service shop, with or without its writes in db"},
		"made after the backup": {true, "began after the backup, 1 in all"},
	} {
		t.Run(name, func(t *testing.T) {
			c := preparePromising(t, ownURL)
			stopReplicas := c.launchForBackups()
			backup := c.backUp()
			answer := c.callOut("first", "7")
			if !test.backsUpFirst {
				backup = c.backUp()
			}
			c.db.Run(t, "CREATE TABLE kept AS TABLE sluice_pins_counts")
			(<-answer()).has("outcome.state", "COMMITTED")
			stopAll(c.stops, stopReplicas)
			c.db.Run(t, "INSERT INTO sluice_pins_counts TABLE kept; UPDATE counts SET n = 10, held = 3; DELETE FROM parcels") // as if it had died during the call

			c.launchRestored(backup)
			c.once("all that is free", "pick", "{'key':'a','n':7}")
			parked := c.awaitOneParked(test.reason)
			w, outcome := c.begin("the rest"), make(chan response, 1)
			w.call("pick", "{'key':'a','n':3}")
			go func() { outcome <- w.commit() }()
			c.await("it has found its units held, twice", func() bool {
				if len(outcome) > 0 {
					t.Fatalf("the units were released: %s", (<-outcome).Raw)
				}
				return c.db.Text(t, "SELECT (count(*) > 1)::text FROM sluice_verdicts WHERE kind = 'BUSY'") == "true"
			})
			c.want("3 3 0 1")
			c.resolveAfterTimeout("GIVE_UP", parked)
			(<-outcome).has("outcome.state", "COMMITTED")
			c.want("0 0 0 0")
		})
	}
}
