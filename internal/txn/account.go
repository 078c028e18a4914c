package txn

import (
	"sluice/internal/record"
	"sluice/internal/wire"
)

// An account's committed balance is kept in step with its service in reconcile.go. balance.go says when a try
// may use that balance, and refusal.go deals with the refusals that the balance does not explain.

func (r *resource) balance() int64 {
	n, _ := record.Number(r.Value, "")
	return n
}

// read answers with a record's committed value as soon as that is known.
func (m *Machine) read(t *try, read *wire.Read, sinceUs int64) (*wire.Reply, *obstacle) {
	if read.Account {
		if reply, o := m.readAccount(t, read); reply != nil || o != nil {
			return reply, o
		}
	}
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
