package admin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"sluice/api"
)

// A page is text for a person. Adjacent rows line up as a table.
type page struct{ text bytes.Buffer }

func (p *page) line(format string, args ...any) {
	p.row(fmt.Sprintf(format, args...))
}

func (p *page) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = strings.Map(printable, fmt.Sprint(cell))
	}
	p.text.WriteString(strings.Join(texts, "\t") + "\n")
}

// printable keeps an agent's text from breaking a table or steering the terminal.
func printable(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}

func (p *page) writeTo(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if _, err := p.text.WriteTo(table); err != nil {
		return err
	}
	return table.Flush()
}

func (p *page) status(s *api.Status) {
	p.row("leader", fmt.Sprintf("replica %d, at epoch %d", s.Leader, s.Epoch))
	if s.Closed {
		p.row("closed", "since a restore or a recovery: see `sluice open --help`")
	}
	if s.ShortOfDisk != "" {
		p.row("disks", "are nearly full at "+s.ShortOfDisk+", so new workflows are refused")
	}
	p.row("connected", fmt.Sprintf("%d workers, %d gateways", s.Workers, s.Gateways))
	p.row("open", fmt.Sprintf("%d attempts, %d of them waiting", s.Open, s.Waiting))
	p.row("so far", fmt.Sprintf("%d committed, %d aborted, %d repairs", s.Committed, s.Aborted, s.Repairs))
	p.row("effects", fmt.Sprintf("%d held, %d parked", s.HeldEffects, s.Parked))
	if s.Submissions+s.EarlySignals+s.DroppedSignals > 0 {
		p.row("submissions", countSubmissions(s))
	}
	if s.Approvals > 0 {
		p.row("approvals", fmt.Sprintf("%d wait for a person", s.Approvals))
	}
	if s.OpenPromises > 0 {
		p.row("promises", fmt.Sprintf("%d open, the oldest for %v: workflow %q", s.OpenPromises, duration(s.OldestPromiseMs).Round(time.Second), s.OldestPromise))
	}
	for _, t := range s.Prepared {
		p.row("prepared", fmt.Sprintf("'%s' has locked rows of service %s for %v, and %s", t.Name, t.Service, duration(t.AgeMs).Round(time.Second), t.Trouble))
	}
	if names := s.SoleWriterContradicted; len(names) > 0 {
		p.row("sole_writer", "is false, and no longer believed, for "+strings.Join(names, ", "))
	}
	if names := s.BoundsContradicted; len(names) > 0 {
		p.row("min, max", "allowed an undo that was refused, so debits and credits take turns on "+strings.Join(names, ", "))
	}
	if len(s.Services) > 0 {
		p.row()
		p.row("SERVICE", "OWED", "IN FLIGHT", "MAY BE OWED")
	}
	for _, service := range s.Services {
		p.row(service.Name, service.Owed, service.InFlight, service.MayBeOwed)
	}
	p.troubles(s.Services)
}

func (p *page) members(s *api.Status) {
	if len(s.Replicas) > 0 {
		p.row()
		p.row("REPLICA", "ADDRESS", "TERM", "APPLIED", "STATE")
	}
	for _, r := range s.Replicas {
		p.row(r.Id, r.Address, r.Term, r.Applied, stateOf(r))
	}
	if len(s.Homes) > 0 {
		p.row()
		p.homes(s.Homes)
	}
	if len(s.Connected) > 0 {
		p.row()
		p.row("GATEWAY", "CONNECTED FOR")
	}
	for _, g := range s.Connected {
		p.row(g.Name, duration(g.ConnectedMs).Round(time.Second))
	}
	p.sickness(s)
}

func stateOf(r *api.Replica) string {
	return strings.TrimSuffix(strings.ToLower(r.State.String())+": "+r.Reason, ": ")
}

func (p *page) hot(a *api.Activity) {
	p.row("RESOURCE", "WAITING", "FRONTIER", "REPAIRS", "CALLS")
	for _, r := range a.Resources {
		p.row(r.Resource, r.Waiting, cmp.Or(r.Frontier, "-"), r.Repairs, r.Calls)
	}
	p.line("Waiting is the whole cluster's, now. Repairs and calls are this gateway's, over the last %v.", duration(a.WindowMs))
}

func (p *page) workflows(list []*api.Workflow, limit uint32) {
	if len(list) == 0 {
		p.line("The log has no such open attempts.")
		return
	}
	p.row("WORKFLOW", "ATTEMPT", "WORKER", "AGE", "STATE", "REPAIRS", "CLAIMS", "WAITS FOR")
	for _, w := range list {
		waits := "-"
		if len(w.Waits) > 0 {
			waits = w.Waits[0].Resource
		}
		if len(w.Waits) > 1 {
			waits += fmt.Sprintf(" and %d more", len(w.Waits)-1)
		}
		p.row(w.Workflow, w.Attempt, cmp.Or(w.Worker, "-"), duration(w.AgeMs), state(w), w.Repairs, len(w.Claims), waits)
	}
	if len(list) == int(limit) {
		p.line("These are the oldest %d. Raise --limit to see any others.", limit)
	}
}

func state(w *api.Workflow) string {
	switch {
	case w.Sealed:
		return "sealed"
	case w.Detached:
		return "paused"
	case w.Repairs > 0:
		return "repairing"
	}
	return "running"
}

func duration(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func (p *page) why(w *api.Workflow) {
	p.line("%s (attempt %d, worker %s) is %s, and %v old.", w.Workflow, w.Attempt, cmp.Or(w.Worker, "-"), state(w), duration(w.AgeMs))
	if len(w.Claims) > 0 {
		p.line("With timestamp %d it claims %q.", w.Timestamp, w.Claims)
	}
	if w.Approval != nil {
		p.approval(w.Approval)
		return
	}
	if len(w.Waits) == 0 {
		p.line("It waits for no resource.")
		return
	}
	p.row("WAITS FOR", "HELD BY", "FRONTIER", "SINCE")
	for _, wait := range w.Waits {
		p.row(wait.Resource, cmp.Or(wait.Holder, "(a service)"), cmp.Or(wait.Frontier, "-"), fmt.Sprint(duration(wait.ForMs), " ago"))
	}
	for _, wait := range w.Waits {
		if wait.Reason != nil {
			p.line("Its deciding call has been answered, and its writes wait: %s.", visible(wait.GetReason()))
		}
		if collection, _, _ := strings.Cut(wait.Resource, "/"); wait.GetQueueMs() >= longQueueMs {
			p.line("The overwrites of %s take turns of %v, and their queue is %v long. If that keeps growing, and code makes them, set chains = true in [records.%s].",
				wait.Resource, duration(wait.GetTurnMs()), duration(wait.GetQueueMs()), collection)
		}
	}
}

// longQueueMs is more than a row's queue reaches by chance while it keeps up.
const longQueueMs = 500

func (p *page) outcome(id string, o *api.Outcome) {
	switch o.State {
	case api.Outcome_COMMITTED:
		p.line("%s committed at epoch %d, with the result %s", id, o.Epoch, cmp.Or(o.ResultJson, "null"))
		if o.ApprovedBy != "" {
			// With no token and no --by, both parts of TOKEN:PERSON are empty.
			p.line("It was approved by %s.", cmp.Or(strings.TrimSuffix(o.ApprovedBy, ":"), "somebody who gave no name"))
		}
	case api.Outcome_ABORTED:
		p.line("%s aborted (attempt %d, %v): %s", id, o.Attempt, o.Error.GetCode(), o.Error.GetMessage())
	case api.Outcome_OPEN:
		p.line("%s is open.", id)
	default:
		p.line("%s is unknown: it has not begun, has only read so far, or is older than outcomes are kept.", id)
	}
}

func (p *page) tools(list []*api.Tool) {
	p.row("TOOL", "TIER", "ARGUMENTS", "DESCRIPTION")
	for _, tool := range list {
		p.row(tool.Name, tool.Tier, arguments(tool.SchemaJson), tool.Description)
	}
}

// arguments lists a schema's properties, with a ? after those that are optional.
func arguments(schemaJSON string) string {
	var schema struct {
		Properties map[string]json.RawMessage
		Required   []string
	}
	if json.Unmarshal([]byte(schemaJSON), &schema) != nil || len(schema.Properties) == 0 {
		return "-"
	}
	names := slices.Sorted(maps.Keys(schema.Properties))
	for i, name := range names {
		if !slices.Contains(schema.Required, name) {
			names[i] += "?"
		}
	}
	return strings.Join(names, " ")
}

func (p *page) parked(list []*api.Parked, limit uint32) {
	if len(list) == 0 {
		p.line("Nothing is parked.")
		return
	}
	p.row("EFFECT.ROUND", "WORKFLOW", "SERVICE", "TOOL", "STATE", "FOLLOWERS", "REASON", "ARGUMENTS")
	for _, e := range list {
		tool, state := e.Tool, "refused"
		if e.Compensation {
			tool = "undo " + tool
		}
		if e.InDoubt {
			state = "in doubt"
		} else if e.Lost {
			state = "lost"
		}
		p.row(fmt.Sprintf("%d.%d", e.Effect, e.Round), e.Workflow, e.Service, tool, state, len(e.Followers), shorten(e.Reason), shorten(e.ArgumentsJson))
	}
	for _, e := range list { // two undos of one tool may differ in nothing else
		if e.CallResultJson != "" {
			p.line("%d.%d has the key %s, and undoes the call that returned %s", e.Effect, e.Round, e.Key, shorten(e.CallResultJson))
		} else if e.Key != "" {
			p.line("%d.%d has the key %s", e.Effect, e.Round, e.Key)
		}
	}
	if len(list) == int(limit) {
		p.line("Use --after %d to see any others.", list[len(list)-1].Effect)
	}
}

func shorten(s string) string {
	const maxRunes = 120
	if runes := []rune(s); len(runes) > maxRunes {
		return string(runes[:maxRunes-1]) + "…"
	}
	return s
}
