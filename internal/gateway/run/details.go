package run

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// tools returns those that the present run has called.
func (t *Attempt) tools() wire.ToolSet {
	tools := make(wire.ToolSet, 0, 4*len(t.calls))
	for _, c := range t.calls {
		if c != nil && c.Call != nil {
			tools = tools.With(c.Tool.Name)
		}
	}
	return tools
}

// Detailed reports whether the attempt's details are recorded. That is settled when it begins on this gateway.
func (t *Attempt) Detailed() bool { return t.id.Detailed }

// takeName takes the name of a submitted workflow, which only the log knows. Call it before the attempt is shared.
func (t *Attempt) takeName(name string) {
	t.submittedAs = name
	if t.runner.View.Catalog().History.HasDetails(name, false) {
		t.id = wire.Copy(t.id) // a command that has been sent may share the old one
		t.id.Detailed = true
	}
}

// noteAnswer keeps an answer for the history. told says that the workflow has been told the same.
func (t *Attempt) noteAnswer(c *Call, answer *api.Answer, told bool) {
	if !t.id.Detailed {
		return
	}
	if c.latest = answer; told && c.shown == nil {
		c.shown = answer
	}
}

// timeForHistory reads the clock only in an attempt with details.
func (t *Attempt) timeForHistory() int64 {
	if !t.id.Detailed {
		return 0
	}
	return t.runner.Clock.Now().UnixMilli()
}

// recallAnswer finds out what a client has told its workflow from a repair's answers, of which it reports only the tag.
func (t *Attempt) recallAnswer(c *Call) {
	if !t.id.Detailed || c.told == 0 {
		return
	}
	i := slices.IndexFunc(t.previous, func(old *Call) bool {
		return old != nil && old.asked == c.asked && tag(old.latest.GetTag()) == c.told && old.latest.GetKind() != api.Answer_HELD
	})
	if i >= 0 {
		c.shown = t.previous[i].latest
	}
}

// DescribeRun returns the present run for the history, or nil if it has done so already. outcome may be nil.
func (t *Attempt) DescribeRun(outcome *api.Outcome) *api.HistoryRun {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.describedRuns > t.run {
		return nil
	}
	t.describedRuns = t.run + 1
	run := &api.HistoryRun{Attempt: t.id.Attempt, Run: max(t.run, 1), Name: t.submittedAs}
	if outcome = cmp.Or(outcome, t.outcome); outcome != nil {
		run.Outcome = wire.Copy(outcome)
	}
	calls := t.calls
	if t.hasPending() {
		calls = t.fence.calls
	}
	for _, c := range calls {
		if c != nil {
			described := c.describe(c.shown)
			if c.beganMs != 0 {
				described.BeganMs, described.TookMs = c.beganMs, uint32(max(cmp.Or(c.endedMs, t.timeForHistory())-c.beganMs, 0))
			}
			run.Calls = append(run.Calls, described)
		}
	}
	for _, change := range t.repair.GetChanges() {
		c := calls[change.Index]
		if c.latest == c.shown { // it must be made again
			c.latest = nil
		}
		run.Changes = append(run.Changes, c.describe(c.latest))
	}
	return run
}

// describe shares no message with the call, since the history redacts in place.
func (c *Call) describe(answer *api.Answer) *api.HistoryCall {
	described := &api.HistoryCall{
		Index: uint32(c.index), Tool: c.asked.tool, ArgumentsJson: c.asked.arguments, Kind: answer.GetKind(), ValueJson: answer.GetValueJson(),
	}
	if c.Call != nil {
		described.Tier = c.Tool.Tier.String()
	}
	if err := answer.GetError(); err != nil {
		described.Error = &api.Error{Code: err.Code, Message: err.Message}
	}
	return described
}
