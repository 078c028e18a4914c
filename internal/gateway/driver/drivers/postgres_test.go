//go:build integration

package drivers_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/client"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestPostgreSQL(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	t.Run("conforms", func(t *testing.T) { postgresConforms(t, server) })
	for name, check := range map[string]func(*shop){
		"a hot row loses no update":                                hotRow,
		"a refused workflow aborts whole, and holds nobody up":     refusedWorkflow,
		"what the types rule out is refused at the call":           refusedAtTheCall,
		"another program's update causes a repair":                 func(s *shop) { otherWriter(s, 1, "UPDATE stock SET qty = 7 WHERE sku = 1", "8") },
		"another program's delete causes a repair":                 func(s *shop) { otherWriter(s, 1, "DELETE FROM stock WHERE sku = 1", "1") },
		"another program's insert causes a repair":                 func(s *shop) { otherWriter(s, 3, insertSeven, "8") },
		"an insert that is not yet committed is waited for":        func(s *shop) { uncommittedWriter(s, 3, insertSeven) },
		"an update that is not yet committed is waited for":        func(s *shop) { uncommittedWriter(s, 1, "UPDATE stock SET qty = 7 WHERE sku = 1") },
		"no update is lost beside another program":                 besideAnotherProgram,
		"operations reach the database in call order":              inCallOrder,
		"two spellings of a key cannot both be sold":               twoSpellings,
		"reads return what was stored":                             readsAsStored,
		"a trigger's change causes a repair, and a skip a refusal": triggers,
		"a SQL read that has changed causes a repair":              repeatedRead,
		"a reversible statement cannot undermine an earlier read":  reversibleAfterRead,
		"a stream of slow workflows does not hold up a quick one":  slowStream,
		"lost sessions do not refuse a workflow for good":          lostSessions,
		"arguments stay out of the SQL":                            hostileArguments,
		"reversible and irreversible statements":                   keyedStatements,
		"check plans every statement":                              checked,
		"old answers are removed":                                  boundedAnswers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := server.Another(t)
			db.Run(t, shopSchema)
			check(&shop{T: t, db: db, config: strings.ReplaceAll(shopConfig, "URL", db.URL)})
		})
	}
}

func postgresConforms(t *testing.T, server *pgtest.Database) {
	const schema = `
		CREATE TABLE effects (name text);
		CREATE TABLE things (name text PRIMARY KEY, n int);
		CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF new.name LIKE 'unknown%' THEN RAISE 'no %', new.name; END IF;
			IF tg_table_name = 'things' THEN INSERT INTO effects VALUES (new.name); END IF;
			RETURN new; END $$;
		CREATE TRIGGER vet BEFORE INSERT ON effects FOR EACH ROW EXECUTE FUNCTION vet();
		CREATE TRIGGER vet AFTER INSERT OR UPDATE ON things FOR EACH ROW EXECUTE FUNCTION vet()`
	const statement = "service = 's'\nrequest = { sql = 'INSERT INTO effects VALUES ($1)', params = ['{name}'] }\n"
	for name, tool := range map[string]string{
		"bufferable":   statement,
		"irreversible": statement + "tier = 'irreversible'\nresources = []\nmay_refuse = true",
		"records": "records = 'things'\nop = 'put'\nkey = '{name}'\nvalue = 'row'\n" +
			"[records.things]\nservice = 's'\ntable = 'things'\nkey_columns = ['name']\ncolumns = ['n']",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mark := "COMMIT\x00"
			if name == "irreversible" {
				mark = "commit\x00" // as a statement spells it
			}
			conform(t, func(t *testing.T) subject {
				db := server.Another(t)
				db.Run(t, schema)
				url := strings.Replace(db.URL, "postgres@"+db.Address, "postgres:${SLUICE_TEST_SECRET}@ADDRESS", 1)
				return subject{
					server: db.Address, mark: mark, once: true,
					config: fmt.Sprintf("[services.s]\ndriver = 'postgres'\ntimeout = '2s'\nurl = %q\n[tools.act]\n%s", url, tool),
					count: func(name string) int {
						n, _ := strconv.Atoi(db.Text(t, "SELECT count(*) FROM effects WHERE name = $1", name))
						return n
					},
				}
			})
		})
	}
}

const shopSchema = `
	CREATE TABLE stock (site text, sku int, qty int NOT NULL CHECK (qty BETWEEN 0 AND 150), price numeric(8,2),
		since date DEFAULT '2020-01-01', "odd ""name" jsonb, touched timestamptz, PRIMARY KEY (site, sku));
	INSERT INTO stock (site, sku, qty) VALUES ('r', 1, 100), ('r', 2, 100);
	CREATE TABLE notes (id serial, note text UNIQUE DEFERRABLE INITIALLY DEFERRED, tx bigint DEFAULT txid_current());
	CREATE EXTENSION citext;
	CREATE TABLE parents (name citext PRIMARY KEY, seat int UNIQUE, qty int NOT NULL DEFAULT 0, label text NOT NULL);
	CREATE TABLE children (name text PRIMARY KEY, parent citext REFERENCES parents ON DELETE CASCADE)`

const insertSeven = "INSERT INTO stock (site, sku, qty) VALUES ('r', 3, 7)"

const shopConfig = `
	[services.s]
	driver = "postgres"
	url = "URL"
	timeout = "1m"
	connections = 4
	[records.stock]
	service = "s"
	table = "public.stock"
	key_columns = ["site", "sku"]
	columns = ["qty", "price", "since", 'odd "name']
	[records]
	parents = { service = "s", table = "parents", key_columns = ["name"], columns = ["seat", "qty", "label"] }
	children = { service = "s", table = "children", key_columns = ["name"], columns = ["parent"] }
	[tools]
	restock = { records = "stock", op = "add", key = "r/{sku}", field = "qty", amount = "qty" }
	put_parent = { records = "parents", op = "put", key = "{name}", value = "row" }
	take_parent = { records = "parents", op = "add", key = "{name}", field = "qty", amount = -1, min = 0 }
	give_parent = { records = "parents", op = "add", key = "{name}", field = "qty", amount = 1 }
	delete_parent = { records = "parents", op = "delete", key = "{name}" }
	get_child = { records = "children", op = "get", key = "{name}" }
	put_child = { records = "children", op = "put", key = "{name}", value = "row" }
	get = { records = "stock", op = "get", key = "r/{sku}" }
	put = { records = "stock", op = "put", key = "r/{sku}", value = "row" }
	delete = { records = "stock", op = "delete", key = "r/{sku}" }
	take = { records = "stock", op = "add", key = "r/{sku}", field = "qty", amount = -1, min = 0 }
	note = { service = "s", resources = ["notes"], request = { sql = "INSERT INTO notes (note) VALUES ($1)", params = ["{note}"] } }
	total = { service = "s", tier = "read", request.sql = "SELECT sum(qty) AS qty FROM stock" }
	notes = { service = "s", tier = "read", resources = ["notes"], isolation = "claim", request.sql = "SELECT note, id > 0 AS real, 1.50 AS n, NULL AS none FROM notes ORDER BY id" }
	sneak = { service = "s", tier = "read", request.sql = "DELETE FROM notes" }
	miscounted = { service = "s", tier = "read", request.sql = "SELECT $1::int" }
	[tools.number]
	service = "s"
	tier = "irreversible"
	resources = []
	may_refuse = true
	request = { sql = "INSERT INTO notes (note) VALUES ($1) RETURNING id", params = ["{note}"], min_rows = 1 }
	[tools.pin]
	service = "s"
	tier = "reversible"
	undo_leaves_trace = false
	resources = []
	request = { sql = "INSERT INTO notes (note) SELECT $1::text WHERE $1 <> 'taken' RETURNING id", params = ["{note}"], min_rows = 1 }
	undo = { sql = "DELETE FROM notes WHERE id = $1", params = ["{@result.rows.0.id}"] }`

type shop struct {
	*testing.T
	db     *pgtest.Database
	config string
}

func (s *shop) start() *cluster { return startCluster(s.T, s.config) }

func (s *shop) want(query, want string) {
	s.Helper()
	if got := s.db.Text(s, query); got != want {
		s.Fatalf("%s: got %q, want %q", query, got, want)
	}
}

func (c *cluster) wantResults(want string, calls ...call) {
	c.t.Helper()
	if got, err := c.results(calls, nil); got != want || err != nil {
		c.t.Fatalf("got %s, %v, want %s", got, err, want)
	}
}

func (c *cluster) wantError(want string, calls ...call) {
	c.t.Helper()
	if err := c.run(calls, nil); err == nil || !strings.Contains(err.Error(), want) {
		c.t.Fatalf("%v: got %v, want %s", calls, err, want)
	}
}

func (c *cluster) commit(calls ...call) {
	c.t.Helper()
	must(c.t, c.run(calls, nil))
}

func on(tool string, sku any) call      { return call{tool, client.Args{"sku": sku}} }
func put(sku int, row client.Args) call { return call{"put", client.Args{"sku": sku, "row": row}} }
func noted(tool string, note any) call  { return call{tool, client.Args{"note": note}} }

func hotRow(s *shop) {
	c := s.start()
	var workers sync.WaitGroup
	for i := range 120 {
		workers.Go(func() {
			err := c.run([]call{on("take", 1), noted("note", i), noted("note", -i-1)}, nil)
			if _, refused := errors.AsType[*client.RefusedError](err); err != nil && !refused {
				s.Error(err)
			}
		})
	}
	workers.Wait()
	c.Drain(s)
	s.want("SELECT qty FROM stock WHERE sku = 1", "0")
	s.want("SELECT count(*) FROM notes a JOIN notes b ON a.note::int = -b.note::int - 1 AND a.tx = b.tx", "200")
	// The database gets its id some time after its first commit.
	s.want("SELECT (SELECT count(*) FROM sluice_progress WHERE lane NOT LIKE 'id #%'), (SELECT count(*) FROM sluice_calls)", "1,0")
	s.want("SELECT count(*) FROM (SELECT FROM sluice_progress WHERE lane LIKE 'id #%' OFFSET 1) others", "0")
}

func hostileArguments(s *shop) {
	c := s.start()
	const hostile = `'); DROP TABLE notes; -- $2 \u0000`
	c.commit(noted("note", hostile))
	c.wantResults(`{"rows":[{"note":"'); DROP TABLE notes; -- $2 \\u0000","real":true,"n":1.50,"none":null}],"count":1}`, call{"notes", nil})
	c.wantError("22P02", on("get", "1 OR true"))
	c.wantError(`spelled "r/1"`, on("get", "01"))
	c.wantError("U+0000", noted("note", "\x00"))
	c.wantError("but the columns are", put(1, client.Args{"qty = 0 --": 1}))
	c.wantError("25006", call{"sneak", nil})
	c.wantError("takes 1 parameters", call{"miscounted", nil})
}

func keyedStatements(s *shop) {
	c := s.start()
	err := c.run([]call{noted("pin", "undone")}, func() error {
		s.want("SELECT note FROM notes", "undone")
		return errSecondThoughts
	})
	if err != errSecondThoughts {
		s.Fatal(err)
	}
	c.wantError("matched 0 rows", noted("pin", "taken"))
	c.commit(noted("pin", "kept"), noted("number", "quoted"), noted("number", "after {{sluice:1.rows.0.id}}"))
	c.Drain(s)
	s.want("SELECT id, note FROM notes ORDER BY id", "2,kept;3,quoted;4,after 3")
}

func boundedAnswers(s *shop) {
	tools, d := open(s.T, s.config)
	send := func(key, note string, want driver.Kind) {
		s.Helper()
		call := &driver.Call{Tool: tools.Tools["number"], Key: key, Arguments: fmt.Appendf(nil, `{"note":%q}`, note)}
		if answer := d.Send(s.Context(), time.Now().Add(maxWait), call); answer.Kind != want {
			s.Fatalf("got %+v, want kind %d", answer, want)
		}
	}
	send("1", "a", driver.Done)
	send("2", "a", driver.Refused)
	s.db.Run(s, "DELETE FROM notes")
	send("2", "a", driver.Refused) // it is remembered
	s.db.Run(s, "UPDATE sluice_calls SET expires = now() - interval '1s'")
	send("3", "a", driver.Done)
	s.want("SELECT key FROM sluice_calls", "3")
}

func checked(s *shop) {
	const miscounted = "tools.miscounted.request: the request cannot be made: the statement takes 1"
	wantMistakes(s.T, s.config, miscounted)
	s.db.Run(s, "ALTER TABLE stock DROP CONSTRAINT stock_pkey; ALTER TABLE notes RENAME id TO number")
	wantMistakes(s.T, s.config, "records.stock: the request cannot be made: \"public\".\"stock\" needs a primary key", miscounted, "tools.notes.request: service s answered 42703",
		"tools.number.request", "tools.pin.request", "tools.pin.undo")
	s.want("SELECT count(*), to_regclass('sluice_progress') FROM stock", "2,")
}
