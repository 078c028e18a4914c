package gateway

import (
	"context"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// prepareDecline makes a declining run's seal ready, or reports that the run must be reviewed again. If the
// run needs a pass over its answers, the seal only checks, and finishDecline follows.
func (t *Attempt) prepareDecline(ctx context.Context, seal *wire.Seal, reason string) (p *pass, ready bool, err error) {
	t.noteAnswers()
	if moved, err := t.reloadOldBalances(ctx); moved || err != nil {
		return nil, false, err
	}
	decline(seal, reason)
	switch p, err = t.planPass(reason); {
	case p == nil:
		return nil, err == nil, err
	case p.wantsClaims:
		seal.WantsClaims = true
	default:
		seal.OnlyChecks, seal.KeepsClaims, seal.Standing = true, t.rechecks.passes > 0, p.standing
	}
	return p, true, nil
}

// finishDecline follows a seal that only checked, and was valid. If every answer comes again, a seal
// with nothing to validate ends the attempt. So no busy record can cause a repair once a call has been undone.
func (t *Attempt) finishDecline(ctx context.Context, checked *wire.Seal, p *pass) error {
	if stands, err := t.runPass(ctx, p); !stands {
		return err
	}
	t.seals++
	_, err := t.submit(ctx, &wire.Seal{Number: t.seals, ConfigurationVersion: checked.ConfigurationVersion, Decline: checked.Decline, Tools: checked.Tools})
	return err
}

// decline turns a run's seal into one that only reads, and is only validated: see txn/decline.go.
func decline(seal *wire.Seal, reason string) {
	seal.Decline = api.Errorf(api.Error_REQUESTED, "aborted on request: %.256s", reason)
	seal.Held, seal.Ask, seal.Submissions = nil, nil, nil
	for _, a := range seal.Records {
		a.Ops, a.IndexKeys = conditions(a), nil
	}
	seal.Records = slices.DeleteFunc(seal.Records, func(a *wire.Access) bool { return len(a.Ops) == 0 })
}

// conditions returns reads that hold of a record's committed value only if the run's answers would be
// the same on that value. To have taken 3 and then 4, with a bound of 0, is to have found at least 7.
func conditions(a *wire.Access) (reads []*wire.Op) {
	exactly := []*wire.Op{{Kind: wire.Op_GET}}
	value, added := a.Base.Value, map[string]int64{}
	for _, op := range a.Ops {
		if op.Kind == wire.Op_PUT || op.Kind == wire.Op_DELETE {
			break
		}
		refused := op.Refused // an account has no value here unless the run has read it
		if !a.Account {
			value, refused = record.Apply(value, op)
		}
		_, isInteger := record.Number(a.Base.Value, op.Field)
		if op.Kind == wire.Op_GET || !isInteger || strings.Contains(op.Field, ".") {
			return exactly
		}
		if shift := added[op.Field] + op.Delta; refused || op.Min != nil || op.Max != nil {
			reads = append(reads, &wire.Op{
				Kind: wire.Op_CHECK, Field: op.Field, Min: less(op.Min, shift), Max: less(op.Max, shift), Refused: refused,
			})
		}
		if !refused {
			added[op.Field] += op.Delta
		}
	}
	if (!a.Account || a.Base.Position != 0) && !record.StillValid(a.Base.Value, a.Base.Value, reads) {
		return exactly // an add was refused because it would overflow
	}
	return reads
}

func less(bound *int64, n int64) *int64 {
	if bound == nil {
		return nil
	}
	return new(*bound - n)
}

// addDeclineDecider is addDecider for a run that declines. The log knows none
// of a decider's values, so the decider gets the run's reads, and applies none of its writes.
func (t *Attempt) addDeclineDecider(seal *wire.Seal) (calls []*Call) {
	if calls = t.addRehearsal(seal); calls != nil {
		return calls
	}
	var steps wire.Steps
	for _, c := range t.calls {
		if c.counts() && c.Tool.Rechecked {
			steps.Steps, calls = append(steps.Steps, t.step(seal, c)), append(calls, c)
		}
	}
	for _, a := range seal.Records {
		if !a.Decided {
			continue
		}
		first := t.firstUse(a.Base.Resource)
		for _, op := range a.Ops {
			step := &wire.Step{Resource: a.Base.Resource, Op: op, Exact: op.Kind == wire.Op_GET}
			if step.Exact {
				step.Before = a.Base.Value
			}
			steps.Steps, calls = append(steps.Steps, step), append(calls, first)
		}
	}
	nameDecider(seal, calls, &steps)
	return calls
}

// addRehearsal has a database make a declining run's writes too, if an answer was given after one of them. The database
// may round 1.005 to 1.01, so the run may have read what no serial order gives. The steps end with a check that no value
// passes. The database therefore rolls them all back, and a verdict that names that step says that all the others held.
func (t *Attempt) addRehearsal(seal *wire.Seal) []*Call {
	calls := t.deciderCalls()
	answered := func(c *Call) bool {
		return c.Op != nil && (c.Tool.Tier == catalog.Read || c.Op.Min != nil || c.Op.Max != nil || c.Expects() || !c.stands()) || t.searchesAfterAWrite(c)
	}
	for len(calls) > 0 && !answered(calls[len(calls)-1]) {
		calls = calls[:len(calls)-1]
	}
	if len(calls) == 0 {
		return nil
	}
	last := calls[len(calls)-1]
	if _, wrote := t.history(last); !wrote || !last.Tool.Service.HasLane {
		return nil
	}
	steps := t.steps(seal, calls)
	if last.Search != nil { // which has no record for the check
		last = calls[slices.IndexFunc(calls, func(c *Call) bool { return c.Op != nil })]
	}
	never := &wire.Op{Kind: wire.Op_CHECK, Field: last.Op.Field, Min: new(int64(1)), Max: new(int64(0))}
	steps.Steps = append(steps.Steps, &wire.Step{Resource: last.Resources[0], Op: never})
	nameDecider(seal, calls, steps)
	seal.Decider.Stop = uint32(len(steps.Steps))
	return calls
}

// submitWithBalances submits a seal. It also tells the log what the services now say about a declining run's accounts,
// if the run has read something else that other programs write. Otherwise: the run finds too little money, another
// program pays in and then marks the invoice as paid, and the run reports a paid invoice with no money.
//
// The attempt's own values stay as they are. So it is the log that finds them stale, and gives the repair its claims.
// A decider goes before those services, so that its records are not claimed while they answer: see txn/decline.go.
func (t *Attempt) submitWithBalances(ctx context.Context, seal *wire.Seal) (*wire.Reply, error) {
	accounts := t.balancesToConfirm(seal)
	if len(accounts) > 0 && seal.Decider != nil && !seal.WantsClaims && !t.balancesFirst {
		seal.BeforeBalances = true
		reply, err := t.submit(ctx, seal)
		if err != nil || !reply.Stale.GetOnlyBalancesLeft() {
			return reply, err
		}
		t.seals++
		seal = seal.OnlyAccounts()
		seal.Number, seal.ValidAt = t.seals, reply.Stale.ValidAt
	}
	for _, c := range accounts {
		b, err := t.readBalance(ctx, c, true)
		if err != nil {
			return nil, err
		}
		if t.hasMoved(b) {
			if t.rechecks.moves++; t.rechecks.moves > maxMoves {
				return nil, t.unvalidated(api.Errorf(api.Error_OVERLOADED, "workflow %q gave up for a reason that could not be validated, because balances had moved each of the "+
					"%d times that they were asked for again. Have it return its reason as a result. It was %s", t.id.Workflow, maxMoves, seal.Decline.Message))
			}
		}
	}
	reply, err := t.submit(ctx, seal)
	t.balancesFirst = t.balancesFirst || reply.GetStale().GetBalancesMoved()
	return reply, err
}

// balancesToConfirm returns a call on each account about which the service must be asked again.
func (t *Attempt) balancesToConfirm(seal *wire.Seal) (accounts []*Call) {
	if seal.Decline == nil {
		return nil
	}
	for _, a := range seal.Records {
		if !a.Account {
			continue
		}
		if c := t.firstUse(a.Base.Resource); !c.Tool.Records.SoleWriter {
			accounts = append(accounts, c)
		}
	}
	if seal.Decider == nil && len(accounts)+len(seal.OpaqueReads)+len(seal.Refusals) < 2 {
		return nil
	}
	// A balance that keeps moving need not come twice, if it was loaded after all the other answers had come. The pass repeats those.
	if len(accounts) == 1 && seal.Decider == nil && t.rechecks.moves > 0 {
		resource := accounts[0].Resources[0]
		other := func(c *Call) bool {
			return (c.changedByPrograms() || c.readsRecords()) && (c.repeatedForDecline() || c.Op == nil || c.Resources[0] != resource)
		}
		if !t.cameAfter(t.rechecks.loaded[resource], nil, other) {
			return nil
		}
	}
	return accounts
}

// maxMoves ends a decline on several balances that other programs keep changing.
const maxMoves = 2 * maxRechecks

// hasMoved reports whether a balance would change one of the run's answers.
func (t *Attempt) hasMoved(b *wire.Base) bool {
	had := t.bases[b.Resource]
	return had != nil && !record.StillValid(had.Value, b.Value, t.opsOn(b.Resource))
}

func (t *Attempt) firstUse(resource string) *Call {
	return t.calls[slices.IndexFunc(t.calls, func(c *Call) bool { return c.counts() && c.Op != nil && c.Resources[0] == resource })]
}
