package run

// logHearsOfAllOutages is false at level 4. There only an abort names a failed read, a lookup is none, and the log does not know that a snapshot's caller is submitted.
func (rn *Runner) logHearsOfAllOutages() bool { return rn.View.AtLevel(5) }
