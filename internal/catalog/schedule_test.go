package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func scheduleOf(t *testing.T, cron, zone string) *Schedule {
	c, err := Parse("test", fmt.Appendf(nil, "schedules.s = { cron = %q, zone = %q }", cron, zone))
	if err != nil {
		t.Fatal(err)
	}
	return c.Schedules["s"]
}

func TestTicksFollowTheirZone(t *testing.T) {
	const layout = "2006-01-02T15:04"
	for _, c := range []struct{ what, cron, zone, utc string }{
		{"an hour is left out", "30 2 * * *", "Europe/Berlin", "2027-03-27T01:30 2027-03-28T01:30 2027-03-29T00:30"},
		{"it has two ticks", "0,30 2 * * *", "Europe/Berlin", "2027-03-27T01:30 2027-03-28T01:00 2027-03-28T01:30 2027-03-29T00:00"},
		{"one of half an hour passes another", "15,40 2 * * *", "Australia/Lord_Howe", "2027-10-01T16:10 2027-10-02T15:40 2027-10-02T15:45"},
		{"a far leap year ends", "@daily", "Europe/Berlin", "2040-12-29T23:00 2040-12-30T23:00 2040-12-31T23:00 2041-01-01T23:00"},
		{"a step is a star", "0 9 1-7 * */7", "UTC", "2027-01-03T09:00 2027-02-07T09:00"},
		{"two ticks fall together", "0 2,3 * * *", "Europe/Berlin", "2027-03-27T02:00 2027-03-28T01:00 2027-03-29T00:00"},
		{"an hour is repeated", "0,30 2 * * *", "Europe/Berlin", "2027-10-30T00:30 2027-10-31T00:00 2027-10-31T00:30 2027-11-01T01:00"},
		{"likewise in the west", "30 1 * * *", "America/New_York", "2027-11-06T05:30 2027-11-07T05:30 2027-11-08T06:30"},
		{"half an hour is", "45 1 * * *", "Australia/Lord_Howe", "2027-04-02T14:45 2027-04-03T14:45 2027-04-04T15:15"},
		{"every hour in autumn", "@hourly", "Europe/Berlin", "2027-10-30T23:00 2027-10-31T00:00 2027-10-31T01:00 2027-10-31T02:00"},
		{"every hour in spring", "30 * * * *", "Europe/Berlin", "2027-03-28T00:30 2027-03-28T01:30 2027-03-28T02:30"},
		{"midnight is left out", "@daily", "America/Santiago", "2026-09-05T04:00 2026-09-06T04:00 2026-09-07T03:00"},
		{"either kind of day", " 0  9 1 * MON ", "Asia/Kolkata", "2027-03-29T03:30 2027-04-01T03:30 2027-04-05T03:30"},
		{"Sunday is 7 too", "0 0 * * 7", "UTC", "2027-01-03T00:00 2027-01-10T00:00"},
		{"leap days", "0 0 29 2 *", "UTC", "2096-02-29T00:00 2104-02-29T00:00"},
	} {
		s, ticks := scheduleOf(t, c.cron, c.zone), strings.Fields(c.utc)
		first, _ := time.Parse(layout, ticks[0])
		last := first
		for _, text := range ticks[1:] {
			want, _ := time.Parse(layout, text)
			for now := last; now.Before(want); now = now.Add(want.Sub(last)/100 - time.Millisecond) {
				if next, latest := s.Next(now), s.Latest(first, now); !next.Equal(want) || !latest.Equal(last) {
					t.Fatalf("%s: at %v the ticks are %v and %v, and not %v and %v", c.what, now, latest.UTC(), next.UTC(), last, want)
				}
			}
			last = want
		}
	}
}

func TestAScheduledRunSharesTheLimitOfWorkflowsWithNoKey(t *testing.T) {
	if key := scheduleOf(t, "@daily", "UTC").Run(time.Unix(0, 0)).Key; key != "" {
		t.Errorf("it has the key %q", key)
	}
}

func TestAMistakeInAScheduleIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		`schedules.s = {}`:                                      "schedules.s.cron: must be a minute",
		`schedules.s.cron = "0 25 * * *"`:                       "25",
		`schedules.s.cron = "0 0 30 2 *"`:                       "no day is like",
		`schedules.s.cron = "@every 5m"`:                        "must name times of day",
		`schedules.s.cron = "TZ=Local 0 2 * * *"`:               "give that as zone",
		`schedules.s = { cron = "@daily", zone = "Berlin" }`:    "schedules.s.zone",
		`schedules.s = { cron = "@daily", zone = "Local" }`:     "schedules.s.zone",
		`schedules.s = { cron = "@daily", owner = "a:b" }`:      "schedules.s.owner",
		`schedules.s = { cron = "@daily", workflow = "" }`:      "schedules.s.workflow",
		`schedules.s = { cron = "@daily", input = { n = nan }}`: "schedules.s.input",
		`workflows."a.b".concurrency = 0`:                       "workflows.a.b.concurrency",
	} {
		if _, err := Parse("test", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
