package intents

// followsAStaleIntent is false at level 5, where a seal waits for the verdict of an intent whose read it has seen replaced.
func (in *Table) followsAStaleIntent() bool { return in.log.Level() >= 6 }
