package relay

// countsTurnedAway is false at level 4, whose replicas let any two cuts that agree confirm a learned rate.
func (c *Relay) countsTurnedAway() bool { return c.config.AtLevel != nil && c.config.AtLevel(5) }

// sharesSlots is false at level 4, whose replicas give a service's slots to its reversible calls as they come.
func (c *Relay) sharesSlots() bool { return c.config.AtLevel != nil && c.config.AtLevel(5) }
