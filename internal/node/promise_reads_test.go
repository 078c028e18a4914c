//go:build integration

package node_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/replica"
)

const promisedStatements = `
[tools.tally]
service = 'db'
tier = 'read'
resources = ['size/{n}']
request = { sql = 'SELECT count(*) FROM Parcels WHERE n = $1', params = ['{n}'] }
[tools.empty]
service = 'db'
resources = []
request = { sql = 'UPDATE counts SET n = 0' }
`

// Each writer would otherwise get an earlier epoch than a booking which rests on what it changes.
func TestAWriterWaitsForAPromiseThatHasReadItsRow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		edit                     *strings.Replacer
		read, write, waitsBehind string
		schema                   string
	}{
		"a SQL read": {strings.NewReplacer(), "tally", "pack", "parcels/a", ""},
		"a read through a view": {
			strings.NewReplacer("FROM Parcels", "FROM packed"), "tally", "pack", "(tables)/db/parcels", "CREATE VIEW packed AS TABLE parcels",
		},
		"a write through a trigger": {
			strings.NewReplacer(), "look", "pack", "(tables)/db", `CREATE FUNCTION use_one() RETURNS trigger LANGUAGE plpgsql AS
				$$ BEGIN UPDATE counts SET n = n - 1; RETURN NULL; END $$; CREATE TRIGGER use_one AFTER INSERT ON parcels EXECUTE FUNCTION use_one()`,
		},
		"a statement, where nothing is declared": {
			strings.NewReplacer("held = { n = 'held' }", "", "own_keys = true", ""), "look", "empty", "(database)/db", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			const arguments = "{'key':'a','n':3,'value':{'n':3}}"
			c := preparePromising(t, ownURL)
			c.text = test.edit.Replace(c.text + promisedStatements)
			c.db.Run(t, test.schema)
			c.configure()
			mend(t, c.db, drivers.Check(t.Context(), c.config.Catalog))
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			arrived, release := c.shop.stall("/sit")
			t.Cleanup(release)
			reader, writer, outcomes := c.begin("reader"), c.begin("writer"), make(chan response, 2)
			reader.call(test.read, arguments).has("answer.kind", "OK")
			reader.call("ship", "{'key':'7'}")
			go func() { outcomes <- reader.commit() }()
			<-arrived

			writer.call(test.write, arguments)
			go func() { outcomes <- writer.commit() }()
			c.await("the writer waits", func() bool {
				if len(outcomes) > 0 {
					t.Fatalf("the writer has passed the call: %s", (<-outcomes).Raw)
				}
				return strings.Contains(c.curl("ListWorkflows", "{'workflow':'writer'}").Raw, test.waitsBehind)
			})
			c.once("bystander", "refill", "{'key':'b','n':1}")
			release()
			for range 2 {
				(<-outcomes).has("outcome.state", "COMMITTED")
			}
		})
	}
}

// A check holds units, which fires its table's triggers. Two such promises could otherwise each keep the other's trigger from a row.
func TestAPromisedCheckWaitsForThoseWhoseReadsItsTriggerMayChange(t *testing.T) {
	c := preparePromising(t, ownURL)
	c.text = strings.NewReplacer("held = { n = 'held' }", "held = { n = 'held' }\nnever_refuses = true", "own_keys", "sole_writer").Replace(c.text) +
		"[tools.has]\nrecords = 'counts'\nop = 'check'\nkey = '{key}'\nfield = 'n'\nmin = 1\n[tools.parcel]\nrecords = 'parcels'\nop = 'get'\nkey = '{key}'\n"
	c.db.Run(t, `CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE parcels SET n = 0 WHERE n > 0; RETURN NULL; END $$;
		CREATE TRIGGER touch AFTER UPDATE ON counts FOR EACH ROW EXECUTE FUNCTION touch()`)
	c.configure()
	mend(t, c.db, drivers.Check(t.Context(), c.config.Catalog))
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	arrived, release := c.shop.stall("/sit")
	t.Cleanup(release)
	outcomes := make(chan response, 2)
	book := func(seat string) {
		w := c.begin(seat)
		w.call("parcel", "{'key':'a'}").has("answer.kind", "OK")
		w.call("has", "{'key':'a'}").has("answer.kind", "OK")
		w.call("ship", "{'key':'"+seat+"'}")
		go func() { outcomes <- w.commit() }()
	}
	book("7")
	<-arrived
	book("8")
	c.await("the second waits", func() bool {
		if c.db.Text(t, "SELECT count(DISTINCT promise) FROM sluice_guard.kept") != "1" {
			t.Fatal("both are promised")
		}
		return strings.Contains(c.curl("ListWorkflows", "{'workflow':'8'}").Raw, "(tables)/db")
	})
	release()
	for range 2 {
		(<-outcomes).has("outcome.state", "COMMITTED")
	}
}

// The trigger stands for another program that inserts the row between its load and the rehearsal.
func TestARowThatOnlyARehearsalHasFoundIsShared(t *testing.T) {
	const insert = "INSERT INTO counts VALUES ('b', 5) ON CONFLICT DO NOTHING"
	c := startPromising(t)
	c.db.Run(t, "CREATE FUNCTION add_b() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "+insert+"; RETURN NULL; END $$;"+
		"CREATE TRIGGER add_b AFTER INSERT ON parcels EXECUTE FUNCTION add_b()")
	w := c.shipment("first", "7")
	w.call("pick", "{'key':'b','n':2}").has("answer.kind", "OK")
	c.db.Run(t, "DROP TRIGGER add_b ON parcels;"+insert)
	w.commit().has("outcome.state", "COMMITTED")
}

func TestALostPromiseIsReplayedWithoutItsReads(t *testing.T) {
	c, db := prepareLossyPromising(t)
	c.text += promisedStatements
	c.configure()
	mend(t, c.db, drivers.Check(t.Context(), c.config.Catalog)) // a SQL read is promised only with the guard
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shipment("seated", "1").commit().has("outcome.state", "COMMITTED")
	db.detach()
	w := c.begin("refused")
	w.call("tally", "{'n':3}").has("answer.kind", "OK")
	w.call("pick", "{'key':'a','n':3}")
	w.call("ship", "{'key':'1'}")
	w.commit().has("outcome.state", "ABORTED")
	if err := c.apply(false, "first words", "other words"); err != nil {
		t.Fatal(err)
	}

	db.promote()
	c.db = db.standby
	c.awaitLost("['refused','refused']")
	c.replay("db").has("replayed", "2")
	c.want("7 0 1 0")
}

func TestAPromiseThatOnlyReadIsReplayedAfterAChangeOfTheConfiguration(t *testing.T) {
	c, db := prepareLossyPromising(t)
	c.text += promisedStatements
	c.configure()
	mend(t, c.db, drivers.Check(t.Context(), c.config.Catalog))
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shipment("seated", "1").commit().has("outcome.state", "COMMITTED")
	db.detach()
	w := c.begin("reader")
	w.call("tally", "{'n':3}").has("answer.kind", "OK")
	w.call("ship", "{'key':'2'}")
	w.commit().has("outcome.state", "COMMITTED")
	must(t, c.apply(false, "first words", "other words"))

	db.promote()
	c.awaitLost("['reader']") // its first pass has no step
	c.replay("db").has("replayed", "1")
}

func TestAPromiseThatMayNotifyInTwoDatabasesFailsBeforeItsCall(t *testing.T) {
	const tell = `CREATE TABLE IF NOT EXISTS parcels (k text PRIMARY KEY, n int);
		CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY packed; RETURN NULL; END $$;
		CREATE TRIGGER tell AFTER INSERT ON parcels EXECUTE FUNCTION tell()`
	c := preparePromising(t, ownURL)
	other := c.db.Another(t)
	c.db.Run(t, tell)
	other.Run(t, tell)
	c.text += "[services.other]\ndriver = 'postgres'\nurl = '" + other.URL + `'
		[records.copies]
		service = 'other'
		table = 'parcels'
		key_columns = ['k']
		columns = ['n']
		own_keys = true
		[tools.copy]
		records = 'copies'
		op = 'put'
		key = '{key}'
		value = 'value'`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	arrived, release := c.shop.stall("/sit")
	t.Cleanup(release)
	w, outcome := c.shipment("first", "7"), make(chan response, 1)
	w.call("copy", "{'key':'a','value':{'n':3}}").has("answer.kind", "OK")
	go func() { outcome <- w.commit() }()
	select {
	case <-arrived:
		t.Fatal("the call was sent")
	case r := <-outcome:
		if r.has("outcome.state", "ABORTED"); !strings.Contains(r.Raw, "cannot both be promised") {
			t.Fatal(r.Raw)
		}
	}
}

// Its table's lock would otherwise meet another promise's late write, and two such promises could each wait for the other.
func TestAWriterWaitsForAPromiseThatHasFoundNoRowInItsTable(t *testing.T) {
	c := startPromising(t)
	reader, writer, written := c.begin("reader"), c.begin("writer"), make(chan response, 1)
	reader.call("look", "{'key':'none'}").has("answer.kind", "OK")
	reader.call("ship", "{'key':'7'}")
	answer := c.send(reader)
	writer.call("pick", "{'key':'a','n':3}").has("answer.kind", "OK")
	go func() { written <- writer.commit() }()
	c.await("the writer waits", func() bool {
		if len(written) > 0 {
			t.Fatalf("the writer has passed the call: %s", (<-written).Raw)
		}
		return strings.Contains(c.curl("ListWorkflows", "{'workflow':'writer'}").Raw, "(tables)/db/counts")
	})
	(<-answer()).has("outcome.state", "COMMITTED")
	(<-written).has("outcome.state", "COMMITTED")
}

func TestAPromiseLocksADocumentThatItHasRead(t *testing.T) {
	c := preparePromising(t, ownURL)
	c.text = strings.Replace(c.text, "[runtime]\n", "[runtime]\nrecords = 'db'\n", 1) + "[records.people]\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.once("open", "people.put", "{'key':'ann','value':'open'}")
	w := c.shipment("first", "7")
	w.call("people.get", "{'key':'ann'}").has("answer.kind", "OK")
	answer := c.send(w)
	if free := c.db.Text(t, "SELECT count(*) FROM (SELECT FROM records_people FOR NO KEY UPDATE SKIP LOCKED) free"); free != "0" {
		t.Fatal("another program could change it during the call")
	}
	(<-answer()).has("outcome.state", "COMMITTED")
}
