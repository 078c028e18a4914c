package gateway

// logEndsTakes is false at level 4, where a Take waits until its lease expires, though its worker has gone.
func (g *Gateway) logEndsTakes() bool { return g.Runner.View.AtLevel(5) }
