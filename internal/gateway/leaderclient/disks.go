package leaderclient

import (
	"log/slog"
	"sync"
)

// disks has what each replica of a group has last said of its room. A replica stops when its disk is full.
// So the group is short of disk if one is, and those that answer and have room are no majority.
type disks struct {
	mu       sync.Mutex
	states   map[uint64]diskState
	areShort bool
}

type diskState int

const (
	unheard diskState = iota
	hasRoom
	short // which it stays while it does not answer
)

func (l *Link) noteDisk(id uint64, state diskState) {
	d := &l.disks
	d.mu.Lock()
	defer d.mu.Unlock()
	if l.cfg.OnDisks == nil || state == d.states[id] || state == unheard && d.states[id] == short {
		return
	}
	if d.states == nil {
		d.states = map[uint64]diskState{}
	}
	d.states[id] = state
	var counts [short + 1]int
	for _, s := range d.states {
		counts[s]++
	}
	if areShort := counts[short] > 0 && counts[hasRoom] <= len(l.cfg.Replicas)/2; areShort != d.areShort {
		d.areShort = areShort
		slog.Warn("a group's room on disk has changed", "home", l.cfg.Home, "refusing_new_work", areShort)
		l.cfg.OnDisks(areShort)
	}
}
