package mcpserver

import (
	"fmt"
	"time"

	"sluice/api"
)

const (
	// defaultTimeout is well within the minute after which many clients give a request up.
	defaultTimeout = 20 * time.Second

	approvalNote = " A person must approve the workflow before it commits."
)

var errTimedOut = api.Errorf(api.Error_DEADLINE, "it timed out")

func needsApproval(tool *api.Tool) bool { return tool.NeedsApproval }

// keepOwnTime is for a workflow that may have to wait for a person. The SDK's
// time-out would count that wait, so the model's time is kept here instead.
func (w *workflow) keepOwnTime() { w.spec.Timeout = 0 }

// overdue fires when the model's time is up, unless the SDK sees to that.
func (w *workflow) overdue() <-chan time.Time {
	if w.spec.Timeout != 0 {
		return nil
	}
	return time.After(time.Until(w.deadline))
}

// startCommitting stops the model's clock. Any commit may have to wait for a person, since an operator
// can add an approval to a tool after this server has read the catalog.
func (w *workflow) startCommitting() {
	w.sealed.Store(new(w.handle))
	w.committingSince.Store(new(time.Now()))
}

func (w *workflow) stopCommitting() {
	if since := w.committingSince.Swap(nil); since != nil {
		w.deadline = w.deadline.Add(time.Since(*since))
	}
}

// withdraw aborts an attempt whose commit has no answer yet, when nothing serves the model's requests. The commit may still come first.
func (w *workflow) withdraw(cause error) {
	if w.committingSince.Load() != nil {
		_ = w.tx.Load().Cancel(cause) // no run of a caller that thinks for itself is fenced
	}
}

// waiting is the answer to any request but abort while the commit of a run has none.
func waiting(h handle) reply {
	return reply{Status: statusWaiting, Workflow: h.String(), Message: fmt.Sprintf(
		"NOT committed yet: the workflow's commit is waiting, most likely for a person's approval, and the workflow cannot be changed. "+
			"Do not start over. Call commit again with workflow=%q, now or later, to hear the answer, or abort to withdraw the request.", h)}
}

// handleOfCommit returns the handle of the run whose commit has no answer yet, if there is one.
func (w *workflow) handleOfCommit() (h handle, ok bool) {
	if w.committingSince.Load() == nil {
		return h, false
	}
	return *w.sealed.Load(), true
}
