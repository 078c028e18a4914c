package relay

// logsRejectedTokens reports whether a job that is handed back may keep Failing.OnlyUnauthorized.
func (c *Relay) logsRejectedTokens() bool { return c.config.AtLevel != nil && c.config.AtLevel(5) }
