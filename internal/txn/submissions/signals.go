package submissions

import (
	"encoding/binary"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// The first signal that is logged for an id counts, whether or not its stage exists yet (W17). Otherwise:
//
//	a commit places an order, whose webhook comes at once     the stage that would wait for it is two commits away
//	the webhook is turned away, and the stage times out       an order that was delivered is refunded
//
// Such a signal is **unclaimed**, and is kept on disk until its stage comes. A stage that ends leaves the digest
// of its signal, or an empty one. So a webhook that is days late is told so, though the stage's outcome has been forgotten.
// To drop such a record early would give a wrong answer, so their bound refuses new stages instead.

const (
	keepUnclaimedUs   = 30 * 24 * 3600 * 1_000_000
	maxUnclaimedBytes = 1 << 30
	maxEndedBytes     = 32 << 30
	// maxDroppedAtOnce bounds the work of a sweep, of which there are ten a second.
	maxDroppedAtOnce = 500
)

// The table of unclaimed signals has them by id, their ids by expiry, and each owner's bytes of both kinds.
const byID, byExpiry, earlyByOwner, endedByOwner = "i", "x", "o", "e"

func expiryKey(us int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(byExpiry), uint64(us)))
}

// Signal takes a value for an id that has not ended. It returns the digest of the value that counts, or 0 if none ever will.
func (s *Table) Signal(workflow string, signal *wire.Signal) (digest uint64, err *api.Error) {
	if row := s.Get(workflow); row != nil {
		if row.Stage.GetAfter() == api.After_SIGNAL && row.Stage.SignalDigest == 0 && row.Starts == 0 {
			s.acceptSignal(row, signal)
		}
		return row.Stage.GetSignalDigest(), nil
	}
	if first := s.unclaimedFor(workflow); first != nil {
		return first.Signal.Digest, nil
	}
	if !s.ownerHasRoom(earlyByOwner, workflow, int(s.log.Unclaimed.GetBytes()), s.unclaimedLimit) {
		return 0, api.Errorf(api.Error_OVERLOADED, "workflow %q has not been submitted, and %d signals for other such ids are kept already: "+
			"send it again later", workflow, s.log.Unclaimed.GetSignals())
	}
	s.keepUnclaimed(workflow, &wire.UnclaimedRow{Signal: signal})
	return signal.Digest, nil
}

// StageHasEnded reports whether signals to an id are still answered for a stage that has ended. Until then the id is not new.
func (s *Table) StageHasEnded(workflow string) bool { return s.unclaimedFor(workflow).GetEnded() }

// hasRoomToEnd reports whether a new stage's signal could be remembered.
func (s *Table) hasRoomToEnd(workflow string) bool {
	return s.ownerHasRoom(endedByOwner, workflow, int(s.log.Unclaimed.GetEndedBytes()), s.endedLimit)
}

func (s *Table) ownerHasRoom(byOwner, workflow string, used, limit int) bool {
	owner := wire.OwnerOf(workflow)
	return used < limit || wire.Shares{owner: s.unclaimedBytes(byOwner + owner)}.HasRoomFor(owner, used, limit)
}

// SignalDigest returns what a submission's final outcome keeps of its signal. row may be nil.
func SignalDigest(row *Row) *uint64 {
	if digest := row.GetStage().GetSignalDigest(); digest != 0 {
		return new(digest)
	}
	return nil
}

func (s *Table) acceptSignal(row *Row, signal *wire.Signal) {
	s.rows.Edit(row.Workflow).Stage.SignalDigest = signal.Digest
	s.hear(row, 0, &api.Ending{State: api.Ending_DONE, ResultJson: signal.ValueJson})
}

func (s *Table) unclaimedFor(workflow string) *wire.UnclaimedRow {
	if s.log.Unclaimed.GetRows() == 0 {
		return nil
	}
	value := s.unclaimed.Get(byID + workflow)
	if value == nil {
		return nil
	}
	u := new(wire.UnclaimedRow)
	cluster.Assert(u.UnmarshalVT(value) == nil, "an unclaimed signal can be decoded")
	return u
}

func (s *Table) keepUnclaimed(workflow string, u *wire.UnclaimedRow) {
	u.ExpiresUs = s.log.ClockUs + keepUnclaimedUs
	value, err := u.MarshalVT()
	cluster.Assert(err == nil, "an unclaimed signal can be encoded")
	s.unclaimed.Put(byID+workflow, value)
	s.unclaimed.Put(expiryKey(u.ExpiresUs)+workflow, nil)
	s.countUnclaimed(workflow, u, +1)
}

func (s *Table) removeUnclaimed(workflow string, u *wire.UnclaimedRow) {
	s.unclaimed.Delete(byID + workflow)
	s.unclaimed.Delete(expiryKey(u.ExpiresUs) + workflow)
	s.countUnclaimed(workflow, u, -1)
}

func (s *Table) dropUnclaimed(workflow string, u *wire.UnclaimedRow) {
	s.removeUnclaimed(workflow, u)
	if !u.Ended {
		s.log.Unclaimed.Dropped++
	}
}

// takeEarly returns the signal that has come for a new submission, if that waits for one.
func (s *Table) takeEarly(row *Row) *wire.Signal {
	switch u := s.unclaimedFor(row.Workflow); {
	case u == nil:
	case u.Ended || row.Stage.GetAfter() != api.After_SIGNAL:
		s.dropUnclaimed(row.Workflow, u)
	default:
		s.removeUnclaimed(row.Workflow, u)
		return u.Signal
	}
	return nil
}

// DropOldSignals is called a few times a second. It reads the disk only once something may have expired.
func (s *Table) DropOldSignals() {
	total := s.log.Unclaimed
	if total.GetRows() == 0 || s.log.ClockUs < total.NoneBeforeUs {
		return
	}
	var expired []string
	from := expiryKey(total.NoneBeforeUs)
	total.NoneBeforeUs = s.log.ClockUs
	s.unclaimed.Ascend(byExpiry, from, func(key string, _ []byte) bool {
		expiresUs := int64(binary.BigEndian.Uint64([]byte(key[len(byExpiry):])))
		if expiresUs > s.log.ClockUs || len(expired) == maxDroppedAtOnce {
			total.NoneBeforeUs = expiresUs
			return false
		}
		expired = append(expired, key[len(from):])
		return true
	})
	for _, workflow := range expired {
		s.dropUnclaimed(workflow, s.unclaimedFor(workflow))
	}
}

func (s *Table) countUnclaimed(workflow string, u *wire.UnclaimedRow, sign int) {
	if s.log.Unclaimed == nil {
		s.log.Unclaimed = &wire.Unclaimed{}
	}
	s.log.Unclaimed.Rows += int64(sign)
	byOwner, bytes := earlyByOwner, sign*(keyBytes+2*len(workflow)+len(u.Signal.ValueJson))
	if u.Ended { // or a month's stages would leave no room for early signals
		byOwner = endedByOwner
		s.log.Unclaimed.EndedBytes += int64(bytes)
	} else {
		s.log.Unclaimed.Bytes += int64(bytes)
		s.log.Unclaimed.Signals += int64(sign)
	}
	key := byOwner + wire.OwnerOf(workflow)
	if own := s.unclaimedBytes(key) + bytes; own == 0 {
		s.unclaimed.Delete(key)
	} else {
		s.unclaimed.Put(key, binary.AppendUvarint(nil, uint64(own)))
	}
}

func (s *Table) unclaimedBytes(key string) int {
	bytes, _ := binary.Uvarint(s.unclaimed.Get(key))
	return int(bytes)
}
