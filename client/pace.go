package client

import (
	"runtime"
	"sync/atomic"
)

// starting has a token for each attempt that has started in this round, in any client of this process.
var starting = make(chan struct{}, 32)

var started atomic.Uint64

// awaitStart lets only a few attempts start each time that the scheduler goes round the goroutines which can run. So a process
// that is given more than its cores can do keeps the excess here, where it costs nothing. Otherwise:
//
//	every new attempt starts, and the gateway has room for them     a heartbeat's answer waits for seconds behind their goroutines
//	the lease expires, and all its attempts abort                   they start again
//
// Only every sixteenth goes round, for itself and the others, since yielding wakes another thread.
func awaitStart() {
	starting <- struct{}{}
	if half := cap(starting) / 2; started.Add(1)%uint64(half) == 0 {
		runtime.Gosched()
		for range half {
			<-starting
		}
	}
}
