package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/run"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/wire"
)

func TestEveryTickSinceAnOutageRunsAndThoseInItAreCounted(t *testing.T) {
	tools, err := catalog.Parse("test", []byte(`schedules.s.cron = "@hourly"`))
	if err != nil {
		t.Fatal(err)
	}
	const hour = int64(time.Hour / time.Millisecond)
	g := &Gateway{Runner: &run.Runner{Config: run.Config{View: new(view.View)}}}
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

// Two zones stand for one zone in two tables. The gateways take turns at ticking, in every order.
func TestGatewaysWithDifferentTablesOfZonesRunEachTickOnce(t *testing.T) {
	const day = 24 * time.Hour
	for cron, perDay := range map[string]int{"0 5 * * *": 1, "30 5,17 * * *": 2, "0 * * * *": 24} {
		tools, err := catalog.Parse("test", fmt.Appendf(nil, "schedules.0 = {cron = %q}\nschedules.1 = {cron = %[1]q, zone = 'Etc/GMT-1'}", cron))
		if err != nil {
			t.Fatal(err)
		}
		g := &Gateway{Runner: &run.Runner{Config: run.Config{View: new(view.View)}}}
		for turns := range 32 {
			runs, due := -1, &wire.DueSchedule{}
			for ; due.FromMs <= 4*day.Milliseconds(); runs++ {
				gateway := fmt.Sprint(turns >> ((runs + 1) % 5) & 1)
				tick := g.tickOf(tools.Schedules[gateway], due, &wire.DueSchedules{Now: &wire.Moment{TimeOfDayMs: due.FromMs}})
				due = &wire.DueSchedule{FromMs: tick.NextMs, OffsetS: tick.NextOffsetS}
			}
			if runs != 4*perDay {
				t.Fatalf("%q ran %d times in four days, with the turns %05b", cron, runs, turns)
			}
		}
	}
}

func TestAFirstTickCountsFromTheSchedulesStart(t *testing.T) {
	tools, err := catalog.Parse("test", []byte(`schedules.s.cron = "@hourly"`))
	if err != nil {
		t.Fatal(err)
	}
	const hour = int64(time.Hour / time.Millisecond)
	g := &Gateway{Runner: &run.Runner{Config: run.Config{View: new(view.View)}}}
	all := &wire.DueSchedules{Now: &wire.Moment{TimeOfDayMs: 13*hour + 1}}
	for since, want := range map[int64]int64{0: 14 * hour, 8*hour + 1: 9 * hour} {
		if tick := g.tickOf(tools.Schedules["s"], &wire.DueSchedule{SinceMs: since}, all); tick.NextMs != want || tick.Run != nil {
			t.Errorf("since %d, the tick is %v", since, tick)
		}
	}
}
