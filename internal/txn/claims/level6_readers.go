package claims

// readersStandBack is false at level 6, where a writer is aborted if it is in a deadlock with an older read.
func (c *Table) readersStandBack() bool { return c.log.Level() >= 7 }
