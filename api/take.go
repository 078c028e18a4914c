package api

// LacksOffers reports whether a worker asks for workflows, and does not say which inputs it can parse.
func (t *Take) LacksOffers() bool { return t.Slots > 0 && len(t.Offers) != len(t.Names) }
