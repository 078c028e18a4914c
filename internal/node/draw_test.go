//go:build integration

package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

const drawingSchema = `
	CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int NOT NULL);
	CREATE TABLE lines (id serial PRIMARY KEY, of int NOT NULL REFERENCES orders);`

const drawingConfig = `
[tools.order]
service = 'db'
draws = 'orders.id'
own_rows = true
repeat = true
request = { sql = 'INSERT INTO orders OVERRIDING SYSTEM VALUE VALUES ($1, $2)', params = ['{@id}', '{n}'] }
[tools.order_big]
service = 'db'
draws = 'public.orders.id'
approval = '1h'
request = { sql = 'INSERT INTO orders OVERRIDING SYSTEM VALUE VALUES ($1, 1000)', params = ['{@id}'] }
[tools.order_badly]
service = 'db'
draws = 'orders.n'
request = { sql = 'INSERT INTO orders (n) VALUES ($1)', params = ['{@id}'] }
[tools.line]
service = 'db'
own_rows = true
request = { sql = 'INSERT INTO lines (of) VALUES ($1)', params = ['{of}'] }
[tools.stocked]
service = 'db'
tier = 'read'
request = { sql = 'SELECT n FROM counts' }
[records.orders]
service = 'db'
table = 'orders'
key_columns = ['id']
columns = ['n']
`

const drawnState = "SELECT concat_ws(' ', (SELECT string_agg(id || '=' || n, ' ' ORDER BY id) FROM orders), (SELECT string_agg('of ' || of, ' ') FROM lines))"

func startDrawing(t *testing.T) promising {
	c := preparePromising(t, ownURL)
	c.db.Run(t, drawingSchema)
	c.text += drawingConfig
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

func TestAnInsertAnswersWithItsID(t *testing.T) {
	c := startDrawing(t)
	w := c.begin("first")
	w.call("order", "{'n':5}").has("answer.kind", "OK", "answer.value.id", "1")
	w.call("order", "{'n':5}").has("answer.value.id", "2")
	w.call("line", "{'of':2}")
	w.call("order_badly", "{}").fails(http.StatusBadRequest, "INVALID", "serial or identity")
	c.db.Run(t, "INSERT INTO orders (n) VALUES (0)")
	wantRow(t, c.db, drawnState, "3=0")
	w.commit().has("outcome.state", "COMMITTED")
	wantRow(t, c.db, drawnState, "1=5 2=5 3=0 of 2")

	for _, seat := range []struct{ workflow, id, state string }{{"booked", "4", "COMMITTED"}, {"refused", "5", "ABORTED"}} {
		w = c.begin(seat.workflow)
		w.call("order", "{'n':6}").has("answer.value.id", seat.id)
		w.call("ship", "{'key':'7'}")
		w.commit().has("outcome.state", seat.state)
	}
	c.drain()
	wantRow(t, c.db, drawnState, "1=5 2=5 3=0 4=6 of 2")
}

func TestARepairKeepsADrawnID(t *testing.T) {
	c := startDrawing(t)
	w := c.begin("w")
	w.call("stocked", "{}").has("answer.kind", "OK")
	w.call("order", "{'n':10}").has("answer.value.id", "1")
	c.db.Run(t, "UPDATE counts SET n = 9")
	w.commit().has("repair.changes.#", "1")
	w.call("stocked", "{}")
	w.call("order", "{'n':9}").has("answer.value.id", "1")
	w.commit().has("outcome.state", "COMMITTED")
	wantRow(t, c.db, drawnState, "1=9")
}

func TestAnApprovalKeepsADrawnID(t *testing.T) {
	c := startDrawing(t)
	w := c.begin("w")
	w.call("order_big", "{}").has("answer.value.id", "1")
	asked, decision := w.ask()
	c.judge("APPROVE", asked)
	(<-decision).has("outcome.state", "COMMITTED")
	wantRow(t, c.db, drawnState, "1=1000")
}

func TestADrawnIDOutlastsACrashAndNeverOverwrites(t *testing.T) {
	c := startDrawing(t)
	c.db.Run(t, "ALTER SYSTEM SET synchronous_commit = off")
	c.db.Run(t, "ALTER SYSTEM SET wal_writer_delay = '10s'")
	c.db.Run(t, "SELECT pg_reload_conf()")
	w := c.begin("w")
	w.call("order", "{'n':1}").has("answer.value.id", "1")
	c.db.Crash(t)
	wantRow(t, c.db, "SELECT nextval('orders_id_seq') > 1", "t")
	c.db.Run(t, "INSERT INTO orders OVERRIDING SYSTEM VALUE VALUES (1, 99)")
	w.call("mail", "{'key':'1'}")
	w.commit().has("outcome.state", "ABORTED", "outcome.error.code", "REFUSED_AT_COMMIT")
	wantRow(t, c.db, drawnState, "1=99")
	c.delivered()
}

func TestNoFailoverGivesAnIDOutAgain(t *testing.T) {
	for name, isLost := range map[string]bool{"the standby has the draw": false, "it lacks the draw": true} {
		t.Run(name, func(t *testing.T) {
			c, db := prepareLossyPromising(t)
			c.db.Run(t, drawingSchema)
			c.text += drawingConfig
			c.configure()
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			c.once("first", "pick", "{'key':'a','n':1}")
			if isLost {
				db.detach()
			}
			c.db.Run(t, "INSERT INTO orders (n) VALUES (0)")
			w := c.begin("w")
			w.call("order", "{'n':5}").has("answer.value.id", "2")
			if !isLost {
				db.detach()
			}
			db.promote()
			c.db = db.standby
			if isLost {
				list := c.awaitLost("['w']")
				if why := c.replay("db").has("replayed", "0").Get("stopped").String(); !strings.Contains(why, "setval") {
					t.Errorf("the replay does not say how to mend the sequence: %q", why)
				}
				c.db.Run(t, "SELECT setval('orders_id_seq', 2)")
				c.resolveListed(list, 0, "DONE")
			}
			db.awaitMove()
			next := c.begin("next")
			if id := next.call("order", "{'n':6}").Get("answer.value.id").Int(); id <= 2 {
				t.Fatalf("the next id is %d", id)
			}
			w.commit().has("outcome.state", "COMMITTED")
			next.commit().has("outcome.state", "COMMITTED")
			wantRow(t, c.db, "SELECT n FROM orders WHERE id = 2", "5")
		})
	}
}
