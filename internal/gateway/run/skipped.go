package run

import (
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/txn/overlap"
)

// maxSkipped bounds the work of checkSkipped.
const maxSkipped = 1000

// checkSkipped refuses a run that has answered a model's call as a repeat, although the call may have been meant:
//
//	the model adds a crate, and checks out     it adds a pallet, and checks out     the pallet is never paid for
//
// Only the gateway knows the resources of each call, so it keeps this rule for every adapter and for MCP.
func (t *Attempt) checkSkipped(repeats []*api.SkippedRepeat) *api.Error {
	if len(repeats) > maxSkipped {
		return api.Errorf(api.Error_TOO_LARGE, "the run's model has repeated %d calls, and the limit is %d", len(repeats), maxSkipped)
	}
	for _, r := range repeats {
		if len(r.Calls) == 0 || len(r.Calls) > len(t.calls) || slices.Max(r.Calls) >= r.AfterCalls || int(r.AfterCalls) > len(t.calls) {
			return api.Errorf(api.Error_INVALID, "an entry of skipped must name calls that the run had made before its after_calls")
		}
		changed := slices.Clone(r.Written)
		for _, c := range t.calls[slices.Max(r.Calls)+1 : r.AfterCalls] {
			if c.stands() && c.Search == nil && c.Tool.Tier != catalog.Read {
				changed = append(changed, c.touches()...)
			}
		}
		for _, index := range r.Calls {
			if c := t.calls[index]; overlap.Any(c.touches(), changed) {
				return api.Errorf(api.Error_INVALID, "the model asked again for call %d, %s, but the workflow had changed that call's resources since, "+
					"so that may be a repeat or a new call. Give the tool an argument that says what it acts on, or declare it with repeat", index, c.Tool.Name)
			}
		}
	}
	return nil
}
