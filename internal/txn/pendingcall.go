package txn

import (
	"bytes"
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/accounts"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/frontier"
)

// briefPendingCalls is what a gateway needs to resume the attempt. It gets a result that
// does not fit as it gets one that is not in yet: by logging the call again.
func briefPendingCalls(t *attempts.Attempt) (brief []*wire.PendingCall) {
	size := 0
	for _, p := range t.PendingCalls {
		b := &wire.PendingCall{Name: p.Name, Effect: p.Effect, Resources: p.Resources, Account: p.Account, Tool: p.Tool, Exclusive: p.Exclusive}
		if size < wire.PageBytes {
			b.Result = p.Result
		}
		brief, size = append(brief, wire.Copy(b)), size+b.Result.SizeVT()
	}
	return brief
}

// logCall logs a reversible call and gives its job to the caller's gateway. From
// here on the log knows of the call, so it is resolved even if that gateway dies.
func (m *Machine) logCall(t *attempts.Attempt, gateway, command uint64, logCall *wire.LogCall, waited bool) (*wire.Reply, *claims.Blocker) {
	p := logCall.PendingCall
	if p == nil || p.Account && len(p.Resources) != 1 {
		return cluster.Failure(api.Error_INVALID, "workflow %q sent a malformed pending call", t.Id.Workflow), nil
	}
	if c := namedCall(t, p); c != nil {
		return m.logCallAgain(c, gateway, command), nil
	}
	firstCopy := waited // a second is turned down here, and so never gets to wait
	if gateway == t.RefusedGateway && command <= t.RefusedCommand && !firstCopy {
		// It may be the second copy of one that was turned down, and then nobody waits for its job.
		if r, _ := m.accounts.Debited(t, logCall); r != nil || logCall.Informed && p.Account {
			return m.askService(p.Resources[0]), nil
		}
		return cluster.Failure(api.Error_OVERLOADED, "workflow %q has just had a reversible call turned down", t.Id.Workflow), nil
	}
	if m.stopsAtBound(t) {
		return nil, nil
	}
	refusal, o := m.admitCall(t, gateway, logCall, waited)
	if refusal != nil && (gateway != t.RefusedGateway || command > t.RefusedCommand) {
		t.RefusedGateway, t.RefusedCommand = gateway, command
	}
	if refusal != nil || o != nil {
		return refusal, o
	}
	c := m.attempts.AddCall(t, p, m.log.Next())
	m.submissions.PassObstacle(t.Id)
	m.noteAnswersBeneath(t, logCall.Beneath)
	if c.FreshForMs != 0 {
		c.MadeWallMs = m.log.WallMs
	}
	c.MadeClockUs = m.log.ClockUs
	if logCall.RateKey != nil {
		m.rates.ExpectCall(p.Service, *logCall.RateKey, m.log.Settings.LimitsOf(p.Service).GetPerSecond(), m.log.ClockUs)
	}
	m.claims.EndQuiet(t)
	return m.sendFirst(c, gateway, command), nil
}

// namedCall returns the pending call that has p's name, or nil. p may be nil.
func namedCall(t *attempts.Attempt, p *wire.PendingCall) *attempts.Call {
	for _, c := range t.PendingCalls {
		if p != nil && bytes.Equal(c.Name, p.Name) {
			return c
		}
	}
	return nil
}

// unknownCall says why a seal cannot be valid if its gateway has not heard of one of the attempt's pending calls (I7).
// The log takes every such call for the run's own, so its reads may have seen one that the commit would then undo.
func (m *Machine) unknownCall(t *attempts.Attempt, seal *wire.Seal) *api.Error {
	if !seal.ListsDropped {
		return nil
	}
	for _, c := range t.PendingCalls {
		known := slices.Contains(seal.PendingCalls, c.Effect) || slices.Contains(seal.Dropped, c.Effect)
		if !known && !slices.Contains(seal.Refusals, c.Effect) && c.Result.GetKind() != wire.Result_REFUSED {
			return wire.BegunTwice(t.Id)
		}
	}
	dropped := func(c *attempts.Call) bool { return slices.Contains(seal.Dropped, c.Effect) }
	kept := func(c *attempts.Call) bool {
		return slices.Contains(seal.PendingCalls, c.Effect) || slices.Contains(seal.Refusals, c.Effect)
	}
	if m.undermines(t, dropped, kept) {
		return wire.BegunTwice(t.Id)
	}
	return nil
}

// admitCall returns the reply that turns a new call down, or what the call must wait for, or neither.
func (m *Machine) admitCall(t *attempts.Attempt, gateway uint64, logCall *wire.LogCall, waited bool) (refusal *wire.Reply, o *claims.Blocker) {
	p := logCall.PendingCall
	if reply := m.refuseAfterGiveUp(t, p.Service); reply != nil {
		return reply, nil
	}
	sideQueue := m.sideQueue(t, gateway, logCall)
	if err := m.refusePendingCall(t, logCall, sideQueue, waited); err != nil {
		return &wire.Reply{Error: err}, nil
	}
	if o := m.admit(t, p); o != nil {
		return nil, o
	}
	if reply := m.accounts.RefuseDebit(t, logCall); reply != nil {
		return reply, nil
	}
	if o := m.accounts.QueueDebit(t, logCall, waited); o != nil {
		if logCall.Informed || waited || t.Decided {
			return nil, o
		}
		return m.askService(o.Resource), nil
	}
	if o := m.earlierUndos(t, p.Service); o != nil {
		return nil, o
	}
	if sideQueue != "" {
		return nil, &claims.Blocker{Resource: sideQueue, InServiceQueue: true}
	}
	if !m.outbox.MayCall(p.Service) {
		return nil, &claims.Blocker{Resource: p.Service, InServiceQueue: true}
	}
	return nil, nil
}

func (m *Machine) askService(account string) *wire.Reply {
	return &wire.Reply{Bases: []*wire.Base{m.resources.AskService(account)}}
}

// refusePendingCall holds a call to the backlog only when it arrives, as a seal is. Later the backlog may be
// the very compensations that it waits for, and an attempt that yields would turn away all who made it yield.
func (m *Machine) refusePendingCall(t *attempts.Attempt, logCall *wire.LogCall, sideQueue string, waited bool) *api.Error {
	p := logCall.PendingCall
	if err := m.dispatch.Rewound(); err != nil {
		return err
	}
	if err := m.outdatedPendingCall(p); err != nil {
		return err
	}
	for _, name := range p.Resources {
		if r := m.resources.Get(name); r != nil && r.External {
			return m.resources.ExternalWrite(r, t.Id)
		}
	}
	if sideQueue == "" && !m.outbox.MayCall(p.Service) && m.serviceQueueFull(t, p.Service, waited) {
		return api.Errorf(api.Error_OVERLOADED, "service %s has %d requests in flight, and a full queue for more",
			p.Service, m.outbox.InFlight(p.Service))
	}
	if waited {
		return nil
	}
	if sideQueue != "" {
		if err := m.refuseInSideQueue(t, sideQueue, p.Service); err != nil {
			return err
		}
	}
	return cmp.Or(m.backlogged(t, p.Service), m.debitQueueFull(t, logCall))
}

// debitQueueFull keeps a stuck queue from growing. The places that fall free go to the callers that were refused first.
func (m *Machine) debitQueueFull(t *attempts.Attempt, logCall *wire.LogCall) *api.Error {
	length := m.accounts.StuckQueue(t, logCall)
	if length == 0 {
		return nil
	}
	account := logCall.PendingCall.Resources[0]
	if m.waitingLists.AdmitsWithoutGrowing("debits "+account, t.Id.Workflow, length) {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "too many workflows are waiting for the last funds of %s", account)
}

// serviceQueueFull keeps no room for refused callers at the cost of a call that has been waiting already.
func (m *Machine) serviceQueueFull(t *attempts.Attempt, service string, waited bool) bool {
	length, limit := m.claims.ServiceQueue(service)
	if waited && length < limit {
		return false
	}
	return !m.waitingLists.Admits(callsBound+service, t.Id.Workflow, length, limit)
}

// admit returns what a new pending call must wait for. Once its attempt has its turn, entries on an
// account commute; an opaque call has its resources to itself and the tools it commutes with. Otherwise:
//
//	A sets a field reversibly     B sets it too, and commits
//	A aborts                      A's undo wipes out B's value
func (m *Machine) admit(t *attempts.Attempt, p *wire.PendingCall) *claims.Blocker {
	if o := m.contestedBlocker(t); o != nil {
		return o
	}
	for _, resource := range p.Resources {
		// Whoever claimed an opaque read of a resource that t holds is waiting for t already.
		// Holding a part of it is not enough: the claim may be on another part.
		if o := m.claims.Blocker(t, resource, frontier.LogCall); o != nil && !t.LocksAll(resource) {
			m.claims.TakeTimestamp(t) // or claims that overlap in time could keep it out for ever
			return o
		}
		if p.Account {
			return m.accounts.Admit(t, p)
		}
		m.resources.Watch(resource)
		if o := m.busy(t, resource, commutesWith(p)); o != nil {
			m.claims.ClaimQuiet(t, p.Resources)
			return o
		}
	}
	return nil
}

func commutesWith(p *wire.PendingCall) func(*wire.PendingCall) bool {
	return func(other *wire.PendingCall) bool {
		// The two lists agree within one version of the configuration. Across a change, either may have withdrawn the declaration.
		says, otherSays := slices.Contains(p.Commutes, other.Tool), slices.Contains(other.Commutes, p.Tool)
		return says && otherSays && !p.Exclusive && !accounts.Excludes(other)
	}
}

// answered takes the service's answer to a pending call.
func (m *Machine) answered(c *attempts.Call, result *wire.Result, at uint64) {
	t := c.Attempt
	m.attempts.Answer(c, result, at)
	if c.FreshForMs != 0 {
		c.OverByUs = m.log.ClockUs + max(2*c.FreshForMs, result.HoldLifetimeMs)*1000
	}
	if c.Account && result.Kind != wire.Result_DONE && !m.accounts.Refused(c) {
		m.dropCall(c)
	}
	if c.Exclusive {
		m.claims.WakeWaitersFor(t)
	}
	if len(t.Waits) > 0 {
		m.claims.Wake(t)
	}
}

// keepCall makes a pending call final. c is nil if a seal has listed the call twice.
func (m *Machine) keepCall(c *attempts.Call) {
	if c == nil {
		return
	}
	cluster.Assert(c.Result != nil && c.Result.Kind == wire.Result_DONE, "a commit keeps only calls that took effect")
	if c.Account {
		m.accounts.Keep(c)
	}
	for i := range c.Resources {
		m.resources.Change(c.Row(i))
	}
	m.dropCall(c)
}

// dropCall ends an attempt's locks on a pending call's resources.
func (m *Machine) dropCall(c *attempts.Call) {
	if c.Account {
		m.accounts.Drop(c)
	}
	m.attempts.DropCall(c)
	m.claims.WakeWaitersFor(c.Attempt)
}
