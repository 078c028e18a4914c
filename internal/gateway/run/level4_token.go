package run

func (rn *Runner) logKeepsTokens() bool { return rn.View.AtLevel(5) }

// LogsItsToken is false for an attempt that began at level 4.
func (t *Attempt) LogsItsToken() bool { return t.id.Token != 0 }
