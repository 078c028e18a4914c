package gateway

// refusesLateYeses is the rule of level 3, at which a request has no digest by which a later attempt could use its yes.
func (g *Gateway) refusesLateYeses() bool { return !g.atLevel(4) }
