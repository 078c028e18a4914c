package threads

import (
	"sync"
	"time"
)

const (
	occupancyEvery = 500 * time.Millisecond
	// sharedBy bounds how much the other users of a process's cores count. However busy they are, the kernel
	// gives a process its turns, so one that asks for little still has room.
	sharedBy = 4
)

var occupancy struct {
	sync.Mutex
	at          time.Time
	cpu         time.Duration
	idle, total float64
	share       float64
}

// Occupancy is the share of this process's cores that was lately in use, by any process.
// Where the system does not tell, it is this process's own share.
func Occupancy() float64 {
	o := &occupancy
	o.Lock()
	defer o.Unlock()
	elapsed := time.Since(o.at)
	if elapsed < occupancyEvery {
		return o.share
	}
	cpu := cpuTime()
	idle, total := coreSeconds()
	o.share = min(1, (cpu-o.cpu).Seconds()/elapsed.Seconds()/float64(cores))
	if total > o.total {
		o.share = max(o.share, min(1-(idle-o.idle)/(total-o.total), sharedBy*o.share, 1))
	}
	o.at, o.cpu, o.idle, o.total = time.Now(), cpu, idle, total
	return o.share
}
