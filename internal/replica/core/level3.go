package core

// healthIn returns the Health that came with a Hello. A replica of level 3 sends none, and is taken
// to be as well placed as this one. So only its being stuck, or this one's disk or machine, tells the two apart.
func (n *Node) healthIn(m Message) Health {
	if m.Health == nil {
		return Health{Reach: n.health.Reach}
	}
	return *m.Health
}
