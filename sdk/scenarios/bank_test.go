package scenarios

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
)

const bankTools = `
[services.bank]
url = "$BANK"
cache_buster = ""
done = "2xx"
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true

[records.funds]
service = "bank"
account = true
load = { path = "/accounts/{@record}" }

[tools.debit]
records = "funds"
op = "add"
key = "{account}"
amount = "amount"
fee = 0
negate = true
min = 0
request = { path = "/entries", body = { account = "{@record}", amount = "{@amount}" } }
undo_leaves_trace = false
undo = { path = "/reversals", body = { account = "{@record}", amount = "{@amount}" } }

[tools.invoice]
service = "bank"
tier = "read"
resources = []
request = { path = "/invoice" }

[tools.archive]
service = "bank"
resources = []
may_refuse = true
schema.additionalProperties = true
request = { path = "/archive" }

[tools.lend]
service = "bank"
decides = true
resources = []
request = { path = "/loans" }
`

const (
	openingBalance = 1_000_000
	// invoice has numbers that a float64 would round.
	invoice = `{"id":1790112233445566771,"total":12345678901234567.89}`
)

// A bank is the service behind bankTools. No scenario empties an account.
type bank struct {
	url string

	mu       sync.Mutex
	accounts map[string]account
	answers  map[string]account // by idempotency key
	archived string
}

type account struct {
	Balance int `json:"balance"`
	Version int `json:"version"`
}

func newBank(t *testing.T) *bank {
	b := &bank{accounts: map[string]account{}, answers: map[string]account{}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /accounts/{name}", func(w http.ResponseWriter, r *http.Request) { reply(w, b.account(r.PathValue("name"))) })
	mux.HandleFunc("GET /invoice", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, invoice) })
	mux.HandleFunc("POST /entries", b.enter)
	mux.HandleFunc("POST /reversals", b.enter)
	mux.HandleFunc("POST /loans", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "no credit today", http.StatusPaymentRequired)
	})
	mux.HandleFunc("POST /archive", func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		b.mu.Lock()
		defer b.mu.Unlock()
		b.archived = string(body)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

func (b *bank) tools() string { return strings.ReplaceAll(bankTools, "$BANK", b.url) }

func (b *bank) account(name string) account {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.current(name)
}

func (b *bank) current(name string) account {
	if a, ok := b.accounts[name]; ok {
		return a
	}
	return account{Balance: openingBalance}
}

func (b *bank) spent(name string) int { return openingBalance - b.account(name).Balance }

func (b *bank) lastArchived() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.archived
}

func (b *bank) enter(w http.ResponseWriter, r *http.Request) {
	var entry struct {
		Account string
		Amount  int
	}
	if !decode(w, r, &entry) {
		return
	}
	if r.URL.Path == "/reversals" {
		entry.Amount = -entry.Amount
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	key := r.Header.Get("Idempotency-Key")
	if _, seen := b.answers[key]; !seen {
		before := b.current(entry.Account)
		b.accounts[entry.Account] = account{before.Balance + entry.Amount, before.Version + 1}
		b.answers[key] = b.accounts[entry.Account]
	}
	reply(w, b.answers[key])
}
