package gateway

import (
	"errors"
	"strings"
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

func TestTheListOfUnsetFieldsHasNoPartInASubmissionsIdentity(t *testing.T) {
	const listed, bare = `{"$unset":[[[["order"]],[],{"note":null}]],"order":{"id":7}}`, `{"order":{"id":7}}`
	for _, reads := range []bool{true, false} {
		for _, inputs := range [][]string{{listed, bare}, {bare, listed}} {
			onRig(t, "", func(r *rig) {
				submit := func(input string) error {
					_, err := r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: "a", Name: "job", InputJson: input})
					return err
				}
				lease, err := r.gateway.Grant(r.Context(), "worker", "")
				r.must(err)
				take := &api.Take{Lease: lease.Id, Names: []string{"job"}, ReadsUnset: reads}
				_, err = r.gateway.Take(r.Context(), take, "")
				r.must(err)
				r.must(submit(inputs[0]))
				take.Slots = 1
				assignments, err := r.gateway.Take(r.Context(), take, "")
				r.must(err)
				given := assignments[0]
				a := &agent{rig: r, run: 1, request: &api.BeginRequest{
					Workflow: "a", Name: "job", InputJson: given.InputJson, Attempt: given.Start, Lease: lease.Id, Grant: given.Grant,
				}}
				a.open()
				r.want("the run", a.commit(), "COMMITTED")
				r.must(submit(inputs[1]))
				refusal, _ := errors.AsType[*api.Error](submit(strings.Replace(listed, "7", "8", 1)))
				r.want("the error of another order", refusal.GetCode(), api.Error_ID_REUSED)
			})
		}
	}
}

// A function's name may pass to a configured tool while one of its callers is cut off.
func TestAServiceIsNeverSentTheListOfUnsetFields(t *testing.T) {
	const listed, own = `{"$unset":[[[["patch"]],["active"]]],"key":"a"}`, `{"$unset":["active"],"key":"a"}`
	for _, tool := range []string{"profile", "open_order", "ship"} {
		for arguments, want := range map[string]bool{listed: true, own: false} {
			onRig(t, "", func(r *rig) {
				attempt := r.begin("w").attempt
				call, err := attempt.Accept(&api.CallRequest{Run: 1, Tool: tool, ArgumentsJson: arguments})
				r.must(err)
				response, err := attempt.Answer(r.Context(), call)
				r.must(err)
				r.want(tool+" refuses "+arguments, response.Answer.GetError().GetCode() == api.Error_INVALID, want)
			})
		}
	}
}
