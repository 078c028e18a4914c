package mcpserver

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"sluice/api"
	"sluice/client"
)

const (
	statusOpen      = "open"
	statusOK        = "ok"
	statusHeld      = "held"
	statusRepeat    = "repeat"
	statusRefused   = "refused"
	statusFailed    = "failed"
	statusStale     = "stale"
	statusMismatch  = "mismatch"
	statusWaiting   = "waiting"
	statusCommitted = "committed"
	statusTooLate   = "too_late"
	statusAborted   = "aborted"
	statusUnknown   = "unknown"
)

// A reply is a tool's result. Message says all of it in words, because some
// clients show a model only the text and some only the structure.
type reply struct {
	Status   string          `json:"status"`
	Message  string          `json:"message"`
	Code     string          `json:"code,omitempty"`     // why it aborted, as in api.Error
	Workflow string          `json:"workflow,omitempty"` // the handle to use next
	Value    json.RawMessage `json:"value,omitempty"`
	Epoch    uint64          `json:"epoch,omitempty"`
	Calls    []listed        `json:"calls,omitempty"`
	Changed  *listed         `json:"changed,omitempty"`
	Dropped  []listed        `json:"dropped,omitempty"`

	wanted    bool     // the request did what it was sent to do
	made      manifest // that the workflow has committed with, in whichever attempt
	byAnother bool     // that attempt is not the one that the request's handle names
}

type listed struct {
	Tool      string          `json:"tool"`
	Arguments json.RawMessage `json:"arguments"`
	Status    string          `json:"status"`
	Value     json.RawMessage `json:"value,omitempty"`
}

func (r reply) result() *mcp.CallToolResult {
	return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: r.Message}}, StructuredContent: r, IsError: !r.wanted}
}

// notValidated warns a model that gives up, since only a commit checks that a workflow's answers were true together.
const notValidated = "The answers that this workflow got were NOT validated: they may be out of date, or may never have been true together. " +
	"Do not report them, or a reason that follows from them, as fact. To confirm them, make the reads in a new workflow and commit it."

// to fits the news that a workflow has ended to the request that gets it.
func (r reply) to(do verb) reply {
	switch {
	case r.Status == statusAborted:
		r.wanted = do == doAbort
		if r.wanted {
			r.Message += " " + notValidated
		}
	case r.Status == statusCommitted && (do == doCall || do == doAbort):
		r.Message, r.wanted = "Too late: this call did nothing. "+r.Message, false
	}
	return r
}

func invalid(err error) reply {
	return reply{Status: statusFailed, Message: fmt.Sprintf("Failed, and nothing was done: %v.", err)}
}

func badHandle(text string) reply {
	return invalid(fmt.Errorf("%.300q is not a workflow's handle. Call begin first, and pass the handle that it returns to every call", text))
}

func begun(h handle, timeout time.Duration) reply {
	return reply{Status: statusOpen, Workflow: h.String(), wanted: true, Message: fmt.Sprintf(
		"The workflow is open. Pass workflow=%q to every call, and finish with commit or abort. If you do neither within %v, it aborts.", h, timeout)}
}

func answered(h handle, c call) reply {
	r := reply{Status: c.status(), Workflow: h.String(), Value: c.answer.Value, wanted: c.refusal == nil}
	switch {
	case r.Status == statusRefused:
		r.Message = fmt.Sprintf("Refused: %s. The call changed nothing. Do something else in this workflow, or abort it.", c.reason())
	case r.Status == statusFailed:
		r.Message = fmt.Sprintf("Failed: %s. The call changed nothing, and the workflow is still open.", c.reason())
	case r.Status == statusHeld:
		r.Message = fmt.Sprintf("Held: this has NOT happened yet. It happens once when you commit, and never if you abort, so do not call it again. "+
			"It has no result yet. In a later held call of this workflow, write %s for its result, or %s for one field of it.",
			c.answer.Placeholder(), c.answer.Placeholder().Ref("FIELD"))
	case c.tool.Tier == tierRead:
		r.Message = "Result: " + c.value()
	case c.tool.Tier == tierReversible:
		r.Message = "Done, and it will be undone unless you commit. Result: " + c.value()
	default:
		r.Message = "Accepted. This workflow's own reads see it, and everyone else does when you commit."
	}
	return r
}

// repeated answers a call that has changed something already. If the run has changed anything since, the gateway refuses its commit.
func repeated(h handle, first call) reply {
	return reply{Status: statusRepeat, Workflow: h.String(), Value: first.answer.Value, wanted: true, Message: fmt.Sprintf(
		`Not made again. You made this very call earlier, and it %s then. List it only once in commit's "calls".`, first.told())}
}

func previewed(h handle, calls []call, left time.Duration) reply {
	listing, text := list(calls)
	return reply{Status: statusOpen, Workflow: h.String(), Calls: listing, wanted: true, Message: fmt.Sprintf(
		"The workflow is open for another %v. Its calls so far:\n%s"+
			"Call commit to make all of it final, or abort to leave nothing behind.", left.Round(time.Second), text)}
}

// list describes a run's calls, as data and as lines of text.
func list(calls []call) (listing []listed, lines string) {
	var text strings.Builder
	for _, c := range calls {
		if !c.failed() {
			listing = append(listing, c.listed())
			fmt.Fprintf(&text, "- %v %s: %s.\n", c, c.told(), c.fate())
		}
	}
	if listing == nil {
		text.WriteString("none\n")
	}
	return listing, text.String()
}

// wentStale tells of a repair. The last of the kept calls was answered differently.
func wentStale(h handle, was call, kept, after []call) reply {
	now := kept[len(kept)-1]
	changed := now.listed()
	r := reply{Status: statusStale, Workflow: h.String(), Changed: &changed}
	r.Calls, _ = list(kept)
	var text strings.Builder
	fmt.Fprintf(&text, "NOT committed: something that this workflow saw has changed.\nBefore, %v %s. Now it %s.\n", was, was.told(), now.told())
	text.WriteString("That new answer stands, as do your calls before it: do not repeat them.\n")
	for _, c := range after {
		if c.toldNothing() {
			continue
		}
		if r.Dropped == nil {
			text.WriteString("These came after it, and have been dropped, so their answers no longer count. Make again those that you still want, adjusted to the new answer; nothing will happen twice:\n")
		}
		r.Dropped = append(r.Dropped, listed{Tool: c.tool.offeredAs, Arguments: c.arguments, Status: c.status()})
		fmt.Fprintf(&text, "- %v\n", c)
	}
	if slices.ContainsFunc(after, func(c call) bool { return c.status() == statusHeld }) {
		text.WriteString("The placeholders of the dropped calls are void. A call that you make again returns a new one: use that in its place.\n")
	}
	fmt.Fprintf(&text, "In the next commit, \"calls\" is %s and the calls that you make from here on.\n", encode(manifestOf(kept)))
	r.Message = text.String() + fmt.Sprintf("From now on pass workflow=%q. Then commit again, or abort if the work no longer makes sense.", h)
	return r
}

func outdated(news reply) reply {
	news.Message = "This call did nothing, because its handle has been replaced. Use preview with the new one to see where the workflow stands. It was replaced when commit said:\n" + news.Message
	return news
}

func committed(id string, epoch uint64, stored json.RawMessage, byAnother bool) reply {
	made, result := parseRecord(stored)
	r := reply{Status: statusCommitted, Epoch: epoch, Value: result, wanted: true, made: made, byAnother: byAnother}
	r.Message = fmt.Sprintf("Workflow %q has committed. Its effects are final, and the held ones are being delivered. Do not repeat them.", id)
	if byAnother {
		r.Message = fmt.Sprintf("Workflow %q was already committed by another attempt, so the work is done, and this attempt adds nothing. Do not repeat it.", id)
	}
	if len(result) > 0 && strings.TrimSpace(string(result)) != "null" {
		r.Message += " Its result: " + string(result)
	}
	return r
}

func aborted(id string, cause error) reply {
	reason, code := cause.Error(), ""
	if e, ok := errors.AsType[*api.Error](cause); ok {
		code = e.GetCode().String()
		switch reason = e.GetMessage(); e.GetCode() {
		case api.Error_DEADLINE:
			reason = errTimedOut.Message
		case api.Error_REFUSED_AT_COMMIT:
			return reply{Status: statusAborted, Code: code, Message: fmt.Sprintf(
				"NOT committed: a service refused the workflow's changes (%s). Nothing that it held will happen, and what it did "+
					"is being undone. The same calls would be refused again. To try different ones, call begin with id=%q.", reason, id)}
		case api.Error_ID_REUSED:
			return reply{Status: statusAborted, Code: code, Message: fmt.Sprintf(
				"Nothing was begun, since the id belongs to other work (%s). If yours is not that work, call begin with another id.", reason)}
		case api.Error_FORGOTTEN:
			return reply{Status: statusAborted, Code: code, Message: fmt.Sprintf(
				"This attempt adds nothing, since its work was done long ago (%s). Do not repeat that work.", reason)}
		case api.Error_DENIED:
			return reply{Status: statusAborted, Code: code, Message: fmt.Sprintf(
				"The workflow was %s. Nothing that it held will happen, and what it did is being undone. That answer is final: do not try the same work again.", reason)}
		}
	}
	return reply{Status: statusAborted, Code: code, Message: fmt.Sprintf(
		"The workflow has aborted (%s). Nothing that it held will happen, and what it did is being undone. To do the work after all, call begin with id=%q and start over.", reason, id)}
}

func unknown(id, reason string) reply {
	return reply{Status: statusUnknown, Message: fmt.Sprintf(
		"This handle cannot be used, and the workflow is not known to have committed: %s. Call begin with id=%q, which either says that it has committed or lets you start over. An id never commits twice.", reason, id)}
}

func openElsewhere(id, preface string) reply {
	return reply{Status: statusUnknown, Message: fmt.Sprintf(
		"%s Workflow %q has an attempt that is still open, and MAY STILL COMMIT, as when a person approves it. Only its own handle, on the server that began it, "+
			"or an operator can abort that attempt. Do not report the work as done or as cancelled. Send this request again later to hear how it has ended.", preface, id)}
}

func (c call) String() string { return fmt.Sprintf("%s(%s)", c.tool.offeredAs, c.arguments) }

func (c call) listed() listed {
	return listed{Tool: c.tool.offeredAs, Arguments: c.arguments, Status: c.status(), Value: c.answer.Value}
}

func (c call) status() string {
	switch c.answer.Kind {
	case api.Answer_OK:
		return statusOK
	case api.Answer_HELD:
		return statusHeld
	case api.Answer_REFUSED:
		return statusRefused
	}
	return statusFailed
}

func (c call) value() string {
	if len(c.answer.Value) == 0 {
		return "null"
	}
	return string(c.answer.Value)
}

func (c call) reason() string {
	if refused, ok := errors.AsType[*client.RefusedError](c.refusal); ok {
		return refused.Reason
	}
	e, _ := errors.AsType[*api.Error](c.refusal)
	return e.GetMessage()
}

// told completes a sentence about the call.
func (c call) told() string {
	switch {
	case c.status() == statusHeld:
		return fmt.Sprintf("was held as %s", c.answer.Placeholder())
	case c.status() == statusRefused:
		return fmt.Sprintf("was refused (%s)", c.reason())
	case c.failed():
		return fmt.Sprintf("failed (%s)", c.reason())
	case c.tool.Tier != tierRead && strings.TrimSpace(c.value()) == "null":
		return "was accepted"
	}
	return "returned " + c.value()
}

func (c call) fate() string {
	switch {
	case c.refusal != nil || c.tool.Tier == tierRead:
		return "commit checks that this is still so"
	case c.tool.Tier == tierReversible:
		return "done; commit keeps it and abort undoes it"
	case c.tool.Tier == tierIrreversible:
		return "not done yet; commit does it, and then it cannot be taken back"
	}
	return "not done yet; commit does it"
}
