package run

import (
	"cmp"
	"fmt"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
)

// maxSkipped bounds the work of checkSkipped.
const maxSkipped = 1000

// checkSkipped keeps the one rule of a model's repeats, for every adapter and for MCP:
// an equal call may be given the first answer only if the run has changed nothing since. Otherwise:
//
//	the model turns a light on, off and on     the third call is taken for a repeat     the light stays off
//
// It does not ask what a change has touched. Resources say what conflicts, and not what a model meant.
func (t *Attempt) checkSkipped(repeats []*api.SkippedRepeat) *api.Error {
	if len(repeats) > maxSkipped {
		return api.Errorf(api.Error_TOO_LARGE, "the run's model has repeated %d calls, and the limit is %d", len(repeats), maxSkipped)
	}
	for _, r := range repeats {
		if r.FromCall > r.AfterCalls || int(r.AfterCalls) > len(t.calls) {
			return api.Errorf(api.Error_INVALID, "an entry of skipped must have from_call <= after_calls <= the run's %d calls", len(t.calls))
		}
		if change, found := t.changeBetween(r); found {
			return api.Errorf(api.Error_INVALID, "the model called %.100s again with the same arguments, but %s, so that may be a repeat or a new call. "+
				"Give the tool an argument that tells two calls apart, or declare it with repeat if each call should be made", cmp.Or(r.Tool, "a tool"), change)
		}
	}
	return nil
}

// changeBetween describes the first change between a repeat and its first request.
func (t *Attempt) changeBetween(r *api.SkippedRepeat) (_ string, found bool) {
	if len(r.UnseenChanges) > 0 {
		return fmt.Sprintf("%.200s had changed since", r.UnseenChanges[0]), true
	}
	excused := slices.Sorted(slices.Values(r.ExcusedCalls))
	for index := r.FromCall; index < r.AfterCalls; index++ {
		c := t.calls[index]
		if _, isExcused := slices.BinarySearch(excused, index); !isExcused && c.stands() && c.Search == nil && c.Tool.Tier != catalog.Read {
			return fmt.Sprintf("call %d, %s, had changed something since", index, c.Tool.Name), true
		}
	}
	return "", false
}
