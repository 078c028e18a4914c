package run

import (
	"cmp"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// checkLevelPrepares fails a promise that has early steps at level 5, whose replicas would send its call without them. It may be run again.
func (t *Attempt) checkLevelPrepares(seal *wire.Seal) error {
	if !seal.Decider.Prepares || t.runner.View.AtLevel(6) {
		return nil
	}
	return &api.Error{Code: api.Error_SERVICE_FAILED, Retryable: true, Message: "the deciding call cannot be sent until `sluice upgrade finish`, " +
		"since its workflow needs a prepared transaction: " + cmp.Or(t.verdicts.whyNeverLate, "not all that it does in its databases can be late")}
}
