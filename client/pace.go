package client

import "runtime"

// starting has a token for each attempt that is about to start, in any client of this process.
var starting = make(chan struct{}, 32)

// awaitStart lets only a few attempts start each time that the scheduler goes round the goroutines which can run. So a process
// that is given more than its cores can do keeps the excess here, where it costs nothing. Otherwise:
//
//	every new attempt starts, and the gateway has room for them     a heartbeat's answer waits for seconds behind their goroutines
//	the lease expires, and all its attempts abort                   they start again
func awaitStart() {
	starting <- struct{}{}
	runtime.Gosched()
	<-starting
}
