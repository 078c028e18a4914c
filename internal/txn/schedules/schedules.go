package schedules

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// Row is one schedule.
type Row = wire.ScheduleRow

// Table has a row for each schedule in the settings.
type Table struct {
	log  *cluster.State
	rows *table.Table[string, Row, *Row]
}

// Load opens the table, whose prefix is '@'.
func Load(set *table.Set, log *cluster.State) *Table {
	return &Table{log: log, rows: table.Resident[string, Row](set, '@')}
}

// TakeSettings must be called when those change. A schedule whose times are the same keeps its next tick.
// Any other has its first tick after this moment, however late a gateway sets that. Otherwise:
//
//	a schedule is added, and a backup is taken at once     a week later that is restored, and no tick of the week is parked
func (s *Table) TakeSettings() {
	configured := map[string]bool{}
	for _, schedule := range s.log.Settings.Schedules {
		name, times := strings.Clone(schedule.Name), schedule.Cron+" "+schedule.Zone
		configured[name] = true
		row := s.rows.Edit(name)
		if row == nil {
			row = s.rows.Insert(name)
		}
		if row.Times != times {
			row.Name, row.Times, row.Revision, row.NextMs = name, times, s.log.Next(), 0
			if s.ticksFromItsStart() {
				row.SinceMs = s.log.TimeOfDayMs()
			}
		}
	}
	for _, row := range slices.Collect(s.rows.All()) {
		if !configured[row.Name] {
			s.rows.Delete(row.Name)
		}
	}
}

// Due lists the schedules whose tick has come, and those whose next tick must be set. It is set anew after a step back. Otherwise:
//
//	most clocks read 2099 for a while, and a schedule ticks     they are corrected, and its next tick is still in 2099
func (s *Table) Due() *wire.DueSchedules {
	now := &wire.Moment{TimeOfDayMs: s.log.LastTimeOfDayMs(), DueClockMs: s.log.DueClockMs()}
	due := &wire.DueSchedules{Now: now, HealthySinceMs: s.log.HealthySinceMs}
	for _, schedule := range s.log.Settings.Schedules {
		switch row := s.rows.Get(schedule.Name); {
		case needsSetting(row, now.TimeOfDayMs):
			due.Schedules = append(due.Schedules, &wire.DueSchedule{Name: row.Name, Revision: row.Revision, SinceMs: min(row.SinceMs, now.TimeOfDayMs)})
		case now.TimeOfDayMs >= row.NextMs && now.DueClockMs >= row.DueMs:
			due.Schedules = append(due.Schedules, &wire.DueSchedule{Name: row.Name, Revision: row.Revision, FromMs: row.NextMs, OffsetS: row.NextOffsetS})
		}
	}
	return due
}

func needsSetting(row *Row, nowMs int64) bool { return row.NextMs == 0 || nowMs < row.SetMs }

// outageMs is the shortest gap in the gateways' heartbeats that counts as an outage. A step of the clocks looks the same.
const outageMs = 5000

// NoteHeartbeat keeps the time since which the cluster has been healthy. Every tick since then runs, however late. Otherwise:
//
//	the cluster is off from 1:00 to 5:00, so the log's clock reaches the tick of 9:00 at 13:00     the ticks of 9:00 to 12:00 seem missed
func (s *Table) NoteHeartbeat() {
	nowMs := s.log.TimeOfDayMs()
	if gapMs := nowMs - s.log.HeartbeatMs; gapMs >= outageMs || gapMs <= -outageMs {
		s.log.HealthySinceMs = nowMs
	}
	s.log.HeartbeatMs = nowMs
}

// Awaiting returns the schedule for which a tick counts, or nil if the tick is late or a repeat.
func (s *Table) Awaiting(tick *wire.Tick) *Row {
	if row := s.rows.Get(tick.Schedule); row.GetRevision() == tick.Revision {
		return row
	}
	return nil
}

// Advance takes a tick that counts. It returns the row, in which the caller may note what became of the run.
func (s *Table) Advance(tick *wire.Tick) *Row {
	row := s.rows.Edit(tick.Schedule)
	row.Revision, row.SetMs, row.NextMs, row.SinceMs = s.log.Next(), tick.Now.GetTimeOfDayMs(), tick.NextMs, 0
	row.DueMs = tick.Now.GetDueClockMs() + row.NextMs - row.SetMs
	if tick.NextOffsetS != nil {
		row.NextOffsetS = new(*tick.NextOffsetS)
	}
	if tick.Run != nil && !HasHad(row, tick.AtMs) {
		remember(row, tick)
		row.Skipped += uint64(tick.Missed)
	}
	return row
}

// Restored notes that a lost history may have had any tick from the backup until now. The log's clock has missed that time, and need not make it up.
func (s *Table) Restored(takenMs int64) {
	for row := range s.rows.All() {
		s.rows.Edit(row.Name)
		row.RestoredMs = s.log.TimeOfDayMs()
		if needsSetting(row, row.RestoredMs) && row.SinceMs == 0 {
			row.SinceMs = takenMs + s.log.SkippedMs
		}
		row.DueMs = min(row.DueMs, s.log.DueClockMs()+row.NextMs-row.RestoredMs)
	}
}

// List describes the schedules, by name.
func (s *Table) List() (list []*api.Schedule) {
	for _, schedule := range s.log.Settings.Schedules {
		row, shown := s.rows.Get(schedule.Name), wire.Copy(schedule)
		shown.LastWorkflow, shown.Runs, shown.Skipped = row.LastWorkflow, row.Runs, row.Skipped
		if row.NextMs != 0 {
			shown.NextMs = max(row.NextMs, s.log.LastTimeOfDayMs()+row.DueMs-s.log.DueClockMs())
		}
		list = append(list, shown)
	}
	return list
}
