package attempts

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/resources"
	"sluice/internal/txn/table"
)

// Call is a reversible call that has been logged, and is neither kept nor undone yet.
type Call struct {
	table.Slot
	wire.PendingCall

	// First is the call's first send, while that has no answer and the outbox has no row for it. Otherwise it is zero.
	First FirstSend
	// Attempt made the call.
	Attempt *Attempt

	attempt uint32 // its number
	locks   []resources.Lock

	free           table.Room // what is left of room
	lockRoom       [1]resources.Lock
	resourceRoom   [1]string
	floor, ceiling int64
	result         wire.Result
	balance        int64
	room           [256]byte
}

// FirstSend is all that the outbox would know of a call that its own gateway is sending for the first time.
type FirstSend struct {
	Grant                            uint64
	Gateway, Command                 uint64 // that logged the call
	Leadership, ConfigurationVersion uint64 // as in wire.Effect
	WallMs                           int64
	SentAt                           uint64 // as in wire.Links
}

func byEffect(a, b *Call) int { return cmp.Compare(a.Effect, b.Effect) }

// AddCall logs a call under an effect id, and locks its resources. The caller then calls StartFirstSend.
func (a *Table) AddCall(t *Attempt, p *wire.PendingCall, effect uint64) *Call {
	c := a.calls.New()
	wire.Overwrite(&c.PendingCall, p)
	c.attempt, c.Effect, c.Result, c.free = t.Number(), effect, nil, c.room[:]
	c.Name, c.Service, c.Tool = c.free.Bytes(p.Name), c.free.String(p.Service), c.free.String(p.Tool)
	c.Payload = c.free.Bytes(p.Payload)
	c.Floor, c.Ceiling = copyInto(&c.floor, p.Floor), copyInto(&c.ceiling, p.Ceiling)
	c.Resources, c.Commutes = append(c.resourceRoom[:0], p.Resources...), nil
	for _, tool := range p.Commutes {
		c.Commutes = append(c.Commutes, a.kindOf(tool).Tool)
	}
	a.indexCall(t, c)
	return c
}

func copyInto(room, n *int64) *int64 {
	if n == nil {
		return nil
	}
	*room = *n
	return room
}

func (a *Table) indexCall(t *Attempt, c *Call) {
	c.Attempt, t.PendingCalls = t, append(t.PendingCalls, c)
	a.log.CountKept(t.Id.Workflow, c.keptBytes())
	a.log.CountKept(t.Id.Workflow, c.overhead())
	c.locks = slices.Grow(c.lockRoom[:0], len(c.Resources))[:len(c.Resources)]
	for i, name := range c.Resources {
		c.locks[i].Call = c.Number()
		if !c.Account && !c.Exclusive {
			c.locks[i].Kind = a.kindOf(c.Tool)
		}
		r := a.resources.Use(name)
		r.Lock(&c.locks[i])
		c.Resources[i] = r.Name // which lasts as long as the lock
	}
	if c.First.Grant != 0 {
		a.firstSends.Add(table.HashPosition(c.Effect), c.Number())
	}
}

func (c *Call) keptBytes() int { return len(c.Payload) + len(c.Result.GetValue()) }

// overhead is what a call's row takes, with a lock and a row for each of its resources.
func (c *Call) overhead() int {
	const row, perResource = 1024, 512
	bytes := row
	for _, resource := range c.Resources {
		bytes += perResource + len(resource)
	}
	return bytes
}

// kindOf returns a call that stands for all of a tool's calls that are not exclusive.
func (a *Table) kindOf(tool string) *wire.PendingCall {
	kind := a.kinds[tool]
	if kind == nil {
		kind = &wire.PendingCall{Tool: strings.Clone(tool)}
		a.kinds[kind.Tool] = kind
	}
	return kind
}

// Row returns the row of the call's i'th resource.
func (c *Call) Row(i int) *resources.Row { return c.locks[i].Row() }

// StartFirstSend sets a new call's First.
func (a *Table) StartFirstSend(c *Call, first FirstSend) {
	c.First = first
	a.firstSends.Add(table.HashPosition(c.Effect), c.Number())
}

// EndFirstSend clears a call's First.
func (a *Table) EndFirstSend(c *Call) {
	c.Edit()
	c.First = FirstSend{}
	a.firstSends.Remove(table.HashPosition(c.Effect), c.Number())
}

// InFirstSend returns the call with an effect id if that has a First, and otherwise nil.
func (a *Table) InFirstSend(effect uint64) *Call {
	for number := range a.firstSends.Candidates(table.HashPosition(effect)) {
		if c := a.calls.At(number); c.Effect == effect {
			return c
		}
	}
	return nil
}

// Calls is All for the pending calls.
func (a *Table) Calls() iter.Seq[*Call] { return a.calls.All() }

// Answer keeps the service's answer to a call, which was logged at a position.
func (a *Table) Answer(c *Call, result *wire.Result, at uint64) {
	c.Edit()
	a.log.CountKept(c.Attempt.Id.Workflow, len(result.Value)-len(c.Result.GetValue()))
	wire.Overwrite(&c.result, result)
	c.result.Value, c.result.Balance = c.free.Bytes(result.Value), copyInto(&c.balance, result.Balance)
	c.Result, c.AnsweredAt = &c.result, at
}

// DropCall removes a call, and unlocks its resources.
func (a *Table) DropCall(c *Call) {
	cluster.Assert(c.First.Grant == 0, "a call that may be in flight is in its attempt or in the outbox")
	i := slices.Index(c.Attempt.PendingCalls, c)
	c.Attempt.PendingCalls = slices.Delete(c.Attempt.PendingCalls, i, i+1)
	a.calls.Remove(c)
	a.log.CountKept(c.Attempt.Id.Workflow, -c.keptBytes())
	a.log.CountKept(c.Attempt.Id.Workflow, -c.overhead())
	for i := range c.locks {
		c.locks[i].Unlock()
	}
	for i := range c.locks {
		a.resources.NoteFreed(c.Row(i))
	}
}

// PendingCall returns the attempt's call with an effect id, or nil.
func (t *Attempt) PendingCall(effect uint64) *Call {
	for _, c := range t.PendingCalls {
		if c.Effect == effect {
			return c
		}
	}
	return nil
}

// Message returns the call as a message, or nil if there is no call.
func (c *Call) Message() *wire.PendingCall {
	if c == nil {
		return nil
	}
	return &c.PendingCall
}

// A stored call is its attempt's number and its First, followed by its message.
const callHeaderBytes = 4 + 7*8

// SizeVT implements table.Row.
func (c *Call) SizeVT() int { return callHeaderBytes + c.PendingCall.SizeVT() }

// MarshalToSizedBufferVT implements table.Row.
func (c *Call) MarshalToSizedBufferVT(b []byte) (int, error) {
	size, err := c.PendingCall.MarshalToSizedBufferVT(b)
	size += callHeaderBytes
	header, f := binary.LittleEndian.AppendUint32(b[len(b)-size:][:0], c.attempt), &c.First
	for _, n := range [...]uint64{f.Grant, f.Gateway, f.Command, f.Leadership, f.ConfigurationVersion, uint64(f.WallMs), f.SentAt} {
		header = binary.LittleEndian.AppendUint64(header, n)
	}
	return size, err
}

// UnmarshalVT implements table.Row.
func (c *Call) UnmarshalVT(b []byte) error {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[4+8*i:]) }
	c.attempt = binary.LittleEndian.Uint32(b)
	c.First = FirstSend{word(0), word(1), word(2), word(3), word(4), int64(word(5)), word(6)}
	return c.PendingCall.UnmarshalVT(b[callHeaderBytes:])
}
