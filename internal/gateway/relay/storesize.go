package relay

import (
	"sync"

	"sluice/internal/gateway/driver"
)

// storeSize learns how many writes a store allows in one request, for all of a gateway's jobs. Otherwise:
//
//	a store allows 20 writes at once, and eight records are owed 50 each     each job must find that out by its own 429s
//	those slow the service to a request in 8 s                               the jobs take turns, and none arrives for minutes
type storeSize struct {
	mu      sync.Mutex
	largest int // request that the store has taken. A 429 for one that is no larger is not about its size
	limit   int // or 0
}

// cut returns as many of the writes as the store may allow.
func (s *storeSize) cut(writes []driver.Write) []driver.Write {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.limit == 0 {
		return writes
	}
	return writes[:min(s.limit, len(writes))]
}

// note takes the answer to a request with so many writes. The limit grows while it is used, since a 429 may have been for a quota.
func (s *storeSize) note(writes int, answer driver.Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case answer.Throttled && writes > s.largest && (s.limit == 0 || writes <= s.limit):
		s.limit = max(writes/4, s.largest, 1)
	case answer.Kind == driver.Done:
		s.largest = max(s.largest, writes)
		if writes == s.limit {
			s.limit += s.limit/2 + 1
		}
	}
}
