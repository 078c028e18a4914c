package stub

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"sluice/client"
)

const venueLifetime = 9 * time.Second

const withVenue = `
[services.venue]
url = "%s"
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true
clock_error = "100ms"
timeout = "1m"
done = { has = ["cart"] }
refused = { status = [422], has = ["error"] }
[tools.hold_item]
service = "venue"
tier = "reversible"
undo_leaves_trace = false
lifetime = "%v"
late_undo = "skip"
request = { path = "/hold" }
undo = { path = "/release", body = { cart = "{@result.cart}" } }
[tools.buy]
service = "venue"
resources = ["stock"]
hold = "hold_item"
may_refuse = true
schema.additionalProperties = true
request = { path = "/buy", body = { who = "{who}", cart = "{@hold.cart}" } }
`

// venue keeps all of a buyer's holds in one cart, so their answers are all the same. It keeps to their lifetime exactly.
type venue struct {
	stock       int
	failsAtSale bool // it is down from the first request for a purchase until that purchase's hold has run out
	sellsFirst  bool // but it acts on that request

	mu        sync.Mutex
	holds     map[string][]time.Time // when each one ends, by cart
	made      int
	sold      int
	downUntil time.Time
	answers   map[string]int // by key
}

func (v *venue) start(t *testing.T) *cluster {
	v.holds, v.answers = map[string][]time.Time{}, map[string]int{}
	server := httptest.NewServer(v)
	t.Cleanup(server.Close)
	return startCluster(t, "", fmt.Sprintf(withVenue, server.URL, venueLifetime))
}

func (v *venue) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body struct{ Who, Cart string }
	json.NewDecoder(r.Body).Decode(&body)
	v.mu.Lock()
	defer v.mu.Unlock()
	key := r.Header.Get("Idempotency-Key")
	if v.failsAtSale && r.URL.Path == "/buy" {
		if v.sellsFirst {
			v.answers[key] = v.act(r.URL.Path, body.Who, body.Cart)
		}
		v.failsAtSale, v.downUntil = false, time.Now().Add(venueLifetime)
	}
	if time.Now().Before(v.downUntil) {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	if v.answers[key] == 0 {
		v.answers[key] = v.act(r.URL.Path, body.Who, body.Cart)
	}
	w.WriteHeader(v.answers[key])
	if v.answers[key] == http.StatusOK {
		json.NewEncoder(w).Encode(map[string]string{"cart": body.Who})
	} else {
		fmt.Fprint(w, `{"error":"sold out"}`)
	}
}

func (v *venue) act(path, who, cart string) (status int) {
	switch path {
	case "/hold":
		if v.sold+v.reserved() >= v.stock {
			return http.StatusUnprocessableEntity
		}
		v.holds[who] = append(v.holds[who], time.Now().Add(venueLifetime))
		v.made++
	case "/release":
		delete(v.holds, cart)
	case "/buy":
		if holds := v.holds[cart]; len(holds) > 0 {
			v.holds[cart] = holds[:len(holds)-1]
		}
		v.sold++
	}
	return http.StatusOK
}

func (v *venue) reserved() (count int) {
	for _, holds := range v.holds {
		for _, end := range holds {
			if time.Now().Before(end) {
				count++
			}
		}
	}
	return count
}

func (v *venue) count() (made, sold int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.made, v.sold
}

func (v *venue) wantSold(c *cluster, want int) {
	c.t.Helper()
	c.await("the purchase is made or parked", func() bool { _, sold := v.count(); return sold+len(c.parked()) >= want })
	if _, sold := v.count(); sold != want {
		c.t.Fatalf("%d are sold, and %v is parked", sold, c.parked())
	}
}

func TestANewHoldWithTheExpiredOnesIDIsUsed(t *testing.T) {
	v := &venue{stock: 1, failsAtSale: true}
	c := v.start(t)
	c.must(c.run(func(a *agent) { a.call("buy", client.Args{"who": "ann"}) }))
	v.wantSold(c, 1)
}

// The first purchase is made, and its answer is lost until its hold has expired. Its resend leaves the new hold to expire. The second buyer would be refused because of it.
func TestOthersWaitForASpareHoldInTheSameCart(t *testing.T) {
	v := &venue{stock: 2, failsAtSale: true, sellsFirst: true}
	c := v.start(t)
	c.must(c.run(func(a *agent) { a.call("buy", client.Args{"who": "ann"}) }))
	c.await("the hold is made again", func() bool { made, _ := v.count(); return made > 1 })
	v.wantSold(c, 1)
	c.must(c.run(func(a *agent) { a.call("buy", client.Args{"who": "bob"}) }))
	v.wantSold(c, 2)
}
