package sim

import (
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// scheduleName is that of the schedule in tools.toml, whose runs all fail.
const scheduleName = "beat"

func isScheduled(workflow string) bool { return strings.HasPrefix(workflow, scheduleName+"@") }

func (k *worker) failScheduled(a *api.Assignment) {
	k.sleep(k.world.upTo(pick(k.world.dice, 20*ms, 20*ms, 3000*ms)))
	k.release(a, &api.Release{Kind: api.Release_FAIL})
}

type tickAudit struct {
	runs []string
	last time.Duration // when the latest was submitted
}

// checkTicks holds each entry against W24.
func (a *audit) checkTicks() {
	w := a.world
	list := a.applier.Query(&wire.Query{Body: &wire.Query_Schedules{}}).Schedules.Schedules
	if len(list) == 0 || int(list[0].Runs) == len(a.ticks.runs) {
		return
	}
	s := list[0]
	at, err := time.Parse(time.RFC3339, strings.TrimPrefix(s.LastWorkflow, scheduleName+"@"))
	must(err)
	now := time.UnixMilli(a.applier.Query(&wire.Query{Body: &wire.Query_DueSchedules{}}).DueSchedules.Now.TimeOfDayMs)
	switch {
	case slices.Contains(a.ticks.runs, s.LastWorkflow) || int(s.Runs) != len(a.ticks.runs)+1:
		w.fail("%s is run %d of its schedule, which has had %v", s.LastWorkflow, s.Runs, a.ticks.runs)
	case at.Second()%2 != 0 || at.Sub(now) > 2*clockError && !w.plan.WildClocks:
		w.fail("%s is submitted at %v", s.LastWorkflow, now)
	case s.Skipped > 0:
		w.count("schedule: ran after it had skipped a tick")
	}
	w.count("schedule: submitted a run")
	a.ticks.runs, a.ticks.last = append(a.ticks.runs, s.LastWorkflow), w.now
}

func (w *world) hasTickedSinceStorm() bool {
	return w.plan.Submitted.Keys == 0 || w.audit.ticks.last > w.stormEnd
}
