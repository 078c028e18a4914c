// Package delay holds messages back for a fixed time, as a network does.
//
// Go's timers would do, except that an idle process rounds them up to a millisecond,
// which is as long as the delays that matter here.
package delay

import (
	"context"
	"time"
)

// Line delays everything that enters it by the same time. It is safe for concurrent use.
type Line struct {
	length   time.Duration
	inFlight chan message
}

type message struct {
	due     time.Time
	arrived chan struct{}
}

// NewLine returns a line of the given length, which may be 0. Once ctx has ended, nothing more may be expected to arrive.
func NewLine(ctx context.Context, length time.Duration) *Line {
	l := &Line{length: length}
	if length > 0 {
		l.inFlight = make(chan message, 1<<16)
		go l.deliver(ctx)
	}
	return l
}

// Enter returns a channel that is closed when a message sent now arrives.
func (l *Line) Enter() <-chan struct{} {
	m := message{time.Now().Add(l.length), make(chan struct{})}
	if l.length > 0 {
		l.inFlight <- m
	} else {
		close(m.arrived)
	}
	return m.arrived
}

// deliver needs only one timer, since messages are due in the order in which they entered.
func (l *Line) deliver(ctx context.Context) {
	for {
		select {
		case m := <-l.inFlight:
			for left := time.Until(m.due); left > 0; left = time.Until(m.due) {
				Sleep(left)
			}
			close(m.arrived)
		case <-ctx.Done():
			return
		}
	}
}
