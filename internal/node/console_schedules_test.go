//go:build integration

package node_test

import "testing"

func TestTheConsoleShowsSchedulesAndKeys(t *testing.T) {
	t.Parallel()
	b := start(t, "[schedules.often]", "cron = '* * * * * *'", "zone = 'Europe/Berlin'", "workflow = 'job'", "priority = 'low'").browse()
	b.sees("#schedules", "often", "Europe/Berlin", "job (no live worker offers it)", "often@")
	b.sees("#submissions", "often@", "often low")
}
