package txn

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// reconfigure puts the world's settings in force as a new version.
func (w *world) reconfigure() {
	request := &api.ConfigureRequest{Text: fmt.Sprint(w.commands), Replaces: w.machine.configurationVersion()}
	w.log(1, &wire.Command{Body: &wire.Command_Configure{Configure: &wire.Configure{Request: request, Settings: proto.CloneOf(w.settings)}}}, nil)
	w.version = w.machine.configurationVersion()
}

func (w *world) stepSchedule(verb string, a arguments) bool {
	switch verb {
	case "schedule":
		w.settings.Schedules = nil
		for _, period := range a.words {
			w.settings.Schedules = []*api.Schedule{{Name: "s", Cron: period, WorkflowName: "job"}}
		}
		w.reconfigure()
	case "see-due":
		w.seeDue(a.words[0])
	case "log-ticks":
		w.logTicks(a.words[0])
	case "run-schedules":
		w.seeDue("")
		w.logTicks("")
	case "set-clocks":
		w.aheadMs = w.duration(a.words[0]).Milliseconds()
		w.tick(0)
	case "restore-orderer-at":
		restored, nowMs := Load(w.backup), w.duration(a.words[0]).Milliseconds()
		restored.Restore(restored.log.LastWallMs, nowMs)
		checkpoint(restored, w.backup)
		w.machine, w.twin, w.twinStore = Load(maps.Clone(w.backup)), Load(w.backup), w.backup
		w.homeIsLost, w.aheadMs = true, nowMs-restored.log.ClockUs/1000
		w.tick(0)
	default:
		return false
	}
	return true
}

func (w *world) seeDue(gateway string) {
	if w.ticks == nil {
		w.ticks = map[string][]*wire.Tick{}
	}
	w.ticks[gateway] = nil
	reply := w.query(&wire.Query{Body: &wire.Query_DueSchedules{}})
	for _, due := range reply.DueSchedules.Schedules {
		now, period := reply.DueSchedules.Now, w.duration(w.settings.Schedules[0].Cron)
		latest := (time.Duration(cmp.Or(due.SinceMs, now.TimeOfDayMs)) * time.Millisecond).Truncate(period)
		tick := &wire.Tick{Schedule: due.Name, Revision: due.Revision, Now: now, ConfigurationVersion: reply.ConfigurationVersion}
		if tick.NextMs = (latest + period).Milliseconds(); due.FromMs != 0 {
			tick.AtMs, tick.Run = latest.Milliseconds(), &api.SubmitRequest{Workflow: fmt.Sprintf("s@%.6g", latest.Hours()), Name: "job", Key: "s"}
		}
		w.ticks[gateway] = append(w.ticks[gateway], tick)
	}
}

func (w *world) logTicks(gateway string) {
	schedule := func() *api.Schedule {
		return append(w.query(&wire.Query{Body: &wire.Query_Schedules{}}).Schedules.Schedules, &api.Schedule{})[0]
	}
	for _, tick := range w.ticks[gateway] {
		before := schedule()
		w.log(1, &wire.Command{Body: &wire.Command_Tick{Tick: tick}}, nil)
		after, hours := schedule(), func(ms int64) float64 { return float64(ms/36_000) / 100 }
		what := "submits nothing"
		if after.Runs > before.Runs {
			what = "submits " + after.LastWorkflow
		} else if after.Skipped > before.Skipped {
			what = "is skipped"
		}
		w.printf("at hour %v a tick %s, and the next is at %v", hours(w.machine.log.TimeOfDayMs()), what, hours(after.NextMs))
	}
}

func TestAScheduleRemembersItsTicksThroughManyOutages(t *testing.T) {
	w := newWorld(t)
	w.playSeam("schedule 1h", "run-schedules")
	for i := 1; i <= 20; i++ {
		w.playSeam("tick 3h", "run-schedules", fmt.Sprint("cancel s@", 3*i))
	}
	w.playSeam("tick 2h", "set-clocks -60h", "run-schedules")
	for hour := 3; hour <= 62; hour++ {
		got := w.playSeam("tick 1h", "run-schedules", fmt.Sprint("cancel s@", hour))
		if ran := strings.Contains(got, "submits s@"); ran && hour%3 == 0 || !ran && hour > 60 {
			t.Errorf("the second time round:\n%s", got)
		}
	}
}
