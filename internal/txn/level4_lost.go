package txn

import "sluice/internal/transport/wire"

// whyLeftToAPerson is the reason for a lost entry that a replay of level 4 does not look at, or "".
func (m *Machine) whyLeftToAPerson(database string, c *wire.Confirmed) string {
	switch {
	case m.losses.IsOrdered(database):
	case !c.IsIntent():
		return "the database confirmed this statement, and has lost it: make it yourself, and resolve it as done"
	case c.Pass.Writes() && c.Lane == wire.ReplayLane(database):
		return "the database has lost this workflow's replay: make its writes unless they are there, and resolve it as done"
	}
	return ""
}

// rememberWithoutCopies is rememberIn for a replay of level 4.
func (m *Machine) rememberWithoutCopies(database string, c *wire.Confirmed) {
	c.Databases, c.Copies = []string{database}, nil
	m.rememberCommit(c)
}
