package relay

// provesHistories is false at level 4, whose log keeps no floors and takes no receipts, and whose files cannot accept lost commits.
func (c *Relay) provesHistories() bool { return c.config.AtLevel != nil && c.config.AtLevel(5) }
