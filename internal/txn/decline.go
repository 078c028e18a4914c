package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/resources"
)

// A workflow that ends itself gives its caller an answer, such as "sold out". That answer must follow from
// some committed state, as a commit's does. Otherwise: A reads a price of 100, B lowers it to 10, A's charge
// of 100 is refused, and A reports that the customer cannot pay, which no serial order gives.
//
// So its seal is validated, and repaired if it is stale. It changes nothing, so it has no place in the serial
// order to wait for: it does not pass the gate, and any one moment at which its answers were all true will do.
// The values in a repair are those of one moment. A run that declines on those alone is therefore
// valid however they have changed since, and needs no claim. Only an attempt that is stale twice takes claims.
//
// Only a decider can validate what was read from it. Such a seal goes the way of a commit that only reads.

// decline aborts an attempt whose declining run is valid, and otherwise sends it back for repair.
func (m *Machine) decline(t *attempts.Attempt, seal *wire.Seal) (*wire.Reply, *claims.Blocker) {
	if m.balancesMoved(seal) {
		t.NextSeal = seal.Number + 1
		return &wire.Reply{Stale: &wire.Stale{BalancesMoved: true}, ConfigurationVersion: m.configurationVersion()}, nil
	}
	if !sawOnlyItsSnapshot(t, seal) && !m.heldAtLastBalance(t, seal) {
		if o := m.unsettled(t, seal); o != nil {
			return nil, o
		}
		if reply, valid := m.validate(t, seal); !valid {
			if t.SnapshotAt != 0 { // so its repair would claim
				if o := m.awaitRest(t, seal); o != nil {
					return nil, o
				}
			}
			m.repairDecline(t, seal, reply)
			return reply, nil
		}
	}
	m.acceptDecline(t, seal)
	return nil, nil
}

// askForBalances answers a decline that its decider has found valid, and whose gateway has yet to confirm its balances.
// The gateway then seals the accounts alone. If no entry from outside has shown by then, the log knew the balances when the decider answered.
//
// The attempt keeps only its claims on accounts. If the balances were confirmed first, a repair would have to keep
// a busy record for as long as their service takes, and a few declines in a hundred would make a queue of seconds on it.
func (m *Machine) askForBalances(t *attempts.Attempt, seal *wire.Seal) {
	m.narrowClaims(t, seal.OnlyAccounts())
	m.sendForBalances(t, seal)
}

// goesByItsDecider reports whether a seal is one of those two. Together they show that all answers were true at the verdict, so no watch (I35) bears on them. Otherwise:
//
//	a commit changes a popular row while a balance is loaded    the decline is repaired, claims that row, and loads it again
//	the row stands still meanwhile                              the decider agrees, the claim ends, and all begins again
func goesByItsDecider(seal *wire.Seal) bool { return seal.BeforeBalances || seal.ValidAt != 0 }

// narrowClaims leaves a repair only the claims that a part of its seal gives it.
func (m *Machine) narrowClaims(t *attempts.Attempt, part *wire.Seal) {
	claimed := t.Repairs > 0 && m.claims.HasBudget(t)
	m.claims.Release(t)
	if claimed {
		m.claimReads(t, part)
	}
}

func (m *Machine) sendForBalances(t *attempts.Attempt, seal *wire.Seal) {
	t.NextSeal, t.ActiveUs = seal.Number+1, m.log.ClockUs
	m.takeSnapshot(t) // an earlier one is older than what the decider has confirmed
	m.endWaits(t, &wire.Reply{Stale: &wire.Stale{OnlyBalancesLeft: true, ValidAt: seal.ValidAt}, ConfigurationVersion: m.configurationVersion()})
}

// balancesMoved reports whether the second seal of a decline comes too late to say what the balances were at the first.
// Its gateway then starts again, with the balances first. To compare the balances would not do:
//
//	the run reads 10. Another program pays 100 in, and marks an invoice as paid     the run reads that, and the decider confirms it
//	the invoice is opened again, and a workflow spends the 100                      the service says 10, as if "paid, and only 10" had been true
func (m *Machine) balancesMoved(seal *wire.Seal) bool {
	moved := func(a *wire.Access) bool { return m.accounts.MovedSince(a.GetBase().GetResource(), seal.ValidAt) }
	return seal.ValidAt != 0 && slices.ContainsFunc(seal.Records, moved)
}

func (m *Machine) acceptDecline(t *attempts.Attempt, seal *wire.Seal) {
	outcome := &api.Outcome{State: api.Outcome_ABORTED, Attempt: t.Id.Attempt, Epoch: m.log.Next(), Error: seal.Decline}
	if seal.Decline.Code == api.Error_REQUESTED { // and not a gateway's word that the run cannot go on
		outcome.Declined, outcome.Unchecked = true, seal.Unchecked
	}
	m.log.Aborted++
	m.remember(t, outcome, seal.Tools)
	m.end(t, outcome)
}

func (m *Machine) repairDecline(t *attempts.Attempt, seal *wire.Seal, repair *wire.Reply) {
	if t.SnapshotAt != 0 {
		m.startRepair(t, seal, repair)
	} else {
		m.keepHorizons(t, seal, repair)
		t.NextSeal = seal.Number + 1
		m.log.Repairs++
	}
	m.takeSnapshot(t)
}

func (m *Machine) takeSnapshot(t *attempts.Attempt) {
	t.SnapshotAt = m.log.Position
	m.log.Next() // so that no value that is read later has the snapshot's position
}

func sawOnlyItsSnapshot(t *attempts.Attempt, seal *wire.Seal) bool {
	opaque := func(effect uint64) bool { return !t.PendingCall(effect).Account }
	otherMoment := func(a *wire.Access) bool { return a.Base.Position != t.SnapshotAt }
	return t.SnapshotAt != 0 && len(seal.OpaqueReads)+len(seal.Searches)+len(seal.Refusals) == 0 &&
		!slices.ContainsFunc(seal.PendingCalls, opaque) && !slices.ContainsFunc(seal.Records, otherMoment)
}

// rehearsed reports whether a database has made all of a declining run's steps, up to the one that rolls them back.
func rehearsed(seal *wire.Seal, v *wire.Verdict) bool {
	return seal.Decline != nil && v.Kind == wire.Verdict_STALE && v.Step != 0 && v.Step == seal.Decider.Stop
}

// heldAtLastBalance reports whether a declining run was valid at the moment when its attempt was last told a balance.
//
// When a dry account's queue is told no, the credits that have waited for that commit at once. Without this rule
// every one of those declines would be stale by its seal, and thousands would queue again for a few units.
func (m *Machine) heldAtLastBalance(t *attempts.Attempt, seal *wire.Seal) bool {
	told := m.accounts.LastTold(t)
	if told == nil || len(seal.OpaqueReads)+len(seal.Searches)+len(seal.PendingCalls)+len(seal.Refusals) > 0 {
		return false
	}
	for _, a := range seal.Records {
		then := told
		if !a.Account || a.Base.Resource != told.Resource {
			then = m.resources.ValueSince(a, told.Position)
		}
		if then == nil || !resources.StillValid(a, then) {
			return false
		}
	}
	return true
}
