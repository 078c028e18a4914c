package relay

// logKeepsShutouts is false at level 5, where every effect is sent into a long run of 401s or 429s.
func (c *Relay) logKeepsShutouts() bool { return c.config.AtLevel != nil && c.config.AtLevel(6) }
