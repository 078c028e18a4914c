// Package mailbox lets one gateway pass a chain's pending values to another through the leader, beside the log: see txn/ticket.go.
//
// A pending value is only a guess, which a database checks. So nothing here is stored or replicated, and any letter may be lost.
package mailbox

import (
	"sync"
	"time"

	"sluice/internal/transport/wire"
)

const (
	// keepFor is the longest that a letter waits for its reader, or a reader for its letter.
	keepFor = time.Second
	// maxLetterBytes bounds the memory. A larger letter arrives empty.
	maxLetterBytes = 64 << 10
)

// Box has the letters, by ticket. Its zero value is empty, and it is safe for concurrent use.
type Box struct {
	mu    sync.Mutex
	slots map[uint64]*slot
}

type slot struct {
	posted  bool
	values  []*wire.Base
	readers []func([]*wire.Base)
}

// Serve takes a query whose body is a letter, and calls answer once: at once for a post, and otherwise when the ticket's
// values have been posted, or with none when the wait is over. after must call its function later, and answer must not block.
func (b *Box) Serve(q *wire.Query, answer func(*wire.Reply), after func(time.Duration, func())) {
	letter := q.GetLetter()
	reply := func(values []*wire.Base) { answer(&wire.Reply{Id: q.Id, Bases: values}) }
	b.mu.Lock()
	s := b.slots[letter.Ticket]
	if s == nil {
		if s = new(slot); b.slots == nil {
			b.slots = map[uint64]*slot{}
		}
		b.slots[letter.Ticket] = s
		after(keepFor, func() {
			b.close(s, nil)
			b.mu.Lock()
			defer b.mu.Unlock()
			delete(b.slots, letter.Ticket)
		})
	}
	posted, values := s.posted, s.values
	if letter.WithinUs > 0 && !posted {
		s.readers = append(s.readers, reply)
	}
	b.mu.Unlock()
	switch {
	case letter.WithinUs <= 0 && letter.SizeVT() > maxLetterBytes:
		b.close(s, nil)
		reply(nil)
	case letter.WithinUs <= 0:
		b.close(s, letter.Values)
		reply(nil)
	case posted:
		reply(values)
	default:
		after(time.Duration(letter.WithinUs)*time.Microsecond, func() { b.close(s, nil) })
	}
}

// close gives a slot its values, unless it has some, and answers its readers.
func (b *Box) close(s *slot, values []*wire.Base) {
	b.mu.Lock()
	readers := s.readers
	if !s.posted {
		s.posted, s.values, s.readers = true, values, nil
	}
	b.mu.Unlock()
	for _, read := range readers {
		read(values)
	}
}
