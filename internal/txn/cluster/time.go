package cluster

// DueClockMs is the clock by which submissions and schedules wait. It never runs ahead, whatever the time of day does.
func (s *State) DueClockMs() int64 { return s.ClockUs/1000 + s.DueOffsetMs }

// TimeOfDayMs is the time with which those that users name are compared.
func (s *State) TimeOfDayMs() int64 { return s.WallMs + s.SkippedMs }

// LastTimeOfDayMs is TimeOfDayMs in the last entry. Unlike that, a replica which has just started knows it.
func (s *State) LastTimeOfDayMs() int64 { return s.LastWallMs + s.SkippedMs }
