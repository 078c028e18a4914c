//go:build integration

package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

const binTools = `
[records.bins]
service = "db"
table = "bins"
key_columns = ["id"]
columns = ["n"]
[tools]
get_bin = { records = "bins", op = "get", key = "{id}" }
put_bin = { records = "bins", op = "put", key = "{id}", value = "row" }
total = { service = "db", tier = "read", resources = ["bins"], isolation = "claim", request.sql = "SELECT sum(n) AS n FROM bins" }
glance = { service = "db", tier = "read", resources = ["bins"], isolation = "snapshot", request.sql = "SELECT sum(n) AS n FROM bins" }
`

func TestSnapshotsOfADatabase(t *testing.T) {
	db, c := pgtest.Start(t), prepare(t)
	db.Run(t, "CREATE TABLE bins (id text PRIMARY KEY, n int); INSERT INTO bins VALUES ('a', 0), ('b', 10), ('c', 0)")
	c.text += "\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + db.URL + "'\n" + binTools
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	const views = "FROM pg_stat_activity WHERE application_name = 'sluice gateway' AND state = 'idle in transaction'"
	const sum = "answer.value.rows.0.n"
	c.once("first", "put_bin", "{'id':'a','row':{'n':1}}")

	t.Log("all reads are of one moment, whoever writes meanwhile, and none is made again")
	s := c.snapshot("one-moment", "")
	s.call("total", "{}").has(sum, "11")
	c.once("order", "put_bin", "{'id':'a','row':{'n':2}}")
	db.Run(t, "UPDATE bins SET n = 20 WHERE id = 'b'")
	s.call("get_bin", "{'id':'a'}").has("answer.value.n", "1")
	s.call("glance", "{}").has(sum, "11")
	s.commit().has("outcome.state", "COMMITTED", `outcome.result.#(!%"(read)/*")#`, `["bins","bins/a"]`, "outcome.result.#", "5")
	c.await("the snapshot's transaction has ended", func() bool { return db.Text(t, "SELECT count(*) "+views) == "0" })

	t.Log("a snapshot that loses its transaction is validated")
	s = c.snapshot("cut-off", "")
	s.call("get_bin", "{'id':'a'}").has("answer.value.n", "2")
	db.Run(t, "SELECT pg_terminate_backend(pid, 60000) "+views)
	db.Run(t, "UPDATE bins SET n = n + 1 WHERE id <> 'c'")
	s.call("get_bin", "{'id':'b'}").has("answer.value.n", "21")
	s.commit().has("repair.changes.#", "1", "repair.answers.0.value.n", "3")
	s.send("Abort", "")

	t.Log("so is one that also reads another service")
	s = c.snapshot("mixed", "")
	s.call("total", "{}").has(sum, "24")
	db.Run(t, "UPDATE bins SET n = n + 1 WHERE id <> 'c'")
	s.call("seats", "{}").has("answer.kind", "OK")
	s.commit().has("repair.changes.#", "1", "repair.answers.0.value.rows.0.n", "26")
	s.send("Abort", "")

	t.Log("a call that is a snapshot is never stale, and what it has covered needs a get")
	w := c.begin("report")
	w.call("glance", "{}").has(sum, "26")
	c.once("second-order", "put_bin", "{'id':'a','row':{'n':5}}")
	w.call("put_bin", "{'id':'c','row':{'n':1}}").fails(400, "INVALID", "only in a snapshot")
	w.call("get_bin", "{'id':'c'}").has("answer.value.n", "0")
	w.call("put_bin", "{'id':'c','row':{'n':1}}").has("answer.kind", "OK")
	w.call("glance", "{}").fails(400, "INVALID", "call it first")
	w.commit().has("outcome.state", "COMMITTED")

	t.Log("the log vouches for no state that lacks a commit, so a snapshot waits for that commit")
	db.Run(t, "UPDATE sluice_progress SET decided = decided - 1; UPDATE bins SET n = 0 WHERE id = 'c'")
	c.snapshot("behind", "'timeout_ms':500,").call("total", "{}").has(sum, "")
	c.await("that commit is named", func() bool { return c.curl("ListParked", "{}").Get("parked.0.lost").Bool() })
	db.Run(t, "UPDATE sluice_progress SET decided = decided + 1; UPDATE bins SET n = 1 WHERE id = 'c'")
	c.replay("db").has("found", "1", "replayed", "0")
	s = c.snapshot("caught-up", "")
	s.call("total", "{}").has(sum, "28")
	s.commit().has("outcome.state", "COMMITTED")
}
