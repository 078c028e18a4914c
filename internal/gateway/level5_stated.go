package gateway

// storedFunctionsMustBeStated is false at level 5, where only a worker's new functions must be: see catalog.Merge.CheckStatedFunctions.
func storedFunctionsMustBeStated(level uint32) bool { return level >= 6 }

// functionsMayGainArguments is false while a gateway of 0.4.0 might count an added argument in a function's contract (F8).
func functionsMayGainArguments(level uint32) bool { return level >= 6 }
