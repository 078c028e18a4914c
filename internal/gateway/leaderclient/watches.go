package leaderclient

import "time"

// A Watch that is in the log is answered on any later connection. It is sent again only because it, or its answer, may have been lost.
// So a new connection gets a few at a time, oldest first, and outside the order of the other commands. Otherwise:
//
//	300,000 callers wait for a backlog, and the leader hands over     the new one spends seconds on their Watches
//	it is found to be slow, and hands over too                        and so on
//
// A Take waits too, but keeps its place: its worker has no work until it is answered, and may have sent a later one.

const (
	watchesAtOnce = 1000
	watchesEvery  = 100 * time.Millisecond
)

// resendWatches queues the next of those that a rewind has left. The channel is locked.
func (l *channel) resendWatches() {
	for queued := 0; len(l.watches) > 0 && queued < watchesAtOnce; l.watches = l.watches[1:] {
		if c := l.watches[0]; l.byID[c.id] != nil {
			l.unsent = append(l.unsent, c)
			l.backlog.Add(1)
			queued++
		}
	}
	if len(l.watches) == 0 {
		l.watches = nil
	} else if !l.resending {
		l.resending = true
		time.AfterFunc(watchesEvery, l.resendMoreWatches)
	}
}

func (l *channel) resendMoreWatches() {
	l.mu.Lock()
	l.resending = false
	l.resendWatches()
	l.mu.Unlock()
	l.flush()
}
