package wire

import "strings"

// Declarations, submissions and approval requests each have one bound for the whole cluster, and one token may use all
// of it. So that this shuts no other token out, there is a reserve beyond the bound for owners that have used little.
// An owner is a token's name.

// reservedShares is how many owners can have their whole share while others fill the bound.
const reservedShares = 8

// Share is how much an owner may have of a bound that others have filled.
func Share(limit int) int { return max(1, limit/16) }

// WithReserve is how much all owners together may have.
func WithReserve(limit int) int { return limit + reservedShares*Share(limit) }

// Shares counts what each owner has of a bound. The owner "" is whoever has no token, and has no share.
type Shares map[string]int

// Count adds to what an owner has, or takes from it.
func (s Shares) Count(owner string, n int) {
	if owner == "" {
		return
	}
	if s[owner] += n; s[owner] == 0 {
		delete(s, owner)
	}
}

// HasRoomFor reports whether one more is within an owner's share. total is what all owners have.
func (s Shares) HasRoomFor(owner string, total, limit int) bool {
	return owner != "" && s[owner] < Share(limit) && total < WithReserve(limit)
}

// OwnerOf returns the start of a workflow's id or name that is its token's name, in a cluster with tokens.
func OwnerOf(id string) string { return id[:strings.IndexByte(id, ':')+1] }
