package driver

import (
	"context"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
)

// Driver reaches one service, and is safe for concurrent use. Each method sends
// nothing after the deadline, and returns by then or when ctx ends. AnswerBy has the one exception.
type Driver interface {
	// Load reads a record: Done with its Value and Version, or for an account its
	// Balance and Version. Value is empty if there is no such record. A Decider's records have no Version.
	Load(ctx context.Context, deadline time.Time, records *catalog.Records, key string) Answer
	// Store applies writes in order, each only if its record is at its version,
	// and stops at the first Mismatch.
	Store(ctx context.Context, deadline time.Time, records *catalog.Records, writes []Write) Answer
	// Send makes an opaque call or an account entry, or undoes one. The deadline
	// travels with a call whose tool has catalog.DedupeLookup.
	Send(ctx context.Context, deadline time.Time, call *Call) Answer
	// Lookup asks what became of a call: Done with its result, or NotSeen.
	Lookup(ctx context.Context, deadline time.Time, call *Call) Answer
}

// Obstructed is a Driver that can find its service set up in a way that it cannot use.
type Obstructed interface {
	// Obstacle says what an operator must change, or returns "". It does not wait.
	Obstacle() string
}

// Limited is a driver whose service allows all gateways together only so many sessions. Neither method waits.
type Limited interface {
	// TakeRefusal reports whether it has lacked a session since it was last asked.
	TakeRefusal() bool
	// MakeRoom says that some service is full, and whether that is its own.
	MakeRoom(isFull bool)
}

// Unsupported refuses what a kind of service cannot do, and what the catalog
// therefore lets nobody configure. A driver embeds it.
type Unsupported struct{}

// Load implements Driver.
func (Unsupported) Load(context.Context, time.Time, *catalog.Records, string) Answer {
	return Answer{Kind: Refused, Reason: "its driver cannot load records"}
}

// Store implements Driver.
func (Unsupported) Store(context.Context, time.Time, *catalog.Records, []Write) Answer {
	return Answer{Kind: Refused, Reason: "its driver cannot store a batch of writes"}
}

// Lookup implements Driver.
func (Unsupported) Lookup(context.Context, time.Time, *Call) Answer {
	return Answer{Kind: Refused, Reason: "its driver cannot look a call up"}
}

// Write follows Version of a record, and makes it Version + 1.
type Write struct {
	Key     string
	Version uint64
	Value   []byte // JSON; empty deletes
}

// Call is one use of a tool, with its placeholders filled.
type Call struct {
	Tool      *catalog.Tool
	Arguments []byte
	Key       string // the same for every resend; empty for a read
	Hold      []byte // the result of the tool's hold
	Strings   wire.Payload_Strings
	Floor     Floor // for a Replicated driver

	ListsTables bool     // it is a snapshot's read, or a reversible call: see Answer.Tables
	Spares      TableSet // a deciding call is refused if it may update or delete a row of one of these

	Undo   bool   // send the call's compensation, and not the call
	Result []byte // in an undo, what the call returned

	Job   *wire.Job // that it belongs to; nil for a read
	Sends uint32    // how many sends have been logged for it, with this one
	// Deadline is that of this send as it was logged, which a service with a lookup is told. It is by the log's time of day.
	// If it is zero, the deadline of the request is used.
	Deadline time.Time

	Account string // the key of an entry's account
	Amount  int64  // the entry's own signed amount, also in its undo
}

// Request returns the template of the call, or of its undo.
func (c *Call) Request() *catalog.Request {
	if c.Undo {
		return c.Tool.Undo
	}
	return c.Tool.Request
}

// Values returns what fills that template.
func (c *Call) Values() *template.Values {
	return &template.Values{Arguments: c.Arguments, Key: c.Key, Hold: c.Hold, Result: c.Result, Record: c.Account, Amount: c.Amount}
}

// Kind is what is known of one request.
type Kind int

// The zero Kind is the one that assumes nothing.
const (
	NoAnswer Kind = iota // it may have taken effect, or may yet
	Done
	Refused  // it had no effect, and asking again would not help
	Retry    // it had no effect and never will, but another request may
	Mismatch // the record Key is at another Version, or holds another Value
	NotSeen  // a Lookup found nothing, so far
	Failed   // a read got neither a result nor a refusal, and its caller should hear of that at once
)

// Answer is the fate of one request. Nothing in it holds a secret.
type Answer struct {
	Kind    Kind
	Value   []byte // compact JSON, within the service's MaxAnswer
	Long    []byte // in place of Value, an effect's result that is longer than that
	Reason  string // unless Done
	Status  int    // over HTTP, of a call's refusal, or of a failure that shows no sign
	Key     string
	Version uint64
	Balance *int64 // of an account, also in a refusal
	Server  string // that has committed a call, if its driver is Replicated

	// Tables may be set if the call ListsTables. They are those that a read has used, or in which a write has updated or deleted rows.
	Tables *wire.TableNames
	// Behind says that a database lacks a part of its Floor.
	Behind bool
	// StatusOnly says that a refusal was read from a status alone, which a proxy could have sent, or was made by a
	// worker's SDK. So it may not come from whatever remembers the key.
	StatusOnly bool
	// Particular says that the service is up, and that a Retry or a NoAnswer is its reply to this
	// very request, such as a mail server's 450 for one recipient. Other failures may be an outage.
	Particular bool
	// Raised says that a read has Failed with an error of the tool's own code, as it also does in an outage behind that.
	Raised bool
	// NotSent says that no byte of a Retry left the gateway, so that not even a proxy can have passed it on.
	// With Refused it says that the request could not be made, so the no is not the service's.
	NotSent bool
	// Throttled says that the service gets too many requests, or that a quota is used up.
	Throttled bool
	// Saved says of NoAnswer that the service would give the same answer to every resend under this key.
	Saved bool

	RetryAfter  time.Duration // 0 if the service gave no hint
	ServiceTime time.Duration // as the service reported it, or 0
	// ServiceClock is, for NotSeen, a time that the service's clock had reached
	// when it answered. It is zero if the service did not say.
	ServiceClock time.Time
	// MayComeLater says of NoAnswer that the gateway of a worker was lost. The worker may answer through another.
	MayComeLater bool
}

type callerKey struct{}

// WithCaller marks a request that a workflow is waiting for, with the lease of its worker, or 0 if it has none.
func WithCaller(ctx context.Context, lease uint64) context.Context {
	return context.WithValue(ctx, callerKey{}, lease)
}

// CallerOf returns what WithCaller was given.
func CallerOf(ctx context.Context) (lease uint64, waiting bool) {
	lease, waiting = ctx.Value(callerKey{}).(uint64)
	return lease, waiting
}

type pacerKey struct{}

// A Pacer takes the answer to a read's first request. It waits until the service's rate allows a second, and returns its deadline.
type Pacer func(first Answer) (deadline time.Time, err error)

// WithPacer returns the context for a read that a driver may have to make twice.
func WithPacer(ctx context.Context, pacer Pacer) context.Context {
	return context.WithValue(ctx, pacerKey{}, pacer)
}

// AwaitSecondRequest calls the context's Pacer. Without one, the first request's deadline stands.
func AwaitSecondRequest(ctx context.Context, first Answer, deadline time.Time) (time.Time, error) {
	if pacer, ok := ctx.Value(pacerKey{}).(Pacer); ok {
		return pacer(first)
	}
	return deadline, nil
}

// SetResult takes the result of a call that is Done.
func (a *Answer) SetResult(result []byte, service *catalog.Service) {
	if len(result) > service.MaxAnswer {
		a.Long = result
	} else {
		a.Value = result
	}
}
