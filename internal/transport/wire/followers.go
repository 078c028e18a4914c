package wire

// HasFollowersInRun reports whether a later held call of a committed effect's own run waits for it.
func (e *Effect) HasFollowersInRun() bool { return e.Links.GetSuccessor() != 0 && e.Links.Attempt == 0 }
