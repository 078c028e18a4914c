package run

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
)

// resolve gets facts until a call has an answer. Without mayLogCall it returns nil
// for a call that needs a pending call, which only the workflow can ask for.
func (t *Attempt) resolve(ctx context.Context, c *Call, mayLogCall bool) (*api.Answer, error) {
	if err := t.askTablesFor(ctx, c); err != nil {
		return nil, err
	}
	for range loops.MaxFactRounds {
		answer, need := t.evaluate(c)
		if need != needNothing && t.isFenced() {
			return nil, errFenced
		}
		err := t.joinMoment(ctx, c, need)
		if err != nil {
			return nil, err
		}
		switch need {
		case needNothing:
			answer.ToolKind = toolKind(c, answer)
			if c.invalid == nil {
				answer.Collection, answer.Chains = c.Tool.Collection(), c.chains()
			}
			return t.tagAnswer(c, answer, nil), nil
		case needBase:
			err = t.load(ctx, c)
		case needConfirmedBase:
			err = t.loadConfirmed(ctx, c)
		case needRehearsal:
			err = t.rehearse(ctx, c)
		case needOpaqueRead:
			err = t.opaqueRead(ctx, c)
		case needConfirmedOpaqueRead:
			err = t.confirmOpaqueRead(ctx, c)
		case needListing:
			err = t.list(ctx, c)
		case needWorkerCheck:
			err = t.checkArguments(ctx, c)
		case needPendingCall:
			if !mayLogCall {
				return nil, nil
			}
			err = t.logCall(ctx, c)
		}
		if t.fetches++; err != nil {
			return nil, err
		}
	}
	return nil, c.tooManyRounds()
}

func (c *Call) tooManyRounds() error {
	return api.Errorf(api.Error_OVERLOADED, "%s gave up on %q after %d rounds", c.Tool.Name, c.Resources, loops.MaxFactRounds)
}

// load asks the leader for a record, since it may have commits that the service has not seen.
func (t *Attempt) load(ctx context.Context, c *Call) error {
	if c.Tool.Records.Account {
		return t.loadBalance(ctx, c)
	}
	if untilUs := t.queueUntil(c); untilUs != 0 {
		return t.loadQueued(ctx, c, untilUs)
	}
	if c.Tool.Decider() != "" {
		return t.loadDecided(ctx, c)
	}
	if c.Tool.Records.Embedded() {
		return t.loadEmbedded(ctx, c.Resources)
	}
	// A sealed run is repeating a read that was too old, and needs the newest position.
	if position := t.runner.recentWrites.cold(c.Resources[0]); position != 0 && !t.sealed {
		return t.loadCold(ctx, c, position)
	}
	return t.loadWarm(ctx, c)
}

// loadWarm asks the service only once the leader has said to.
func (t *Attempt) loadWarm(ctx context.Context, c *Call) error {
	reply, err := t.ask(ctx, t.unlessDecided(probeOf(c)))
	if err != nil {
		return err
	}
	if reply.Bases[0].State == wire.Base_UNSETTLED {
		return t.loadConfirmed(ctx, c)
	}
	return t.adopt(ctx, c, reply.Bases[0], false)
}

func probeOf(c *Call) *wire.Query {
	return &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{Bases: []*wire.Base{{Resource: c.Resources[0]}}}}}
}

func (t *Attempt) loadConfirmed(ctx context.Context, c *Call) error {
	if c.Tool.Records.Account {
		return t.loadBalance(ctx, c)
	}
	if c.Tool.Decider() != "" {
		return t.loadDecided(ctx, c)
	}
	read := &wire.Read{Base: &wire.Base{Resource: c.Resources[0]}, ConfigurationVersion: t.basesSince}
	if had := t.bases[c.Resources[0]]; had != nil {
		read.Base = had.Base
	}
	reply, err := t.log(ctx, &wire.Command{Body: &wire.Command_Read{Read: read}})
	if err != nil {
		return err
	}
	return t.adopt(ctx, c, reply.Bases[0], true)
}

func (t *Attempt) adopt(ctx context.Context, c *Call, b *wire.Base, confirmed bool) error {
	if b.State == wire.Base_KNOWN {
		t.bases[b.Resource] = &base{Base: b, confirmed: confirmed}
		return nil
	}
	if c.Tool.Records.Embedded() {
		return notEmbedded(b.Resource)
	}
	loaded, err := t.loadFromService(ctx, c, b.Position)
	if err != nil {
		return err
	}
	t.bases[b.Resource] = &base{Base: loaded}
	if confirmed {
		return nil // a refusal comes back to confirm it, and anything else is validated
	}
	return t.addDeferredWrites(ctx, c, b)
}

func (t *Attempt) loadFromService(ctx context.Context, c *Call, position uint64) (loaded *wire.Base, err error) {
	if err := t.readService(ctx, c, func(ctx context.Context) (waits []*api.ServiceWait, err *api.Error) {
		loaded, waits, err = t.readerOf(c).Load(relay.ForCall(ctx, c.Call), c.Tool.Records, c.Resources[0])
		return waits, err
	}); err != nil {
		return nil, err
	}
	loaded.Position = position
	return loaded, nil
}

func (t *Attempt) callService(ctx context.Context, c *Call, request func() ([]*api.ServiceWait, *api.Error)) error {
	var waits []*api.ServiceWait
	var failure *api.Error
	t.unlocked(func() { waits, failure = request() })
	if ctx.Err() != nil {
		return unavailable(ctx.Err())
	}
	c.waits, c.metOutage = append(c.waits, waits...), false
	if failure == nil {
		return nil
	}
	outage := failure.Retryable
	// Nothing tells a read's bug from an outage behind it, and only a submitted workflow's failure is for good. Any other
	// declines, and so is repaired if the read raised because of a stale answer.
	failure.Retryable = failure.Retryable || failure.GetRaised() && t.submitted() != nil
	c.metOutage = failure.Retryable
	if outage {
		return failure
	}
	return readFailure{failure}
}

// opaqueRead makes an opaque read, once nobody else has an effect under way on its resources.
func (t *Attempt) opaqueRead(ctx context.Context, c *Call) (err error) {
	if c.apart != nil {
		return t.readApart(ctx, c)
	}
	if stands, err := t.buriedReadStands(ctx, c); stands || err != nil {
		return err
	}
	l := &opaqueRead{OpaqueRead: &wire.OpaqueRead{Resources: c.Resources}}
	if c.moment != nil {
		l.Since, l.confirmed = c.moment.position, true
	} else if t.passesIntents() {
		l.confirmed = true // by its lane
	} else if len(c.Resources) > 0 {
		if l.Since, err = t.awaitQuiet(ctx, c); err != nil {
			return err
		}
	}
	if err := t.readService(ctx, c, func(ctx context.Context) (waits []*api.ServiceWait, err *api.Error) {
		l.result, waits, err = t.readerOf(c).Read(t.asCaller(ctx, c.Call), c.Call)
		return waits, err
	}); err != nil {
		return err
	}
	t.keepOpaqueRead(t.name(c), l)
	return nil
}

func (t *Attempt) keepOpaqueRead(name callName, l *opaqueRead) {
	if t.opaqueReads == nil {
		t.opaqueReads = map[callName]*opaqueRead{}
	}
	t.opaqueReads[name] = l
}

func (t *Attempt) awaitQuiet(ctx context.Context, c *Call) (position uint64, err error) {
	if err := t.undoConflicting(c); err != nil {
		return 0, err
	}
	var reply *wire.Reply
	if !t.logsReads {
		reply, err = t.ask(ctx, t.unlessDecided(t.quietQuery(&wire.OpaqueRead{Resources: c.Resources})))
	}
	if err == nil && reply.GetPosition() == 0 {
		read := &wire.OpaqueRead{Resources: c.Resources, Caller: t.snapshotsCaller()}
		reply, err = t.log(ctx, &wire.Command{Body: &wire.Command_OpaqueRead{OpaqueRead: read}})
	}
	return reply.GetPosition(), err
}

func (t *Attempt) quietQuery(l *wire.OpaqueRead) *wire.Query {
	return &wire.Query{Body: &wire.Query_Quiet{Quiet: &wire.OpaqueRead{Resources: l.Resources, Since: l.Since, Attempt: t.id}}}
}

// confirmOpaqueRead confirms an opaque read, or forgets it if it was invalidated.
func (t *Attempt) confirmOpaqueRead(ctx context.Context, c *Call) error {
	name := t.name(c)
	l := t.opaqueReads[name]
	reply, err := t.log(ctx, &wire.Command{Body: &wire.Command_Query{Query: t.quietQuery(l.OpaqueRead)}})
	if err != nil {
		return err
	}
	if l.confirmed = reply.Position != 0; !l.confirmed {
		delete(t.opaqueReads, name)
	}
	return nil
}

// logCall logs a reversible call, and then makes it.
func (t *Attempt) logCall(ctx context.Context, c *Call) error {
	if completion := t.completionOf(c); completion != nil {
		return t.fillDefaults(ctx, c, completion)
	}
	if reason := t.afterFailedRead(t.calls[:c.index]); reason != nil && t.id.Grant != 0 {
		return cmp.Or(t.giveUp(ctx, recurring{reason}), errDecided)
	} else if reason != nil {
		return reason
	}
	if err := t.retryFailedRead(ctx); err != nil {
		return err
	}
	if err := t.undoConflicting(c); err != nil {
		return err
	}
	refused := t.pendingCall(c)
	exclusive := doubtful(c, refused)
	if exclusive {
		if b := t.bases[c.reversible.Resources[0]]; b != nil {
			b.confirmed = false // its refusal must be held against the balance of that time
		}
		if err := t.withdraw(nil, func(p *wire.PendingCall) bool { return p == refused }); err != nil {
			return err
		}
	}
	nonIdempotent := c.nonIdempotent() && t.id.Lease != 0 // an attempt without a lease cannot move
	if nonIdempotent && t.mustMove(ctx, c) {
		return t.awaitMove(ctx)
	}
	p := t.newPendingCall(c, t.name(c))
	p.Exclusive, p.Origin = exclusive, t.origin
	logCall := &wire.Command{Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: p, Informed: t.informed(p)}}}
	t.describeTrace(c, logCall.GetLogCall())
	t.runner.Relay.DescribeWait(c.reversible, logCall.GetLogCall())
	reply, err := t.log(t.runner.life, logCall)
	if err != nil {
		return err
	}
	if len(reply.Bases) > 0 {
		return t.takeShortBalance(ctx, c, reply.Bases[0])
	}
	made := &wire.PendingCall{
		Name: p.Name, Resources: p.Resources, Account: p.Account, Tool: p.Tool,
		Effect: reply.PendingCalls[0].Effect, Result: reply.PendingCalls[0].Result, Exclusive: reply.PendingCalls[0].Exclusive,
	}
	if made.Result == nil {
		if nonIdempotent {
			if !t.runner.startNonIdempotent(ctx, c) {
				t.runner.keepUnsent(logCall)
				return t.awaitMove(ctx)
			}
			defer t.runner.endNonIdempotent(ctx)
		}
		if made.Result, err = t.deliver(c, reply.Jobs[0]); err != nil {
			return cmp.Or(t.giveUp(ctx, err), errDecided)
		}
	}
	if t.mayHaveSeen(made, reply.PendingCalls[0].Origin) {
		return cmp.Or(t.giveUp(ctx, wire.BegunTwice(t.id)), errDecided)
	}
	t.pendingCalls.remove(func(old *wire.PendingCall) bool { return bytes.Equal(old.Name, p.Name) })
	if p.Account && doubtful(c, made) && forWantOfFunds(c.Op, made.Result) {
		t.pendingCalls.doubted = append(t.pendingCalls.doubted, made.Effect)
		return t.loadBalance(ctx, c) // the refusal may be due to debits that will never commit
	}
	t.pendingCalls.add(made)
	if p.FreshForMs != 0 && made.Result != nil && made.Result.Kind == wire.Result_DONE {
		t.holdsAt = append(t.holdsAt, p.Service)
	}
	if made.Exclusive && made.Result.GetKind() == wire.Result_REFUSED {
		// If the attempt has aborted meanwhile, others have been let in, and may have caused the refusal.
		_, err = t.log(ctx, &wire.Command{Body: t.keepAliveBody()})
	}
	return err
}

// awaitMove gives no answer until the worker has left. An earlier one would
// send it away while another of its non-idempotent calls might be with a service.
func (t *Attempt) awaitMove(ctx context.Context) error {
	t.unlocked(func() { <-ctx.Done() })
	return unavailable(ctx.Err())
}

// deliver returns nil if the call has no answer after all. Logging it again then says what became of it.
// After an error the attempt must abort.
func (t *Attempt) deliver(c *Call, job *wire.Job) (result *wire.Result, err error) {
	var waits []*api.ServiceWait
	ctx := t.asHolder(t.asCaller(t.runner.life, c.reversible), c.reversible.Tool.Service.Name)
	t.unlocked(func() { result, waits, err = t.runner.Relay.Call(ctx, job) })
	c.waits = append(c.waits, waits...)
	if bug, ok := errors.AsType[relay.KeepsRaising](err); ok {
		failure := api.Errorf(api.Error_SERVICE_FAILED, "%s; it will be run until it returns, and then undone", bug.Reason)
		// The cause may be a bug or an outage. A submitted workflow's next attempt waits until this call has been undone.
		// An SDK's own retry would leave another such call, or wait out its deadline behind this one, and hide the error.
		failure.Raised = new(true)
		failure.Retryable = true
		return nil, recurring{failure}
	}
	// A call that is unsafe to resend may be parked while its request is on its way. So the workflow hears of
	// its refusal only after the log has recorded that as the call's result. Otherwise:
	//
	//	the call is sent, and is then parked in doubt     an operator cancels its key at the service, and retries it
	//	the first request arrives, and is refused         the workflow is told no, but the retry takes effect
	if kind := result.GetKind(); kind == wire.Result_IN_DOUBT || kind == wire.Result_REFUSED && c.nonIdempotent() {
		return nil, nil
	}
	return result, nil
}

func (t *Attempt) newPendingCall(c *Call, name callName) *wire.PendingCall {
	call := c.reversible
	p := &wire.PendingCall{Name: name[:], Service: call.Tool.Service.Name, Resources: call.Resources}
	p.ConfigurationVersion = c.version
	payload := &wire.Payload{Tool: call.Tool.Name, Arguments: call.Arguments, Strings: t.runner.Relay.StringsFor(call.Tool)}
	payload.KeyForm = t.runner.Relay.KeyFormFor(call.Tool.Service)
	if c.completed != nil {
		payload.Arguments = c.completed
	}
	p.Payload = encode(payload)
	if call.Op != nil {
		p.Account, p.Delta, p.Floor, p.Ceiling = true, call.Op.Delta, call.Op.Min, call.Op.Max
		p.SharesWithOpposites = call.Tool.Records.HasNoHiddenBounds()
	} else {
		p.Tool, p.Commutes = call.Tool.Name, call.Tool.CommutesWith
		p.FreshForMs = call.Tool.Lifetime.Milliseconds() / 2 // the other half is for delivering what it holds
	}
	return p
}

func encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// asCaller has a hosted function run in the worker that called it, if that worker offers it.
func (t *Attempt) asCaller(ctx context.Context, call *catalog.Call) context.Context {
	if call.Tool.Service.Driver != catalog.DriverWorker {
		return ctx
	}
	return driver.WithCaller(ctx, t.id.Lease)
}
