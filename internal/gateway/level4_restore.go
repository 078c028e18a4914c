package gateway

import "sluice/api"

// refuseDone keeps from the log a word that replicas of level 4 would ignore.
func (g *Gateway) refuseDone() *api.Error {
	if g.View.AtLevel(5) {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "DONE needs protocol level 5: run `sluice upgrade finish` first")
}
