package submissions

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/window"
)

// A submission that is due starts once all that it will use can take it (W30). Until then it stays in its line, and costs nothing.
//
//	what                          is used by                                    and can take it
//	the gateways and the log      every name                                    while the cluster's window has room
//	a lane that has a queue       the names that have many seals in that        while the lane's window has room
//	a queue that has halted       a name whose latest workflows all met that    once in tryEveryUs, to show whether that is still so
//	one gateway                   the workers that are connected to it          one at a time, if its queue is much longer than the others'
//
// What has been granted is refused by none of these that moves. Otherwise:
//
//	a lane is full, so each new run is refused at its first call     that costs the log a grant, an abort, a release and a second grant
//	the log is late, so the lane is emptied more slowly              it stays full, and takes half of what it could

const (
	// A name uses a lane's window once one in this many of its running workflows waits for that lane.
	// The workflows of a name that seldom needs the lane are turned away from it instead, and the others go on.
	usesFrom = 32
	// shutAfter is how many of a name's workflows a halted queue must turn away, with no commit between them.
	shutAfter, tryEveryUs = 64, 100_000
	// A gateway probes the log every 50 ms, and a local one at least every second. Any longer silence is queueing.
	probeWithinUs, localProbeWithinUs = 100_000, 1_100_000
	// noticedUs is the queueing in each round trip that work which can wait does not cause.
	noticedUs = 5_000
	// goneAfterUs is when a silent gateway no longer counts, unless it had a long queue.
	goneAfterUs = 3_000_000
)

// laneWindow is a lane's window, and an index of the workflows that run in it.
type laneWindow struct {
	*wire.LaneWindow
	running int
}

// pace returns the windows, or nil while they have nothing to remember.
func (s *Table) pace() *wire.PaceRow { return s.paces.Get(0) }

// indexWindows follows each change of who uses which.
func (s *Table) indexWindows() {
	for _, q := range s.queues {
		q.windows = nil
	}
	s.laneWindows = nil
	for _, row := range s.pace().GetLanes() {
		w := &laneWindow{LaneWindow: row}
		s.laneWindows = append(s.laneWindows, w)
		for _, name := range row.Names {
			if q := s.queue(name); q != nil {
				q.windows, w.running = append(q.windows, w), w.running+q.running
			}
		}
	}
}

func (s *Table) countRunning(q *queue, change int) {
	s.running += change
	q.running += change
	for _, w := range q.windows {
		w.running += change
	}
}

// mayStart is the rule, for a submission of this queue that is due.
func (s *Table) mayStart(q *queue) bool {
	pace := s.pace()
	if int64(s.running) >= cmp.Or(pace.GetMost(), window.First) || !s.hasRoomIn(pace.GetWindow(), s.running) {
		return false
	}
	for _, w := range q.windows {
		if !s.hasRoomIn(w.Window, w.running) {
			return false
		}
	}
	return !s.isShut(q) || s.log.ClockUs-q.row.TriedUs >= tryEveryUs
}

func (s *Table) hasRoomIn(w *wire.Window, running int) bool {
	if window.HasRoom(w, running) {
		return true
	}
	if !w.Held {
		s.paces.Edit(0)
		w.Held = true
	}
	return false
}

func (s *Table) noteStart(q *queue) {
	if pace := s.paces.Edit(0); pace != nil {
		pace.Window.Starts++
	}
	for _, w := range q.windows {
		w.Window.Starts++
	}
	if s.isShut(q) {
		s.names.Edit(q.name).TriedUs = s.log.ClockUs
	}
}

// CountRunning counts the submissions that have grants.
func (s *Table) CountRunning() int { return s.running }

// Bottlenecks names what keeps submissions of any name from starting.
func (s *Table) Bottlenecks() (all []string) {
	for _, q := range s.queues {
		if what := s.bottleneck(q); what != "" && !slices.Contains(all, what) {
			all = append(all, what)
		}
	}
	return all
}

func (s *Table) bottleneck(q *queue) string {
	if s.isShut(q) {
		return q.row.TurnedAwayBy + ", which has halted"
	}
	for _, w := range q.windows {
		if window.Holds(w.Window) {
			return "service " + w.Service + ", which has all the commits that it can take"
		}
	}
	if window.Holds(s.pace().GetWindow()) {
		return "the gateways or the leader, which have all the work that they can finish"
	}
	return ""
}

// isCrowded reports whether a window that a submission uses is limiting.
func (s *Table) isCrowded(row *Row) bool {
	limits := func(w *laneWindow) bool { return w.Window.Size != 0 }
	return s.pace().GetWindow().GetSize() != 0 || slices.ContainsFunc(s.queue(row.Name).windows, limits)
}

// heldBack says what has kept a submission from starting for over a second, or returns "".
func (s *Table) heldBack(row *Row) string {
	if row.State != waiting || row.Attempt != 0 || row.DueMs > s.nowMs()-1000 {
		return ""
	}
	if what := s.bottleneck(s.queue(row.Name)); what != "" {
		return "it waits for " + what
	}
	return ""
}

// IsPacedFor reports whether a workflow is a submission whose name starts no more than a lane can take.
func (s *Table) IsPacedFor(workflow, service string) bool {
	row := s.Get(workflow)
	return row != nil && slices.ContainsFunc(s.queue(row.Name).windows, func(w *laneWindow) bool { return w.Service == service })
}

func (s *Table) isShut(q *queue) bool {
	return q.row.TurnedAway == shutAfter && s.owner.IsHalted(q.row.TurnedAwayBy)
}

// NoteHalted takes a workflow that a halted queue has turned away.
func (s *Table) NoteHalted(workflow, queue string) {
	if row := s.Get(workflow); row != nil {
		name := s.names.Edit(row.Name)
		if name.TurnedAwayBy != queue {
			name.TurnedAwayBy, name.TurnedAway = strings.Clone(queue), 0
		}
		name.TurnedAway = min(name.TurnedAway+1, shutAfter)
	}
}

func (s *Table) noteCommit(q *queue) {
	if q.row.TurnedAway > 0 {
		name := s.names.Edit(q.name)
		name.TurnedAwayBy, name.TurnedAway, name.TriedUs = "", 0, 0
	}
}

// NoteProbe takes a gateway's word on how long its probes wait.
func (s *Table) NoteProbe(gateway uint64, probe *wire.Probe) {
	if probe.GetQueueingUs() <= 0 || s.pace() == nil {
		return
	}
	row := s.queueings.Edit(gateway)
	if row == nil {
		row = s.queueings.Insert(gateway)
	}
	row.Gateway, row.QueueingUs, row.DueUs = gateway, min(probe.QueueingUs, goneAfterUs), s.log.ClockUs+probeWithinUs
	if probe.Local {
		row.DueUs = s.log.ClockUs + localProbeWithinUs
	}
}

// Lane is a moving lane that has a queue, or a window.
type Lane struct {
	Service        string
	WaitUs, TurnUs int64
	IsSlow         bool // its intents take much longer than they need
	// Waiting yields the workflows whose seals wait for it.
	Waiting func(yield func(workflow string) bool)
}

// Queues is how the log and the lanes stand at a sweep.
type Queues struct {
	ElapsedUs, LagUs int64
	Lanes            []Lane // that have not halted
	// Intents are in those lanes, and SealsHeld wait for the window on seals.
	Intents, DirectIntents, SealsHeld int
}

// NoteLag takes the lag of the leader's machine, from each entry.
func (s *Table) NoteLag(us int64) {
	if seals := s.pace().GetSeals(); us < seals.GetLagUs() {
		s.paces.Edit(0)
		seals.LagUs = us
	}
}

// HasRoomForSeal reports whether the log can take a first seal. It counts the intents only if it must.
func (s *Table) HasRoomForSeal(intents func() int) bool {
	seals := s.pace().GetSeals()
	return seals.GetSize() == 0 || int64(intents()) < seals.Size
}

// Spare returns how many workflows start in a second, and whether more could start with no queue that a caller would notice.
func (s *Table) Spare() (perSecond int64, hasRoom bool) {
	return window.PerSecond(s.pace().GetWindow()), !s.pace().GetQueued()
}

// Pace moves the windows on. It is part of each sweep.
func (s *Table) Pace(queues Queues) {
	pace := s.paces.Edit(0)
	switch idle := s.rows.Len() == 0; {
	case idle && pace == nil:
		return
	case idle && pace.Window.Size == 0:
		s.forgetPace()
		return
	case pace == nil:
		pace = s.paces.Insert(0)
		pace.Window = new(wire.Window)
	}
	sample := window.Sample{ElapsedUs: queues.ElapsedUs, Running: s.running}
	sample.WaitUs, pace.Swamped = s.judgeGateways()
	if s.watchesTheLog() {
		pace.Seals = cmp.Or(pace.Seals, new(wire.SealWindow))
		window.NextForSeals(pace.Seals, window.SealSample{
			ElapsedUs: queues.ElapsedUs, LagUs: queues.LagUs, Running: s.running, Intents: queues.Intents, Direct: queues.DirectIntents, Held: queues.SealsHeld > 0,
		})
		sample.WaitUs += int64(queues.SealsHeld) * 1_000_000 / max(1, window.PerSecond(pace.Window))
		pace.Queued = sample.WaitUs > window.WaitFor(noticedUs) || slices.ContainsFunc(queues.Lanes, func(l Lane) bool { return l.IsSlow })
	}
	s.moveWindow(pace.Window, sample)
	pace.Most = window.Ramp(pace.Window, sample)
	s.paceLanes(pace, queues.ElapsedUs, queues.Lanes)
}

func (s *Table) forgetPace() {
	for _, row := range slices.Collect(s.queueings.All()) {
		s.queueings.Delete(row.Gateway)
	}
	s.paces.Delete(0)
	s.indexWindows()
}

// judgeGateways returns the wait that at least half of the gateways are within, and those that have over four times that and the target.
func (s *Table) judgeGateways() (waitUs int64, swamped []uint64) {
	waits := map[uint64]int64{}
	for _, row := range slices.Collect(s.queueings.All()) {
		if lateUs := s.log.ClockUs - row.DueUs; lateUs > goneAfterUs+2*row.QueueingUs {
			s.queueings.Delete(row.Gateway)
		} else {
			waits[row.Gateway] = s.waitFor(max(row.QueueingUs, lateUs))
		}
	}
	if len(waits) == 0 {
		return 0, nil
	}
	waitUs = slices.Sorted(maps.Values(waits))[(len(waits)-1)/2]
	maps.DeleteFunc(waits, func(_ uint64, us int64) bool { return us <= 4*max(waitUs, window.TargetUs) })
	return waitUs, slices.Sorted(maps.Keys(waits))
}

// paceLanes keeps a window for each lane that has a queue, until that window is open and the queue has gone.
func (s *Table) paceLanes(pace *wire.PaceRow, elapsedUs int64, lanes []Lane) {
	var kept []*wire.LaneWindow
	changed := false
	for _, lane := range lanes {
		row, running := &wire.LaneWindow{Service: lane.Service}, 0
		if i := slices.IndexFunc(s.laneWindows, func(w *laneWindow) bool { return w.Service == lane.Service }); i >= 0 {
			row, running = s.laneWindows[i].LaneWindow, s.laneWindows[i].running
		}
		if lane.WaitUs < window.TargetUs/4 && row.Window.GetSize() == 0 {
			continue
		}
		if s.log.ClockUs >= row.LookUs && running < s.running {
			names := len(row.Names)
			running += s.addUsers(row, lane)
			changed = changed || len(row.Names) > names
		}
		if row.Window == nil {
			row.Window, changed = window.New(running, lane.TurnUs), true
		}
		s.moveWindow(row.Window, window.Sample{ElapsedUs: elapsedUs, Running: running, WaitUs: lane.WaitUs, AtEnd: true})
		kept = append(kept, row)
	}
	if changed = changed || len(kept) != len(pace.Lanes); changed {
		pace.Lanes = kept
		s.indexWindows()
	}
}

// addUsers looks at every waiting seal, so it is done twice a second at most, and less often if they are many.
// It returns how many workflows the new users have running.
func (s *Table) addUsers(row *wire.LaneWindow, lane Lane) (running int) {
	row.LookUs = s.log.ClockUs + 500_000
	waiting := map[string]int{}
	for workflow := range lane.Waiting {
		row.LookUs += 50
		if submission := s.rows.inMemory.Get(workflow); submission != nil {
			waiting[submission.Name]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(waiting)) {
		if q := s.queue(name); waiting[name]*usesFrom >= q.running && !slices.Contains(row.Names, name) {
			row.Names, running = append(row.Names, name), running+q.running
		}
	}
	if row.Window != nil {
		window.Widen(row.Window, running)
	}
	return running
}
