package relay

// takesWordOnOlderCommits is false at level 5, where no replay can end the effect that stands for all that is beyond the tail.
func (c *Relay) takesWordOnOlderCommits() bool { return c.config.AtLevel != nil && c.config.AtLevel(6) }
