package run_test

import (
	"context"
	"testing"
	"testing/synctest"

	"sluice/api"
)

func TestAWorkerWhoseConnectionHasClosedCostsNoAttempt(t *testing.T) {
	onRig(t, "", func(r *rig) {
		lease, err := r.gateway.Grant(r.Context(), "worker", "")
		r.must(err)
		connection, disconnect := context.WithCancel(r.Context())
		go r.gateway.Take(connection, &api.Take{Lease: lease.Id, Names: []string{"job"}, Offers: []*api.Offer{{}}, Slots: 1}, "")
		synctest.Wait()
		disconnect()
		synctest.Wait()
		_, err = r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: "a", Name: "job"})
		r.must(err)
		status, err := r.gateway.Submission(r.Context(), &api.GetSubmissionRequest{Workflow: "a"})
		r.must(err)
		r.want("its starts", status.Starts, 0)
	})
}
