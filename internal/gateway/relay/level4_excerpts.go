package relay

// KeepsExcerpts is false at level 4, whose replicas and gateways would show an excerpt as if it were the whole answer.
func (c *Relay) KeepsExcerpts() bool { return c.config.AtLevel != nil && c.config.AtLevel(5) }
