package losses

import "sluice/internal/txn/cluster"

// KeepsMarks is false at level 5, which only counts a loss beyond the tail.
func KeepsMarks(log *cluster.State) bool { return log.Level() >= 6 }
