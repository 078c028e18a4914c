package losses

// trimsAtEachEntry is true at level 6. From level 7 the tail is trimmed when a page opens, and once a second.
func (t *Tail) trimsAtEachEntry() bool { return t.log.Level() < 7 }
