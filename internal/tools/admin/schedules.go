package admin

import (
	"cmp"
	"context"
	"time"

	"sluice/api"
)

// Schedules lists the configuration's schedules.
func (o *Operator) Schedules(ctx context.Context) error {
	list, err := o.admin.ListSchedules(ctx, &api.ListSchedulesRequest{})
	if err != nil {
		return err
	}
	return o.show(list, func(p *page) { p.schedules(list.Schedules) })
}

func (p *page) schedules(list []*api.Schedule) {
	if len(list) == 0 {
		p.line("The configuration has no [schedules].")
		return
	}
	p.row("SCHEDULE", "CRON", "ZONE", "NEXT RUN", "LAST RUN", "RUNS", "SKIPPED", "WORKFLOW")
	for _, s := range list {
		next, workflow := "-", visible(s.WorkflowName)
		if s.NextMs != 0 {
			next = time.UnixMilli(s.NextMs).UTC().Format(time.RFC3339)
		}
		if !s.Offered {
			workflow += " (no live worker offers it)"
		}
		p.row(s.Name, s.Cron, s.Zone, next, cmp.Or(s.LastWorkflow, "-"), s.Runs, s.Skipped, workflow)
	}
}
