package stub

import (
	"bytes"
	"encoding/json"
	"strings"
	"sync"
	"sync/atomic"
)

// Habit is a way in which a real service, or a proxy in front of it, misbehaves: it gives
// some requests an answer that does not say what became of them. Examples are a proxy's 503
// after the effect, an ingress's 404, a 200 that says "ok": false, and a stored 500.
type Habit struct {
	Path     string `json:"path"`     // it applies to requests whose path starts with this,
	Contains string `json:"contains"` // whose body contains this,
	Times    int    `json:"times"`    // and only to so many of them, unless this is 0

	TakesEffect bool   `json:"takes_effect"` // the service acts on the request all the same
	Status      int    `json:"status"`       // 0 for silence
	Body        string `json:"body"`
}

// habits gives each request to the first Habit that applies to it.
type habits struct {
	any  atomic.Bool // spares a well-behaved stub the lock
	mu   sync.Mutex
	list []Habit
	used []int
}

func (h *habits) set(listJSON []byte) error {
	var list []Habit
	if err := json.Unmarshal(listJSON, &list); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.list, h.used = list, make([]int, len(list))
	h.any.Store(len(list) > 0)
	return nil
}

func (h *habits) distort(req Request, call Call) Call {
	if !h.any.Load() {
		return call
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, habit := range h.list {
		spent := habit.Times > 0 && h.used[i] >= habit.Times
		if spent || !strings.HasPrefix(req.Path, habit.Path) || !bytes.Contains(req.Body, []byte(habit.Contains)) {
			continue
		}
		h.used[i]++
		return Call{Memo: call.Memo, Apply: func() Answer {
			if habit.TakesEffect {
				call.Apply()
			}
			return Answer{Status: habit.Status, Body: []byte(habit.Body)}
		}}
	}
	return call
}
