package relay

// hasPermits reports whether the log gives out permits. At level 3 a 429 slows only its own request, and no file has a rate.
func (c *Relay) hasPermits() bool { return c.config.AtLevel != nil && c.config.AtLevel(4) }
