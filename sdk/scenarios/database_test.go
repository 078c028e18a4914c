//go:build integration || python

package scenarios

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

const databaseTools = `
[services.db]
driver = "postgres"
url = "$DATABASE"

[records.prices]
service = "db"
table = "prices"
key_columns = ["item"]
columns = ["price"]

[tools.get_price]
records = "prices"
op = "get"
key = "{item}"

[tools.set_price]
records = "prices"
op = "put"
key = "{item}"
value = "row"
`

func init() {
	testWithADatabase = playWithADatabase
	startDatabase = func(t *testing.T) string { return pgtest.Start(t).URL }
}

func playWithADatabase(t *testing.T, binary string, command []string) {
	db := pgtest.Start(t)
	db.Run(t, "CREATE TABLE prices (item text PRIMARY KEY, price numeric(20, 2) CONSTRAINT not_free CHECK (price > 0))")
	rig, shop := StartShop(t, binary, time.Minute, strings.ReplaceAll(databaseTools+tableTools, "$DATABASE", db.URL))
	r := startRunner(t, command, rig.GatewayList())
	refusedByTheDatabase(stage{r, rig, shop, "free"})
	readingBackWhatTheDatabaseRounds(stage{r, rig, shop, "rounded"})
	decliningOnWhatTheDatabaseRounds(stage{r, rig, shop, "declined"})
	equal(t, "the table", db.Text(t, "SELECT item, price FROM prices"), "rounded,1.24")
	db.Run(t, tableSchema)
	v := newValve(t, rig.GatewayAddrs()[0])
	r = startRunner(t, command, v.Listener.Addr().String())
	tableWritesThatCannotFailAreNotAsked(stage{r, rig, shop, "fits"}, v, db)
	tableWritesThatMayFailAreAsked(stage{r, rig, shop, "misfits"})
	anAlteredTableCostsARepair(stage{r, rig, shop, "altered"}, db)
}

func (s stage) price(price float64) object {
	return object{"item": s.name, "row": object{"price": price}}
}

func refusedByTheDatabase(s stage) {
	j, f := s.begin()
	f.call("charge", s.text(""))
	f.call("set_price", s.price(0))
	f.call("email", s.text(""))
	f.finish(nil)
	s.commitIsRefused(j, "not_free")
	s.expect(10, "charge()", "refund()")
}

func readingBackWhatTheDatabaseRounds(s stage) {
	play := func(f fn) any {
		f.call("charge", s.text(""))
		f.call("set_price", s.price(1.239))
		row := f.call("get_price", object{"item": s.name})
		f.finish(nil)
		return row
	}
	j, f := s.begin()
	play(f)
	equal(s.t, "what the repair reads", play(j.entered()), object{"price": 1.24})
	equal(s.t, "repairs", j.committed().Repairs, 1)
	s.expect(10, "charge()")
}

func decliningOnWhatTheDatabaseRounds(s stage) {
	play := func(f fn) any {
		f.call("set_price", s.price(1.239))
		row := f.call("get_price", object{"item": s.name})
		equal(s.t, "too many", f.tryCall("reserve", s.qty(21)).Error.Type, "refused")
		f.throw()
		return row
	}
	j, f := s.begin()
	play(f)
	equal(s.t, "what the repair reads", play(j.entered()), object{"price": 1.24})
	equal(s.t, "error", j.done().Error.Type, "refused")
	s.expect(10)
}

// The URL's password is also a customer's name. A search that took it for a secret would alter the records that it finds.
func TestASearchInPostgreSQLIsRepairedAfterAnotherProgramsInsert(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t)
	address, err := url.Parse(db.URL)
	must(t, err)
	password, _ := address.User.Password()
	password = cmp.Or(password, "a-long-password")
	address.User = url.UserPassword(address.User.Username(), password)
	rig := Start(t, Build(t, "sluice/cmd/sluice"), fmt.Sprintf("[runtime]\nlease = '1m'\nrecords = %q", address))
	r := &recordsRig{Rig: rig, t: t, command: []string{Build(t, "sluice/sdk/scenarios/gorecords")}}
	r.runner = r.worker()

	j := r.start(calling(findBy(password)), thinking, calling(setOrder("2", password)))
	j.thinks()
	db.Run(t, `INSERT INTO records_orders VALUES ('1', json_build_object('by', $1::text))`, password)
	j.rethinks()
	equal(t, "the answers", r.answers(j), "[[[1]] [_]]")
	equal(t, "the table", db.Text(t, "SELECT key FROM records_orders WHERE value->>'by' = $1 ORDER BY key", password), "1;2")
	Await(t, "an index on each field", func() bool {
		return db.Text(t, "SELECT count(*)::text FROM pg_index WHERE indrelid = 'records_orders'::regclass AND indisvalid") == "4"
	})
}

const statementsOnOrders = `
[records.orders]
index = ["by"]

[records.notes]

[tools.hand_over]
service = "records"
resources = []
request = { sql = "UPDATE records_orders SET value = json_build_object('by', $1::text)", params = ["{to}"] }

[tools.announce]
service = "records"
resources = []
request = { sql = "SELECT pg_notify('orders', $1)", params = ["{to}"] }

[tools.enter]
service = "records"
resources = []
request = { sql = "SELECT set_config('app.tenant', $1, true)", params = ["{to}"] }
touches_records = false
`

func dialWithOrders(t *testing.T, database string) *client.Client {
	rig := Start(t, Build(t, "sluice/cmd/sluice"), fmt.Sprintf("[runtime]\nlease = '1m'\nrecords = %q\n%s", database, statementsOnOrders))
	c, err := client.Dial(t.Context(), client.Config{Gateways: strings.Split(rig.GatewayList(), ",")})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestASearchDoesNotMissItsOwnStatement(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t)
	c := dialWithOrders(t, db.URL)
	type order struct {
		By string `json:"by"`
	}
	orders := client.NewRecords[order](new(client.App), client.Collection{Name: "orders"})
	// Each workflow hands Ada's order to Bob, and writes back whatever a search says is still hers.
	run := func(steps ...string) error {
		_, err := client.Run(t.Context(), c, client.Workflow{ID: strings.Join(steps, "-")}, func(ctx context.Context, tx *client.Tx) (_ any, err error) {
			for _, step := range steps {
				var found []client.Record[order]
				switch step {
				case "set":
					err = orders.Set(ctx, tx, "1", order{"ada"})
				case "find":
					found, err = orders.Find(ctx, tx, client.Search{Field: "by", Equals: "ada"})
				default:
					_, err = client.Call[any](ctx, tx, step, client.Args{"to": "bob"})
				}
				for _, record := range found {
					err = cmp.Or(err, orders.Update(ctx, tx, record.Key, client.Members{"by": record.Value.By}))
				}
				if err != nil {
					break
				}
			}
			return nil, err
		})
		return err
	}
	must(t, run("set"))
	for _, steps := range [][]string{{"hand_over", "find"}, {"find", "hand_over", "find"}, {"enter", "find"}} {
		if err := run(steps...); err == nil || !strings.Contains(err.Error(), "search before that call") {
			t.Errorf("%v: got %v, want a refusal of the search", steps, err)
		}
	}
	must(t, run("announce", "find", "hand_over"))
	equal(t, "the order's owner", db.Text(t, "SELECT value->>'by' FROM records_orders"), "bob")
}

// triggeredOrders makes a gift for each crate, withdraws an offer, and marks a rush order as Bob's. A note deletes the order with its key.
// Two more triggers change nothing that a search finds. The values are jsonb, so the database spells them in its own way.
var triggeredOrders = []string{
	`CREATE TABLE records_orders (key text COLLATE "C" PRIMARY KEY, value jsonb NOT NULL, updated_at timestamptz)`,
	`CREATE TABLE records_notes (key text COLLATE "C" PRIMARY KEY, value json NOT NULL)`,
	`CREATE TABLE audit (key text)`,
	`INSERT INTO records_orders VALUES ('offer', '{"by": "ada"}'), ('old', '{"by": "ada"}')`,
	`CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		NEW.updated_at = clock_timestamp();
		IF NEW.key = 'rush' THEN NEW.value = NEW.value || '{"by": "bob"}'; END IF;
		RETURN NEW; END $$`,
	`CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO audit VALUES (NEW.key);
		IF NEW.key LIKE 'crate%' THEN INSERT INTO records_orders VALUES ('gift/' || NEW.key, '{"by": "shop"}'); END IF;
		IF NEW.key = 'deal' THEN DELETE FROM records_orders WHERE key = 'offer'; END IF;
		IF NEW.key = 'lost' THEN SET LOCAL search_path = pg_catalog; END IF;
		RETURN NULL; END $$`,
	`CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM records_orders WHERE key = NEW.key; RETURN NULL; END $$`,
	`CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON records_orders FOR EACH ROW EXECUTE FUNCTION stamp()`,
	`CREATE TRIGGER follow AFTER INSERT OR UPDATE ON records_orders FOR EACH ROW EXECUTE FUNCTION follow()`,
	`CREATE TRIGGER cancel AFTER INSERT ON records_notes FOR EACH ROW EXECUTE FUNCTION cancel()`,
}

func TestASearchDoesNotMissItsOwnTrigger(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t)
	for _, sql := range triggeredOrders {
		db.Run(t, sql)
	}
	c, app := dialWithOrders(t, db.URL), new(client.App)
	orders := client.NewRecords[json.RawMessage](app, client.Collection{Name: "orders"})
	notes := client.NewRecords[int](app, client.Collection{Name: "notes"})
	errGivenUp := errors.New("given up")
	// run returns the keys that a workflow's last search or read has found.
	run := func(steps string) (string, error) {
		got, err := client.Run(t.Context(), c, client.Workflow{ID: strings.ReplaceAll(steps, " ", "")}, func(ctx context.Context, tx *client.Tx) (keys string, err error) {
			find := func(s client.Search) error {
				found, err := orders.Find(ctx, tx, s)
				keys = ""
				for _, record := range found {
					keys += record.Key + ";"
				}
				return err
			}
			for step := range strings.SplitSeq(steps, ", ") {
				switch verb, word, _ := strings.Cut(step, " "); verb {
				case "set":
					err = orders.Set(ctx, tx, word, json.RawMessage(`{"weight":1e-7,"by":"ada","to":"\u00e9"}`))
				case "delete":
					err = orders.Delete(ctx, tx, word)
				case "note":
					err = notes.Set(ctx, tx, word, 1)
				case "get":
					var found bool
					_, found, err = orders.Get(ctx, tx, word)
					keys = fmt.Sprint(found)
				case "find":
					err = find(client.Search{Prefix: word})
				case "first":
					err = find(client.Search{Limit: 1})
				case "by":
					err = find(client.Search{Field: "by", Equals: word})
				case "quit":
					err = errGivenUp
				}
				if err != nil {
					break
				}
			}
			return keys, err
		})
		if err != nil {
			return "", err
		}
		return got.Value, nil
	}

	for _, steps := range []string{
		"set crate, find", "set crate, by shop", "find, set crate, find", "set crate, find gift, delete crate", "set crate, find gift, quit",
		"set deal, by ada", "set rush, find rush", "set rush, by bob", "note old, find",
	} {
		_, err := run(steps)
		refusal, _ := errors.AsType[*api.Error](err)
		if refusal.GetCode() != api.Error_REFUSED_AT_COMMIT || !strings.Contains(refusal.Message, "search before those writes") {
			t.Fatalf("%s: got %v, want a refusal that names the safe way", steps, err)
		}
	}
	if _, err := run("set a, find, quit"); !errors.Is(err, errGivenUp) {
		t.Errorf("a workflow that gives up after a true search: got %v", err)
	}
	equal(t, "the orders", db.Text(t, "SELECT key FROM records_orders ORDER BY key"), "offer;old")

	for _, each := range []struct{ steps, want string }{
		{"set a, find", "a;offer;old;"},
		{"set b, find, delete a, first", "b;"},
		{"find gift, set crate1", ""},
		{"set a, find gift, set crate2", "gift/crate1;"},
		{"set crate3, by ada", "a;b;crate1;crate2;crate3;offer;old;"},
		{"set crate4, first", "a;"},
		{"set crate5, get gift/crate5", "true"},
		{"note none, find o", "offer;old;"},
		{"set lost, find l", "lost;"},
	} {
		got, err := run(each.steps)
		if err != nil || got != each.want {
			t.Errorf("%s: got %q and %v, want %q", each.steps, got, err, each.want)
		}
	}
}

func TestANotificationMayFollowAnInvalidCall(t *testing.T) {
	t.Parallel()
	_, err := client.Run(t.Context(), dialWithOrders(t, pgtest.Start(t).URL), client.Workflow{ID: "1"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		if _, err := client.Call[any](ctx, tx, "anounce", client.Args{"to": "bob"}); err == nil {
			t.Error("the call of a misspelt tool is taken")
		}
		return client.Call[any](ctx, tx, "announce", client.Args{"to": "bob"})
	})
	must(t, err)
}
