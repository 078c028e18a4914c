package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

// priceList is a store that decides, as docs/services.md asks. It has one record, which only another program writes.
type priceList struct {
	mu       sync.Mutex
	price    int
	verdicts map[string]map[string]any
	decided  chan struct{} // closed once the first verdict is made, whose answer then takes two seconds
}

func (p *priceList) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Key   string
		Steps []struct{ Value int }
	}
	_ = json.NewDecoder(r.Body).Decode(&request)
	p.mu.Lock()
	answer, first := map[string]any{"key": "crate", "value": p.price}, false
	if r.Method == http.MethodPost {
		if first = len(p.verdicts) == 0; p.verdicts[request.Key] == nil {
			p.verdicts[request.Key] = map[string]any{"key": request.Key, "verdict": "accepted"}
			if request.Steps[0].Value != p.price {
				p.verdicts[request.Key] = map[string]any{"key": request.Key, "verdict": "stale", "step": 1, "found": p.price}
			}
		}
		answer = p.verdicts[request.Key]
	}
	p.mu.Unlock()
	if first {
		close(p.decided)
		time.Sleep(2 * time.Second)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// Each workflow copies the price to a label. The price only ever goes from 1 to 5, so in every
// serial order the workflow that read 5 comes last, and the label ends as 5.
func TestKnownLimitReadersOfAStoreThatDecidesCommitInTheWrongOrder(t *testing.T) {
	t.Parallel()
	store := &priceList{price: 1, verdicts: map[string]map[string]any{}, decided: make(chan struct{})}
	server := httptest.NewServer(store)
	defer server.Close()
	c := prepare(t)
	c.text += fmt.Sprintf(`
[services.prices]
url = %q
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true
decide = { path = "/decisions" }

[records.price]
service = "prices"
load = { path = "/prices/{@record}", absent = { status = [404], has = ["error"] } }

[tools.price]
records = "price"
op = "get"
key = "{key}"

[tools.label]
service = "shop"
resources = ["label"]
may_refuse = true
schema.additionalProperties = true
request = { path = "/label" }
`, server.URL)
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	copyPrice := func(workflow, want string) attempt {
		w := c.begin(workflow)
		w.call("price", "{'key':'crate'}").has("answer.value", want)
		w.call("label", "{'key':'"+want+"'}")
		return w
	}

	early, earlyEnd := copyPrice("early", "1"), make(chan response, 1)
	go func() { earlyEnd <- early.commit() }()
	<-store.decided
	store.mu.Lock()
	store.price = 5
	store.mu.Unlock()
	second := copyPrice("late", "5").commit().has("outcome.state", "COMMITTED")
	first := <-earlyEnd
	c.drain()
	if effects, _ := c.shop.seen(); effects[len(effects)-1] != "label 5" {
		t.Errorf("the shop saw %q, so the label ends with the old price. The workflow that read 1 has epoch %s, and the one that read 5 has %s",
			effects, first.Get("outcome.epoch"), second.Get("outcome.epoch"))
	}
}

// The password is in a member that is redacted. A later call of the same run quotes it.
func TestKnownLimitADeliveryShowsASecretOfItsRun(t *testing.T) {
	t.Parallel()
	c := startWithHistory(t, "details = ['*']", "redact = ['password']")
	w := c.begin("w")
	w.call("note", "{'key':'account','password':'hunter22'}")
	w.call("mail", "{'key':'your password is hunter22'}")
	w.commit().has("outcome.state", "COMMITTED")
	h := c.historyOf("w", 1, 2).has("runs.0.calls.1.arguments.key", "your password is (redacted)")
	if shown := h.Get("deliveries.#.arguments").Raw; strings.Contains(shown, "hunter22") {
		t.Errorf("the history shows the deliveries %s", shown)
	}
}
