package history

import (
	"encoding/binary"
	"time"
	"unsafe"
)

// The first byte of a frame says what it holds.
const (
	tagArrival byte = iota + 1
	tagRun
	tagOutcome
	tagEnd
	tagEffect
	tagRequest
	tagState
	tagFinish
	tagServed
	tagChange
	tagStint
	tagPause
)

// coder writes a record's fields to buf or reads them from it, so that each record
// lists its fields once. Strings that it reads share buf, which must never change.
type coder struct {
	buf     []byte
	reading bool
	bad     bool // it read past the end
	last    Time // times are coded as steps from the one before
}

func unsigned[T ~uint8 | ~uint32 | ~uint64 | ~int](c *coder, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	u, n := binary.Uvarint(c.buf)
	if n <= 0 {
		c.bad, n = true, 0
	}
	*v, c.buf = T(u), c.buf[n:]
}

func (c *coder) signed(v *int64) {
	zigzag := uint64(*v<<1) ^ uint64(*v>>63)
	unsigned(c, &zigzag)
	*v = int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (c *coder) flag(v *bool) {
	var n uint8
	if *v {
		n = 1
	}
	unsigned(c, &n)
	*v = n != 0
}

func (c *coder) time(t *Time) {
	step := int64(*t - c.last)
	c.signed(&step)
	c.last += Time(step)
	*t = c.last
}

func (c *coder) duration(d *time.Duration) {
	us := d.Microseconds()
	c.signed(&us)
	*d = time.Duration(us) * time.Microsecond
}

// length codes the length of something that takes at least a byte per element.
func (c *coder) length(n int) int {
	unsigned(c, &n)
	if c.reading && (n < 0 || n > len(c.buf)) {
		c.bad = true
		return 0
	}
	return n
}

func (c *coder) text(s *string) {
	n := c.length(len(*s))
	if !c.reading {
		c.buf = append(c.buf, *s...)
		return
	}
	*s, c.buf = unsafe.String(unsafe.SliceData(c.buf), n), c.buf[n:]
}

// list reuses the list's memory when it reads, and leaves it alone when it writes.
func list[T any](c *coder, items *[]T, code func(*T, *coder)) {
	n := c.length(len(*items))
	if !c.reading {
		item := new(T)
		for _, *item = range *items {
			code(item, c)
		}
		return
	}
	*items = append((*items)[:0], make([]T, n)...)
	for i := range *items {
		code(&(*items)[i], c)
	}
}

func (a *Arrival) code(c *coder) {
	unsigned(c, &a.Workflow)
	c.text(&a.Shape)
	c.time(&a.Scheduled)
}

func (r *RunID) code(c *coder) {
	unsigned(c, &r.Attempt)
	unsigned(c, &r.Branch)
	unsigned(c, &r.Run)
}

func (r *Run) code(c *coder) {
	unsigned(c, &r.Workflow)
	r.RunID.code(c)
	unsigned(c, &r.Ending)
	c.signed(&r.Qty)
	c.time(&r.At)
	c.time(&r.BeginSent)
	c.time(&r.BeginAcked)
	list(c, &r.Declared, func(key *string, c *coder) { c.text(key) })
	list(c, &r.Steps, (*Step).code)
	c.flag(&r.Fenced)
	c.flag(&r.Outward)
}

func (s *Step) code(c *coder) {
	unsigned(c, &s.Verb)
	c.text(&s.Key)
	c.signed(&s.Amount)
	c.signed(&s.Value)
	c.flag(&s.Refused)
	c.time(&s.Sent)
	c.time(&s.Answered)
}

func (o *Outcome) code(c *coder) {
	unsigned(c, &o.Workflow)
	unsigned(c, &o.Attempt)
	unsigned(c, &o.Branch)
	unsigned(c, &o.Decision)
	unsigned(c, &o.Epoch)
	o.Winner.code(c)
	c.text(&o.Code)
	c.time(&o.At)
}

func (e *End) code(c *coder) {
	unsigned(c, &e.Workflow)
	unsigned(c, &e.Status)
	c.time(&e.At)
	c.text(&e.Code)
	c.duration(&e.Think)
	c.duration(&e.StubWait)
	unsigned(c, &e.Attempts)
	unsigned(c, &e.Repairs)
	unsigned(c, &e.Rethinks)
	unsigned(c, &e.RepeatedSteps)
	c.flag(&e.Faulted)
	list(c, &e.Waits, (*Wait).code)
}

func (w *Wait) code(c *coder) {
	unsigned(c, &w.Verb)
	c.text(&w.Key)
	c.time(&w.Sent)
	c.time(&w.Answered)
	c.duration(&w.Served)
	c.duration(&w.Failed)
}

func (s *Served) code(c *coder) {
	c.text(&s.Key)
	c.time(&s.Reached)
	c.duration(&s.Took)
	c.flag(&s.Failed)
	c.flag(&s.Throttled)
}

func (e *Effect) code(c *coder) {
	unsigned(c, &e.Kind)
	c.text(&e.Key)
	c.text(&e.Memo)
	c.signed(&e.Amount)
	c.signed(&e.Value)
	unsigned(c, &e.Version)
	c.text(&e.Text)
	unsigned(c, &e.Padding)
	c.flag(&e.Held)
	c.time(&e.Applied)
	c.time(&e.Reached)
}

func (r *Request) code(c *coder) {
	c.text(&r.Memo)
	c.time(&r.Reached)
	c.duration(&r.Latency)
	c.flag(&r.Silent)
}

func (s *State) code(c *coder) {
	c.text(&s.Key)
	c.signed(&s.Value)
}
