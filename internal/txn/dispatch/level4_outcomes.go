package dispatch

// losesSightOfDeferredWrites reports whether the built-in home, from when a first home comes into use now, keeps each of
// its commits while anything is owed in the same span. That brings back outcomes which had expired.
func (d *Dispatcher) losesSightOfDeferredWrites() bool { return d.owner.Level() < 5 }
