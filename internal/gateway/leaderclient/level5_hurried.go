package leaderclient

import "sluice/internal/replica/core"

// knowsHurried is false for a leader of 0.4.0, which would hang up on link.Hurried.
func knowsHurried(leader core.Status) bool { return leader.Level >= 6 }
