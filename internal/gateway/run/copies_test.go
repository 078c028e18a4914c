package run_test

import (
	"fmt"
	"strings"
	"testing"

	"sluice/api"
)

const boundedTake = `take = { records = "item", key = "{key}", op = "add", amount = "n", negate = true, min = 0 }`

// sendAt makes a numbered call as a unary caller does, with no word on what it was told before.
func (a *agent) sendAt(r *rig, index uint32, tool string, key any, n int) (*api.Answer, error) {
	c, err := a.attempt.Accept(&api.CallRequest{Run: 1, Index: index, Tool: tool, ArgumentsJson: arguments(key, n)})
	if err != nil {
		return nil, err
	}
	return start(r, func() *api.Answer {
		response, err := a.attempt.Answer(r.Context(), c)
		r.must(err)
		return response.Answer
	}).result(), nil
}

func TestARunIsRepairedIfTwoCopiesOfACallGotDifferentAnswers(t *testing.T) {
	for changes, want := range map[bool]string{false: "COMMITTED", true: "REPAIR"} {
		onRig(t, boundedTake, func(r *rig) {
			r.committed("first", "put", "a", 10)
			a := r.begin("a")
			r.want("the read", a.call("get", "a", 0), "10")
			if changes {
				r.committed("rival", "put", "a", 50)
			}
			a.call("take", "a", 1000) // whose refusal needs the present value
			_, err := a.sendAt(r, 0, "get", "a", 0)
			r.must(err)
			a.call("put", "a", 11)
			r.want("the commit", a.commit(), want)
		})
	}
}

func TestNoCallTakesTheIndexOfARefusalOrOfAFailedRead(t *testing.T) {
	for _, tool := range []string{"take", "profile"} {
		onRig(t, boundedTake, func(r *rig) {
			r.raises = true
			a := r.begin("a")
			a.call(tool, "ann", 1000)
			_, err := a.sendAt(r, 0, "put", "b", 1)
			r.want("another call at the index of "+tool+" is turned away", strings.Contains(fmt.Sprint(err), "the next index"), true)
		})
	}
}
