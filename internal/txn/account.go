package txn

import (
	"slices"

	"sluice/internal/record"
	"sluice/internal/wire"
)

// An account's service shows every entry at once, committed or not, so its
// balance is not the committed one. But when an account's row is made nothing is
// unsettled, and the two are equal. That opening balance is any answer's balance
// less the entries in it, and from then on the committed balance is the opening
// one plus what commits. So one reckoning serves an account for as long as it is
// busy, however many entries are always pending on it.

// expect notes an entry that is about to be sent.
func (r *resource) expect(effect uint64) {
	if r.Known {
		return
	}
	if r.Reckoning == nil {
		r.Reckoning = &wire.Reckoning{}
	}
	// One that is logged after the first answer is sent after it, and cannot be in it.
	if !r.Reckoning.Anchored {
		r.Reckoning.Unanswered = append(r.Reckoning.Unanswered, effect)
	}
}

// reckon takes the answer to an entry.
func (r *resource) reckon(n *notice) {
	k, result := r.Reckoning, n.result
	i := slices.Index(k.GetUnanswered(), n.effect)
	if i < 0 {
		return
	}
	k.Unanswered = slices.Delete(k.Unanswered, i, i+1)
	switch {
	case result.Balance == nil:
		// An operator's word, or a refusal that says nothing: fine only if it had no effect.
		r.Foreign = r.Foreign || n.done
	case !k.Anchored:
		k.Anchored, k.Version, k.Opening = true, result.Version, *result.Balance
	}
	if n.done && result.Version <= k.Version {
		k.Opening -= n.delta
	}
	switch {
	case len(k.Unanswered) > 0:
	case k.Anchored:
		r.Known, r.Value, r.Reckoning = true, record.Integer(k.Opening+k.Committed), nil
	case !r.Foreign:
		r.Reckoning = nil // nothing ever took effect
	}
}

// credit adds a committed entry.
func (r *resource) credit(delta int64) {
	if r.Reckoning != nil {
		r.Reckoning.Committed += delta
		return
	}
	r.Value = record.Integer(r.balance() + delta)
}

func (r *resource) balance() int64 {
	n, _ := record.Number(r.Value, "")
	return n
}

// read answers with a record's committed value as soon as that is known.
func (m *Machine) read(t *try, read *wire.Read, sinceUs int64) (*wire.Reply, *obstacle) {
	base := m.base(read.Base)
	r := m.resources.Get(base.Resource)
	if was := m.committed(base.Resource, r); r == nil && was.known {
		r = &resource{ResourceRow: wire.ResourceRow{Name: base.Resource, Known: true, Value: was.value}}
	}
	switch {
	case r == nil:
	case r.Foreign:
		return &wire.Reply{Error: foreign(r)}, nil
	case base.State == wire.Base_UNSETTLED:
		return nil, &obstacle{resource: r.Name}
	case read.Debit != nil && r.Known:
		if o := m.crowded(t, r, read.Debit); o != nil {
			// Pending debits could follow each other for ever, so after a while it keeps new ones out.
			if m.now()-sinceUs >= m.settings().BudgetUs {
				m.claimQuiet(t, []string{r.Name})
			}
			return nil, o
		}
		if t.left(r, read.Debit) < 0 {
			m.endQuiet(t)
		}
	}
	return &wire.Reply{Bases: []*wire.Base{base}}, nil
}

// crowded returns what to wait for when the committed balance covers a debit, but not after others' pending debits.
func (m *Machine) crowded(t *try, r *resource, debit *wire.Op) *obstacle {
	_, ownDebits := t.entries(r.Name)
	if left := t.left(r, debit); left < 0 || left+r.debits-ownDebits+r.OwedDebits >= 0 {
		return nil
	}
	o := &obstacle{resource: r.Name}
	for other := range r.holders {
		if _, debits := other.entries(r.Name); other != t && debits < 0 && (o.holder == nil || other.Born < o.holder.Born) {
			o.holder = other
		}
	}
	return o
}

// left is what the committed balance and the try's own entries have to spare after a debit.
func (t *try) left(r *resource, debit *wire.Op) int64 {
	own, _ := t.entries(r.Name)
	return r.balance() + own + debit.Delta - debit.GetMin()
}

// entries sums a try's postings on an account, and those of them that are debits.
func (t *try) entries(account string) (all, debits int64) {
	for _, p := range t.Postings {
		if p.Account && p.Resources[0] == account {
			all, debits = all+p.Delta, debits+min(0, p.Delta)
		}
	}
	return all, debits
}
