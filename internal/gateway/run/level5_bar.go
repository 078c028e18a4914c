package run

import "sluice/api"

// checkMayBar fails at level 5, where the log would bar an id and still let its open attempt commit.
func (rn *Runner) checkMayBar(workflow string) *api.Error {
	if rn.View.AtLevel(6) {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "an id can be barred only after `sluice upgrade finish`. An attempt of %.256q that has only read "+
		"or held calls is not in the log, and can still commit: stop it in its caller", workflow)
}
