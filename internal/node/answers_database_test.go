//go:build integration

package node_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

const walletSchema = `
CREATE TABLE wallets (id text PRIMARY KEY, cents bigint NOT NULL, currency text NOT NULL, tier text DEFAULT 'basic', rate numeric);
CREATE TABLE lines (id int PRIMARY KEY, wallet text REFERENCES wallets ON DELETE CASCADE, cents bigint);
INSERT INTO wallets VALUES ('bob', 100, 'EUR', 'gold', 10.50), ('eve', 0, 'EUR', 'basic', NULL);
INSERT INTO lines VALUES (1, 'bob', 70)`

const walletTools = `
[records.wallets]
service = "db"
table = "wallets"
key_columns = ["id"]
columns = ["cents", "currency", "tier", "rate"]
[tools]
get_wallet = { records = "wallets", op = "get", key = "{id}" }
put_wallet = { records = "wallets", op = "put", key = "{id}", value = "row" }
drop_wallet = { records = "wallets", op = "delete", key = "{id}" }
pay_in = { records = "wallets", op = "add", key = "{id}", field = "cents", amount = "n" }
raise_rate = { records = "wallets", op = "add", key = "{id}", field = "rate", amount = 1 }
open_wallet = { service = "db", resources = ["opening/{id}"], request = { sql = "INSERT INTO wallets VALUES ($1, 10, 'EUR')", params = ["{id}"] } }
owed = { service = "db", tier = "read", resources = ["line/{id}"], request = { sql = "SELECT coalesce(sum(cents), 0) AS n FROM lines WHERE wallet = $1", params = ["{id}"] } }
`

func startWithWallets(t *testing.T, moreTools string) (*pgtest.Database, *cluster) {
	db, c := pgtest.Start(t), prepare(t)
	db.Run(t, walletSchema)
	c.text += "\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + db.URL + "'\n" + walletTools + strings.ReplaceAll(moreTools, "$URL", db.URL)
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return db, c
}

func wantRow(t *testing.T, db *pgtest.Database, sql, want string) {
	t.Helper()
	if got := db.Text(t, sql); got != want {
		t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}

func TestAFailureThatFollowsFromARowIsValidated(t *testing.T) {
	db, c := startWithWallets(t, "")
	for _, end := range []string{"", ",'decline':'no wallet'"} {
		db.Run(t, "DELETE FROM wallets WHERE id = 'ann'")
		w := c.begin("thirty" + end[:min(1, len(end))])
		w.call("pay_in", "{'id':'ann','n':30}").fails(400, "INVALID", "there is no record")
		w.call("put_wallet", "{'id':'ann','row':{'cents':30,'currency':'EUR','tier':null,'rate':null}}").has("answer.kind", "OK")
		db.Run(t, "INSERT INTO wallets VALUES ('ann', 500, 'EUR')")
		w.send("Commit", w.count()+end).has("repair.changes.0.tool", "pay_in", "repair.answers.0.kind", "OK")
		w.send("Abort", "")
	}
	w := c.begin("alone")
	w.call("pay_in", "{'id':'cy','n':30}").fails(400, "INVALID", "there is no record")
	w.call("put_wallet", "{'id':'cy','row':{'cents':30,'currency':'EUR'}}").has("answer.kind", "OK")
	w.commit().has("outcome.state", "COMMITTED")
	wantRow(t, db, "SELECT cents FROM wallets WHERE id = 'cy'", "30")
}

func TestAnAddSeesTheRowThatItsRunsStatementInserts(t *testing.T) {
	db, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("open_wallet", "{'id':'ann'}").has("answer.kind", "HELD")
	w.call("pay_in", "{'id':'ann','n':5}").has("answer.kind", "OK")
	w.commit().has("outcome.state", "COMMITTED")
	wantRow(t, db, "SELECT cents FROM wallets WHERE id = 'ann'", "15")
}

func TestAnAddToAFractionIsAnErrorAndNoRefusal(t *testing.T) {
	_, c := startWithWallets(t, "")
	c.begin("w").call("raise_rate", "{'id':'bob'}").fails(400, "INVALID", "needs a 64-bit integer")
}

func TestAPutResetsNoColumnThatItOmits(t *testing.T) {
	db, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("get_wallet", "{'id':'eve'}") // after which a put may be blind
	w.call("put_wallet", "{'id':'bob','row':{'cents':1,'currency':'EUR'}}").fails(400, "INVALID", "would reset its member")
	w.call("put_wallet", "{'id':'eve','row':{'cents':1,'currency':'EUR','tier':'basic'}}").has("answer.kind", "OK")
	w.commit().has("outcome.state", "COMMITTED")

	w = c.begin("late")
	w.call("put_wallet", "{'id':'ann','row':{'cents':1,'currency':'EUR'}}").has("answer.kind", "OK")
	db.Run(t, "INSERT INTO wallets VALUES ('ann', 500, 'EUR', 'gold')")
	w.commit().has("repair.answers.0.kind", "FAILED")
	wantRow(t, db, "SELECT count(*) FROM wallets WHERE tier = 'gold'", "2")
}

func TestAPutKeepsTheSpellingOfAColumnThatItPutsBack(t *testing.T) {
	db, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("get_wallet", "{'id':'bob'}")
	w.call("put_wallet", "{'id':'bob','row':{'cents':1,'currency':'EUR','tier':'gold','rate':10.5}}")
	w.commit().has("outcome.state", "COMMITTED")
	wantRow(t, db, "SELECT cents || ' ' || rate FROM wallets WHERE id = 'bob'", "1 10.50")
}

func TestASQLReadIsCheckedInItsPlaceAmongTheWrites(t *testing.T) {
	db, c := startWithWallets(t, `clear = { service = "db", resources = ["clearing/{id}"], request = { sql = "DELETE FROM lines WHERE wallet = $1", params = ["{id}"] } }`)
	for _, write := range []string{"clear", "drop_wallet"} {
		run := func(name, wallet, end string) response {
			w := c.begin(write + name)
			w.call(write, "{'id':'"+wallet+"'}")
			w.call("owed", "{'id':'bob'}").has("answer.value.rows.0.n", "70")
			return w.send("Commit", w.count()+end)
		}
		run("missed", "bob", "").has("outcome.error.code", "REFUSED_AT_COMMIT")
		run("missed-no", "bob", ",'decline':'owes'").has("outcome.error.code", "REFUSED_AT_COMMIT")
		run("unaffected-no", "eve", ",'decline':'owes'").has("outcome.declined", "true")
		run("unaffected", "eve", "").has("outcome.state", "COMMITTED")
	}
	wantRow(t, db, "SELECT count(*) FROM lines", "1")
}

func TestNoSnapshotReadsATableThatWasRewrittenAfterItsMoment(t *testing.T) {
	db, c := startWithWallets(t, `
parts = { service = "db", tier = "read", resources = ["part"], isolation = "claim", request.sql = "SELECT count(*) AS n FROM parts" }
share = { service = "db", tier = "read", resources = ["part"], isolation = "claim", request.sql = "SELECT 1 / count(*) AS n FROM parts" }`)
	for name, change := range map[string]string{
		"reload":   "TRUNCATE parts; INSERT INTO parts VALUES (1, 1)",
		"retype":   "ALTER TABLE parts ALTER n TYPE bigint",
		"rename":   "INSERT INTO spare VALUES (1, 1); ALTER TABLE parts RENAME TO old; ALTER TABLE spare RENAME TO parts",
		"replace":  "DROP TABLE parts; CREATE TABLE parts AS SELECT 1 AS k",
		"exchange": "INSERT INTO spare VALUES (1, 1); ALTER TABLE parts DETACH PARTITION one; ALTER TABLE parts ATTACH PARTITION spare FOR VALUES IN (1)",
		"detach":   "INSERT INTO parts VALUES (2, 1); ALTER TABLE parts DETACH PARTITION one",
	} {
		for _, tool := range []string{"parts", "share"} {
			t.Log(name, tool)
			db.Run(t, `DROP TABLE IF EXISTS parts, old, spare, one; CREATE TABLE parts (k int, n int) PARTITION BY LIST (k); CREATE TABLE spare (LIKE parts);
				CREATE TABLE one PARTITION OF parts FOR VALUES IN (1); CREATE TABLE two PARTITION OF parts FOR VALUES IN (2); INSERT INTO parts VALUES (1, 1)`)
			s := c.snapshot(name+tool, "")
			s.call("owed", "{'id':'bob'}").has("answer.kind", "OK")
			db.Run(t, change)
			s.call(tool, "{}").has("answer.value.rows.0.n", "1")
			s.commit().has("outcome.state", "COMMITTED")
		}
	}
}

const walletStatements = `
cents = { service = "db", tier = "read", resources = ["wallet/{id}"], request = { sql = "SELECT cents FROM wallets WHERE id = $1", params = ["{id}"] } }
set_cents = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE wallets SET cents = 110 WHERE id = $1", params = ["{id}"] } }
add_cents = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE wallets SET cents = cents + 10 WHERE id = $1", params = ["{id}"] } }
`

// No commit here passes on what its snapshot has covered.
func TestNoToolOverwritesARowThatOnlyASnapshotHasRead(t *testing.T) {
	_, c := startWithWallets(t, walletStatements)
	for i, story := range []struct {
		snapshot, ownRead, write, id string
		commits                      bool
	}{
		{"get_wallet", "", "put_wallet", "bob", false},
		{"get_wallet", "", "set_cents", "bob", false},
		{"cents", "", "set_cents", "bob", false},
		{"cents", "", "put_wallet", "bob", false},
		{"cents", "", "put_wallet", "new", true},
		{"cents", "", "add_cents", "bob", true},
		{"get_wallet", "", "open_wallet", "ann", true},
		{"cents", "cents", "set_cents", "bob", true},
		{"cents", "get_wallet", "put_wallet", "bob", true},
		{"get_wallet", "get_wallet", "set_cents", "bob", true},
		{"get_wallet", "cents", "set_cents", "bob", true},
	} {
		t.Log(story)
		name, id := "w"+strconv.Itoa(i), "{'id':'"+story.id+"'"
		w := c.begin(name)
		s := c.snapshot("of-"+name, "'caller':'"+name+"','caller_attempt':1,")
		s.call(story.snapshot, id+"}")
		s.commit().has("outcome.state", "COMMITTED")
		if story.ownRead != "" {
			w.call(story.ownRead, id+"}")
		}
		w.call(story.write, id+",'row':{'cents':110,'currency':'EUR','tier':null,'rate':null}}")
		if story.commits {
			w.commit().has("outcome.state", "COMMITTED")
		} else {
			w.commit().has("repair.answers.0.kind", "FAILED")
			w.send("Abort", "")
		}
	}
}

func TestNoRunWritesToADatabaseThroughOneServiceAndUsesItThroughAnother(t *testing.T) {
	_, c := startWithWallets(t, `
count = { service = "twin", tier = "read", resources = ["count/{id}"], request.sql = "SELECT count(*) FROM wallets" }
[services.twin]
driver = "postgres"
timeout = "2m"
url = "$URL"`)
	w := c.begin("w")
	w.call("get_wallet", "{'id':'bob'}").has("answer.kind", "OK")
	w.call("count", "{'id':'all'}").has("answer.kind", "OK")
	w.call("pay_in", "{'id':'bob','n':1}").fails(400, "INVALID", "are the same database")
}

func TestAStaleRunWhoseWritesNoLongerFitIsRepaired(t *testing.T) {
	db, c := startWithWallets(t, `pay_out = { records = "wallets", op = "add", key = "{id}", field = "cents", amount = "n", negate = true, min = 0 }`)
	db.Run(t, "ALTER TABLE wallets ADD CHECK (cents >= 0)")
	w := c.begin("w")
	w.call("get_wallet", "{'id':'bob'}").has("answer.value.cents", "100")
	w.call("pay_in", "{'id':'bob','n':-99}").has("answer.kind", "OK")
	w.call("pay_out", "{'id':'bob','n':1}").has("answer.kind", "OK")
	c.once("rival", "pay_out", "{'id':'bob','n':100}")
	w.commit().has("repair.answers.0.value.cents", "0")
}
