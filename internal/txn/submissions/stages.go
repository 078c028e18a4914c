package submissions

import (
	"encoding/binary"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A **stage** is a submission that sleeps until it has heard from all that it waits for, or until its timeout (W18).
// Each of those has a **slot** in it: its signal, its parent's held calls and writes, or its parent's other children.
//
// A stage hears until its first grant, and never afterwards. So every run sees the same, and the log's order alone
// decides a race with the timeout. The clock cannot decide it:
//
//	a signal is called late, since the timeout has passed     the clock is put back, and the sender tries again
//	the stage still sleeps, so that copy is accepted          the sender has refunded, and the stage captures

const (
	// maxStageBytes bounds those of one stage together, so that its assignment fits in a message.
	maxStageBytes = 256 * wire.MaxHeardBytes
	// never is the due time of a stage with no timeout.
	never = 1 << 60
)

func slotKey(row *Row, slot uint32) string {
	return blobKey(row, binary.BigEndian.AppendUint32([]byte("slot"), slot))
}

// makeStage takes a new submission that is not yet indexed.
func (s *Table) makeStage(row *Row, r *api.SubmitRequest) {
	if r.After == api.After_NOTHING {
		return
	}
	row.Stage, row.DueMs = &wire.Stage{After: r.After}, never
	if r.TimeoutMs != 0 {
		row.DueMs = s.nowMs() + r.TimeoutMs
	}
}

// Call is a held call of the run that submits a stage.
type Call struct {
	Tool string
	// Effect is 0 if the call was made with the commit itself, which gave it Result.
	Effect uint64
	Result []byte
	// ResultUnknown is as in api.Ending.
	ResultUnknown bool
	// Write says that it stands for the run's writes of the record that Tool names. Those come after the held calls.
	Write bool
}

// connect gives a new submission its slots, and what has come for them already.
func (s *Table) connect(row *Row, r *api.SubmitRequest, calls []Call) {
	early := s.takeEarly(row)
	switch row.Stage.GetAfter() {
	case api.After_NOTHING:
		return
	case api.After_SIGNAL:
		s.addSlot(row, &api.Ending{})
	case api.After_CHILDREN:
		for _, id := range r.Children {
			s.join(row, id)
		}
	case api.After_EFFECTS:
		for _, call := range calls {
			if call.Write {
				row.Stage.Writes++
			}
			if call.Effect == 0 {
				s.addSlot(row, &api.Ending{Name: call.Tool, State: api.Ending_DONE, ResultJson: string(call.Result), ResultUnknown: call.ResultUnknown})
			} else {
				s.blobs.Insert(effectKey(call.Effect)).Listener = s.addSlot(row, &api.Ending{Name: call.Tool})
			}
		}
	}
	if early != nil {
		s.acceptSignal(row, early)
	} else {
		s.wakeIfComplete(row)
	}
}

// join leaves a child pending if that has ended already, as one may that was run directly while its parent had an intent.
func (s *Table) join(row *Row, id string) {
	child := s.Get(id)
	slot := s.addSlot(row, &api.Ending{Name: child.GetName(), Workflow: strings.Clone(id)})
	if child == nil {
		row.Stage.Awaited--
		return
	}
	s.rows.Edit(id).Joins = append(child.Joins, slot)
}

func (s *Table) addSlot(row *Row, e *api.Ending) *wire.Listener {
	slot := row.Stage.Slots
	row.Stage.Slots++
	if e.State == api.Ending_PENDING {
		row.Stage.Awaited++
	}
	s.blobs.Insert(slotKey(row, slot)).Ending = &api.Ending{Name: e.Name, Workflow: e.Workflow}
	row.BlobBytes += uint64(keyBytes + len(e.Name) + len(e.Workflow))
	s.fill(row, slot, e)
	return &wire.Listener{Workflow: row.Workflow, Born: row.Born, Slot: slot}
}

// fill puts a state in a slot, with as much of its result and its reason as there is room for.
func (s *Table) fill(row *Row, slot uint32, e *api.Ending) {
	s.rows.Edit(row.Workflow)
	kept, room := s.blobs.Edit(slotKey(row, slot)).Ending, min(wire.MaxHeardBytes, maxStageBytes-int(row.Stage.Bytes))
	kept.State, kept.TooLarge, kept.ResultUnknown = e.State, len(e.ResultJson) > room, e.ResultUnknown
	kept.Reason = strings.Clone(strings.ToValidUTF8(e.Reason[:min(len(e.Reason), room)], ""))
	if !kept.TooLarge {
		kept.ResultJson = strings.Clone(strings.ToValidUTF8(e.ResultJson, ""))
	}
	row.Stage.Bytes += uint32(len(kept.ResultJson) + len(kept.Reason))
	row.BlobBytes += uint64(len(kept.ResultJson) + len(kept.Reason))
}

// hear fills a slot for the last time.
func (s *Table) hear(row *Row, slot uint32, e *api.Ending) {
	s.fill(row, slot, e)
	row.Stage.Awaited--
	s.wakeIfComplete(row)
}

// hearer returns a listener's stage, unless that has started or ended.
func (s *Table) hearer(l *wire.Listener) *Row {
	if l == nil {
		return nil
	}
	if row := s.Get(l.Workflow); row.GetBorn() == l.Born && row.Starts == 0 {
		return row
	}
	return nil
}

// wakeIfComplete leaves a stage to the waker if memory has no room for it.
func (s *Table) wakeIfComplete(row *Row) {
	bringForward := func() { row.DueMs = min(row.DueMs, s.nowMs()) }
	switch {
	case row.Stage.Awaited > 0:
	case row.State == waiting:
		s.transition(row, rescheduled, bringForward)
	case row.State == asleep && s.hasMemoryFor(row.Name) && !outlivedRestore(s.log.Restored, row):
		s.transition(row, completed, bringForward)
	default:
		bringForward()
	}
}

// outlivedRestore reports whether a stage slept through a restore. Whatever its timeout, the lost history may have signalled and run it (W7).
func outlivedRestore(restored *wire.Watermark, row *Row) bool {
	return row.Stage != nil && predates(restored, row)
}

// woke returns what a submission's runs are told, or nil.
func (s *Table) woke(row *Row) *api.Woke {
	if row.Stage == nil {
		return nil
	}
	w, endings := &api.Woke{TimedOut: row.Stage.Awaited > 0}, make([]*api.Ending, row.Stage.Slots)
	for slot := range row.Stage.Slots {
		endings[slot] = s.blobs.Get(slotKey(row, slot)).Ending
	}
	switch row.Stage.After {
	case api.After_NOTHING:
		w.Failure = endings[0]
	case api.After_SIGNAL:
		w.SignalJson = endings[0].ResultJson
	case api.After_EFFECTS:
		calls := row.Stage.Slots - row.Stage.Writes
		unmade := slices.DeleteFunc(endings[calls:], func(write *api.Ending) bool { return write.State == api.Ending_DONE })
		w.Effects = append(endings[:calls], unmade...)
	case api.After_CHILDREN:
		w.Children = endings
	}
	return w
}

// endStage takes any submission that is ending.
func (s *Table) endStage(row *Row) {
	for slot := range row.Stage.GetSlots() {
		s.blobs.Delete(slotKey(row, slot))
	}
	if row.Stage.GetAfter() == api.After_SIGNAL {
		s.keepUnclaimed(row.Workflow, &wire.UnclaimedRow{Signal: &wire.Signal{Digest: row.Stage.SignalDigest}, Ended: true})
	}
}

// describeStage adds to what a caller sees of a submission.
func describeStage(row *Row, shown *api.Submission) *api.Submission {
	shown.After, shown.Awaited = row.Stage.GetAfter(), row.Stage.GetAwaited()
	if row.DueMs > never/2 {
		shown.DueMs = 0
	}
	return shown
}
