package scenarios

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
)

// Shop is the service behind the tools of sluice.toml. Every record starts at 10.
// GET /records/KEY and GET /effects/ORDER show what it holds, to tests in any language.
type Shop struct {
	URL string

	mu       sync.Mutex
	records  map[string]record
	seen     map[string]bool     // idempotency keys
	effects  map[string][]string // by order
	onQuote  func()
	onLoad   func()
	onEffect func(effect string)
	padding  int // spaces at the end of each quote
}

type record struct {
	Key     string `json:"key"`
	Value   int    `json:"value"`
	Version int    `json:"version"`
}

func newShop(t testing.TB) *Shop {
	s := &Shop{records: map[string]record{}, seen: map[string]bool{}, effects: map[string][]string{}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /records/{key}", s.serveLoad)
	mux.HandleFunc("GET /effects/{order}", func(w http.ResponseWriter, r *http.Request) { reply(w, s.Effects(r.PathValue("order"))) })
	mux.HandleFunc("POST /writes", s.write)
	mux.HandleFunc("POST /quote/{order}", s.quote)
	mux.HandleFunc("POST /{effect}/{order}", s.apply)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	s.URL = server.URL
	return s
}

// Value returns what a record holds.
func (s *Shop) Value(key string) int { return s.load(key).Value }

// Effects lists what has happened to an order: each effect's name and its argument "text".
func (s *Shop) Effects(order string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append([]string{}, s.effects[order]...)
}

// OnQuote has every quote from now on wait for a call of f.
func (s *Shop) OnQuote(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onQuote = f
}

// PadQuotes makes every quote from now on longer by some bytes.
func (s *Shop) PadQuotes(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.padding = bytes
}

// OnLoad has every request for a record from now on wait for a call of f.
func (s *Shop) OnLoad(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onLoad = f
}

// OnEffect has the answer to every effect from now on wait for a call of f, which comes after the effect has happened.
func (s *Shop) OnEffect(f func(effect string)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onEffect = f
}

func (s *Shop) serveLoad(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	wait := s.onLoad
	s.mu.Unlock()
	if wait != nil {
		wait()
	}
	reply(w, s.load(r.PathValue("key")))
}

func (s *Shop) load(key string) record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current(key)
}

func (s *Shop) current(key string) record {
	if r, ok := s.records[key]; ok {
		return r
	}
	return record{Key: key, Value: 10}
}

func (s *Shop) write(w http.ResponseWriter, r *http.Request) {
	var batch struct{ Writes []record }
	if !decode(w, r, &batch) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, write := range batch.Writes {
		if current := s.current(write.Key); current.Version != write.Version {
			w.WriteHeader(http.StatusConflict)
			reply(w, current)
			return
		}
		write.Version++
		s.records[write.Key] = write
	}
}

func (s *Shop) quote(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	wait, padding := s.onQuote, s.padding
	s.mu.Unlock()
	if wait != nil {
		wait()
	}
	reply(w, "price of "+r.PathValue("order")+strings.Repeat(" ", padding))
}

func (s *Shop) apply(w http.ResponseWriter, r *http.Request) {
	var arguments struct{ Text string }
	if !decode(w, r, &arguments) {
		return
	}
	s.mu.Lock()
	order, wait := r.PathValue("order"), s.onEffect
	if key := r.Header.Get("Idempotency-Key"); !s.seen[key] {
		s.seen[key] = true
		s.effects[order] = append(s.effects[order], fmt.Sprintf("%s(%s)", r.PathValue("effect"), arguments.Text))
	}
	s.mu.Unlock()
	if wait != nil {
		wait(r.PathValue("effect"))
	}
	reply(w, map[string]string{"reference": "ref-" + order})
}

// decode fails with a status that makes Sluice ask again: the gateway may have died mid-request.
func decode(w http.ResponseWriter, r *http.Request, into any) bool {
	err := json.NewDecoder(r.Body).Decode(into)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
	return err == nil
}

func reply(w io.Writer, value any) { _ = json.NewEncoder(w).Encode(value) }
