package txn

import (
	"sync"

	"sluice/internal/outbox"
	"sluice/internal/relay"
	"sluice/internal/wire"
)

// The machine has two halves. The ordering half keeps tries, claims and resources, and decides.
// The desk keeps the outbox and sends replies, and may run some way behind on a second thread.
//
// Nothing depends on how far behind it is. Memos are done in the order they were written. Notices
// are read in the order they were left, and only in drain, at places that the log fixes: so the
// ordering half sees a report as if it came later in its entry. The counts that it needs at once
// are bounded from above, and it waits for the desk only when the bound does not settle the question.

// sheafMemos is some 20 µs of work.
const sheafMemos = 24

type handoff struct {
	desk  *desk
	relay *relay.Relay[*sheaf]

	sheaf         *sheaf
	given, unused []*sheaf
	undispatched  bool // the outbox may have changed since its last Dispatch
	owed          []owedBound

	threadFrom int  // how many commands make an entry worth a second thread
	threaded   bool // this entry has one
}

// owedBound is at least as many as a service's effects, and so as its jobs.
type owedBound struct {
	service string
	atMost  uint64
}

// ThreadFrom is the size of an entry, in commands, from which a second thread repays its waking.
const ThreadFrom = 64

// UseThreads has entries of at least that many commands applied by two threads. It changes
// no reply and no row. The store must then allow concurrent reads.
func (m *Machine) UseThreads(commands int) { m.threadFrom = commands }

func (h *handoff) begin(e *wire.Entry, reply func(gateway uint64, r *wire.Reply)) {
	commands := 0
	for _, batch := range e.Batches {
		commands += len(batch.Commands)
	}
	h.desk.wallMs, h.desk.reply, h.threaded = e.WallMs, reply, commands >= h.threadFrom
}

// finish follows an entry's last drain. Between entries the desk is held, and has nothing to do.
func (h *handoff) finish() {
	o := h.outbox()
	for i := range h.owed {
		h.owed[i].atMost = o.Owed(h.owed[i].service)
	}
	clear(h.desk.answers)
	h.desk.answers = h.desk.answers[:0]
}

func (h *handoff) note(kind memoKind, gateway uint64, subject any) *memo {
	h.undispatched = h.undispatched || kind > memoReply
	h.sheaf.memos = append(h.sheaf.memos, memo{kind: kind, gateway: gateway, subject: subject})
	return &h.sheaf.memos[len(h.sheaf.memos)-1]
}

// dispatch has the outbox give out what is queued, after the memos so far.
func (h *handoff) dispatch() {
	if h.undispatched {
		if len(h.sheaf.memos) == 0 {
			h.note(memoNothing, 0, nil)
		}
		h.sheaf.memos[len(h.sheaf.memos)-1].dispatch, h.undispatched = true, false
	}
	if len(h.sheaf.memos) >= max(1, min(sheafMemos, h.threadFrom)) {
		h.give(h.threaded)
	}
}

func (h *handoff) give(away bool) {
	s := h.sheaf
	if away {
		s.number = h.relay.Give(s)
	} else {
		s.number = h.relay.Do(s)
	}
	h.given = append(h.given, s)
	if last := len(h.unused) - 1; last >= 0 {
		h.sheaf, h.unused = h.unused[last], h.unused[:last]
	} else {
		h.sheaf = &sheaf{}
	}
}

// outbox waits for the desk to do every memo. The result may be read until the next memo.
func (h *handoff) outbox() *outbox.Outbox {
	if len(h.sheaf.memos) > 0 {
		h.give(false)
	}
	h.relay.Hold()
	return h.desk.outbox
}

// editOutbox is outbox for a caller that changes it.
func (h *handoff) editOutbox() *outbox.Outbox {
	o := h.outbox()
	h.desk.sheaf, h.undispatched = h.sheaf, true
	return o
}

// drain reads every notice, and those that follow from them. It is called only between commands.
func (m *Machine) drain() {
	for next := 0; ; next++ {
		// Memos that are left are given early if there is other work meanwhile, and otherwise done here.
		if pending := len(m.sheaf.memos)+len(m.sheaf.notices) > 0; pending && (next == 0 || next == len(m.given)) {
			m.give(m.threaded && next < len(m.given))
		}
		if next == len(m.given) {
			break
		}
		s := m.given[next]
		m.relay.Await(s.number)
		for i := range s.notices {
			if m.hear(&s.notices[i]); s.notices[i].last {
				m.settle()
			}
		}
	}
	for _, s := range m.given {
		s.reset()
	}
	m.unused, m.given = append(m.unused, m.given...), m.given[:0]
}

func (h *handoff) bound(service string) *owedBound {
	for i := range h.owed {
		if h.owed[i].service == service {
			return &h.owed[i]
		}
	}
	h.owed = append(h.owed, owedBound{service, h.outbox().Owed(service)})
	return &h.owed[len(h.owed)-1]
}

func (m *Machine) mayCall(service string) bool {
	return m.bound(service).atMost < uint64(m.limits(service).Concurrency) || m.outbox().MayCall(service)
}

// StartCheckpoint begins an image of the present. A nil value deletes its key.
func (m *Machine) StartCheckpoint(put func(key, value []byte)) {
	var mu sync.Mutex
	guarded := func(key, value []byte) {
		mu.Lock()
		defer mu.Unlock()
		put(key, value)
	}
	m.set.StartCheckpoint(guarded)
	m.desk.set.StartCheckpoint(guarded)
	m.desk.checkpointing = true
}

// StepCheckpoint does about that many rows of the image, and reports whether it is whole.
// The desk's come last, since it does them itself when it has time to spare.
func (m *Machine) StepCheckpoint(rows int) (done bool) {
	done = m.set.StepCheckpoint(rows) && m.desk.set.StepCheckpoint(rows)
	m.desk.checkpointing = !done
	return done
}

// CheckpointSaved says that the store now shows the image.
func (m *Machine) CheckpointSaved() {
	m.set.CheckpointSaved()
	m.desk.set.CheckpointSaved()
}

// KeepAtMost has the outbox spill beyond this many rows. See table.Set.KeepAtMost.
func (m *Machine) KeepAtMost(rows int) { m.desk.set.KeepAtMost(rows) }
