package admin

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
)

// showOwed says why a workflow's effects are late, if any are and the caller may see them.
func (o *Operator) showOwed(ctx context.Context, id string) error {
	list, err := o.admin.ListOwed(ctx, &api.ListOwedRequest{Workflow: id})
	if code := status.Code(err); code == codes.PermissionDenied || code == codes.Unimplemented {
		return nil
	}
	if err != nil || len(list.Owed)+len(list.Services)+len(list.Missing) == 0 {
		return err
	}
	return o.show(list, func(p *page) { p.owed(list) })
}

func (p *page) owed(list *api.ListOwedResponse) {
	if len(list.GetOwed()) > 0 {
		p.row()
		p.row("STILL OWED", "SERVICE", "TOOL", "STATE", "FAILED TRIES", "LAST ERROR")
	}
	for _, e := range list.GetOwed() {
		tool := cmp.Or(e.Tool, "(writes)")
		if e.Compensation {
			tool = "undo " + tool
		}
		p.row(fmt.Sprintf("%d.%d", e.Effect, e.Round), e.Service, tool, strings.ToLower(e.State.String()), e.FailedTries, cmp.Or(shorten(e.LastError), "-"))
	}
	p.troubles(list.GetServices())
	for _, missing := range list.GetMissing() {
		p.line("Something may be missing: %s.", missing)
	}
}

// troubles says which services are slowed, and how each last failed.
func (p *page) troubles(services []*api.ServiceStatus) {
	var lines []string
	for _, s := range services {
		if s.Paused {
			lines = append(lines, fmt.Sprintf("%s is paused: it turns every request away for a rate or a quota.", s.Name))
		} else if s.SlowedTo != 0 {
			lines = append(lines, fmt.Sprintf("%s is slowed to %.1f requests a second by its 429s.", s.Name, s.SlowedTo))
		}
		if len(s.Shutouts) > 0 {
			lines = append(lines, fmt.Sprintf("%s keeps answering a tool with 401 or 429, so that tool's unsent effects wait.", s.Name))
		}
		if s.RefusesCommits {
			lines = append(lines, fmt.Sprintf("%s gets no new commits meanwhile.", s.Name))
		}
		if s.HoldUp != "" {
			lines = append(lines, s.HoldUp)
		}
		if s.LastError != "" {
			lines = append(lines, fmt.Sprintf("%s last failed %v ago: %s", s.Name, duration(s.LastErrorAgoMs).Round(time.Second), s.LastError))
		}
	}
	if len(lines) > 0 {
		p.row()
	}
	for _, line := range lines {
		p.row(line)
	}
}
