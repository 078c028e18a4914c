package gateway

// storedFunctionsMustBeStated is false at level 5, where only a worker's new functions must be: see catalog.Merge.CheckStatedFunctions.
func storedFunctionsMustBeStated(level uint32) bool { return level >= 6 }
