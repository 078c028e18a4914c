package relay

// logKeepsTables is false at level 5, where a reversible statement's result does not say which tables it has overwritten.
func (c *Relay) logKeepsTables() bool { return c.config.AtLevel != nil && c.config.AtLevel(6) }
