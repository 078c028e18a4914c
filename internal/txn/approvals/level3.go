package approvals

// neverAttends is the rule of level 3, by which every wait for a person keeps nothing.
func (ap *Table) neverAttends() bool { return ap.log.Level() < 4 }
