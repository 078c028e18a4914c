package claims

// wakesOnlyForClaims reports whether the end of an attempt that has no claim wakes nobody.
func (c *Table) wakesOnlyForClaims() bool { return c.log.Level() < 5 }

// restEndsATurn reports whether a stale seal gives its turn up, to wait for the rest that this has earned.
func (c *Table) restEndsATurn() bool { return c.log.Level() < 5 }

// loadCostsATurn reports whether a seal whose records were forgotten during a rest is repaired with no claim.
func (c *Table) loadCostsATurn() bool { return c.log.Level() < 5 }

// claimsOnlyByName reports whether each repair after a stale verdict claims just what its run has named.
func (c *Table) claimsOnlyByName() bool { return c.log.Level() < 5 }
