package gateway

import "sluice/api"

// requireStages refuses at level 3, where a replica of 0.2.0 would run a stage without waiting.
func (g *Gateway) requireStages() *api.Error {
	if g.status.Load().GetLevel() >= 4 {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "signals and after need protocol level 4: run `sluice upgrade finish`")
}
