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
	return r.Database == a.Database && r.In(a.Reaches).GetNumber() < r.Number
}

// Decode returns a page's entries.
func (p *TailPage) Decode() []*Confirmed {
	var list ConfirmedList
	_ = list.UnmarshalVT(p.Entries) // the log has encoded them
	return list.Entries
}

// Mark returns only that by which a database shows that it has c: an intent's number, or a statement's key.
func (c *Confirmed) Mark() *Confirmed {
	return Copy(&Confirmed{Lane: c.Lane, Incarnation: c.Incarnation, Number: c.Number, Server: c.Server, Key: c.Key, KeyEndsWallMs: c.KeyEndsWallMs})
}

// Under returns a copy of c that has another mark, and remembers its present one.
func (c *Confirmed) Under(mark *Confirmed) *Confirmed {
	again, mark := Copy(c), mark.Mark()
	again.Copies = slices.DeleteFunc(append(again.Copies, c.Mark()), func(other *Confirmed) bool {
		return other.Lane == mark.Lane && other.Incarnation == mark.Incarnation && other.Number == mark.Number && other.Key == mark.Key
	})
	again.Lane, again.Incarnation, again.Number = mark.Lane, mark.Incarnation, mark.Number
	again.Server, again.Key, again.KeyEndsWallMs = mark.Server, mark.Key, mark.KeyEndsWallMs
	return again
}

// FloorOf returns a database's element of a list, or nil.
func FloorOf(list []*Floor, database string) *Floor {
	if i := slices.IndexFunc(list, func(f *Floor) bool { return f.Database == database }); i >= 0 {
		return list[i]
	}
	return nil
}

// ListDatabases fills in a lane's Databases, given the one that is barred.
func (l *EndedLane) ListDatabases(barred string) {
	l.Databases = []string{barred, l.Service}
	for _, intent := range l.Intents {
		l.Databases = append(l.Databases, intent.Databases...)
	}
	slices.Sort(l.Databases)
	l.Databases = slices.Compact(l.Databases)
}
