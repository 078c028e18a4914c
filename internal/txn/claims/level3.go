package claims

// neverRests is the rule of level 3, at which a claim of any width is granted at once.
func (c *Table) neverRests() bool { return c.log.Level() < 4 }
