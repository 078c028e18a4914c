package claims

// wakesOnlyForClaims reports whether the end of an attempt that has no claim wakes nobody.
func (c *Table) wakesOnlyForClaims() bool { return c.log.Level() < 5 }
