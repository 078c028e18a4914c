package gateway

import "sluice/api"

// refuseDone keeps from the log a word that replicas of level 4 would ignore.
func (g *Gateway) refuseDone() *api.Error {
	if g.View.AtLevel(5) {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "DONE needs protocol level 5: run `sluice upgrade finish` first")
}

// RefuseResend keeps a RESEND from a log of level 4, where it would also send what an operator has taken out of it.
func (g *Gateway) RefuseResend(r *api.ResolveRequest) *api.Error {
	if r.Action != api.ResolveRequest_RESEND || g.View.AtLevel(5) {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "a resend needs protocol level 5: run `sluice upgrade finish`, "+
		"and then repeat each `sluice resolve` that answered \"not parked\", before you resend")
}
