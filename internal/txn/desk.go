package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/outbox"
	"sluice/internal/table"
	"sluice/internal/wire"
)

// desk is the half of the machine that may run on a second thread: the outbox, and the sending of
// replies. It takes memos from the ordering half, and leaves notices for it. See handoff.go.
type desk struct {
	_      [64]byte // no cache line is shared with the ordering half
	set    *table.Set
	outbox *outbox.Outbox

	// The ordering half sets these while it holds the desk.
	settings      *wire.Settings
	wallMs        int64
	reply         func(gateway uint64, r *wire.Reply)
	checkpointing bool

	sheaf   *sheaf   // takes the notices
	answers []answer // to postings, in this entry

	// A reply is large and is not kept, so the common ones are built in these.
	pushed, acked, handed wire.Reply
	posting               wire.Posting
	_                     [64]byte
}

type answer struct {
	effect uint64
	result *wire.Result
}

type memoKind uint8

const (
	memoNothing memoKind = iota
	memoReply
	memoReport
	memoAttempt
	memoWrite
	memoRelease
	memoCall
	memoUndo
)

// memo is one thing for the desk to do. What it points to is no longer changed.
type memo struct {
	kind     memoKind
	dispatch bool  // it is the last of its command
	from, to int32 // its writes or names, in its sheaf
	gateway  uint64
	command  uint64 // to be answered
	effect   uint64
	after    uint64 // the effect that it must follow
	untilUs  int64  // the end of its courier's lease
	born     uint64
	workflow string
	subject  any
	result   *wire.Result // of the posting that it undoes, if known
}

type write struct {
	version         uint64
	previous, value []byte
}

// notice says that an effect has left the outbox or is parked. It is a copy, so that
// the ordering half need not fetch the effect from the other thread's cache.
type notice struct {
	effect, try                uint64
	delta                      int64
	resources                  []string
	result                     *wire.Result
	parked                     *wire.Effect
	done, undo, account, wrote bool
	last                       bool // of its memo
}

// sheaf is the memos that are handed over together, and their notices.
type sheaf struct {
	number  uint64
	memos   []memo
	writes  []write
	names   []string
	notices []notice
}

func (s *sheaf) reset() {
	clear(s.memos)
	clear(s.writes)
	clear(s.names)
	clear(s.notices)
	*s = sheaf{memos: s.memos[:0], writes: s.writes[:0], names: s.names[:0], notices: s.notices[:0]}
}

func (d *desk) work(s *sheaf) {
	d.sheaf = s
	for i := range s.memos {
		memo := &s.memos[i]
		if d.do(s, memo); memo.dispatch {
			d.outbox.Dispatch()
		}
		if n := len(s.notices); n > 0 {
			s.notices[n-1].last = true
		}
	}
}

// spareRows keeps the desk from being long over a checkpoint while memos arrive.
const spareRows = 8

func (d *desk) spare() (more bool) { return d.checkpointing && !d.set.StepCheckpoint(spareRows) }

func (d *desk) do(s *sheaf, memo *memo) {
	switch memo.kind {
	case memoReply:
		d.answer(memo, memo.subject.(*wire.Reply))
	case memoReport:
		d.outbox.Report(memo.gateway, memo.subject.(*wire.Command_Report).Report)
		d.answer(memo, &d.acked)
	case memoAttempt:
		if a := memo.subject.(*wire.Attempt); d.outbox.Attempt(a) {
			d.answer(memo, &d.acked)
		} else {
			d.answer(memo, failure(api.Error_UNAVAILABLE, "effect %d has gone to another courier", a.Effect))
		}
	case memoWrite:
		d.write(memo, memo.subject.(*wire.Access), s.writes[memo.from:memo.to])
	case memoRelease:
		d.release(memo, memo.subject.(*wire.Held), s.names[memo.from:memo.to])
	case memoCall:
		d.call(memo, memo.subject.(*wire.Posting))
	case memoUndo:
		d.undo(memo, memo.subject.(*wire.Posting))
	}
}

func (d *desk) answer(memo *memo, r *wire.Reply) {
	if d.reply != nil {
		r.Id = memo.command
		d.reply(memo.gateway, r)
	}
}

func (d *desk) effect(memo *memo, service string) *wire.Effect {
	e := d.outbox.New(memo.effect, service)
	e.Workflow, e.Links.Gateway = memo.workflow, memo.gateway
	return e
}

func (d *desk) write(memo *memo, a *wire.Access, writes []write) {
	e, name := d.effect(memo, a.Service), a.Base.Resource
	for _, w := range writes {
		write := &wire.Write{Resource: name, Version: w.version, Value: w.value}
		if a.Atomic {
			write.Previous = w.previous
		}
		e.Writes = append(e.Writes, write)
	}
	e.Links.Batched, e.Links.Lanes, e.Links.Resources = true, []string{recordLane + name}, []string{name}
	if a.Atomic {
		joinServiceLane(e)
	}
	d.outbox.Add(e, 0)
}

func (d *desk) release(memo *memo, held *wire.Held, rows []string) {
	e := d.effect(memo, held.Service)
	e.Payload, e.Links.Index, e.Links.Quoted, e.Links.Resources = held.Payload, held.Index, held.Quoted, slices.Clone(rows)
	if held.Ordered {
		for _, resource := range held.Resources {
			e.Links.Lanes = append(e.Links.Lanes, resourceLane+resource)
		}
	}
	if held.Lane != "" {
		e.Links.Lanes = append(e.Links.Lanes, keyLane+held.Lane)
	}
	if held.Atomic {
		joinServiceLane(e)
	}
	d.outbox.Add(e, memo.after)
}

func joinServiceLane(e *wire.Effect) {
	e.Links.Batched, e.Links.Atomic, e.Links.Lanes = true, true, []string{serviceLane + e.Service}
}

func (d *desk) reversible(memo *memo, p *wire.Posting) *wire.Effect {
	e := d.effect(memo, p.Service)
	e.Payload = p.Payload
	e.Links.Try, e.Links.Resources, e.Links.Account, e.Links.Delta = memo.born, p.Resources, p.Account, p.Delta
	return e
}

// call gives a new posting's job to the gateway on which the call is waiting.
func (d *desk) call(memo *memo, p *wire.Posting) {
	d.reversible(memo, p)
	d.outbox.Renew(memo.gateway, memo.untilUs)
	d.posting.Name, d.posting.Effect = p.Name, memo.effect
	d.handed.Postings = append(d.handed.Postings[:0], &d.posting)
	d.handed.Jobs = append(d.handed.Jobs[:0], d.outbox.Take(memo.effect, memo.gateway, memo.command))
	d.answer(memo, &d.handed)
}

func (d *desk) undo(memo *memo, p *wire.Posting) {
	e := d.reversible(memo, p)
	e.Undo = true
	result := memo.result
	if result == nil && d.outbox.Has(p.Effect) {
		d.outbox.Add(e, p.Effect, memo.after)
		return
	}
	if result == nil { // the answer has come, and the ordering half has yet to hear of it
		result = d.answers[slices.IndexFunc(d.answers, func(a answer) bool { return a.effect == p.Effect })].result
	}
	if e.Links.Moot = result.Kind != wire.Result_DONE; !e.Links.Moot {
		e.Quotes = []*wire.Quote{{Result: result.Value}}
	}
	d.outbox.Add(e, 0, memo.after)
}

func (d *desk) WallMs() int64 { return d.wallMs }

func (d *desk) Limits(service string) *wire.ServiceLimits { return limits(d.settings, service) }

func (d *desk) Push(gateway uint64, job *wire.Job) {
	if d.reply != nil {
		d.pushed.Jobs = append(d.pushed.Jobs[:0], job)
		d.reply(gateway, &d.pushed)
	}
}

func (d *desk) Finished(e *wire.Effect, result *wire.Result) {
	if e.Links.Try != 0 && !e.Undo {
		d.answers = append(d.answers, answer{e.Id, result})
	}
	d.sheaf.notices = append(d.sheaf.notices, notice{
		effect: e.Id, try: e.Links.Try, delta: e.Links.Delta, resources: e.Links.Resources, result: result,
		done: result.Kind == wire.Result_DONE, undo: e.Undo, account: e.Links.Account, wrote: len(e.Writes) > 0,
	})
}

func (d *desk) Parked(e *wire.Effect) {
	d.sheaf.notices = append(d.sheaf.notices, notice{effect: e.Id, try: e.Links.Try, resources: e.Links.Resources, result: e.Parked, parked: e})
}
