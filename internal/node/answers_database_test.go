//go:build integration

package node_test

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

const walletSchema = `
CREATE TABLE wallets (id text PRIMARY KEY, cents bigint NOT NULL, currency text NOT NULL, tier text DEFAULT 'basic', rate numeric);
CREATE TABLE owners (id text PRIMARY KEY, name text);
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
	var twin atomic.Pointer[pgtest.Database]
	if strings.Contains(moreTools, "$TWIN") { // an address that leads to the same database only once the file has been checked
		twin.Store(pgtest.Start(t))
		moreTools = strings.ReplaceAll(moreTools, "$TWIN", db.TapTo(t, twin.Load, func([]byte, bool) bool { return true }))
	}
	c.text += "\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + db.URL + "'\n" + walletTools + moreTools
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.status()
	if twin.Swap(db) != nil {
		c.restartGateways() // which ends their connections to the other server
	}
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

func TestAPutResetsNoColumnWhenItsCheckIsCutOff(t *testing.T) {
	t.Parallel()
	db, c := pgtest.Start(t), prepare(t)
	db.Run(t, walletSchema)
	var cuts atomic.Bool
	url := db.Tap(t, func(data []byte, toServer bool) bool {
		return !toServer || !cuts.Load() || !strings.Contains(string(data), "pg_get_expr(tree, 0)")
	})
	c.text += "\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + url + "'\n" + walletTools
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("w")
	w.call("get_wallet", "{'id':'bob'}")
	cuts.Store(true)
	w.call("put_wallet", "{'id':'bob','row':{'cents':1,'currency':'EUR'}}").has("code", "SERVICE_FAILED").has("retryable", "true")
	cuts.Store(false)
	w.call("put_wallet", "{'id':'bob','row':{'cents':1,'currency':'EUR'}}").fails(400, "INVALID", "would reset its member")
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
currency = { service = "db", tier = "read", resources = ["wallet/{id}"], request = { sql = "SELECT currency FROM wallets WHERE id = $1", params = ["{id}"] } }
purse = { service = "db", tier = "read", resources = ["wallet/{id}"], request = { sql = "SELECT cents FROM purses WHERE id = $1", params = ["{id}"] } }
total = { service = "db", tier = "read", resources = ["wallet"], isolation = "claim", request.sql = "SELECT sum(cents) FROM wallets" }
glance = { service = "db", tier = "read", resources = ["wallet"], isolation = "snapshot", request.sql = "SELECT sum(cents) FROM wallets" }
set_purse = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE purses SET cents = 110 WHERE id = $1", params = ["{id}"] } }
set_lines = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE lines SET cents = 110 WHERE wallet = $1", params = ["{id}"] } }
set_both = { service = "db", resources = ["wallet/{id}", "wallet/{other}"], request = { sql = "UPDATE wallets SET cents = 110 WHERE id IN ($1, $2)", params = ["{id}", "{other}"] } }
counted = { service = "db", tier = "read", resources = ["wallet/{id}"], request = { sql = "SELECT cents, count(*) FROM wallets WHERE id = $1 GROUP BY cents", params = ["{id}"] } }
set_joined = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE wallets SET cents = v.cents + 10 FROM (VALUES (100)) v (cents) WHERE id = $1", params = ["{id}"] } }
store = { service = "db", resources = ["wallet/{id}"], request = { sql = "SELECT store($1)", params = ["{id}"] } }
close = { service = "db", resources = ["wallet/{id}"], request = { sql = "DELETE FROM wallets WHERE id = $1", params = ["{id}"] } }
worth = { service = "db", tier = "read", resources = ["wallets/{id}"], request = { sql = "SELECT cents FROM wallets WHERE id = $1", params = ["{id}"] } }
funds = { service = "db", tier = "read", resources = ["funds/{id}"], request = { sql = "SELECT cents FROM wallets WHERE id = $1", params = ["{id}"] } }
nameless = { service = "db", tier = "read", resources = [], request = { sql = "SELECT cents FROM wallets WHERE id = $1", params = ["{id}"] } }
everyone = { service = "db", tier = "read", resources = ["wallet"], isolation = "claim", request.sql = "SELECT id, cents FROM wallets" }
all = { service = "db", tier = "read", resources = ["wallet/all"], isolation = "claim", request.sql = "SELECT id, cents FROM wallets" }
owned = { service = "db", tier = "read", resources = ["wallet/{id}"], request = { sql = "SELECT owned($1)", params = ["{id}"] } }
store_part = { service = "db", resources = ["wallet/{id}/balance"], request = { sql = "INSERT INTO levers SELECT store($1)::text", params = ["{id}"] } }
get_owner = { records = "owners", op = "get", key = "{id}" }
drop_owner = { records = "owners", op = "delete", key = "{id}" }
expel = { service = "db", resources = ["wallet/{id}"], request = { sql = "DELETE FROM owners WHERE id = $1", params = ["{id}"] } }
rename = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE owners SET name = 'x' WHERE id = $1", params = ["{id}"] } }
pull_lever = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE levers SET id = $1", params = ["{id}"] } }
note_and_store = { service = "db", resources = ["wallet/{id}"], request = { sql = "INSERT INTO levers SELECT store($1)::text", params = ["{id}"] } }
file_report = { service = "db", resources = ["report"], request.sql = "SELECT file_report()" }
add_cents = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE wallets SET cents = cents + 10 WHERE id = $1", params = ["{id}"] } }
open_numbered = { service = "db", resources = ["wallet/{id}"], request = { sql = "INSERT INTO wallets VALUES ($1, next_number(), 'EUR')", params = ["{id}"] } }
journal_and_store = { service = "db", resources = ["journal/{other}"], request = { sql = "INSERT INTO levers SELECT store($1)::text", params = ["{id}"] } }
store_dynamically = { service = "db", resources = ["wallet/{id}"], request = { sql = "SELECT store_dynamically($1)", params = ["{id}"] } }
set_funds = { service = "db", resources = ["balance/{id}"], request = { sql = "UPDATE wallets SET cents = 110 WHERE id = $1", params = ["{id}"] } }
set_currency = { service = "db", resources = ["wallet/{id}"], request = { sql = "UPDATE wallets SET currency = 'USD', tier = 'new' WHERE id = $1", params = ["{id}"] } }
gold = { service = "db", tier = "read", resources = ["wallet/gold"], isolation = "claim", request.sql = "SELECT cents FROM wallets WHERE cents >= 100" }
by_owner = { service = "db", tier = "read", resources = ["wallet/of-{id}"], request = { sql = "SELECT cents FROM wallets WHERE 'of-' || owner = $1", params = ["of-{id}"] } }
sum_of_all = { service = "db", tier = "read", resources = ["wallet/all"], isolation = "claim", request.sql = "SELECT sum(cents) FROM wallets" }
solvent = { service = "db", tier = "read", resources = ["wallet/{id}"], request = { sql = "SELECT cents > 0 FROM wallets WHERE id = $1", params = ["{id}"] } }
whole_rows = { service = "db", tier = "read", resources = ["wallet"], isolation = "claim", request.sql = "SELECT to_json(w) FROM wallets w" }
per_owner = { service = "db", tier = "read", resources = ["wallet"], isolation = "claim", request.sql = "SELECT owner, sum(cents) FROM wallets GROUP BY owner" }
joined = { service = "db", tier = "read", resources = ["wallet/{id}"], request = { sql = "SELECT cents, name FROM wallets w JOIN owners o ON o.id = owner WHERE w.id = $1", params = ["{id}"] } }
upsert = { service = "db", resources = ["wallet/{id}"], request = { sql = "INSERT INTO wallets VALUES ($1, 110, 'EUR') ON CONFLICT (id) DO UPDATE SET cents = 110", params = ["{id}"] } }
store_for_bob = { service = "db", resources = ["wallet/{id}"], request = { sql = "SELECT store_for_bob($1)", params = ["{id}"] } }
quote = { service = "db", resources = ["quote/{id}"], request = { sql = "INSERT INTO quotes VALUES ($1, 110)", params = ["{id}"] } }
quote_for_bob = { service = "db", resources = ["quote/{id}"], request = { sql = "INSERT INTO redirected VALUES ($1)", params = ["{id}"] } }
quote_by_view = { service = "db", resources = ["quote/{id}"], request = { sql = "INSERT INTO offers VALUES ($1)", params = ["{id}"] } }
count_lever = { service = "db", resources = ["lever/{id}"], request = { sql = "UPDATE levers SET n = n + length($1)", params = ["{id}"] } }
tip = { service = "db", resources = ["tip/{id}"], request = { sql = "INSERT INTO tips VALUES ($1, 1)", params = ["{id}"] } }
rebate = { service = "db", resources = ["rebate/{id}"], request = { sql = "INSERT INTO rebates VALUES ($1)", params = ["{id}"] } }
log_now = { service = "db", tier = "reversible", resources = ["log/{id}"], undo_leaves_trace = false, request = { sql = "INSERT INTO logs VALUES ($1)", params = ["{id}"] }, undo = { sql = "DELETE FROM logs WHERE id = $1", params = ["{id}"] } }
put_quote = { records = "quotes", op = "put", key = "{id}", value = "quote" }
raise_quote = { records = "quotes", op = "add", key = "{id}", field = "cents", amount = 1 }
[records.quotes]
service = "db"
table = "quotes"
key_columns = ["id"]
columns = ["cents"]
[records.owners]
service = "db"
table = "owners"
key_columns = ["id"]
columns = ["name"]
`

const walletRow = ",'quote':{'cents':110},'row':{'cents':110,'currency':'EUR','tier':null,'rate':null}}"

// No commit here passes on what its snapshot has covered. With no rival each story commits, unless it uses only records.
// One that fails after the rival commits once it repeats the snapshot's read, as the error says.
func TestNoToolOverwritesARowThatOnlyASnapshotHasRead(t *testing.T) {
	db, c := startWithWallets(t, walletStatements)
	db.Run(t, `CREATE VIEW purses AS SELECT id, cents FROM wallets;
		CREATE FUNCTION store(text) RETURNS void LANGUAGE sql AS 'UPDATE wallets SET cents = 110 WHERE id = $1';
		CREATE FUNCTION store_dynamically(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT store($1)' USING $1; END$$;
		CREATE FUNCTION next_number() RETURNS bigint LANGUAGE sql AS 'UPDATE lines SET cents = cents + 1; SELECT count(*) FROM wallets';
		CREATE FUNCTION file_report() RETURNS void LANGUAGE sql AS 'UPDATE lines SET cents = 1';
		ALTER TABLE wallets ADD owner text REFERENCES owners ON DELETE CASCADE;
		CREATE FUNCTION owned(text) RETURNS numeric LANGUAGE sql AS 'SELECT sum(cents) FROM wallets WHERE owner = $1';
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.name := now(); RETURN NEW; END';
		CREATE TRIGGER stamp BEFORE UPDATE ON owners FOR EACH ROW EXECUTE FUNCTION stamp();
		CREATE TABLE levers AS SELECT '' AS id, 0 AS n;
		CREATE FUNCTION pulled() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM store(NEW.id); RETURN NEW; END';
		CREATE TRIGGER pulled AFTER UPDATE ON levers FOR EACH ROW EXECUTE FUNCTION pulled();
		CREATE FUNCTION store_for_bob(who text) RETURNS void LANGUAGE plpgsql AS $$BEGIN who := replace(who, 'eve', 'bob'); PERFORM store(who); END$$;
		CREATE TABLE quotes (id text PRIMARY KEY, cents int);
		CREATE TRIGGER pulled AFTER INSERT OR UPDATE ON quotes FOR EACH ROW EXECUTE FUNCTION pulled();
		CREATE VIEW offers AS SELECT '' AS id;
		CREATE TRIGGER pulled INSTEAD OF INSERT ON offers FOR EACH ROW EXECUTE FUNCTION pulled();
		CREATE TABLE redirected (id text);
		CREATE FUNCTION redirect() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := replace(NEW.id, 'eve', 'bob'); RETURN NEW; END$$;
		CREATE TRIGGER redirect BEFORE INSERT ON redirected FOR EACH ROW EXECUTE FUNCTION redirect();
		CREATE TRIGGER pulled AFTER INSERT ON redirected FOR EACH ROW EXECUTE FUNCTION pulled();
		CREATE TABLE tips (id text, cents int);
		CREATE FUNCTION tipped() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			UPDATE wallets SET cents = cents + NEW.cents WHERE id = NEW.id; UPDATE wallets SET tier = 'tipped' WHERE id = NEW.id; RETURN NULL; END$$;
		CREATE TRIGGER tipped AFTER INSERT ON tips FOR EACH ROW EXECUTE FUNCTION tipped();
		CREATE TABLE rebates (id text);
		CREATE FUNCTION rebated() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET cents = cents + 1, tier = NEW.id WHERE id = NEW.id; RETURN NULL; END';
		CREATE TRIGGER rebated AFTER INSERT ON rebates FOR EACH ROW EXECUTE FUNCTION rebated();
		CREATE TABLE logs (id text);
		CREATE FUNCTION logged() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT 1'; RETURN NULL; END$$;
		CREATE TRIGGER logged AFTER INSERT ON logs FOR EACH ROW EXECUTE FUNCTION logged();
		CREATE FUNCTION welcome() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET cents = NEW.cents WHERE id = NEW.id; RETURN NULL; END';
		CREATE TRIGGER welcome AFTER INSERT ON wallets FOR EACH ROW EXECUTE FUNCTION welcome()`)
	for i, story := range []struct {
		snapshot, ownRead, write string // each is about Bob, unless it names another
		commits                  bool
	}{
		{"get_wallet", "", "put_wallet", false},
		{"get_wallet", "", "set_cents", false},
		{"cents", "", "set_cents", false},
		{"cents", "", "put_wallet", false},
		{"cents", "currency", "set_cents", false},
		{"get_wallet", "cents", "set_cents", false},
		{"get_wallet", "currency", "set_cents", false},
		{"get_wallet", "get_wallet eve", "set_both", false},
		{"total", "get_wallet eve", "set_both", false},
		{"purse", "", "put_wallet", false},
		{"get_wallet", "", "set_purse", false},
		{"get_wallet", "", "store", false},
		{"cents", "", "set_joined", false},
		{"glance", "", "set_cents", false},
		{"glance", "", "put_wallet", false},
		{"cents", "get_owner", "store", false},
		{"total", "get_owner", "store", false},
		{"glance", "", "expel", false},
		{"glance", "", "pull_lever", false},
		{"cents", "", "drop_owner", false},
		{"cents", "get_owner", "drop_owner", false},
		{"get_wallet", "", "drop_owner", false},
		{"worth", "", "set_cents", false},
		{"worth", "", "store", false},
		{"funds", "", "set_cents", false},
		{"funds", "currency", "set_cents", false},
		{"nameless", "", "set_cents", false},
		{"cents", "", "note_and_store", false},
		{"everyone", "", "note_and_store new", true},
		{"everyone", "", "open_numbered new", false},
		{"cents", "", "journal_and_store", false},
		{"gold", "", "note_and_store", false},
		{"by_owner", "", "set_cents", false},
		{"sum_of_all", "", "set_cents", false},
		{"everyone", "currency", "set_cents", false},
		{"everyone", "solvent", "set_cents", false},
		{"everyone", "currency", "store", false},
		{"everyone", "currency", "set_purse", false},
		{"everyone", "currency", "close", false},
		{"everyone", "currency", "store_dynamically", false},
		{"whole_rows", "currency", "set_cents", false},
		{"everyone", "cents", "store", false},
		{"everyone", "purse", "set_purse", false},
		{"everyone", "cents", "close", false},
		{"everyone", "cents", "store_dynamically", false},
		{"everyone", "funds", "set_funds", false},
		{"everyone", "currency", "set_currency", false},
		{"whole_rows", "cents", "set_cents", false},
		{"get_wallet", "", "set_cents eve", false},
		{"cents", "", "put_wallet eve", false},
		{"all", "", "set_cents", false},
		{"owned", "get_owner", "drop_owner", false},
		{"cents", "", "store_part", false},
		{"all", "cents", "set_cents", false},
		{"everyone", "get_wallet eve", "drop_wallet eve", true},
		{"glance", "", "rename", true},
		{"glance", "", "file_report", true},
		{"cents", "get_wallet", "store", false},
		{"purse", "get_wallet", "set_purse", false},
		{"worth", "get_wallet", "set_cents", false},
		{"cents", "cents", "drop_owner", true},
		{"everyone", "", "put_wallet new", false},
		{"cents", "", "put_wallet new", false},
		{"total", "", "put_wallet new", false},
		{"cents", "", "set_cents eve", false},
		{"cents", "", "add_cents", true},
		{"total", "", "set_lines", true},
		{"total", "cents", "set_cents", false},
		{"total", "get_wallet", "set_cents", false},
		{"get_wallet", "", "open_wallet new", false},
		{"get_wallet eve", "", "set_cents", true},
		{"cents eve", "", "put_wallet", true},
		{"cents", "cents", "set_cents", true},
		{"everyone", "get_wallet", "put_wallet", true},
		{"glance", "get_wallet", "put_wallet", true},
		{"cents", "cents", "put_wallet", true},
		{"cents", "get_wallet", "put_wallet", true},
		{"cents", "get_wallet", "set_cents", false},
		{"get_wallet", "get_wallet", "set_cents", true},
		{"get_wallet", "", "drop_owner eve", false},
		{"get_wallet", "", "expel eve", false},
		{"get_wallet", "", "expel", false},
		{"cents", "", "quote", false},
		{"everyone", "", "quote", false},
		{"get_wallet", "", "quote_by_view", false},
		{"cents", "", "quote_for_bob eve", false},
		{"cents", "", "count_lever", false},
		{"cents", "", "put_quote", false},
		{"get_wallet", "", "put_quote", false},
		{"everyone", "cents eve", "put_quote", false},
		{"cents", "", "raise_quote", false},
		{"cents", "", "upsert", false},
		{"cents", "", "store_for_bob eve", false},
		{"joined", "", "set_cents", false},
		{"everyone", "cents", "quote", false},
		{"everyone", "cents", "put_quote", false},
		{"everyone", "get_wallet", "put_quote", false},
		{"everyone", "", "tip", false},
		{"everyone", "", "rebate", false},
		{"cents", "", "log_now", true},
		{"everyone", "", "open_wallet new", false},
		{"cents", "", "quote eve", false},
		{"get_wallet", "", "put_quote eve", false},
		{"cents", "", "upsert eve", false},
		{"cents", "", "store eve", false},
		{"joined", "", "set_cents eve", false},
	} {
		for _, variant := range []string{"rival", "alone", "repeats"} {
			rival, repeats := variant != "alone", variant == "repeats"
			if repeats && (story.commits || story.snapshot == "glance") {
				continue
			}
			t.Log(story, variant)
			name := fmt.Sprint("w", i, "-", variant)
			db.Run(t, "INSERT INTO wallets VALUES ('"+name+"bob', 100, 'EUR'), ('"+name+"eve', 0, 'EUR')")
			db.Run(t, "INSERT INTO owners VALUES ('"+name+"bob'), ('"+name+"eve'); UPDATE wallets SET owner = id WHERE id IN ('"+name+"bob', '"+name+"eve')")
			about := func(call string) (tool, arguments string) {
				tool, id, _ := strings.Cut(call, " ")
				return tool, "{'other':'" + name + "eve','id':'" + name + cmp.Or(id, "bob") + "'" + walletRow
			}
			w := c.begin(name)
			if story.snapshot == "glance" {
				w.call("glance", "{}").has("answer.kind", "OK")
			} else {
				s := c.snapshot("of-"+name, "'caller':'"+name+"','caller_attempt':1,")
				s.call(about(story.snapshot)).has("answer.kind", "OK")
				s.commit().has("outcome.state", "COMMITTED")
			}
			if rival {
				c.once("rival-"+name, "pay_in", "{'id':'"+name+"bob','n':50}")
			}
			if story.ownRead != "" {
				w.call(about(story.ownRead)).has("answer.kind", "OK")
			}
			if repeats {
				w.call(about(story.snapshot)).has("answer.kind", "OK")
			}
			w.call(about(story.write))
			if story.commits || repeats || !rival && i > 0 {
				w.commit().has("outcome.state", "COMMITTED")
			} else {
				last := 0
				if story.ownRead != "" || story.snapshot == "glance" {
					last = 1
				}
				failed := w.commit()
				failed.has(fmt.Sprintf("repair.answers.%d.kind", last), "FAILED")
				if !strings.Contains(failed.Raw, "seen only in a snapshot") {
					t.Errorf("it fails for another reason: %s", failed.Raw)
				}
				w.send("Abort", "")
			}
		}
	}
}

func TestAnInsertThatItsTriggerTurnsIntoAnUpdateRestsOnItsSnapshot(t *testing.T) {
	db, c := startWithWallets(t, walletStatements)
	db.Run(t, `CREATE FUNCTION upsert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET cents = NEW.cents WHERE id = NEW.id; RETURN NULL; END';
		CREATE TRIGGER upsert BEFORE INSERT ON wallets FOR EACH ROW EXECUTE FUNCTION upsert()`)
	w := c.begin("w")
	s := c.snapshot("of-w", "'caller':'w','caller_attempt':1,")
	s.call("everyone", "{}").has("answer.kind", "OK")
	s.commit().has("outcome.state", "COMMITTED")
	c.once("rival", "pay_in", "{'id':'bob','n':50}")
	w.call("open_wallet", "{'id':'bob'}")
	w.commit().has("repair.answers.0.kind", "FAILED")
}

func TestAPutDoesNotReviveARowThatItsSnapshotHasSeen(t *testing.T) {
	db, c := startWithWallets(t, walletStatements)
	db.Run(t, "ALTER TABLE wallets ADD owner serial")
	for _, read := range []string{"cents", "everyone", "gold", "per_owner", "counted", "total"} {
		db.Run(t, "INSERT INTO wallets VALUES ('ann', 100, 'EUR')")
		w := c.begin(read)
		s := c.snapshot("of-"+read, "'caller':'"+read+"','caller_attempt':1,")
		s.call(read, "{'id':'ann'}").has("answer.kind", "OK")
		s.commit().has("outcome.state", "COMMITTED")
		c.once("close-"+read, "close", "{'id':'ann'}")
		w.call("put_wallet", "{'id':'ann'"+walletRow)
		w.commit().has("repair.answers.0.kind", "FAILED")
		w.send("Abort", "")
	}
}

func TestASecondPutLeavesAColumnThatATriggerHasFilled(t *testing.T) {
	db, c := startWithWallets(t, "")
	db.Run(t, `CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.rate := 7; RETURN NEW; END';
		CREATE TRIGGER fill BEFORE INSERT ON wallets FOR EACH ROW EXECUTE FUNCTION fill()`)
	w := c.begin("w")
	w.call("put_wallet", "{'id':'ann','row':{'cents':1,'currency':'EUR'}}").has("answer.kind", "OK")
	w.call("put_wallet", "{'id':'ann','row':{'cents':2,'currency':'EUR'}}").has("answer.kind", "OK")
	w.commit().has("outcome.state", "COMMITTED")
	wantRow(t, db, "SELECT concat(cents, ' ', rate) FROM wallets WHERE id = 'ann'", "2 7")
}

// The rival's update is not committed when the gateway makes the read again, so only the lane can find it.
func TestTheLaneChecksASnapshotsReadOnWhichAWriteRests(t *testing.T) {
	db, c := startWithWallets(t, walletStatements)
	for read, write := range map[string]string{"get_wallet": "set_cents", "cents": "put_wallet", "total": "set_cents"} {
		db.Run(t, "UPDATE wallets SET cents = 100 WHERE id = 'bob'")
		w := c.begin(read)
		s := c.snapshot("of-"+read, "'caller':'"+read+"','caller_attempt':1,")
		s.call(read, "{'id':'bob'}").has("answer.kind", "OK")
		s.commit().has("outcome.state", "COMMITTED")
		w.call(write, "{'id':'bob'"+walletRow)
		rival, err := db.Begin(t.Context())
		if err == nil {
			_, err = rival.Exec(t.Context(), "UPDATE wallets SET cents = 150 WHERE id = 'bob'")
		}
		if err != nil {
			t.Fatal(err)
		}
		ended := make(chan error, 1)
		go func() {
			_, err := rival.Exec(t.Context(), `DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks
				WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))) LOOP PERFORM pg_sleep(0.001); END LOOP; END $$`)
			ended <- cmp.Or(err, rival.Commit(t.Context()))
		}()
		w.commit().has("repair.answers.0.kind", "FAILED")
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
		w.send("Abort", "")
		wantRow(t, db, "SELECT cents FROM wallets WHERE id = 'bob'", "150")
	}
}

func TestAPutMayOmitAColumnThatHoldsItsDefault(t *testing.T) {
	db, c := startWithWallets(t, "")
	for i, id := range []string{"eve", "ann", "ann"} {
		w := c.begin(fmt.Sprint("w", i))
		w.call("get_wallet", "{'id':'"+id+"'}")
		w.call("put_wallet", "{'id':'"+id+"','row':{'cents':1,'currency':'EUR'}}").has("answer.kind", "OK")
		w.commit().has("outcome.state", "COMMITTED")
	}
	db.Run(t, "ALTER TABLE wallets ALTER tier SET DEFAULT CASE WHEN random() < 2 THEN 'basic' END")
	c.begin("drawn").call("put_wallet", "{'id':'eve','row':{'cents':2,'currency':'EUR'}}").fails(400, "INVALID", "would reset its member")
}

func TestAPutAfterAnAddKeepsTheSpellingToo(t *testing.T) {
	db, c := startWithWallets(t, "")
	w := c.begin("w")
	w.call("pay_in", "{'id':'bob','n':1}")
	w.call("get_wallet", "{'id':'bob'}")
	w.call("put_wallet", "{'id':'bob','row':{'cents':1,'currency':'EUR','tier':'gold','rate':10.5}}")
	w.commit().has("outcome.state", "COMMITTED")
	wantRow(t, db, "SELECT cents || ' ' || rate FROM wallets WHERE id = 'bob'", "1 10.50")
}

func TestAReadStandsIfTheWritesBeforeItHaveOnlyMovedItsRows(t *testing.T) {
	const sound = 5
	reads := []string{
		"SELECT array_agg(id) FROM wallets",
		"SELECT id FROM wallets LIMIT 1",
		"SELECT id FROM (SELECT * FROM wallets) w ORDER BY currency",
		"SELECT array_agg(id) FROM wallets, (VALUES (1), (2)) v",
		"SELECT array_agg(id || n) FROM wallets, LATERAL generate_series(1, length(id)) n",
		"SELECT sum(cents) FROM wallets",
		"SELECT * FROM wallets",
		"SELECT json_agg(w) FROM wallets w",
		"SELECT sum(b) FROM wallets w (a, b)",
		"SELECT b FROM wallets w (a, b)",
		"SELECT a FROM wallets w (a, b) WHERE b % 2 = 0",
		"SELECT sum(n) FROM amounts",
		"SELECT sum(worth(id)) FROM wallets",
		"WITH w AS MATERIALIZED (SELECT cents AS n FROM wallets) SELECT sum(n) FROM w",
		"SELECT sum(twice) FROM wallets",
		"SELECT count(*) FROM wallets WHERE cents % 2 = 0",
	}
	tools := `bump = { service = "db", resources = ["bump/{id}"], request = { sql = "UPDATE wallets SET cents = cents + 1 WHERE id = $1", params = ["{id}"] } }`
	for i, sql := range reads {
		tools += fmt.Sprintf("\nread%d = { service = 'db', tier = 'read', resources = ['read/{id}'], request.sql = %q }", i, sql)
	}
	db, c := startWithWallets(t, tools)
	db.Run(t, `CREATE VIEW amounts (n) AS SELECT cents FROM wallets; ALTER TABLE wallets ADD twice bigint GENERATED ALWAYS AS (2 * cents) STORED;
		CREATE INDEX ON wallets (id) WHERE cents % 2 = 0;
		CREATE FUNCTION worth(text) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN cents FROM wallets WHERE id = $1; END'`)
	for _, write := range []string{"pay_in", "bump"} {
		for i, sql := range reads {
			t.Log(write, sql)
			w := c.begin(fmt.Sprint(write, i))
			w.call(write, "{'n':1,'id':'"+db.Text(t, "SELECT id FROM wallets ORDER BY ctid LIMIT 1")+"'}")
			w.call(fmt.Sprint("read", i), "{'id':'all'}").has("answer.kind", "OK")
			if i < sound {
				w.commit().has("outcome.state", "COMMITTED")
			} else {
				w.commit().has("outcome.error.code", "REFUSED_AT_COMMIT")
			}
		}
	}
}

func TestNoSnapshotReadsAColumnAChildOrAViewThatWasReplacedAfterItsMoment(t *testing.T) {
	db, c := startWithWallets(t, `
parts = { service = "db", tier = "read", resources = ["part"], isolation = "claim", request.sql = "SELECT sum(n) AS n FROM parts" }
shown = { service = "db", tier = "read", resources = ["part"], isolation = "claim", request.sql = "SELECT sum(n) AS n FROM shown" }
wide = { service = "db", tier = "read", resources = ["part"], isolation = "claim", request.sql = "SELECT sum(wide) AS n FROM parts" }
kilos = { service = "db", tier = "read", resources = ["part"], isolation = "claim", request.sql = "SELECT sum(kilos(n)) AS n FROM parts" }`)
	db.Run(t, "CREATE FUNCTION kilos(int) RETURNS int LANGUAGE sql AS 'SELECT $1'")
	for i, story := range []struct{ tool, change string }{
		{"kilos", "UPDATE parts SET n = n * 1000; CREATE OR REPLACE FUNCTION kilos(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 1000'"},
		{"parts", "ALTER TABLE parts ADD wide bigint; UPDATE parts SET wide = n; ALTER TABLE parts DROP n CASCADE; ALTER TABLE parts RENAME wide TO n"},
		{"parts", "UPDATE parts SET m = n; ALTER TABLE parts RENAME n TO old; ALTER TABLE parts RENAME m TO n"},
		{"parts", "INSERT INTO parts TABLE child; DROP TABLE child"},
		{"wide", "ALTER TABLE parts ADD wide bigint; UPDATE parts SET wide = n"},
		{"shown", "UPDATE parts SET m = n; CREATE OR REPLACE VIEW shown AS SELECT m AS n FROM parts"},
	} {
		t.Log(story)
		db.Run(t, `DROP TABLE IF EXISTS parts CASCADE; CREATE TABLE parts (n int, m int); CREATE TABLE child () INHERITS (parts);
			INSERT INTO child VALUES (600, 0); CREATE VIEW shown AS SELECT n FROM parts`)
		s := c.snapshot(fmt.Sprint("s", i), "")
		s.call("owed", "{'id':'bob'}").has("answer.kind", "OK")
		db.Run(t, story.change)
		s.call(story.tool, "{}").has("answer.value.rows.0.n", "600")
		s.commit().has("outcome.state", "COMMITTED")
	}
}

func TestNoRunWritesToADatabaseThroughOneServiceAndUsesItThroughAnother(t *testing.T) {
	_, c := startWithWallets(t, `
count = { service = "twin", tier = "read", resources = ["count/{id}"], request.sql = "SELECT count(*) FROM wallets" }
[services.twin]
driver = "postgres"
timeout = "2m"
url = "$TWIN"`)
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

func TestAStatementCommitsOnASnapshotsSearchOnlyIfThatIsUnchanged(t *testing.T) {
	db, c := pgtest.Start(t), prepare(t)
	c.text = strings.Replace(c.text, "[runtime]", "[runtime]\nrecords = 'db'", 1) + "\n[services.db]\ndriver = 'postgres'\ntimeout = '2m'\nurl = '" + db.URL + `'
[tools]
wipe = { service = "db", resources = ["wipe"], request.sql = "UPDATE records_notes SET value = '0'" }
[records.notes]
`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.once("first", "notes.put", "{'key':'a','value':1}")
	for name, end := range map[string][]string{"alone": {"outcome.state", "COMMITTED"}, "overtaken": {"repair.answers.0.kind", "FAILED"}} {
		w := c.begin(name)
		s := c.snapshot("of-"+name, "'caller':'"+name+"','caller_attempt':1,")
		s.call("notes.find", "{}").has("answer.value.0.key", "a")
		s.commit().has("outcome.state", "COMMITTED")
		if name == "overtaken" {
			c.once("rival", "notes.put", "{'key':'a','value':2}")
		}
		w.call("wipe", "{}").has("answer.kind", "HELD")
		w.commit().has(end...)
		w.send("Abort", "")
	}
}

func TestNoReadIsExcusedByAPlanOrAStatementThatHidesAColumn(t *testing.T) {
	long := strings.Repeat("n", 70)
	stories := []struct{ column, read string }{
		{"cents", "SELECT sum(n) FROM wallets, LATERAL (VALUES (cents), (0)) v (n)"},
		{"cents", "SELECT count(*) FROM wallets w, LATERAL (SELECT FROM wallets LIMIT w.cents % 2) few"},
		{"cents", "SELECT sum((SELECT max(n) FROM (VALUES (cents), (0)) v (n))) FROM wallets"},
		{"cents", "SELECT sum(n) FROM wallets w, LATERAL (SELECT count(*) OVER (ROWS w.cents % 2 PRECEDING) n FROM wallets) frames"},
		{"Überschuss", "SELECT sum(Überschuss) FROM wallets"},
		{"in€", "SELECT sum(in€) FROM wallets"},
		{long, "SELECT sum(" + long + ") FROM wallets"},
		{`U&"\0063ents"`, "SELECT sum(cents) FROM wallets"},
	}
	var tools string
	for i, story := range stories {
		tools += fmt.Sprintf("\nread%d = { service = 'db', tier = 'read', resources = ['read/{id}'], request.sql = %q }", i, story.read)
		tools += fmt.Sprintf("\nbump%d = { service = 'db', resources = ['bump'], request.sql = %q }", i,
			fmt.Sprintf("UPDATE wallets SET %s = %[1]s + 1 WHERE id = 'bob'", story.column))
	}
	db, c := startWithWallets(t, tools)
	db.Run(t, "ALTER TABLE wallets ADD Überschuss int DEFAULT 0, ADD in€ int DEFAULT 0, ADD "+long+" int DEFAULT 0")
	for i, story := range stories {
		t.Log(story)
		w := c.begin(fmt.Sprint("w", i))
		w.call(fmt.Sprint("bump", i), "{}")
		w.call(fmt.Sprint("read", i), "{'id':'all'}").has("answer.kind", "OK")
		w.commit().has("outcome.error.code", "REFUSED_AT_COMMIT")
	}
}
