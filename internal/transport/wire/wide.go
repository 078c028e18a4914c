package wire

// MayClaimWidely reports whether a command could have to wait for a resource to rest: see txn/claims/rest.go.
// Any seal that a database decides may come to claim its unnamed rows.
func (c *Command) MayClaimWidely() bool {
	seal := c.GetSeal()
	return c.GetOpaqueRead() != nil || len(seal.GetOpaqueReads())+len(seal.GetSearches()) > 0 ||
		seal.GetDecider() != nil && seal.Decider.Kind == Decider_LANE
}
