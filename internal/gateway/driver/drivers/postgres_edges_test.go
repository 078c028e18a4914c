//go:build integration

package drivers_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// pgEdgeShop makes a database, and returns a shop whose configuration is the service s and then tools.
func pgEdgeShop(t *testing.T, schema, tools string) *shop {
	db := pgtest.Start(t)
	db.Run(t, schema)
	return &shop{T: t, db: db, config: fmt.Sprintf("[services.s]\ndriver = 'postgres'\nurl = %q\n%s", db.URL, tools)}
}

// pgEdgeRun runs one attempt of a workflow, for a limited time.
func pgEdgeRun(c *cluster, limit time.Duration, body func(context.Context, *client.Tx) (string, error)) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), limit)
	defer cancel()
	result, err := client.Run(ctx, c.Client, client.Workflow{ID: rand.Text(), MaxAttempts: 1}, body)
	return result.Value, err
}

func pgEdgeCalls(calls ...call) func(context.Context, *client.Tx) (string, error) {
	return func(ctx context.Context, tx *client.Tx) (last string, err error) {
		for _, c := range calls {
			value, err := client.Call[json.RawMessage](ctx, tx, c.tool, c.arguments)
			if err != nil {
				return "", err
			}
			last = string(value)
		}
		return last, nil
	}
}

// A prepared parameter keeps its type after ALTER TABLE. The lane parses its statements anew, and Send must too.
func TestPGEdgeStatementAfterAColumnIsWidened(t *testing.T) {
	const tools = `connections = 1
		[tools.record]
		service = "s"
		tier = "%s"
		resources = ["visit/{id}"]
		request = { sql = "INSERT INTO visits VALUES ($1, $2, $3)", params = ["{id}", "{at}", "{kg}"] }
		%s`
	for tier, more := range map[string]string{
		"bufferable": "", "irreversible": "may_refuse = true", "reversible": "undo_leaves_trace = false\n" + `undo = { sql = "DELETE FROM visits WHERE id = $1", params = ["{id}"] }`,
	} {
		t.Run(tier, func(t *testing.T) {
			s := pgEdgeShop(t, "CREATE TABLE visits (id int, at date, kg real)", fmt.Sprintf(tools, tier, more))
			c := s.start()
			c.commit(call{"record", client.Args{"id": 1, "at": "2030-01-01", "kg": 1}})
			c.Drain(t)
			s.db.Run(t, "ALTER TABLE visits ALTER at TYPE timestamp, ALTER kg TYPE numeric")
			c.commit(call{"record", client.Args{"id": 2, "at": "2030-01-02 13:45:00", "kg": json.Number("1234567.89")}})
			c.Drain(t)
			s.want("SELECT at, kg FROM visits WHERE id = 2", "2030-01-02 13:45:00,1234567.89")
		})
	}
}

const pgEdgeOwnCodeSchema = `
	CREATE TABLE seats (k text PRIMARY KEY, n int NOT NULL DEFAULT 0);
	CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF new.n > 9 THEN RAISE 'too many seats' USING ERRCODE = 'U0001'; END IF; RETURN new; END $$;
	CREATE TRIGGER vet BEFORE INSERT OR UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION vet();
	CREATE TABLE holds (LIKE seats);
	CREATE TRIGGER vet BEFORE INSERT ON holds FOR EACH ROW EXECUTE FUNCTION vet();
	CREATE FUNCTION price(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		IF n > 9 THEN RAISE 'too many seats' USING ERRCODE = 'U0001'; END IF; RETURN n; END $$`

const pgEdgeOwnCodeTools = `
	[records.seats]
	service = "s"
	table = "seats"
	key_columns = ["k"]
	columns = ["n"]
	[tools]
	put = { records = "seats", op = "put", key = "{k}", value = "row" }
	full = { records = "seats", op = "check", key = "{k}", field = "n", min = 100 }
	price = { service = "s", tier = "read", request = { sql = "SELECT price($1)", params = ["{n}"] } }
	[tools.hold]
	service = "s"
	tier = "reversible"
	undo_leaves_trace = false
	resources = ["show/{k}"]
	request = { sql = "INSERT INTO holds VALUES ($1, $2)", params = ["{k}", "{n}"] }
	undo = { sql = "DELETE FROM holds WHERE k = $1", params = ["{k}"] }`

// An application's own SQLSTATE is a refusal in the lane. Outside it, it must be one too.
func TestPGEdgeOwnSQLStateIsARefusal(t *testing.T) {
	const limit = 15 * time.Second
	for name, calls := range map[string][]call{
		"reversible": {{"hold", client.Args{"k": "a", "n": 10}}},
		"read":       {{"price", client.Args{"n": 10}}},
		"rehearsal":  {{"put", client.Args{"k": "b", "row": client.Args{"n": 10}}}, {"full", client.Args{"k": "b"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := pgEdgeShop(t, pgEdgeOwnCodeSchema, pgEdgeOwnCodeTools).start()
			if _, err := pgEdgeRun(c, limit, pgEdgeCalls(calls...)); err == nil || !strings.Contains(err.Error(), "too many seats") {
				t.Errorf("got %v, want the database's refusal", err)
			}
			if _, err := pgEdgeRun(c, limit, pgEdgeCalls(call{"hold", client.Args{"k": "a", "n": 1}})); err != nil {
				t.Errorf("a later, valid workflow: %v", err)
			}
		})
	}
}

// Only a password is a credential. A user's or a host's name in a row is the user's data.
func TestPGEdgeReadIsNotAlteredForTheNameOfItsUserOrHost(t *testing.T) {
	db := pgtest.Start(t)
	db.Run(t, `CREATE ROLE tidewater LOGIN SUPERUSER; CREATE TABLE contacts (mail text, link text);
		INSERT INTO contacts VALUES ('ops@tidewater.example', 'http://127.0.0.1/a')`)
	host, port, _ := strings.Cut(db.Address, ":")
	t.Setenv("EDGE_USER", "tidewater")
	t.Setenv("EDGE_HOST", host)
	c := startCluster(t, `[services.s]
		driver = "postgres"
		url = "postgres://${EDGE_USER}@${EDGE_HOST}:`+port+`/postgres?sslmode=disable"
		[tools]
		contacts = { service = "s", tier = "read", request.sql = "SELECT * FROM contacts" }`)
	c.wantResults(`{"rows":[{"mail":"ops@tidewater.example","link":"http://127.0.0.1/a"}],"count":1}`, call{"contacts", nil})
}

// A statement in the lane must not overtake an earlier effect that has its ordering key.
func TestPGEdgeLaneKeepsAnOrderingKey(t *testing.T) {
	s := pgEdgeShop(t, "CREATE TABLE parcels (id int PRIMARY KEY, state text); INSERT INTO parcels VALUES (1, 'new')", `
		[tools.ship]
		service = "s"
		tier = "irreversible"
		resources = []
		never_refuses = true
		order = "parcel/{id}"
		request = { sql = "UPDATE parcels SET state = 'shipped' WHERE id = $1", params = ["{id}"] }
		[tools.deliver]
		service = "s"
		order = "parcel/{id}"
		request = { sql = "UPDATE parcels SET state = 'delivered' WHERE id = $1", params = ["{id}"] }
		[tools.book]
		service = "carrier"
		resources = []
		never_refuses = true
		request = { path = "/" }
		[services.carrier]
		dedupe = "key"
		done = "2xx"
		`)
	carrier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(2 * time.Second)
		fmt.Fprint(w, "{}")
	}))
	defer carrier.Close()
	s.config += fmt.Sprintf("url = %q", carrier.URL)
	c := s.start()
	c.commit(call{"book", client.Args{}}, call{"ship", client.Args{"id": 1}})
	c.commit(call{"deliver", client.Args{"id": 1}})
	c.Drain(t)
	s.want("SELECT state FROM parcels", "delivered")
	_, err := pgEdgeRun(c, maxWait, pgEdgeCalls(call{"ship", client.Args{"id": 1}}, call{"deliver", client.Args{"id": 1}}))
	if err == nil || !strings.Contains(err.Error(), "would overtake") {
		t.Errorf("in one workflow: got %v, want a refusal of the second call", err)
	}
}

// A rehearsal that holds one of the pool's connections must not wait for a second.
func TestPGEdgeRehearsalsDoNotDeadlockThePool(t *testing.T) {
	s := pgEdgeShop(t, `
		CREATE TABLE lines (k text PRIMARY KEY, n int NOT NULL);
		CREATE TABLE totals (k text PRIMARY KEY, n int NOT NULL);
		CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO totals VALUES (new.k, new.n); RETURN new; END $$;
		CREATE TRIGGER total AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION total()`, `
		[records]
		lines = { service = "s", table = "lines", key_columns = ["k"], columns = ["n"] }
		totals = { service = "s", table = "totals", key_columns = ["k"], columns = ["n"] }
		[tools]
		add_line = { records = "lines", op = "put", key = "{k}", value = "row" }
		has_total = { records = "totals", op = "check", key = "{k}", field = "n", min = 1 }`)
	c := s.start()
	order := func(k string) error {
		_, err := pgEdgeRun(c, 2*maxWait, pgEdgeCalls(call{"add_line", client.Args{"k": k, "row": client.Args{"n": 1}}}, call{"has_total", client.Args{"k": k}}))
		return err
	}
	must(t, order("alone"))
	var workers sync.WaitGroup
	var failed, stalled atomic.Int32
	for i := range 100 {
		workers.Go(func() {
			began := time.Now()
			if err := order(fmt.Sprint(i)); err != nil && failed.Add(1) == 1 {
				t.Log(err)
			}
			if time.Since(began) > 9*time.Second { // the service's timeout is 10 s
				stalled.Add(1)
			}
		})
	}
	workers.Wait()
	if failed.Load()+stalled.Load() > 0 {
		t.Fatalf("of 100 workflows on different rows, %d stalled until a time-out and %d failed", stalled.Load(), failed.Load())
	}
}

// An add to a generated column must be refused, and not be dropped while the rest of its workflow commits.
func TestPGEdgeWriteToAGeneratedColumn(t *testing.T) {
	s := pgEdgeShop(t, `CREATE TABLE bins (k text PRIMARY KEY, size int, used int, free int GENERATED ALWAYS AS (size - used) STORED);
		INSERT INTO bins VALUES ('a', 10, 0)`, `
		[records]
		bins = { service = "s", table = "bins", key_columns = ["k"], columns = ["size", "used", "free"] }
		[tools]
		take = { records = "bins", op = "add", key = "{k}", field = "free", amount = -1, min = 0 }
		put = { records = "bins", op = "put", key = "{k}", value = "row" }
		one = { service = "s", tier = "read", request.sql = "SELECT 1" }`)
	c := s.start()
	take := call{"take", client.Args{"k": "a"}}
	for name, calls := range map[string][]call{
		"an add":                   {take},
		"an add beside a SQL read": {{"one", nil}, take},
		"a put":                    {{"put", client.Args{"k": "a", "row": client.Args{"size": 10, "used": 0, "free": 9}}}},
	} {
		if err := c.run(calls, nil); err == nil && s.db.Text(t, "SELECT free FROM bins") != "9" {
			t.Errorf("%s has committed, and changed nothing", name)
		}
	}
}

// Verdicts that only tell a run what its own writes have stored must not count as another program's interference.
func TestPGEdgeWorkflowReadsBackManyOfItsOwnWrites(t *testing.T) {
	s := pgEdgeShop(t, "CREATE TABLE lines (k int PRIMARY KEY, price numeric(8,2))", `
		[records]
		lines = { service = "s", table = "lines", key_columns = ["k"], columns = ["price"] }
		[tools]
		put = { records = "lines", op = "put", key = "{k}", value = "row" }
		get = { records = "lines", op = "get", key = "{k}" }`)
	c := s.start()
	for _, lines := range []int{15, 16, 50} {
		var calls []call
		for i := range lines {
			k := 100*lines + i
			calls = append(calls, call{"put", client.Args{"k": k, "row": client.Args{"price": 1.5}}}, call{"get", client.Args{"k": k}})
		}
		if err := c.run(calls, nil); err != nil {
			t.Errorf("%d lines, alone on an idle database: %v", lines, err)
		}
	}
}

// After the commonest of migrations, a valid statement must not be refused for the type that its column used to have.
func TestPGEdgeStatementAfterAnIDBecomesBigint(t *testing.T) {
	s := pgEdgeShop(t, "CREATE TABLE visits (id int)", `connections = 1
		[tools]
		record = { service = "s", tier = "irreversible", resources = [], may_refuse = true, request = { sql = "INSERT INTO visits VALUES ($1)", params = ["{id}"] } }`)
	c := s.start()
	c.commit(call{"record", client.Args{"id": 1}})
	c.Drain(t)
	s.db.Run(t, "ALTER TABLE visits ALTER id TYPE bigint")
	c.commit(call{"record", client.Args{"id": 1 << 40}})
	c.Drain(t)
	s.want("SELECT count(*) FROM visits", "2")
}

// A statement may set the role or the search path for itself. Sluice's own bookkeeping must not run under those.
func TestPGEdgeStatementThatSetsItsRoleOrPathIsDelivered(t *testing.T) {
	for name, setting := range map[string]string{"role": "ROLE tenant", "path": "search_path = tenant"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := pgEdgeShop(t, `CREATE ROLE tenant; CREATE SCHEMA tenant AUTHORIZATION tenant;
				CREATE TABLE tenant.invoices (id int); GRANT INSERT ON tenant.invoices TO tenant;
				CREATE FUNCTION bill(id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
					SET LOCAL `+setting+`; INSERT INTO tenant.invoices VALUES (id); END $$`, `
				[tools]
				bill = { service = "s", request = { sql = "SELECT bill($1)", params = ["{id}"] } }
				bill_after = { service = "s", tier = "irreversible", resources = [], never_refuses = true, request = { sql = "SELECT bill($1)", params = ["{id}"] } }`)
			c := s.start()
			c.commit(call{"bill", client.Args{"id": 1}})
			c.commit(call{"bill_after", client.Args{"id": 2}})
			for end := time.Now().Add(15 * time.Second); time.Now().Before(end) && s.db.Text(t, "SELECT count(*) FROM tenant.invoices") != "2"; {
				time.Sleep(20 * time.Millisecond)
			}
			s.want("SELECT id FROM tenant.invoices ORDER BY id", "1;2")
		})
	}
}

// A trigger that copies from a busy row leaves another value each time, as now() does. That is no reason to refuse for good.
func TestPGEdgeCopyOfABusyRowIsNotTakenForTheClock(t *testing.T) {
	s := pgEdgeShop(t, `CREATE TABLE rate (n int); INSERT INTO rate VALUES (0); CREATE TABLE quotes (k text PRIMARY KEY, n int);
		CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.n = (SELECT n FROM rate); RETURN new; END $$;
		CREATE TRIGGER price BEFORE INSERT ON quotes FOR EACH ROW EXECUTE FUNCTION price()`, `
		[records]
		quotes = { service = "s", table = "quotes", key_columns = ["k"], columns = ["n"] }
		[tools]
		put = { records = "quotes", op = "put", key = "{k}", value = "row" }
		get = { records = "quotes", op = "get", key = "{k}" }`)
	quote, runs := pgEdgeCalls(call{"put", client.Args{"k": "a", "row": client.Args{}}}, call{"get", client.Args{"k": "a"}}), 0
	got, err := pgEdgeRun(s.start(), maxWait, func(ctx context.Context, tx *client.Tx) (string, error) {
		if runs++; runs <= 8 {
			defer s.db.Run(t, "UPDATE rate SET n = n + 1")
		}
		return quote(ctx, tx)
	})
	if err != nil || got != `{"n":8}` {
		t.Errorf("got %s and %v", got, err)
	}
}

// PostgreSQL would send one notification for the two calls, so the second must fail. Other payloads are not affected.
func TestPGEdgeWorkflowNotifiesTwice(t *testing.T) {
	c := pgEdgeShop(t, "SELECT", `[tools]
		print = { service = "s", request = { sql = "SELECT pg_notify('labels', $1)", params = ["{sku}"] } }`).start()
	c.commit(call{"print", client.Args{"sku": "a"}}, call{"print", client.Args{"sku": "b"}})
	_, err := pgEdgeRun(c, maxWait, func(ctx context.Context, tx *client.Tx) (string, error) {
		return pgEdgeCalls(call{"print", client.Args{"sku": "a"}}, call{"print", client.Args{"sku": "a"}})(client.Repeat(ctx), tx)
	})
	if err == nil || !strings.Contains(err.Error(), "make the tool irreversible") {
		t.Errorf("got %v, want a refusal of the second call", err)
	}
}
