package relay

// logFollowsIDs is false at level 5, whose replicas know no such command.
func (c *Relay) logFollowsIDs() bool { return c.config.AtLevel != nil && c.config.AtLevel(6) }
