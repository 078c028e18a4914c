package claims

import (
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
)

// Wake has an attempt's waiting commands tried again.
func (c *Table) Wake(t *attempts.Attempt) {
	if !t.Woken {
		t.Woken = true
		c.woken.add(t)
	}
}

// WakeLast is Wake for a seal that has been found stale, which goes after all that are only woken. A repair's claim
// blocks everyone younger, and its workflow is stale already, so it loses nothing by letting them commit.
func (c *Table) WakeLast(t *attempts.Attempt) {
	if !t.Stale {
		t.Stale = true
		c.stale.add(t)
	}
}

// OthersMayMove reports whether Next has an attempt to return.
func (c *Table) OthersMayMove() bool { return len(c.woken)+len(c.stale) > 0 }

// Next returns the attempt whose turn it is to be tried again, and whether that was woken by WakeLast. It returns nil
// if there is none.
func (c *Table) Next() (t *attempts.Attempt, last bool) {
	switch {
	case len(c.woken) > 0:
		t = c.woken.take()
		t.Woken = false
	case len(c.stale) > 0:
		t, last = c.stale.take(), true
		t.Stale = false
	}
	return t, last
}

// runQueue is a binary heap, from which the attempt with the oldest timestamp is taken first.
// container/heap would allocate for every command.
type runQueue []place

type place struct {
	timestamp frontier.Timestamp // as it was on joining
	attempt   *attempts.Attempt
}

func (a place) before(b place) bool {
	return a.timestamp < b.timestamp || a.timestamp == b.timestamp && a.attempt.Born < b.attempt.Born
}

func (q *runQueue) add(t *attempts.Attempt) {
	h := append(*q, place{t.Age(), t})
	for i := len(h) - 1; i > 0 && h[i].before(h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*q = h
}

func (q *runQueue) take() *attempts.Attempt {
	h := *q
	first, last := h[0].attempt, len(h)-1
	h[0], h = h[last], h[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	*q = h
	return first
}
