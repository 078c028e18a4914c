package txn

import (
	"cmp"
	"slices"
	"strconv"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/resources"
)

// withdraw compensates pending calls that a repair no longer wants, and answers when the services have done so.
func (m *Machine) withdraw(t *attempts.Attempt, effects []uint64) (*wire.Reply, *claims.Blocker) {
	chosen := func(c *attempts.Call) bool { return slices.Contains(effects, c.Effect) }
	if m.undermines(t, chosen, func(c *attempts.Call) bool { return !chosen(c) }) {
		m.abort(t, wire.BegunTwice(t.Id))
		return nil, nil
	}
	m.undo(t, chosen)
	if t.Undoing > 0 {
		return nil, &claims.Blocker{Resource: "its compensations", Holder: t}
	}
	return &wire.Reply{}, nil
}

// undermines reports whether a call that goes lies beneath one that stays (I13). Only a gateway that has not known of
// all the attempt's calls can ask for that, and the attempt must then abort, which undoes the newest first. Otherwise:
//
//	a field is swapped from 19 to 10     a run that does not know of that swaps it from 10 to 10
//	the run commits                      the first call's undo restores 19, and the committed swap is lost
func (m *Machine) undermines(t *attempts.Attempt, goes, stays func(*attempts.Call) bool) bool {
	for i, lower := range t.PendingCalls {
		if lower.Account || !mayStand(lower) || !goes(lower) {
			continue
		}
		for _, upper := range t.PendingCalls[i+1:] {
			if stays(upper) && !slices.Contains(upper.Commutes, lower.Tool) && overlap.Any(upper.Resources, lower.Resources) {
				return true
			}
		}
	}
	return false
}

// mayStand reports whether a call has taken effect, or may yet.
func mayStand(c *attempts.Call) bool { return c.Result == nil || c.Result.Kind == wire.Result_DONE }

func (m *Machine) undoAll(t *attempts.Attempt) { m.undo(t, func(*attempts.Call) bool { return true }) }

// undo compensates the chosen pending calls, the newest first.
func (m *Machine) undo(t *attempts.Attempt, chosen func(*attempts.Call) bool) {
	var unanswered []uint64
	for _, c := range slices.Backward(slices.Clone(t.PendingCalls)) {
		if !chosen(c) {
			continue
		}
		if mayStand(c) {
			t.LastUndo = m.compensate(t, c, t.LastUndo)
		}
		if c.Result == nil {
			unanswered = append(unanswered, c.Effect)
		}
		m.dropCall(c)
	}
	for _, effect := range unanswered {
		m.outbox.ListIfOverdue(effect)
	}
}

// compensate puts a call's undo in the outbox. If the call is unanswered, the undo follows it there, so the call is
// resent under its key until its result is known. Any later copy is then only a repeat (I12). Otherwise:
//
//	a debit times out, and its attempt aborts     the refund finds nothing to refund
//	the debit lands                               the customer has paid for an aborted workflow
func (m *Machine) compensate(t *attempts.Attempt, c *attempts.Call, after uint64) (effect uint64) {
	m.noteTrace(t, c)
	m.handToOutbox(c)
	e := m.newEffect(dispatch.BuiltIn, t.Id.Workflow, c.Service)
	e.Undo, e.Payload, e.ConfigurationVersion = true, c.Payload, c.ConfigurationVersion
	e.Detailed = t.Id.Detailed
	e.Links.Attempt, e.Links.Account, e.Links.Delta = t.Born, c.Account, c.Delta
	if c.Account {
		m.accounts.Undoing(c, e)
	}
	for i := range c.Resources {
		m.resources.Owe(e, c.Row(i))
	}
	t.Undoing++
	m.countUndo(e)
	e.Links.OrderingKeys = undoOrderingKeys(t, c)
	if c.FreshForMs != 0 {
		e.Links.HoldLifetimeUs = 2 * c.FreshForMs * 1000
		m.outbox.LimitUndo(e, attempts.Expiry(c.Message(), m.log), cmp.Or(c.OverByUs, m.log.ClockUs+e.Links.HoldLifetimeUs))
	}
	m.outbox.Prefer(e, after)
	if c.Result == nil {
		m.dispatch.Add(e, c.Effect) // outbox.Add keeps the undo from every relay until the call has finished
	} else {
		result := wire.Copy(c.Result)
		e.References, e.Links.BalanceAfterEntry = []*wire.Reference{{Result: result.Value}}, result.Balance
		m.dispatch.Add(e, 0)
	}
	return e.Id
}

// undoOrderingKeys keep an undo behind its attempt's earlier ones on the same service, or under the same first segment
// of a resource.
func undoOrderingKeys(t *attempts.Attempt, p *attempts.Call) []string {
	prefix := undoKeyPrefix + strconv.FormatUint(t.Born, 10)
	keys := []string{prefix + " " + p.Service}
	for _, name := range p.Resources {
		if key := prefix + "/" + resources.Root(name); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// releaseHold undoes the hold of an effect that an operator has given up. The undo has a new key, so it is parked
// if a lost history has had that effect too. Otherwise:
//
//	an operator gives up a purchase, and a backup is taken     the orderer hears that from the home, and undoes the hold
//	the backup is restored                                     the orderer hears it again, and the hold is undone twice
func (m *Machine) releaseHold(givenUp *wire.Effect) {
	p := givenUp.Links.Hold
	e := m.newEffect(dispatch.BuiltIn, givenUp.Workflow, p.Service)
	e.Undo, e.Payload, e.ConfigurationVersion = true, p.Payload, p.ConfigurationVersion
	e.References, e.Detailed = []*wire.Reference{{Result: p.Result.GetValue()}}, givenUp.Detailed
	for _, name := range p.Resources {
		m.resources.Owe(e, m.resources.Use(name))
	}
	if p.FreshForMs != 0 {
		m.outbox.LimitUndo(e, givenUp.HoldExpiresWallMs, m.log.ClockUs+max(2*p.FreshForMs, givenUp.Links.RaisedLifetimeMs)*1000)
	}
	m.addUndoOfHold(e, givenUp.Id)
}

func (m *Machine) addUndoOfHold(e *wire.Effect, purchase uint64) {
	if m.dispatch.PredatesLoss(purchase) {
		m.outbox.Park(e, &wire.Result{Kind: wire.Result_IN_DOUBT, Reason: "its purchase, effect " + strconv.FormatUint(purchase, 10) +
			", is from before a restore or a recovery, and the history that was lost may have undone this hold: retry it only if the service still has the hold"})
		return
	}
	m.outbox.Add(e, 0)
}
