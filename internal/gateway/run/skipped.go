package run

import (
	"fmt"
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
		if err := t.checkRepeat(r); err != nil {
			return err
		}
	}
	return nil
}

func (t *Attempt) checkRepeat(r *api.SkippedRepeat) *api.Error {
	isLate := func(index uint32) bool { return index >= r.AfterCalls }
	if len(r.Calls)+len(r.Read) == 0 || len(r.Calls) > len(t.calls) || slices.ContainsFunc(r.Calls, isLate) ||
		r.FirstEnded > r.AfterCalls || int(r.AfterCalls) > len(t.calls) {
		return api.Errorf(api.Error_INVALID, "an entry of skipped must name records, or calls that the run had made before its after_calls")
	}
	ended := r.FirstEnded
	for _, index := range r.Calls {
		ended = max(ended, index+1)
	}
	changed := slices.Clone(r.Written)
	for _, c := range t.calls[ended:r.AfterCalls] {
		if !c.stands() || c.Search != nil || c.Tool.Tier == catalog.Read {
			continue
		}
		// A collection's own put may be a delayed write of the first request itself.
		if c.Tool.Unlisted && overlap.Any(c.touches(), r.OwnWrites) {
			continue
		}
		if !c.Tool.Unlisted && overlap.Any(c.touches(), r.Read) {
			return repeatInDoubt("the model made a call again, but " + c.Tool.Name + " had since changed a record that it read")
		}
		changed = append(changed, c.touches()...)
	}
	for _, index := range r.Calls {
		if c := t.calls[index]; overlap.Any(c.actedOn(), changed) {
			return repeatInDoubt(fmt.Sprintf("the model asked again for call %d, %s, but the workflow had changed that call's resources since", index, c.Tool.Name))
		}
	}
	return nil
}

// actedOn is as touches, but a call that is a snapshot by itself has its resources too.
func (c *Call) actedOn() []string {
	if c.apart != nil {
		return c.apart.Resources
	}
	return c.touches()
}

func repeatInDoubt(cause string) *api.Error {
	return api.Errorf(api.Error_INVALID, "%s, so that may be a repeat or a new call. Give the tool an argument that says what it acts on, or declare it with repeat", cause)
}
