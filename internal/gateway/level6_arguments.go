package gateway

// functionsMayGainArguments is false while a gateway of 0.5.0 might count an added argument in a function's contract (F8).
func functionsMayGainArguments(level uint32) bool { return level >= 7 }
