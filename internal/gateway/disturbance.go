package gateway

import (
	"maps"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// If an answer does not come again, the function runs again, though nobody else may have done anything. A read may
// show the time, or the trace of the very undo that uncovered it. The gateway cannot tell that from another program's change:
//
//	a run finds no order 1, opens it, and declines     the check cancels the order, and now the read finds one
//	the next run takes that for "ordered already"      it commits, and mails the customer of an order that is cancelled
//
// So no later run goes on unless it has made such a call again, and the service has accepted that. Calls are
// counted by their tools, since arguments may differ in each run. The error is final, as a new attempt would know nothing of this.

// disturbance is what the passes have done to an attempt's reversible calls.
type disturbance struct {
	stood  map[string]int  // the most calls of each tool that stood when one began
	undone map[string]bool // the tools of those that one undid
	reason string          // of the first decline
}

// standingCalls returns the tool of each reversible call that stands.
func (t *Attempt) standingCalls() map[*wire.PendingCall]string {
	standing := map[*wire.PendingCall]string{}
	for _, c := range t.calls {
		if c.reversible != nil && c.stands() {
			standing[t.pendingCall(c)] = c.asked.tool
		}
	}
	return standing
}

func (t *Attempt) noteDisturbance(stood map[*wire.PendingCall]string, reason string) {
	d := &t.rechecks.disturbance
	if d.stood == nil {
		*d = disturbance{map[string]int{}, map[string]bool{}, reason}
	}
	count := map[string]int{}
	for p, tool := range stood {
		count[tool]++
		d.stood[tool] = max(d.stood[tool], count[tool])
		if !slices.Contains(t.pendingCalls.list, p) {
			d.undone[tool] = true
		}
	}
}

// checkUndisturbed returns an error if a run may have acted on what the check of an earlier decline has left.
// A run that declines again changes nothing, so it only must not report a refusal that the check has caused.
func (t *Attempt) checkUndisturbed(declines bool) *api.Error {
	d := &t.rechecks.disturbance
	for _, tool := range slices.Sorted(maps.Keys(d.stood)) {
		standing, refused := 0, false
		for _, c := range t.calls {
			switch {
			case c == nil || c.asked.tool != tool || !c.counts():
			case c.stands():
				standing++
			case c.Op == nil:
				refused = true
			}
		}
		if standing < d.stood[tool] && (d.undone[tool] && refused || !declines && (d.undone[tool] || refused)) {
			return t.disturbed("its call of " + tool + " was undone in order to validate that, and does not stand in its next run")
		}
	}
	return nil
}

// checkPause is checkUndisturbed for a run that pauses, after which no gateway would remember the check. An attempt
// that has waited before may not pause at all. Its new calls have new ids, and it would put its question again after each no.
func (t *Attempt) checkPause() *api.Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.adopted && len(t.rechecks.undone) > 0 {
		return t.disturbed("its calls were undone in order to validate that, and its next run would ask a person anew")
	}
	return t.checkUndisturbed(false)
}

func (t *Attempt) disturbed(how string) *api.Error {
	err := api.Errorf(api.Error_SERVICE_FAILED, "workflow %q gave up, %s. It may have seen only the trace of that undo, so it cannot go on. "+
		"Run it again, or have it return its reason as a result. The reason, which could not be validated, was: %.256s", t.id.Workflow, how, t.rechecks.reason)
	err.Retryable = false
	return err
}
