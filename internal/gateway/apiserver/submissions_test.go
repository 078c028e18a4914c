package apiserver

import (
	"testing"
	"testing/synctest"

	"sluice/api"
)

func TestACancellationWaitsForACommitThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusals := 3
		steer := func() (*api.Submission, error) {
			if refusals--; refusals >= 0 {
				return nil, api.Errorf(api.Error_SEALED, "it is being committed")
			}
			return &api.Submission{State: api.Submission_COMMITTED}, nil
		}
		if got, err := afterCommit(t.Context(), steer); got.GetState() != api.Submission_COMMITTED {
			t.Errorf("got %v, %v; want the commit", got, err)
		}
		refusals = 1 << 30
		if _, err := afterCommit(t.Context(), steer); err == nil {
			t.Error("a commit that stays undecided was not reported")
		}
	})
}
