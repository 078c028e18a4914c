package run_test

import (
	"errors"
	"strings"
	"testing"

	"sluice/api"
)

const unsetList = `[[[["order"]],[],{"note":null}]]`

func TestASubmissionsListOfUnsetFieldsIsCarriedAndIsNoPartOfItsInput(t *testing.T) {
	for _, input := range []string{`{"order":{"id":7}}`, `{"$unset":` + unsetList + `,"order":{"id":7}}`} {
		for _, c := range []struct {
			reads               bool
			first, second, want string
		}{{true, unsetList, "", unsetList}, {true, "", unsetList, ""}, {false, unsetList, "", ""}} {
			onRig(t, "", func(r *rig) {
				submit := func(input, list string) api.Error_Code {
					_, err := r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: "a", Name: "job", InputJson: input, UnsetJson: list})
					refusal, _ := errors.AsType[*api.Error](err)
					return refusal.GetCode()
				}
				lease, err := r.gateway.Grant(r.Context(), "worker", "")
				r.must(err)
				take := &api.Take{Lease: lease.Id, Names: []string{"job"}, Offers: []*api.Offer{{}}, ReadsUnset: c.reads}
				_, err = r.gateway.Take(r.Context(), take, "")
				r.must(err)
				r.want("the error of a malformed list", submit(input, `["note"]`), api.Error_INVALID)
				r.want("the error of the first", submit(input, c.first), api.Error_CODE_UNSPECIFIED)
				take.Slots = 1
				assignments, err := r.gateway.Take(r.Context(), take, "")
				r.must(err)
				given := assignments[0]
				r.want("the input", given.InputJson, input)
				r.want("the list", given.UnsetJson, c.want)
				a := &agent{rig: r, run: 1, request: &api.BeginRequest{
					Workflow: "a", Name: "job", InputJson: given.InputJson, Attempt: given.Start, Lease: lease.Id, Grant: given.Grant,
				}}
				a.open()
				r.want("the run", a.commit(), "COMMITTED")
				r.want("the error of one with another list", submit(input, c.second), api.Error_CODE_UNSPECIFIED)
				r.want("the error of another order", submit(strings.Replace(input, "7", "8", 1), c.first), api.Error_ID_REUSED)
			})
		}
	}
}

// A function's name may pass to a configured tool while one of its callers is cut off.
func TestAServiceIsNeverSentTheListOfUnsetFields(t *testing.T) {
	for _, tool := range []string{"profile", "open_order", "ship"} {
		for _, arguments := range []string{`{"key":"a"}`, `{"$unset":` + unsetList + `,"key":"a"}`} {
			onRig(t, "", func(r *rig) {
				call, err := r.begin("w").attempt.Accept(&api.CallRequest{Run: 1, Tool: tool, ArgumentsJson: arguments, UnsetJson: unsetList})
				r.must(err)
				r.want("the arguments of "+tool, string(call.Arguments), arguments)
			})
		}
	}
}
