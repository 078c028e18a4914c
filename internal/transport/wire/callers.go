package wire

// NeedsTokens is why a gateway without tokens neither joins a cluster that has them, nor serves anybody there.
const NeedsTokens = "this cluster's gateways have tokens, and this one would let anybody in: start it with --tokens"

// IsInherited reports whether the configuration is still the one that a backup had.
func (c *Configuration) IsInherited() bool {
	return c.GetOriginal() != nil && c.Original.Version == c.Version
}
