package resources

// givesHintsRows reports whether a hint reaches the record cache only at the end of its entry, which changes when that forgets.
func (t *Table) givesHintsRows() bool { return t.log.Level() < 6 }
