//go:build integration

package node_test

import "testing"

func TestTheConsoleShowsSchedulesAndKeys(t *testing.T) {
	t.Parallel()
	c := start(t, "[schedules.often]", "cron = '* * * * * *'", "zone = 'Europe/Berlin'", "workflow = 'job'", "priority = 'low'")
	b := c.browse()
	b.sees("#schedules", "often", "Europe/Berlin", "job (no live worker offers it)", "often@")
	c.curl("Submit", "{'workflow':'by-hand','name':'job','key':'ann','priority':'LOW'}").has("state", "WAITING")
	b.sees("#submissions", "often@", "ann low")
}
