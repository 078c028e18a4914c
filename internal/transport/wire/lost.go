package wire

import "slices"

// ReplayLane names the lane in which a database's lost intents are replayed.
func ReplayLane(database string) string { return database + "/replay" }

// IsIntent reports whether it is not a statement.
func (c *Confirmed) IsIntent() bool { return c.GetLane() != "" }

// ReachIn returns how far a database that has c has got, at least.
func (c *Confirmed) ReachIn(database string) *Reach {
	return &Reach{Database: database, Lane: c.Lane, Incarnation: c.Incarnation, Server: c.Server, Number: max(1, c.Number)}
}

// In returns the element of a list that differs from r at most in its number, or nil.
func (r *Reach) In(list []*Reach) *Reach {
	i := slices.IndexFunc(list, func(other *Reach) bool {
		return other.Incarnation == r.Incarnation && other.Database == r.Database && other.Lane == r.Lane && other.Server == r.Server
	})
	if i < 0 {
		return nil
	}
	return list[i]
}

// MayLack reports whether the database that is audited may not have got as far as r.
func (a *Audit) MayLack(r *Reach) bool {
	return r.Database == a.Database && (r.Server == "" || r.Server != a.Server) && r.In(a.Reaches).GetNumber() < r.Number
}

// Decode returns a page's entries.
func (p *TailPage) Decode() []*Confirmed {
	var list ConfirmedList
	_ = list.UnmarshalVT(p.Entries) // the log has encoded them
	return list.Entries
}
