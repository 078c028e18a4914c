package node_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// slowCarrier keeps its side of dedupe = "lookup": it drops a booking that would take effect after its deadline.
type slowCarrier struct {
	mu       sync.Mutex
	requests int
	booked   []string // the references
	arrived  chan struct{}
	slow     time.Duration // how long the first booking takes
	landed   chan struct{}
}

func (s *slowCarrier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reference, isLookup := strings.CutPrefix(r.URL.Path, "/bookings/"); isLookup {
		fmt.Fprintf(w, `{"seen":%t}`, slices.Contains(s.booked, reference))
		return
	}
	if s.requests++; s.requests == 1 {
		defer close(s.landed)
		close(s.arrived)
		s.mu.Unlock()
		time.Sleep(s.slow)
		s.mu.Lock()
	}
	if deadline, _ := strconv.ParseInt(r.Header.Get("Deadline"), 10, 64); time.Now().UnixMilli() <= deadline {
		s.booked = append(s.booked, r.Header.Get("Reference"))
	}
	fmt.Fprint(w, "{}")
}

// The history that is lost sends a booking that may take 40 s. The cluster is restored meanwhile.
func TestAnInheritedEffectIsLookedUpOnlyAfterAnyDeadlineOfTheLostHistory(t *testing.T) {
	carrier := &slowCarrier{arrived: make(chan struct{}), landed: make(chan struct{}), slow: 30 * time.Second}
	server := httptest.NewServer(carrier)
	defer server.Close()
	c := prepare(t)
	c.text += fmt.Sprintf(`
[services.carrier]
url = %q
done = "2xx"
dedupe = "lookup"
key_lifetime = "24h"
timeout = "40s"
lookup = { path = "/bookings/{@key}", found.body.seen = true, not_seen.body.seen = false }

[tools.reserve]
service = "carrier"
resources = []
may_refuse = true
schema.additionalProperties = true
request = { path = "/bookings" }
`, server.URL)
	c.configure()
	stopReplicas := c.launchForBackups()
	_, release := c.shop.stall("/mail")
	w := c.begin("w")
	w.call("mail", "{'key':'1'}")
	w.call("reserve", "{}") // which follows the mail
	w.commit().has("outcome.state", "COMMITTED")
	backup := c.backUp()
	release()
	<-carrier.arrived
	stopAll(c.stops, stopReplicas)

	c.launchRestored(backup)
	c.resendAll()
	<-carrier.landed
	c.await("the booking is settled", func() bool { return c.status().Get("held_effects").Int() == c.status().Get("parked").Int() })
	carrier.mu.Lock()
	defer carrier.mu.Unlock()
	if len(carrier.booked) != 1 {
		t.Errorf("the carrier has made the bookings %q", carrier.booked)
	}
}
