package gateway

// logAwaitsUnorderedEffects is false at level 4, where a tool gains its first rival only while nothing is owed through it.
func logAwaitsUnorderedEffects(level uint32) bool { return level >= 5 }
