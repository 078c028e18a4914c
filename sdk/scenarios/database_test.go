//go:build integration || python

package scenarios

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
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
	rig, shop := StartShop(t, binary, time.Minute, strings.ReplaceAll(databaseTools, "$DATABASE", db.URL))
	r := startRunner(t, command, rig.GatewayList())
	refusedByTheDatabase(stage{r, rig, shop, "free"})
	readingBackWhatTheDatabaseRounds(stage{r, rig, shop, "rounded"})
	decliningOnWhatTheDatabaseRounds(stage{r, rig, shop, "declined"})
	equal(t, "the table", db.Text(t, "SELECT item, price FROM prices"), "rounded,1.24")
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

[tools.hand_over]
service = "records"
resources = []
request = { sql = "UPDATE records_orders SET value = json_build_object('by', $1::text)", params = ["{to}"] }

[tools.announce]
service = "records"
resources = []
request = { sql = "SELECT pg_notify('orders', $1)", params = ["{to}"] }

[tools.audit]
service = "records"
resources = []
request = { sql = "SELECT $1::text", params = ["{to}"] }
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
					err = cmp.Or(err, orders.Set(ctx, tx, record.Key, record.Value))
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
	for _, steps := range [][]string{{"hand_over", "find"}, {"find", "hand_over", "find"}, {"audit", "hand_over", "find"}} {
		if err := run(steps...); err == nil || !strings.Contains(err.Error(), "search before that call") {
			t.Errorf("%v: got %v, want a refusal of the search", steps, err)
		}
	}
	must(t, run("audit", "find"))
	must(t, run("announce", "find", "hand_over"))
	equal(t, "the order's owner", db.Text(t, "SELECT value->>'by' FROM records_orders"), "bob")
}

func TestASearchSeesWhatItsOwnWriteHasTriggered(t *testing.T) {
	if knownbug.Open(t, "search-misses-its-own-trigger") {
		return
	}
	db := pgtest.Start(t)
	db.Run(t, `CREATE TABLE records_orders (key text COLLATE "C" PRIMARY KEY, value json NOT NULL)`)
	db.Run(t, `CREATE FUNCTION add_gift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO records_orders VALUES ('gift', '1'); RETURN NULL; END $$`)
	db.Run(t, `CREATE TRIGGER gift AFTER INSERT ON records_orders FOR EACH ROW WHEN (NEW.key <> 'gift') EXECUTE FUNCTION add_gift()`)
	orders := client.NewRecords[int](new(client.App), client.Collection{Name: "orders"})
	got, err := client.Run(t.Context(), dialWithOrders(t, db.URL), client.Workflow{ID: "1"}, func(ctx context.Context, tx *client.Tx) (int, error) {
		if err := orders.Set(ctx, tx, "crate", 1); err != nil {
			return 0, err
		}
		found, err := orders.Find(ctx, tx, client.Search{})
		return len(found), err
	})
	must(t, err)
	equal(t, "the records that the search finds", got.Value, 2)
}
