package relay

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// ErrNotOurs says that the log has given a job to another relay, or has ended it.
var ErrNotOurs = errors.New("the job is no longer this relay's")

// Log is the connection to the leader.
type Log interface {
	// Do logs a command and waits for its reply. It fails only if ctx ends or the connection is closed.
	Do(ctx context.Context, command *wire.Command) (*wire.Reply, error)
	// Send logs a command without waiting, and changes nothing in it but its Id.
	Send(command *wire.Command)
}

// Clock is the relay's only source of time.
type Clock interface {
	Now() time.Time
	// Sleep returns ctx's error if ctx ends first.
	Sleep(ctx context.Context, duration time.Duration) error
}

// Config is what a Relay works with.
type Config struct {
	Catalog *catalog.Catalog
	Drivers map[string]driver.Driver // one for every service, by name
	Log     Log
	Clock   Clock  // nil for the system's
	Cluster string // starts every idempotency key
	// ClusterName is what operators call the cluster. Unlike Cluster, it differs in a copy.
	ClusterName string
	// AtLevel reports whether a protocol level is known to be in force. It may be nil.
	AtLevel func(uint32) bool
}

// Relay is safe for concurrent use. Each value has one version of the
// configuration, and hands new work to the latest: see Reconfigure.
type Relay struct {
	config    Config
	breakers  map[string]*health // by service
	leaving   *atomic.Bool
	day       *timeOfDay
	trips     *lastTrips
	audited   *sync.Map // a database's name to the place at which it was last audited
	cleared   *sync.Map // and to the server whose audit was the last to end
	witnessed *sync.Map // and to the count of promotions at which its timeline was last checked
	unproved  *sync.Map // has those that have failed to prove their floors, until a heartbeat has said so
	latest    *atomic.Pointer[Relay]

	// From the last heartbeat.
	promotions     *atomic.Uint64
	lastStatements *atomic.Value // a []*wire.Reach
	floors         *atomic.Value // a []*wire.Floor

	sameDatabase sync.Map // by a pair of URLs
}

// New returns a Relay.
func New(config Config) *Relay {
	c := newUnseen(config)
	c.overseeDrivers()
	return c
}

// overseeDrivers lets the drivers' own goroutines use the relay, so its fields must not change afterwards.
func (c *Relay) overseeDrivers() {
	for name, service := range c.config.Catalog.Services {
		c.oversee(service, c.config.Drivers[name])
	}
}

func newUnseen(config Config) *Relay {
	if config.Clock == nil {
		config.Clock = SystemClock{}
	}
	c := &Relay{config: config, breakers: map[string]*health{}, leaving: new(atomic.Bool), latest: new(atomic.Pointer[Relay])}
	c.day, c.trips, c.unproved = new(timeOfDay), new(lastTrips), new(sync.Map)
	c.audited, c.cleared, c.promotions = new(sync.Map), new(sync.Map), new(atomic.Uint64)
	c.lastStatements, c.floors, c.witnessed = new(atomic.Value), new(atomic.Value), new(sync.Map)
	c.latest.Store(c)
	for name := range config.Catalog.Services {
		if config.Drivers[name] == nil {
			panic("relay: no driver for service " + name)
		}
		c.breakers[name] = newHealth()
	}
	return c
}

// Deliver carries a job to its end, however long that takes, hands the report to
// Log.Send and returns. It fails, and reports nothing, only if ctx ends or with
// ErrNotOurs.
func (c *Relay) Deliver(ctx context.Context, job *wire.Job) (*wire.Result, []*api.ServiceWait, error) {
	return c.deliver(ctx, job, untilDone)
}

// Call is Deliver for a reversible call that a workflow is waiting for. If the call has been
// failing for the service's retry timeout, Call hands the job back and fails. The caller then logs it again.
//
// Call also hands a job back after ErrNotOurs. A LogCall that is sent twice can get two grants, of which the gateway hears
// only the first, and the log gives such a job out anew when the call reports under the older grant. Otherwise:
//
//	the log refuses a send under the older grant     the attempt has moved, and nobody logs the call again
//	the job stays with this gateway                  the call's undo waits for as long as the gateway lives
func (c *Relay) Call(ctx context.Context, job *wire.Job) (*wire.Result, []*api.ServiceWait, error) {
	return c.deliver(ctx, job, caller)
}

func (c *Relay) deliver(ctx context.Context, job *wire.Job, by waiter) (*wire.Result, []*api.ServiceWait, error) {
	first := job.Effects[0]
	e := &retryLoop{Relay: c.latest.Load(), seed: first.Id, job: job, waiter: by, uncertain: first.Grants > 1}
	if f := first.Failing; f != nil {
		e.failing = wire.Failing{
			Count: f.Count, FirstWallMs: f.FirstWallMs, LastWallMs: f.LastWallMs, BlamedMs: f.BlamedMs, Sent: f.Sent, Throttled: f.Throttled, Reason: f.Reason,
			Stored: f.Stored,
		}
	}
	if len(first.Writes) > 0 {
		e.kind.name, _, _ = strings.Cut(first.Writes[0].Resource, "/")
	}
	e.urgent = by == caller || first.PendingCall || first.Undo || first.Leading || len(first.Steps) > 0 || first.Record != "" || isRescue(first)
	if by == caller {
		e.began = e.now()
	}
	if doubt := first.Failing.GetDoubt(); doubt != nil {
		c.report(job, doubt)
		return doubt, nil, nil
	}
	var result *wire.Result
	var err error
	if first.Preparation == nil { // which is turned down, and not parked, if its tools have gone
		err = e.checkTerms(ctx)
	}
	if err == nil {
		err = e.awaitTimeOfDay(ctx)
	}
	e.given = e.now()
	e.givenAt = e.TimeOfDay(e.given)
	switch {
	case err != nil:
	case first.Preparation != nil:
		result, err = e.prepare(ctx, first)
	case len(first.Steps) > 0:
		result, err = e.decide(ctx, job)
	case first.Record != "":
		result, err = e.load(ctx, first.Record)
	case len(first.Writes) > 0:
		result, err = e.store(ctx, job)
	default:
		result, err = e.send(ctx, job)
	}
	if changed, ok := errors.AsType[termsChanged](err); ok {
		result, err = e.parkUnroutable(changed), nil
	}
	if errors.Is(err, keepsFailing{}) {
		result, err = e.park(), nil
	}
	if err == nil && result.Kind == wire.Result_IN_DOUBT {
		result.Keyed = e.repeatable
		err = e.dateDoubt(result)
	}
	if pause, ok := errors.AsType[postponed](err); ok {
		e.handBack(time.Duration(pause))
	}
	if by == caller && errors.Is(err, ErrNotOurs) {
		e.handBack(0)
	}
	if err != nil {
		return nil, e.waits, err
	}
	c.report(job, result)
	if e.failing.Count > 0 { // for the history
		first.Failing = &wire.Failing{Count: e.failing.Count, Reason: e.failing.Reason}
	}
	return result, e.waits, nil
}

func (c *Relay) report(job *wire.Job, result *wire.Result) {
	first := job.Effects[0]
	report := &wire.Report{Effect: first.Id, Grant: job.Grant, Generation: first.Generation, Result: result, Home: job.Home}
	report.Window = c.window(first.Service)
	c.config.Log.Send(&wire.Command{Body: &wire.Command_Report{Report: report}})
}

// Read makes an opaque read. The result is DONE or REFUSED.
func (c *Relay) Read(ctx context.Context, call *catalog.Call) (*wire.Result, []*api.ServiceWait, *api.Error) {
	return c.newRead(call.Tool.Service).readCall(ctx, nil, call)
}

func (e *retryLoop) readCall(ctx context.Context, view driver.View, call *catalog.Call) (*wire.Result, []*api.ServiceWait, *api.Error) {
	e.arguments = call.Arguments
	request := &driver.Call{Tool: call.Tool, Arguments: call.Arguments, Strings: e.StringsFor(call.Tool), ListsTables: call.OfSnapshot && call.Tool.Searches == nil}
	answer, failure := e.read(ctx, func(deadline time.Time) driver.Answer {
		if view == nil && !call.Tool.Rechecked {
			if answer := e.prove(ctx); answer.Kind != driver.Done {
				return answer
			}
		}
		return e.readerOr(view).Send(e.pacing(ctx), deadline, request)
	})
	switch {
	case failure != nil:
		return nil, e.waits, failure
	case answer.Kind == driver.Failed:
		failure = e.failed(false, "%s", answer.Reason)
		if answer.Raised {
			failure.Raised = new(true)
		}
		return nil, e.waits, failure
	case answer.Kind == driver.Done && len(answer.Value) == 0:
		return nil, e.waits, e.failed(false, "its answer is longer than max_answer, %d bytes", e.service.MaxAnswer)
	}
	return resultOf(answer), e.waits, nil
}

// Load asks a service for a record. An account's value is its balance.
func (c *Relay) Load(ctx context.Context, records *catalog.Records, resource string) (*wire.Base, []*api.ServiceWait, *api.Error) {
	return c.newRead(records.Service).readRecord(ctx, nil, records, resource)
}

func (e *retryLoop) readRecord(ctx context.Context, view driver.View, records *catalog.Records, resource string) (*wire.Base, []*api.ServiceWait, *api.Error) {
	key := strings.TrimPrefix(resource, records.Name+"/")
	e.arguments, _ = ctx.Value(argumentsKey{}).([]byte)
	answer, failure := e.read(ctx, func(deadline time.Time) driver.Answer {
		return e.readerOr(view).Load(e.pacing(ctx), deadline, records, key)
	})
	switch {
	case failure != nil:
		return nil, e.waits, failure
	case answer.Kind != driver.Done:
		return nil, e.waits, e.failed(false, "cannot load %s: %s", resource, answer.Reason)
	case records.Account:
		answer.Value = fmt.Append(nil, *answer.Balance)
	}
	return &wire.Base{Resource: resource, Value: answer.Value, Version: answer.Version}, e.waits, nil
}

// newRead is small enough to be inlined, so a caller that makes no request allocates nothing.
func (c *Relay) newRead(service *catalog.Service) *retryLoop {
	e := new(retryLoop)
	e.startRead(c.latest.Load(), service)
	return e
}

func (e *retryLoop) startRead(relay *Relay, service *catalog.Service) {
	now := relay.config.Clock.Now()
	e.Relay, e.seed, e.giveUp, e.urgent = relay, uint64(now.UnixNano()), now.Add(service.RetryTimeout), true
	e.aim(service)
}

// read asks until there is an answer, or the service's retry timeout runs out.
func (e *retryLoop) read(ctx context.Context, request func(deadline time.Time) driver.Answer) (driver.Answer, *api.Error) {
	for {
		if err := e.awaitRetry(ctx); err != nil {
			return driver.Answer{}, e.failed(true, "%v; last: %s", err, e.lastFailure())
		}
		if answer := e.ask(ctx, e.deadline(), request); answered(answer) {
			return answer, nil
		}
	}
}

func (e *retryLoop) failed(retryable bool, format string, args ...any) *api.Error {
	return &api.Error{
		Code:         api.Error_SERVICE_FAILED,
		Message:      "service " + e.service.Name + ": " + fmt.Sprintf(format, args...),
		Retryable:    retryable,
		RetryAfterMs: uint32(e.retryAfter.Milliseconds()),
	}
}

// resultOf turns an answer that is Done or Refused into a result.
func resultOf(answer driver.Answer) *wire.Result {
	result := &wire.Result{Value: answer.Value, Reason: answer.Reason, Balance: answer.Balance, Version: answer.Version, Tables: answer.Tables}
	if answer.Kind != driver.Done {
		result.Kind, result.Status, result.ByService = wire.Result_REFUSED, uint32(answer.Status), !answer.NotSent
	}
	return result
}

func ended(kind wire.Result_Kind, format string, args ...any) *wire.Result {
	return &wire.Result{Kind: kind, Reason: fmt.Sprintf(format, args...)}
}

// SystemClock is the real Clock.
type SystemClock struct{}

// Now implements Clock.
func (SystemClock) Now() time.Time { return time.Now() }

// Sleep implements Clock.
func (SystemClock) Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
