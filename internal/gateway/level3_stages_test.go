package gateway

import (
	"strings"
	"testing"

	"sluice/api"
)

func TestStagesAndSignalsWaitForTheUpgrade(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.gateway.status.Store(&api.Status{Level: 3})
		_, stage := r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: "a", Name: "job", After: api.After_SIGNAL})
		_, signal := r.gateway.Signal(r.Context(), &api.SignalRequest{Workflow: "a"})
		for _, err := range []error{stage, signal} {
			r.want("the advice", err != nil && strings.Contains(err.Error(), "upgrade finish"), true)
		}
	})
}
