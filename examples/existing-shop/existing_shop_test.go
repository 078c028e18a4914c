//go:build python

package existingshop

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/tidwall/gjson"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/cluster"
	"sluice/sdk/scenarios"
)

const python = "../../sdk/python/.venv/bin/python" // `make test-python` installs it

var customers = flag.Int("customers", 12, "how many order at once")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func freePort() string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

type shop struct {
	testing.TB
	rig               *scenarios.Rig
	inventory, ledger *pgtest.Database
	outside, web      string
	workers           []*exec.Cmd

	shipped atomic.Int64
	mu      sync.Mutex
	told    map[string]string // the number of each order that was confirmed, by its request
	refused int               // by the carrier
}

func open(t testing.TB) *shop {
	binary, server, outside, web := scenarios.Build(t, "sluice/cmd/sluice"), pgtest.Start(t), freePort(), freePort()
	s := &shop{TB: t, outside: "http://127.0.0.1:" + outside, web: "http://127.0.0.1:" + web, told: map[string]string{}}
	t.Setenv("PG", "postgres://postgres@"+server.Address)
	t.Setenv("OUTSIDE", s.outside)
	t.Setenv("PATH", filepath.Dir(binary)+":"+os.Getenv("PATH"))
	s.start("outside.py", outside)
	must(0, cluster.AwaitHTTP(t.Context(), s.outside))
	if output, err := exec.Command("./install.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	s.inventory, s.ledger = s.connect("inventory"), s.connect("ledger")
	s.rig = scenarios.Start(t, binary, string(must(os.ReadFile("sluice.toml"))))
	t.Setenv("SLUICE_GATEWAY", s.rig.GatewayList())
	s.start("-m", "shop.web", web)
	s.workers = []*exec.Cmd{s.start("worker.py"), s.start("worker.py")}
	return s
}

func (s *shop) connect(database string) *pgtest.Database {
	pool := must(pgxpool.New(s.Context(), os.Getenv("PG")+"/"+database))
	s.Cleanup(pool.Close)
	return &pgtest.Database{Pool: pool}
}

func (s *shop) start(arguments ...string) *exec.Cmd {
	cmd, log := exec.CommandContext(s.Context(), python, append([]string{"-B"}, arguments...)...), filepath.Join(s.TempDir(), "log")
	exited := must(cluster.StartServer(cmd, log))
	s.Cleanup(func() {
		if <-exited; s.Failed() {
			s.Logf("%s: %.3000s", arguments, must(os.ReadFile(log)))
		}
	})
	return cmd
}

// basket favours a few items, one of which sells out. One customer in fifty has no money.
func basket(random *rand.Rand) string {
	lines := map[string]int{}
	for range 1 + random.IntN(3) {
		lines[fmt.Sprint("sku", random.IntN(1+random.IntN(1+random.IntN(200))))] = 1 + random.IntN(3)
	}
	return fmt.Sprintf(`"customer":"c%d","currency":%q,"lines":%s`, random.IntN(500), []string{"USD", "EUR"}[random.IntN(2)], must(json.Marshal(lines)))
}

// ask tries one gateway after another until it is answered.
func (s *shop) ask(method, body string) gjson.Result {
	for ; s.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
		for _, address := range s.rig.GatewayAddrs() {
			if answer, err := cluster.Fetch(s.Context(), "POST", "http://"+address+"/v1/"+method, strings.NewReader(body)); err == nil {
				return gjson.ParseBytes(answer)
			}
		}
	}
	return gjson.Result{}
}

// ship has the carrier refuse one order in ten.
func (s *shop) ship(id string, random *rand.Rand) (number, failure string) {
	s.ask("Submit", fmt.Sprintf(`{"workflow":%q,"name":"ship","input":{%s,"zip":"0000%d"}}`, id, basket(random), random.IntN(10)))
	for s.Context().Err() == nil {
		switch got := s.ask("GetSubmission", fmt.Sprintf(`{"workflow":%q,"wait_ms":5000}`, id)); got.Get("state").Str {
		case "COMMITTED":
			s.shipped.Add(1)
			return got.Get("outcome.result").Raw, ""
		case "FAILED", "PARKED":
			return "", got.Raw
		}
	}
	return "", ""
}

func (s *shop) pickUp(id string, random *rand.Rand) (number, failure string) {
	time.Sleep(200 * time.Millisecond)
	answer, err := cluster.Fetch(s.Context(), "POST", s.web+"/pickups", strings.NewReader(fmt.Sprintf(`{"request_id":%q,%s}`, id, basket(random))))
	if _, isStarting := errors.AsType[*net.OpError](err); err != nil && !isStarting {
		return "", err.Error()
	}
	return gjson.GetBytes(answer, "order").Raw, ""
}

// trade has customers order one thing after another, one of them in the web shop, until the function that it returns is called.
func (s *shop) trade() (stop func()) {
	var all sync.WaitGroup
	var isClosed atomic.Bool
	for customer := range *customers + 1 {
		random, order := rand.New(rand.NewPCG(uint64(customer), 0)), s.ship
		if customer == 0 {
			order = s.pickUp
		}
		all.Go(func() {
			for i := 0; !isClosed.Load() && s.Context().Err() == nil; i++ {
				id := fmt.Sprint(customer, "-", i)
				number, failure := order(id, random)
				s.note(id, number, failure)
			}
		})
	}
	s.Cleanup(all.Wait)
	return func() {
		isClosed.Store(true)
		all.Wait()
		s.rig.Drain(s)
	}
}

func (s *shop) note(id, number, failure string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isIn := func(reason string) bool { return strings.Contains(failure, reason) }
	switch {
	case number != "":
		s.told[id] = number
	case isIn("no service to that address"):
		s.refused++
	case failure != "" && !slices.ContainsFunc([]string{"no warehouse has the stock", "debit on accounts", "409 Conflict"}, isIn):
		s.Errorf("order %s has failed for no fault of its own: %s", id, failure)
	}
}

func (s *shop) awaitShipments(more int64) {
	goal := s.shipped.Load() + more
	scenarios.Await(s, "more shipments", func() bool { return s.shipped.Load() >= goal || s.Failed() })
	if s.Failed() {
		s.FailNow()
	}
}

func (s *shop) agree(what string, got []string, db *pgtest.Database, query string) {
	s.Helper()
	want := strings.Split(db.Text(s, query), ";")
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) {
		s.Errorf("%s are\n%q\nand the database has\n%q", what, got, want)
	}
}

func (s *shop) checkBooks() {
	var told, bookings, mails []string
	for id, number := range s.told {
		told = append(told, id+","+number)
	}
	seen := gjson.ParseBytes(must(cluster.Fetch(s.Context(), "GET", s.outside, nil)))
	for _, booking := range seen.Get("bookings").Array() {
		bookings = append(bookings, booking.Get("0").Raw+","+booking.Get("1").Str)
	}
	for _, mail := range seen.Get("mails").Array() {
		mails = append(mails, mail.Str)
	}
	s.agree("the confirmed orders", told, s.inventory, "SELECT request_id, id FROM orders")
	s.agree("the bookings", bookings, s.inventory, "SELECT id, tracking_id FROM orders WHERE ship_to ? 'zip'")
	s.agree("the mails", mails, s.inventory, "SELECT format('%s@example.com: Order %s, tracking %s', customer, id, tracking_id) FROM orders WHERE ship_to ? 'zip'")
	charges := s.ledger.Text(s, "SELECT ref, memo, name, currency, -amount FROM entries e JOIN postings ON entry_id = e.id JOIN accounts a ON a.id = account_id WHERE amount < 0")
	s.agree("the charges", strings.Split(charges, ";"), s.inventory,
		"SELECT request_id, 'order ' || id, customer, currency, (SELECT sum(qty * price) FROM order_lines WHERE order_id = o.id) FROM orders o")
	s.agree("the wrong stocks", []string{""}, s.inventory, `SELECT warehouse_id, sku, on_hand, held FROM stock s
		WHERE held <> 0 OR on_hand <> CASE sku WHEN 'sku3' THEN 5 ELSE 10000 END - (SELECT coalesce(sum(qty), 0)
		FROM order_lines l JOIN orders o ON o.id = order_id WHERE (o.warehouse_id, l.sku) = (s.warehouse_id, s.sku))`)
	s.agree("the wrong balances", []string{""}, s.ledger, `SELECT name, currency, balance, held FROM accounts a
		WHERE held <> 0 OR balance <> CASE WHEN name = 'revenue' THEN 0 WHEN name ~ '[49]9$' THEN 5 ELSE 100000 END
		+ (SELECT coalesce(sum(amount), 0) FROM postings WHERE account_id = a.id)`)
}

func TestPythonAnExistingShopOutlivesKillsAndAMigration(t *testing.T) {
	s := open(t)
	stop := s.trade()
	s.awaitShipments(30)
	must(0, s.workers[0].Process.Kill())
	s.awaitShipments(30)
	var leader *cluster.Process
	scenarios.Await(t, "a leader", func() bool {
		leader = s.rig.Leader(t.Context())
		return leader != nil
	})
	leader.Kill()
	s.awaitShipments(30)
	s.inventory.Run(t, string(must(os.ReadFile("migrations/inventory_3_under_load.sql"))))
	s.awaitShipments(30)
	stop()
	s.checkBooks()
	if s.refused == 0 || s.inventory.Text(t, "SELECT count(*) FROM orders WHERE ship_to = '{}'") == "0" {
		t.Error("the carrier has refused nothing, or the web shop has sold nothing")
	}
}

func BenchmarkOrders(b *testing.B) {
	s := open(b)
	stop := s.trade()
	s.awaitShipments(50)
	for b.Loop() {
		s.awaitShipments(100)
	}
	b.ReportMetric(100*float64(b.N)/b.Elapsed().Seconds(), "orders/s")
	stop()
	s.checkBooks()
}
