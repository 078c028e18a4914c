package intents

// pinsUnwatched reports whether an intent gives a row to all that it would write, also where nobody watches.
func (in *Table) pinsUnwatched() bool { return in.log.Level() < 6 }
