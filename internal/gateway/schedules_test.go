package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/run"
	"sluice/internal/transport/wire"
)

func TestEveryTickSinceAnOutageRunsAndThoseInItAreCounted(t *testing.T) {
	tools, err := catalog.Parse("test", []byte(`schedules.s.cron = "@hourly"`))
	if err != nil {
		t.Fatal(err)
	}
	const hour = int64(time.Hour / time.Millisecond)
	g := &Gateway{Runner: &run.Runner{}}
	all := &wire.DueSchedules{Now: &wire.Moment{TimeOfDayMs: 13*hour + 1}, HealthySinceMs: 10*hour + 1}
	var ticks []string
	for due := (&wire.DueSchedule{FromMs: 8 * hour}); due.FromMs <= all.Now.TimeOfDayMs; {
		tick := g.tickOf(tools.Schedules["s"], due, all)
		ticks, due.FromMs = append(ticks, fmt.Sprint(tick.AtMs/hour, " after ", tick.Missed)), tick.NextMs
	}
	if want := []string{"10 after 2", "11 after 0", "12 after 0", "13 after 0"}; !slices.Equal(ticks, want) {
		t.Errorf("the ticks are %q, and not %q", ticks, want)
	}
}
