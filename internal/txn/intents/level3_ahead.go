package intents

// awaitsEveryWriter is the rule of level 3: a seal that has read a row waits for the verdicts of all intents that write it.
func (in *Table) awaitsEveryWriter() bool { return in.log.Level() < 4 }
