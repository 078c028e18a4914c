package relay

// sharesPromisesWithOldRelays is true at level 6, where a relay of 0.5.0 may have to end what this one has promised.
func (c *Relay) sharesPromisesWithOldRelays() bool {
	return c.config.AtLevel != nil && !c.config.AtLevel(7)
}
