package pgdriver

import (
	"slices"
	"sync"
)

// maxRefusers bounds their memory.
const maxRefusers = 10_000

// refusers remembers the rows that have turned down a write. A row at its bound, such as a full bin, soon does so again.
// So a script proves all that it has relied on before such a write, and an error there costs no further round trip.
type refusers struct {
	mu   sync.Mutex
	rows map[rowName]bool
}

func (r *refusers) add(u *usage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.rows == nil || len(r.rows) >= maxRefusers {
		r.rows = map[rowName]bool{}
	}
	r.rows[u.rowName()] = true
}

// mayRefuse reports whether an attempt's first write is to one of them.
func (r *refusers) mayRefuse(a *attempt) bool {
	first := slices.IndexFunc(a.Steps, writes)
	r.mu.Lock()
	defer r.mu.Unlock()
	return first >= 0 && a.uses[first] != nil && r.rows[a.uses[first].rowName()]
}
