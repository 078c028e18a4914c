package main

import (
	"context"
	"slices"
)

// watch stands in for the gateway of a flow's successor, which loads their row until it changes. That is sooner than the verdict. The log is locked.
func (l *fakeLog) watch(f *flow) {
	i := slices.IndexFunc(f.overwrites, func(key string) bool { return len(l.queues[key]) > 1 })
	if f.watched || f.released || i < 0 || !slices.Contains(l.lane, f) {
		return
	}
	key := f.overwrites[i]
	f.watched = true
	go func(written int64) {
		for over := false; !over; {
			var n int64
			err := l.loads.QueryRow(context.Background(), "SELECT n FROM inventory WHERE key = $1", key).Scan(&n)
			l.mu.Lock()
			if over = err != nil || !f.watched; !over && n == written {
				for _, key := range f.overwrites {
					l.values[key], over = l.valueOf(key)+1, true
				}
				l.repair(l.release(f))
			}
			l.mu.Unlock()
		}
	}(l.valueOf(key) + 1)
}
