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

	"sluice/api"
	"sluice/client"
	"sluice/internal/catalog"
	"sluice/internal/driver"
	"sluice/internal/driver/pgdriver/pgtest"
)

func TestPostgreSQL(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	t.Run("conforms", func(t *testing.T) { postgresConforms(t, server) })
	for name, check := range map[string]func(*shop){
		"a hot row loses no update":                   hotRow,
		"a workflow lands whole or is parked alone":   wholeOrParked,
		"values that the database respells":           normalised,
		"a version survives a delete":                 deleted,
		"a foreign write after the read":              func(s *shop) { foreignWrite(s, false, "UPDATE stock SET qty = 7 WHERE sku = 1") },
		"a foreign write after Sluice's own":          func(s *shop) { foreignWrite(s, true, "UPDATE stock SET qty = 7 WHERE sku = 1") },
		"a foreign delete":                            func(s *shop) { foreignWrite(s, true, "DELETE FROM stock WHERE sku = 1") },
		"a foreign insert that is not yet committed":  func(s *shop) { foreignRace(s, 3, "INSERT INTO stock (site, sku, qty) VALUES ('r', 3, 7)") },
		"a foreign update that is not yet committed":  func(s *shop) { foreignRace(s, 1, "UPDATE stock SET qty = 7") },
		"a statement that writes a record is foreign": statementIsForeign,
		"late copies of a split or refused job":       lateJobs,
		"arguments stay out of the SQL":               hostileArguments,
		"reversible and irreversible statements":      keyedStatements,
		"check plans every statement":                 checked,
		"old answers are removed":                     boundedAnswers,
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
		"irreversible": statement + "tier = 'irreversible'",
		"records": "records = 'things'\nop = 'put'\nkey = '{name}'\nvalue = 'row'\n" +
			"[records.things]\nservice = 's'\ntable = 'things'\nkey_columns = ['name']\ncolumns = ['n']",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conform(t, func(t *testing.T) subject {
				db := server.Another(t)
				db.Run(t, schema)
				url := strings.Replace(db.URL, "postgres@"+db.Address, "postgres:${SLUICE_TEST_SECRET}@ADDRESS", 1)
				return subject{
					server: db.Address, mark: "commit\x00", once: true,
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
	CREATE TABLE stock (site text, sku int, qty int NOT NULL CHECK (qty >= 0), price numeric(8,2),
		since date DEFAULT '2020-01-01', "odd ""name" jsonb, touched timestamptz, PRIMARY KEY (site, sku));
	INSERT INTO stock (site, sku, qty) VALUES ('r', 1, 100), ('r', 2, 100);
	CREATE TABLE notes (id serial, note text UNIQUE DEFERRABLE INITIALLY DEFERRED, tx bigint DEFAULT txid_current())`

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
	[tools]
	get = { records = "stock", op = "get", key = "r/{sku}" }
	put = { records = "stock", op = "put", key = "r/{sku}", value = "row" }
	delete = { records = "stock", op = "delete", key = "r/{sku}" }
	take = { records = "stock", op = "add", key = "r/{sku}", field = "qty", amount = -1, min = 0 }
	note = { service = "s", resources = ["notes"], request = { sql = "INSERT INTO notes (note) VALUES ($1)", params = ["{note}"] } }
	clear = { service = "s", request.sql = "UPDATE stock SET qty = 0" }
	notes = { service = "s", tier = "read", resources = ["notes"], request.sql = "SELECT note, id > 0 AS real, 1.50 AS n, NULL AS none FROM notes ORDER BY id" }
	sneak = { service = "s", tier = "read", request.sql = "DELETE FROM notes" }
	miscounted = { service = "s", tier = "read", request.sql = "SELECT $1::int" }
	[tools.number]
	service = "s"
	tier = "irreversible"
	request = { sql = "INSERT INTO notes (note) VALUES ($1) RETURNING id", params = ["{note}"] }
	[tools.pin]
	service = "s"
	tier = "reversible"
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

func (c *cluster) resolve(parked *api.Parked, action api.ResolveRequest_Action) {
	c.t.Helper()
	_, err := c.admin.Resolve(c.t.Context(), &api.ResolveRequest{Effect: parked.Effect, Round: parked.Round, Action: action})
	must(c.t, err)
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
	s.want("SELECT (SELECT count(*) FROM sluice_lanes), (SELECT count(*) FROM sluice_calls), version FROM sluice_versions", "1,0,100")
}

func wholeOrParked(s *shop) {
	c := s.start()
	c.commit(on("take", 1), noted("note", "first"))
	c.Drain(s)
	// The lane is held up, so that the workflows after the next one share a job.
	lock, err := s.db.Begin(s.Context())
	must(s.T, err)
	defer lock.Rollback(s.Context())
	_, err = lock.Exec(s.Context(), "SELECT FROM sluice_lanes FOR UPDATE")
	must(s.T, err)
	c.commit(noted("note", "ahead"))
	c.commit(on("take", 1), noted("note", "before"))
	c.commit(on("take", 2), noted("note", "bad"), noted("note", "first"))
	c.commit(on("take", 1), noted("note", "after"))
	must(s.T, lock.Rollback(s.Context()))

	parked := c.awaitParked()
	if parked.InDoubt || !strings.Contains(parked.Reason, "23505") {
		s.Fatal(parked)
	}
	s.want("SELECT qty FROM stock ORDER BY sku", "98;100")
	s.want("SELECT note FROM notes ORDER BY id", "first;ahead;before")
	s.db.Run(s, "DELETE FROM notes WHERE note = 'first'")
	c.resolve(parked, api.ResolveRequest_RETRY)
	c.Drain(s)
	s.want("SELECT qty FROM stock ORDER BY sku", "97;99")
	s.want("SELECT note FROM notes ORDER BY id", "ahead;before;bad;first;after")
}

func normalised(s *shop) {
	c := s.start()
	for range 2 {
		c.commit(put(3, client.Args{"qty": 5, "price": 1.499, `odd "name`: []any{"x", 1}}))
		c.Drain(s)
		s.db.Run(s, "UPDATE stock SET touched = now()") // not one of the record's columns
		c.commit(on("take", 3))
		c.Drain(s)
	}
	s.start().wantResults(`{"qty":4,"price":1.50,"since":"2020-01-01","odd \"name":["x",1]} null`, on("get", 3), on("get", 4))
}

func deleted(s *shop) {
	c := s.start()
	c.commit(on("take", 1), on("delete", 1), on("delete", 1))
	c.Drain(s)
	s.want("SELECT sku FROM stock", "2")
	c = s.start() // which remembers nothing
	c.commit(put(1, client.Args{"qty": 1}))
	c.Drain(s)
	s.want("SELECT qty, version FROM stock, sluice_versions WHERE sku = 1", "1,4")
}

func foreignWrite(s *shop, written bool, write string) {
	c := s.start()
	if written {
		c.commit(on("take", 1))
		c.Drain(s)
	}
	var before string
	must(s.T, c.run([]call{on("take", 2), on("take", 1), noted("note", "x")}, func() error {
		s.db.Run(s, write)
		before = s.db.Text(s, "SELECT * FROM stock ORDER BY sku")
		return nil
	}))
	parked := c.awaitParked()
	if !strings.Contains(parked.Reason, "stock/r/1 holds") {
		s.Fatal(parked)
	}
	if err := c.run([]call{on("get", 1)}, nil); codeOf(err) != api.Error_FOREIGN_WRITE {
		s.Fatal(err)
	}

	c.resolve(parked, api.ResolveRequest_GIVE_UP)
	c.Drain(s)
	s.want("SELECT * FROM stock ORDER BY sku", before)
	s.want("SELECT count(*) FROM notes", "0")
	c.commit(put(1, client.Args{"qty": 50}), on("take", 2)) // the database is believed again
	c.Drain(s)
	s.want("SELECT qty FROM stock ORDER BY sku", "50;99")
}

// foreignRace commits a foreign write while Sluice's own is waiting for the row.
func foreignRace(s *shop, sku int, write string) {
	c := s.start()
	other, err := s.db.Begin(s.Context())
	must(s.T, err)
	defer other.Rollback(s.Context())
	_, err = other.Exec(s.Context(), write)
	must(s.T, err)
	c.commit(put(sku, client.Args{"qty": 1}))
	await(s.T, func() bool {
		return s.db.Text(s, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'transactionid'") == "1"
	})
	must(s.T, other.Commit(s.Context()))
	if parked := c.awaitParked(); !strings.Contains(parked.Reason, fmt.Sprintf("stock/r/%d holds", sku)) {
		s.Fatal(parked)
	}
	s.want(fmt.Sprint("SELECT qty FROM stock WHERE sku = ", sku), "7")
}

// apply returns a function that applies effects with a grant, and checks the answer.
func (s *shop) apply() (*catalog.Catalog, func(grant uint64, want driver.Kind, effects ...driver.Effect)) {
	tools, d := open(s.T, s.config)
	return tools, func(grant uint64, want driver.Kind, effects ...driver.Effect) {
		s.Helper()
		job := &driver.Job{Lane: "lane", Grant: grant, Effects: effects}
		if answer := d.(driver.Atomic).Apply(s.Context(), time.Now().Add(patience), job); answer.Kind != want {
			s.Fatalf("got %+v, want kind %d", answer, want)
		}
	}
}

func statementIsForeign(s *shop) {
	tools, apply := s.apply()
	write := func(id uint64, previous, value string) driver.Effect {
		return driver.Effect{ID: id, Records: tools.Records["stock"], Writes: []driver.Write{{Key: "r/3", Version: id, Previous: []byte(previous), Value: []byte(value)}}}
	}
	first, second := write(1, "", `{"qty":5}`), write(3, `{"qty":5}`, `{"qty":4}`)
	apply(1, driver.Mismatch, first, driver.Effect{ID: 2, Call: &driver.Call{Tool: tools.Tools["clear"]}}, second)
	s.want("SELECT qty FROM stock", "100;100")
	apply(2, driver.Done, first, second)
}

func lateJobs(s *shop) {
	tools, apply := s.apply()
	note := func(id uint64, text string) driver.Effect {
		return driver.Effect{ID: id, Call: &driver.Call{Tool: tools.Tools["note"], Arguments: fmt.Appendf(nil, `{"note":%q}`, text)}}
	}
	a, b, c := note(1, "a"), note(2, "b"), note(3, "c")
	s.db.Run(s, "INSERT INTO notes (note) VALUES ('b')")
	apply(1, driver.Refused, a, b)
	apply(2, driver.Done, a)
	apply(3, driver.Refused, b)

	// The obstacle goes, but b is parked as refused and an operator may give it up.
	s.db.Run(s, "DELETE FROM notes WHERE note = 'b'")
	apply(1, driver.Refused, a, b)
	apply(3, driver.Refused, b)
	s.want("SELECT note FROM notes", "a")

	apply(4, driver.Done, b)
	apply(5, driver.Done, b, c) // overlaps what is done
	apply(5, driver.Done, b, c)
	s.want("SELECT note FROM notes ORDER BY id", "a;b;c")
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
		if answer := d.Send(s.Context(), time.Now().Add(patience), call); answer.Kind != want {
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
	s.want("SELECT count(*), to_regclass('sluice_lanes') FROM stock", "2,")
}
