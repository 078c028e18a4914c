package gateway

import (
	"testing"

	"sluice/api"
)

func TestOnlyAWorkerThatReadsUnsetFieldsIsGivenTheirList(t *testing.T) {
	const input = `{"$unset":[[[["patch"]],["active"]]],"patch":{"active":true}}`
	for reads, want := range map[bool]string{true: input, false: `{"patch":{"active":true}}`} {
		onRig(t, "", func(r *rig) {
			lease, err := r.gateway.Grant(r.Context(), "worker", "")
			r.must(err)
			take := &api.Take{Lease: lease.Id, Names: []string{"job"}, ReadsUnset: reads}
			_, err = r.gateway.Take(r.Context(), take, "")
			r.must(err)
			_, err = r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: "a", Name: "job", InputJson: input})
			r.must(err)
			take.Slots = 1
			assignments, err := r.gateway.Take(r.Context(), take, "")
			r.must(err)
			r.want("the input", assignments[0].InputJson, want)
		})
	}
}

// A gateway of the last release would refuse the list, or give it to a worker that does.
func TestALeaseAllowsTheListOfUnsetFieldsOnlyFromLevelThree(t *testing.T) {
	for level, want := range map[uint32]bool{2: false, 3: true} {
		onRig(t, "", func(r *rig) {
			r.gateway.status.Store(&api.Status{Level: level})
			lease, err := r.gateway.Grant(r.Context(), "worker", "")
			r.must(err)
			r.want("the lease allows it", lease.CarriesUnset, want)
		})
	}
}
