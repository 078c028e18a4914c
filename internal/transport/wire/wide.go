package wire

// MayClaimWidely reports whether a command could have to wait for a resource to rest: see txn/claims/rest.go.
func (c *Command) MayClaimWidely() bool {
	return c.GetOpaqueRead() != nil || len(c.GetSeal().GetOpaqueReads())+len(c.GetSeal().GetSearches()) > 0
}
