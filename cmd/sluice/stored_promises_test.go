//go:build integration

package main

import (
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/internal/lab/testbuild"
	"sluice/internal/transport/wire"
)

// A node is killed under load, while a carrier owes its answers to promises of each kind. The next release must finish them, and so must the last if it is put back.
func TestPromisesOutliveAKillAndAChangeOfRelease(t *testing.T) {
	older, _ := buildRelease(t, releaseAt[wire.Level-1])
	newer, s := testbuild.Sluice(t), newShipper(t)
	s.installGuard(older)
	s.wantIn("<"+s.open(older)+">", "<>")
	for _, next := range []string{newer, older} {
		s.killUnderLoad()
		s.wantIn("<"+s.open(next)+">", "<>")
		s.settle()
	}

	s.killUnderLoad()
	s.wantIn("<"+s.open(newer)+">", "<>")
	s.installGuard(newer)
	s.finish() // so level 7 ends the promises of level 6
	s.settle()
	for kind := range shipments {
		s.await("a new workflow commits", func() bool { return s.ship(kind, "") })
	}
	s.settle()
}

// shipments has the calls of each kind of workflow.
var shipments = map[string][]string{
	"late":  {"take", "book"},
	"early": {"order", "book"},
	"both":  {"take", "order", "book"},
	"plain": {"take", "order"},
}

// shipper is a store whose desk is a carrier.
type shipper struct {
	*store
	withholds atomic.Bool // the answers to the ids that end with "withheld"

	mu        sync.Mutex
	kinds     map[string]string // of all workflows that have begun, by id
	confirmed []string
	booked    map[string]string // the keys, by id
}

// carrier is a service and its tool. Each withheld promise has its own, since one that does not answer takes few new calls.
const carrier = `
[services.NAME]
url = "${DESK}"
timeout = "3s"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
refused = { status = [422], has = ["why"] }
remembers_refusals = true

[tools.book_NAME]
service = "NAME"
decides = true
resources = ["booking/{id}"]
request.path = "/{id}"
`

const pallets = 1_000_000 // for each kind of workflow

func newShipper(t *testing.T) *shipper {
	s := &shipper{store: emptyStore(t), kinds: map[string]string{}, booked: map[string]string{}}
	s.db.Run(t, "CREATE TABLE orders (id text PRIMARY KEY, sku text); CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL)")
	text := s.read("testdata/promised.toml")
	for kind := range shipments {
		s.db.Run(t, "INSERT INTO stock VALUES ($1, $2)", kind, pallets)
		text += strings.ReplaceAll(carrier, "NAME", kind) + strings.ReplaceAll(carrier, "NAME", kind+"withheld")
	}
	s.prepare(text, func(w http.ResponseWriter, r *http.Request) {
		id, key := r.URL.Path[1:], r.Header.Get("Idempotency-Key")
		s.mu.Lock()
		if first, isRepeat := s.booked[id]; isRepeat && first != key {
			t.Errorf("%s was booked with the keys %s and %s", id, first, key)
		}
		s.booked[id] = key
		s.mu.Unlock()
		if s.withholds.Load() && strings.HasSuffix(id, "withheld") {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(w, "{}")
	})
	return s
}

// installGuard runs the SQL that a release asks for.
func (s *shipper) installGuard(binary string) {
	check := func() ([]byte, error) { return exec.Command(binary, "tools", "check", s.file()).CombinedOutput() }
	said, _ := check() // it fails if it asks for any
	lines := strings.Split(string(said), "\n")
	for i, line := range lines {
		if strings.HasPrefix(line, "-- ") && strings.HasSuffix(line, " db") {
			s.db.Run(s.t, lines[i+1])
		}
	}
	if said, err := check(); err != nil {
		s.t.Fatalf("%v\n%s", err, said)
	}
}

// ship runs a workflow under a new id, and reports whether its caller has been told of a commit.
func (s *shipper) ship(kind, suffix string) bool {
	s.mu.Lock()
	id := fmt.Sprint(kind, len(s.kinds), suffix)
	s.kinds[id] = kind
	s.mu.Unlock()
	_, _ = s.tryPost("Begin", id, `"attempt":1`) // its first call fails too
	for _, tool := range shipments[kind] {
		if tool == "book" {
			tool += "_" + kind + suffix
		}
		answer, _ := s.tryPost("Call", id, fmt.Sprintf(`"attempt":1,"tool":%q,"arguments":{"id":%q,"sku":%q,"order":{"sku":%[3]q}}`, tool, id, kind))
		if !slices.Contains([]string{"OK", "HELD"}, answer.Get("answer.kind").Str) {
			return false
		}
	}
	answer, _ := s.tryPost("Commit", id, fmt.Sprintf(`"attempt":1,"calls":%d`, len(shipments[kind])))
	if answer.Get("outcome.state").Str != "COMMITTED" {
		if answer.Exists() {
			s.t.Log(id, answer.Raw)
		}
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.confirmed = append(s.confirmed, id)
	return true
}

func (s *shipper) countBooked(prefix, suffix string) (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.booked {
		if strings.HasPrefix(id, prefix) && strings.HasSuffix(id, suffix) {
			n++
		}
	}
	return n
}

// killUnderLoad lets each kind of workflow commit, and then kills the node with a promise of each kind open, beside others that come and go.
func (s *shipper) killUnderLoad() {
	for kind := range shipments {
		s.await("a workflow commits: "+kind, func() bool { return s.ship(kind, "") })
	}
	var load sync.WaitGroup
	var killed atomic.Bool
	defer load.Wait()
	defer kill(s.node)
	defer killed.Store(true)
	s.withholds.Store(true)
	for kind, calls := range shipments {
		load.Go(func() {
			for !killed.Load() {
				s.ship(kind, "")
			}
		})
		if !slices.Contains(calls, "book") {
			continue
		}
		before := s.countBooked(kind, "withheld")
		isBooked := func() bool { return s.countBooked(kind, "withheld") > before }
		load.Go(func() {
			for !killed.Load() && !isBooked() {
				s.ship(kind, "withheld")
			}
		})
		s.await("the carrier is called: "+kind, isBooked)
	}
	const open = `SELECT (SELECT count(*) >= 2 FROM pg_prepared_xacts WHERE gid LIKE 'sluice-promise%'), held > 0 FROM stock WHERE sku = 'late'`
	s.wantIn(s.db.Text(s.t, open), "t,t")
}

// settle has the carrier answer, and waits until all that it has booked has committed, and the database has just what the commits wrote.
func (s *shipper) settle() {
	s.withholds.Store(false)
	var mismatch string
	defer func() {
		if s.t.Failed() {
			s.t.Log(mismatch)
		}
	}()
	s.await("the books agree", func() bool { mismatch = s.audit(); return mismatch == "" })
	s.wantIn(strings.Join(strings.Fields(s.run("parked", "--json")), ""), `"parked":[]`)
}

func (s *shipper) audit() (mismatch string) {
	s.mu.Lock()
	kinds, booked := maps.Clone(s.kinds), maps.Clone(s.booked)
	s.mu.Unlock()
	var orders []string
	left := len(shipments) * pallets
	for _, id := range slices.Sorted(maps.Keys(kinds)) {
		outcome, calls := s.post("GetOutcome", id, ""), shipments[kinds[id]]
		_, isBooked := booked[id]
		switch committed := outcome.Get("state").Str == "COMMITTED"; {
		case !committed && (isBooked || slices.Contains(s.confirmed, id)), committed && !isBooked && slices.Contains(calls, "book"):
			return fmt.Sprintf("%s is booked: %t, and has %s", id, isBooked, outcome.Raw)
		case !committed:
			continue
		}
		if slices.Contains(calls, "order") {
			orders = append(orders, id)
		}
		if slices.Contains(calls, "take") {
			left--
		}
	}
	const books = `SELECT sum(qty)::bigint, sum(held)::bigint, (SELECT count(*) FROM pg_prepared_xacts), (SELECT string_agg(id, ' ' ORDER BY id COLLATE "C") FROM orders) FROM stock`
	if got, want := s.db.Text(s.t, books), fmt.Sprintf("%d,0,0,%s", left, strings.Join(orders, " ")); got != want {
		return fmt.Sprintf("the database has %s, want %s", got, want)
	}
	return ""
}
