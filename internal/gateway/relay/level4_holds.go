package relay

// datesHoldsBySend is false at level 4, whose replicas count a hold's age from when its call was logged.
func (c *Relay) datesHoldsBySend() bool { return c.config.AtLevel != nil && c.config.AtLevel(5) }
