package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice/api"
)

// History lists decided attempts, the newest first. It searches on until it has r.Limit of them, or half of its time has gone.
func (o *Operator) History(ctx context.Context, r *api.ListHistoryRequest) error {
	all, limit, started := &api.ListHistoryResponse{}, int(cmp.Or(r.Limit, 100)), time.Now()
	for {
		r.Limit = uint32(limit - len(all.Finished))
		list, err := o.admin.ListHistory(ctx, r)
		if err != nil {
			return err
		}
		all.Finished = append(all.Finished, list.Finished...)
		all.Cursor, all.SearchedToMs, all.Missing, r.Cursor = list.Cursor, list.SearchedToMs, list.Missing, list.Cursor
		deadline, timed := ctx.Deadline()
		if list.Cursor == "" || len(all.Finished) >= limit || len(list.Missing) > 0 || timed && time.Until(deadline) < time.Since(started) {
			break
		}
	}
	if err := o.show(all, func(p *page) { p.finished(all, r.Tool) }); err != nil || len(all.Missing) == 0 {
		return err
	}
	return fmt.Errorf("the list lacks the share of %s", strings.Join(all.Missing, "; "))
}

// ShowHistory shows what one workflow did. Unless full is set, long values are shortened.
func (o *Operator) ShowHistory(ctx context.Context, id string, full bool) error {
	h, err := o.admin.GetHistory(ctx, &api.GetHistoryRequest{Workflow: id})
	if err != nil {
		return err
	}
	return o.show(h, func(p *page) { historyPage{p, full}.history(id, h) })
}

func moment(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }

func (p *page) finished(list *api.ListHistoryResponse, tool string) {
	if len(list.Finished) == 0 {
		p.line("No such workflow was found.")
		if tool != "" {
			p.line("A transactional function is not a tool of the cluster. Search for a call that it makes, such as COLLECTION.put.")
		}
	} else {
		p.row("DECIDED", "WORKFLOW", "NAME", "STATE", "TOOLS", "REASON")
	}
	for _, f := range list.Finished {
		p.row(moment(f.WallMs), visible(f.Workflow), cmp.Or(visible(f.Name), "-"), ending(f.Outcome),
			cmp.Or(strings.Join(f.Tools, " "), "-"), cmp.Or(visible(shorten(f.Outcome.Error.GetMessage())), "-"))
	}
	if list.Cursor != "" {
		p.line("The search went back to %s. Use --cursor %s to go on.", moment(list.SearchedToMs), list.Cursor)
	}
}

// ending uses the words of the filter by state.
func ending(o *api.Outcome) string {
	switch code := o.Error.GetCode(); {
	case o.State == api.Outcome_COMMITTED:
		return "committed"
	case o.Declined:
		return "declined"
	case code == api.Error_DENIED || code == api.Error_FAILED:
		return "failed"
	}
	return "aborted"
}

type historyPage struct {
	*page
	full bool
}

func (p historyPage) value(text string) string {
	if !p.full {
		text = shorten(text)
	}
	return visible(text)
}

func (p historyPage) history(id string, h *api.History) {
	if h.Outcome != nil {
		p.outcome(id, h.Outcome)
	}
	if len(h.Runs)+len(h.Deliveries) == 0 {
		p.line("No details of it were found. They are recorded only for the workflows that `details` names, under [history].")
	}
	for _, run := range h.Runs {
		p.run(run)
	}
	if n := len(h.Runs); n > 0 && h.Outcome.GetApprovedBy() != "" && h.Runs[n-1].Outcome.GetError().GetCode() == api.Error_SUSPENDED {
		p.row()
		p.line("The approval committed that run, with no worker.")
	}
	if len(h.Deliveries) > 0 {
		p.row()
		p.row("DELIVERED", "EFFECT.ROUND", "SERVICE", "CALL", "TOOK", "RESULT")
	}
	for _, d := range h.Deliveries {
		p.delivery(d)
	}
	for _, r := range h.Resolutions {
		p.line("At %s, %s resolved effect %d with %v.", moment(r.WallMs), r.By, r.Effect, r.Action)
	}
	if len(h.Parked) > 0 {
		p.row()
		p.parkedInTheWay(h.Parked)
	}
	p.owed(h.Late)
	for _, missing := range h.Missing {
		p.line("Something may be missing: %s.", missing)
	}
}

func (p historyPage) run(run *api.HistoryRun) {
	end := "left its gateway undecided, as a run does that pauses or loses its worker"
	switch {
	case run.Outcome.GetError().GetCode() == api.Error_SUSPENDED:
		end = "left its worker to wait for a person"
	case run.Outcome != nil:
		end = strings.TrimSuffix(ending(run.Outcome)+": "+p.value(run.Outcome.Error.GetMessage()), ": ")
	case len(run.Changes) > 0:
		end = "repaired"
	}
	p.row()
	p.line("Attempt %d, run %d, from %s for %v: %s", run.Attempt, run.Run, moment(run.BeganMs), duration(run.EndedMs-run.BeganMs), end)
	if run.InputJson != "" {
		p.row("  input", p.value(run.InputJson))
	}
	steps := slices.SortedStableFunc(slices.Values(run.Steps), func(a, b *api.HistoryStep) int { return cmp.Compare(a.AfterCalls, b.AfterCalls) })
	for _, c := range run.Calls {
		for ; len(steps) > 0 && steps[0].AfterCalls <= c.Index; steps = steps[1:] {
			p.step(steps[0])
		}
		p.row(fmt.Sprint("  call ", c.Index), fmt.Sprintf("%s %s -> %s%s", visible(c.Tool), p.value(c.ArgumentsJson), p.answer(c), timeOfCall(run, c)))
	}
	for _, s := range steps {
		p.step(s)
	}
	for _, c := range run.Changes {
		now := "must be made again"
		if c.Kind != api.Answer_KIND_UNSPECIFIED {
			now = "-> " + p.answer(c)
		}
		p.row(fmt.Sprint("  changed ", c.Index), fmt.Sprintf("%s %s %s", visible(c.Tool), p.value(c.ArgumentsJson), now))
	}
}

func timeOfCall(run *api.HistoryRun, c *api.HistoryCall) string {
	if c.BeganMs == 0 {
		return ""
	}
	return fmt.Sprintf(" (%v, from +%v)", duration(int64(c.TookMs)), duration(max(c.BeganMs-run.BeganMs, 0)))
}

func (p historyPage) step(s *api.HistoryStep) {
	cost := duration(int64(s.TookMs)).String()
	if s.Reused {
		cost = "reused"
	}
	p.row("  step", fmt.Sprintf("%s %s -> %s (%s)", visible(s.Name), p.value(s.InputJson), p.value(s.ResultJson), cost))
}

func (p historyPage) answer(c *api.HistoryCall) string {
	switch c.Kind {
	case api.Answer_KIND_UNSPECIFIED:
		return "(not seen)"
	case api.Answer_OK:
		return p.value(cmp.Or(c.ValueJson, "null"))
	case api.Answer_HELD:
		return "held until the commit"
	}
	return strings.ToLower(c.Kind.String()) + ": " + p.value(c.Error.GetMessage())
}

func (p historyPage) delivery(d *api.HistoryDelivery) {
	call := strings.TrimSpace(d.Tool + " " + p.value(d.ArgumentsJson))
	if d.Compensation {
		call = "undo " + call
	}
	result := strings.ReplaceAll(strings.ToLower(d.Result.String()), "_", " ")
	if said := cmp.Or(d.Reason, d.ValueJson); said != "" {
		result += ": " + p.value(said)
	}
	if d.EarlierFailures > 0 {
		result += strings.TrimSuffix(fmt.Sprintf(", after %d failed tries: %s", d.EarlierFailures, p.value(d.LastError)), ": ")
	}
	p.row(moment(d.EndedMs), fmt.Sprintf("%d.%d", d.Effect, d.Round), d.Service, call, duration(int64(d.TookMs)), result)
}
