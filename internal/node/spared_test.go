//go:build integration

package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

const sparedSchema = `
CREATE TABLE slots (at timestamptz PRIMARY KEY, n bigint) PARTITION BY RANGE (at); CREATE TABLE all_slots PARTITION OF slots DEFAULT;
INSERT INTO slots VALUES ('2027-02-01T09:00:00Z', 100);
CREATE TABLE docks AS SELECT 'north' AS name; CREATE TABLE notes AS SELECT 0 AS n;
CREATE FUNCTION pallets(docks) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT n FROM slots';
CREATE FUNCTION misdeclared() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n FROM slots; END';
CREATE FUNCTION caught() RETURNS bigint LANGUAGE plpgsql AS $$DECLARE found_n bigint; BEGIN
	BEGIN SELECT n INTO found_n FROM slots; PERFORM 1 / (found_n - found_n); EXCEPTION WHEN division_by_zero THEN END; RETURN found_n; END$$;
CREATE FUNCTION dynamic() RETURNS bigint LANGUAGE plpgsql AS $$DECLARE n bigint; BEGIN EXECUTE 'SELECT n FROM sl' || 'ots' INTO n; RETURN n; END$$;
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.sql; RETURN NULL; END';
CREATE TABLE orders (sql text); CREATE TRIGGER run AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION run();
CREATE TABLE later (sql text); CREATE CONSTRAINT TRIGGER run AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run()`

var sparedReads = map[string]string{
	"plain":       "SELECT n FROM slots WHERE at = '2027-02-01T09:00:00Z'",
	"partition":   "SELECT n FROM all_slots",
	"field":       "SELECT d.pallets AS n FROM docks d",
	"misdeclared": "SELECT misdeclared() AS n",
	"caught":      "SELECT caught() AS n",
	"dynamic":     "SELECT dynamic() AS n",
}

func startWithSlots(t *testing.T) (*pgtest.Database, *cluster) {
	db, c := startWithWallets(t, slotTools())
	db.Run(t, sparedSchema)
	return db, c
}

// slotTools has some that run the statement in their argument, from a trigger.
func slotTools() string {
	tools := `set = { service = "db", resources = [], request = { sql = "UPDATE slots SET n = 110 WHERE at = $1", params = ["{at}"] } }
hold = { service = "db", tier = "reversible", resources = ["hold"], lifetime = "forever", undo_leaves_trace = false, request.sql = "UPDATE slots SET n = 100", undo.sql = "SELECT 1" }
buy = { service = "db", tier = "irreversible", hold = "hold", resources = ["hold"], request.sql = "INSERT INTO notes VALUES (1)", schema.additionalProperties = true }
add = { service = "db", resources = [], request.sql = "UPDATE slots SET n = n + 10" }`
	for name, sql := range sparedReads {
		tools += fmt.Sprintf("\n%s = { service = 'db', tier = 'read', resources = ['slot/1'], isolation = 'claim', request.sql = %q }", name, sql)
	}
	for _, table := range []string{"orders", "later"} {
		request := fmt.Sprintf("service = 'db', resources = ['%s'], request = { sql = 'INSERT INTO %[1]s VALUES ($1)', params = ['{sql}'] }", table)
		tools += fmt.Sprintf("\nheld_%s = { %s }", table, request)
		tools += fmt.Sprintf("\nnow_%s = { %s, tier = 'reversible', undo_leaves_trace = false, undo.sql = 'DELETE FROM %[1]s' }", table, request)
	}
	return tools
}

// afterAnOldSnapshot begins a workflow whose snapshot has read 100 pallets, to which another program has since added 50.
func afterAnOldSnapshot(t *testing.T, db *pgtest.Database, c *cluster, name, read string) attempt {
	db.Run(t, "UPDATE slots SET n = 100")
	w := c.begin(name)
	s := c.snapshot("of-"+name, "'caller':'"+name+"','caller_attempt':1,")
	s.call(read, "{}").has("answer.value.rows.0.n", "100")
	s.commit().has("outcome.state", "COMMITTED")
	db.Run(t, "UPDATE slots SET n = 150")
	return w
}

func TestTheServerSaysWhichTablesASnapshotHasRead(t *testing.T) {
	t.Parallel()
	db, c := startWithSlots(t)
	for read := range sparedReads {
		t.Log(read)
		w := afterAnOldSnapshot(t, db, c, "sets-"+read, read)
		w.call("set", "{'at':'2027-02-01 09:00:00+00'}")
		if failure := w.commit().Get("repair.answers.0.error.message").Str; !strings.Contains(failure, "repeat that very call") {
			t.Errorf("the write after %s gets %q", read, failure)
		}
		w.send("Abort", "")
		wantRow(t, db, "SELECT n FROM slots", "150")

		w = afterAnOldSnapshot(t, db, c, "spares-"+read, read)
		w.call("held_orders", "{'sql':'UPDATE notes SET n = 110'}")
		w.call("add", "{}")
		w.commit().has("outcome.state", "COMMITTED")
		wantRow(t, db, "SELECT n FROM slots", "160")
	}
}

// The settings make certain what is usual for a large table with few matching rows: only a worker calls the function.
func TestASnapshotsReadHidesNoTableInAParallelWorker(t *testing.T) {
	t.Parallel()
	db, c := startWithWallets(t, slotTools()+"\nparallel = { service = 'db', tier = 'read', resources = ['slot/1'], isolation = 'claim', request.sql = 'SELECT sum(in_a_worker()) AS n FROM docks' }")
	db.Run(t, sparedSchema+"; CREATE FUNCTION in_a_worker() RETURNS bigint STABLE PARALLEL SAFE COST 10000 LANGUAGE plpgsql AS 'BEGIN RETURN n FROM slots; END'")
	reconnectWith(t, db, "parallel_leader_participation = off", "parallel_setup_cost = 0", "parallel_tuple_cost = 0", "min_parallel_table_scan_size = 0")
	w := afterAnOldSnapshot(t, db, c, "w", "parallel")
	w.call("set", "{'at':'2027-02-01 09:00:00+00'}")
	w.commit().has("repair.answers.0.kind", "FAILED")
	wantRow(t, db, "SELECT n FROM slots", "150")
}

func reconnectWith(t *testing.T, db *pgtest.Database, settings ...string) {
	for _, setting := range settings {
		db.Run(t, "ALTER DATABASE "+db.Text(t, "SELECT current_database()")+" SET "+setting)
	}
	db.Run(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'sluice%'")
}

// The update stores the very value that the snapshot has seen, so no later read could tell.
func TestTheServerSaysWhichTablesAWriteAfterASnapshotOverwrites(t *testing.T) {
	t.Parallel()
	db, c := startWithSlots(t)
	for _, tool := range []string{"held_orders", "held_later", "now_orders", "now_later"} {
		for i, sql := range []string{"UPDATE notes SET n = 1", "UPDATE slots SET n = 0 WHERE n < 0", "UPDATE slots SET n = 100", "DELETE FROM all_slots", "TRUNCATE slots"} {
			t.Log(tool, sql)
			db.Run(t, "INSERT INTO slots VALUES ('2027-02-01T09:00:00Z') ON CONFLICT DO NOTHING")
			w := afterAnOldSnapshot(t, db, c, fmt.Sprint(tool, i), "plain")
			w.call(tool, "{'sql':'"+sql+"'}")
			if spares := i < 2; spares {
				w.commit().has("outcome.state", "COMMITTED")
				continue
			}
			w.commit().has("repair.answers.0.kind", "FAILED")
			w.send("Abort", "")
			if strings.HasPrefix(tool, "held") {
				wantRow(t, db, "SELECT n FROM slots", "150")
			}
		}
	}
}

func TestAHoldDoesNotRestoreWhatASnapshotHasSeen(t *testing.T) {
	t.Parallel()
	db, c := startWithSlots(t)
	w := afterAnOldSnapshot(t, db, c, "w", "plain")
	w.call("buy", "{}").has("answer.kind", "HELD")
	w.commit().has("repair.answers.0.kind", "FAILED")
}

func TestWithoutCountersEveryWriteToATableOverwritesIt(t *testing.T) {
	t.Parallel()
	db, c := startWithSlots(t)
	reconnectWith(t, db, "track_counts = off")
	w := afterAnOldSnapshot(t, db, c, "w", "field")
	w.call("held_orders", "{'sql':'UPDATE slots SET n = 110'}")
	w.commit().has("repair.answers.0.kind", "FAILED")
	wantRow(t, db, "SELECT n FROM slots", "150")
}

func TestAWriteAfterASnapshotIsJudgedInEachOfTwoDatabases(t *testing.T) {
	t.Parallel()
	other := pgtest.Start(t)
	other.Run(t, "CREATE TABLE slots AS SELECT 0 AS n")
	db, c := startWithWallets(t, slotTools()+"\nset_other = { service = 'other', resources = [], request.sql = 'UPDATE slots SET n = n * 0 + 1' }"+
		"\n[services.other]\ndriver = 'postgres'\nurl = '"+other.URL+"'")
	db.Run(t, sparedSchema)
	arguments := map[string]string{"set_other": "{}", "held_orders": "{'sql':'UPDATE slots SET n = 110'}", "held_later": "{'sql':'UPDATE slots SET n = 110'}"}
	for culprit, calls := range map[string][]string{"held_orders": {"held_orders", "set_other"}, "held_later": {"set_other", "held_later"}} {
		for _, rival := range []bool{true, false} {
			other.Run(t, "UPDATE slots SET n = 0")
			w := afterAnOldSnapshot(t, db, c, fmt.Sprint(culprit, rival), "dynamic")
			if !rival {
				db.Run(t, "UPDATE slots SET n = 100")
			}
			for _, tool := range calls {
				w.call(tool, arguments[tool]).has("answer.kind", "HELD")
			}
			here, there := "110", "1"
			if rival {
				w.commit().has("repair.changes.0.tool", culprit)
				w.send("Abort", "")
				here, there = "150", "0"
			} else {
				w.commit().has("outcome.state", "COMMITTED")
			}
			wantRow(t, db, "SELECT n FROM slots", here)
			wantRow(t, other, "SELECT n FROM slots", there)
		}
	}
}

func TestAWriteBesideADecidingCallRestsOnItsSnapshot(t *testing.T) {
	c := preparePromising(t, ownURL)
	c.text += "[tools.packed]\nservice = 'db'\ntier = 'read'\nresources = ['packed']\nisolation = 'claim'\nrequest.sql = 'SELECT sum(n) AS n FROM parcels'\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	mend(t, c.db, drivers.Check(t.Context(), c.config.Catalog))
	for i, story := range []struct {
		rival, repeats bool
		left           string
	}{{true, false, "150"}, {false, false, "110"}, {true, true, "160"}} {
		c.db.Run(t, "DELETE FROM parcels; INSERT INTO parcels VALUES ('p', 100)")
		name := fmt.Sprint("w", i)
		w, s := c.begin(name), c.snapshot("of-"+name, "'caller':'"+name+"','caller_attempt':1,")
		s.call("packed", "{}").has("answer.value.rows.0.n", "100")
		s.commit().has("outcome.state", "COMMITTED")
		if story.rival {
			c.db.Run(t, "UPDATE parcels SET n = 150")
		}
		if story.repeats {
			w.call("packed", "{}").has("answer.kind", "OK")
		}
		w.call("pack", "{'key':'"+name+"','value':{'n':10}}").has("answer.kind", "OK")
		w.call("ship", "{'key':'"+name+"'}").has("answer.kind", "HELD")
		if story.repeats || !story.rival {
			w.commit().has("outcome.state", "COMMITTED")
		} else {
			w.commit().has("repair.answers.0.kind", "FAILED")
			w.send("Abort", "")
		}
		wantRow(t, c.db, "SELECT sum(n) FROM parcels", story.left)
	}
}

func TestNoTriggerOfAReversibleStatementUsesACollectionsTable(t *testing.T) {
	t.Parallel()
	db, c := startWithSlots(t)
	for _, tool := range []string{"now_orders", "now_later"} {
		w := c.begin(tool)
		w.call(tool, "{'sql':'UPDATE lines SET wallet = NULL'}").has("answer.kind", "OK")
		for _, sql := range []string{
			"SELECT cents FROM wallets", "SELECT cents FROM wallets FOR SHARE", "UPDATE wallets SET cents = 1", "TRUNCATE wallets CASCADE",
			"DO $$BEGIN PERFORM 1 / (cents - cents) FROM wallets; EXCEPTION WHEN division_by_zero THEN END$$",
			// The server reports the same of these two.
			"UPDATE lines SET wallet = NULL; SELECT cents FROM wallets FOR SHARE", "UPDATE lines SET wallet = $$bob$$",
		} {
			if refusal := w.call(tool, "{'sql':'"+sql+"'}").Raw; !strings.Contains(refusal, "the collection wallets outside the commit") {
				t.Errorf("%s gets %s", sql, refusal)
			}
		}
		w.send("Abort", "")
		wantRow(t, db, "SELECT cents FROM wallets WHERE id = 'bob'", "100")
	}
}
