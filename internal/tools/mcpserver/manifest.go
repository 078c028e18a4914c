package mcpserver

import (
	"encoding/json"
	"fmt"
	"slices"
)

// A commit carries a manifest: the tool name of every call that the model expects to have succeeded.
// The workflow commits only if that is what it holds.
//
// A client may send all the calls of one turn at once, and nothing keeps them in order:
//
//	the model writes:  charge, book, commit
//	the server gets:   charge, commit, book    (without a manifest: charged, and never booked)
//
// A token from the last answer would not help, because the commit that arrives first has a valid one.
// Only the model knows what else is on its way. The same comparison finds a call that was refused
// beside the commit, and a repeatable call that was made twice because its first answer was lost.
type manifest []string

// manifestOf lists the calls that succeeded, in order.
func manifestOf(calls []call) manifest {
	names := manifest{}
	for _, c := range calls {
		if c.refusal == nil {
			names = append(names, c.tool.offeredAs)
		}
	}
	return names
}

// without returns the names that are left when each of other's cancels one of m's.
func (m manifest) without(other manifest) manifest {
	left := slices.Clone(m)
	for _, name := range other {
		if i := slices.Index(left, name); i >= 0 {
			left = slices.Delete(left, i, i+1)
		}
	}
	return left
}

// describes reports whether the manifest names exactly the calls that succeeded, in any order.
// A commit that has no manifest describes nothing.
func (m manifest) describes(calls []call) bool { return m.equals(manifestOf(calls)) }

func (m manifest) equals(made manifest) bool {
	return m != nil && len(m) == len(made) && len(m.without(made)) == 0
}

// mismatched answers a commit whose manifest does not describe the workflow.
func mismatched(h handle, named manifest, calls []call) reply {
	made := manifestOf(calls)
	listing, text := list(calls)
	message := `NOT committed: "calls" must name the tool of every call that succeeded, once for each call.` + "\n"
	if missing := named.without(made); len(missing) > 0 {
		message += fmt.Sprintf("You named %s, which had not succeeded when this commit arrived. "+
			"A call that you sent together with the commit may have succeeded since: "+
			"go by its own answer, and do not repeat it.\n", encode(missing))
	}
	if extra := made.without(named); len(extra) > 0 {
		message += fmt.Sprintf("You left out %s, which did succeed. If the workflow holds a call that you do not want, "+
			"such as one that was made twice, abort and start over.\n", encode(extra))
	}
	message += "The workflow is still open. When this commit arrived, its calls were:\n" + text +
		"If all the work has succeeded, call commit again with the right list. Otherwise finish the work, or abort."
	return reply{Status: statusMismatch, Workflow: h.String(), Calls: listing, Message: message}
}

// A commitRecord is the result that a workflow commits with. Because the cluster keeps the manifest with the
// outcome, any server can tell a commit that was sent again from one that names a call which came too late.
type commitRecord struct {
	Calls  manifest        `json:"mcp_calls"`
	Result json.RawMessage `json:"result,omitempty"`
}

func (r *request) record() json.RawMessage { return encode(commitRecord{r.named, r.result}) }

// parseRecord takes a stored result apart. There is no manifest if an SDK committed the id.
func parseRecord(stored json.RawMessage) (made manifest, result json.RawMessage) {
	var record commitRecord
	if err := json.Unmarshal(stored, &record); err != nil || record.Calls == nil {
		return nil, stored
	}
	return record.Calls, record.Result
}

// tooLate answers a commit whose manifest is not the one that its workflow has committed with, or
// whose attempt is not the one that committed. A manifest has no arguments, so it cannot show that two attempts did the same.
func tooLate(done reply, named manifest) reply {
	message := fmt.Sprintf("This commit did nothing: the workflow had already committed, with the calls %s. "+
		"Those are final, so do not repeat them.", encode(done.made))
	if done.byAnother {
		message += " They were made by another attempt, perhaps with other arguments than yours. Check what it did before you report it."
	}
	if missing := named.without(done.made); len(missing) > 0 {
		message += fmt.Sprintf(" You also named %s, which has NOT happened. "+
			"If you still want it, begin another workflow.", encode(missing))
	}
	return reply{Status: statusTooLate, Epoch: done.Epoch, Message: message}
}
