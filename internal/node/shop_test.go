package node_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// shop is every service in testdata/sluice.toml.
type shop struct {
	mu        sync.Mutex
	records   map[string]versioned
	accounts  map[string]versioned
	seats     map[string]bool
	answers   map[string]answer // by idempotency key
	statuses  map[string]int    // what a path is to answer instead
	stalls    map[string]stall
	effects   []string
	reads     int
	holds     map[string]string // the seat of each hold that has an id
	holdsLast time.Duration     // or 0, if each stays until it is undone
}

type versioned struct {
	Key     string `json:"key"`
	Value   *int   `json:"value"`
	Balance int    `json:"balance"`
	Version int    `json:"version"`
}

type answer struct {
	status int
	body   any
}

type request struct {
	Key    string
	N      int
	Hold   string
	Writes []versioned
}

// newShop has 10 of the records a and b, and 100 in the account ann.
func newShop() *shop {
	return &shop{
		records:  map[string]versioned{"a": {Value: new(10)}, "b": {Value: new(10)}},
		accounts: map[string]versioned{"ann": {Balance: 100}},
		holds:    map[string]string{},
		seats:    map[string]bool{}, answers: map[string]answer{}, statuses: map[string]int{}, stalls: map[string]stall{},
	}
}

func (s *shop) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body request
	_ = json.NewDecoder(r.Body).Decode(&body) // a read has none
	s.linger(r.URL.Path)
	s.mu.Lock()
	defer s.mu.Unlock()
	key := r.Header.Get("Idempotency-Key")
	a, seen := s.answers[key]
	switch {
	case s.statuses[r.URL.Path] != 0:
		a = answer{status: s.statuses[r.URL.Path]}
	case r.Method == http.MethodGet:
		a = answer{http.StatusOK, s.read(r.URL.Path)}
	case !seen || key == "":
		a = s.act(r.URL.Path[1:], body)
		s.answers[key] = a
	}
	w.WriteHeader(a.status)
	_ = json.NewEncoder(w).Encode(a.body)
}

func (s *shop) read(path string) any {
	s.reads++
	if key, ok := strings.CutPrefix(path, "/records/"); ok {
		return s.records[key]
	}
	if key, ok := strings.CutPrefix(path, "/accounts/"); ok {
		return s.accounts[key]
	}
	return strings.Join(slices.Sorted(maps.Keys(s.seats)), " ")
}

func (s *shop) act(verb string, r request) answer {
	switch verb {
	case "writes":
		return s.write(r.Writes)
	case "entries":
		return s.enter(r.Key, r.N, false)
	case "reversals":
		return s.enter(r.Key, -r.N, true)
	case "sit":
		if s.seats[r.Key] {
			return answer{http.StatusUnprocessableEntity, "taken"}
		}
		s.seats[r.Key] = true
	case "stand":
		delete(s.seats, r.Key)
	case "sit-with-id":
		return s.hold(r.Key)
	case "stand-by-id":
		return s.release(r.Hold)
	}
	s.effects = append(s.effects, verb+" "+r.Key)
	return answer{http.StatusOK, map[string]string{"seat": r.Key, "reference": "ref-" + r.Key}}
}

// hold is "sit" with an id that is never used again.
func (s *shop) hold(seat string) answer {
	if a := s.act("sit", request{Key: seat}); a.status != http.StatusOK {
		return a
	}
	id := fmt.Sprint("hold-", len(s.effects))
	s.holds[id] = seat
	if s.holdsLast != 0 {
		time.AfterFunc(s.holdsLast, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.release(id)
		})
	}
	return answer{http.StatusOK, map[string]string{"seat": seat, "hold": id, "reference": "ref-" + seat}}
}

func (s *shop) release(id string) answer {
	seat, held := s.holds[id]
	if !held {
		return answer{http.StatusUnprocessableEntity, "no such hold"}
	}
	delete(s.holds, id)
	return s.act("stand", request{Key: seat})
}

func (s *shop) write(writes []versioned) answer {
	for _, w := range writes {
		if s.records[w.Key].Version != w.Version {
			return answer{http.StatusConflict, s.records[w.Key]}
		}
		w.Version++
		s.records[w.Key] = w
		value, _ := json.Marshal(w.Value)
		s.effects = append(s.effects, fmt.Sprintf("%s=%s", w.Key, value))
	}
	return answer{status: http.StatusOK}
}

func (s *shop) enter(key string, amount int, reversal bool) answer {
	account := s.accounts[key]
	if !reversal && amount < 0 && account.Balance+amount < 0 {
		return answer{http.StatusPaymentRequired, account}
	}
	account.Balance, account.Version = account.Balance+amount, account.Version+1
	s.accounts[key], s.effects = account, append(s.effects, fmt.Sprintf("%s%+d", key, amount))
	return answer{http.StatusOK, account}
}

// fail has a path answer with a status and do nothing, or with 0 work again.
func (s *shop) fail(path string, status int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.statuses[path] = status
}

type stall struct{ arrived, released chan struct{} }

// stall keeps the next request to a path waiting. arrived is closed when that comes.
func (s *shop) stall(path string) (arrived <-chan struct{}, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := stall{make(chan struct{}), make(chan struct{})}
	s.stalls[path] = next
	return next.arrived, sync.OnceFunc(func() { close(next.released) })
}

func (s *shop) linger(path string) {
	s.mu.Lock()
	next, stalled := s.stalls[path]
	delete(s.stalls, path)
	s.mu.Unlock()
	if stalled {
		close(next.arrived)
		<-next.released
	}
}

func (s *shop) seen() (effects []string, reads int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.effects), s.reads
}
