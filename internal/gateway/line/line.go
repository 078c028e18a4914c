package line

import (
	"slices"
	"time"
)

const (
	// MaxDepth is the most batches in flight. Each has a session in every database.
	MaxDepth = 6

	// If followers keep failing, none starts for a time that doubles.
	firstRest, longestRest = 50 * time.Millisecond, time.Second
)

// Stage is how far a batch has got. It only rises.
type Stage int

// The stages. Any may be passed over.
const (
	Sent       Stage = iota // its driver has yet to say which intents it takes
	Taken                   // it has said so, and which rows those use
	Begun                   // its transactions have begun
	Locked                  // it has the lane's row
	Committing              // it has all its locks, and its COMMIT is leaving
	Committed               // that has returned
	Decided                 // all the intents that it took have verdicts
	Broken                  // it will not end as it has said, so nothing behind it counts
)

// Row is a record.
type Row struct{ Collection, Key string }

// Place is a batch's.
type Place struct {
	After uint64 // the number before its first intent's

	stage Stage
	since time.Time // it has reached that
	timed bool      // it has said when its COMMIT returned
	taken int
	worth int // see Take
	uses  func(Row) bool
	ahead *Place // until that leaves
	// sharing has the uses of the batches that were in flight when it joined, or else of the last. It is empty unless it follows.
	sharing   []func(Row) bool
	dismissed bool // a batch ahead has broken
}

// Follows reports whether the batch is a follower. That stands until it leaves.
func (p *Place) Follows() bool { return len(p.sharing) > 0 }

// Shares reports whether one of those uses a row. That too stands until it leaves.
func (p *Place) Shares(row Row) bool {
	return slices.ContainsFunc(p.sharing, func(uses func(Row) bool) bool { return uses(row) })
}

// Ahead returns the stage of the batch before it.
func (p *Place) Ahead() Stage {
	switch {
	case p.dismissed:
		return Broken
	case p.ahead == nil:
		return Decided
	}
	return p.ahead.stage
}

// Line is a lane's batches in flight. Its zero value is empty.
type Line struct {
	places    []*Place
	lastUses  func(Row) bool // of the batch that has last left, if that ended as it had said
	lastWorth int
	pace
	moved     time.Time     // when a batch that has had its turn last got further
	rest      time.Duration // after the next follower that fails
	restUntil time.Time
}

// Len counts the batches.
func (l *Line) Len() int { return len(l.places) }

// Last returns the number of the last intent that the batches have taken. It is not ok unless a batch could follow them.
func (l *Line) Last() (number uint64, ok bool) {
	last := l.places[len(l.places)-1]
	return last.After + uint64(last.taken), Taken <= last.stage && last.stage <= Committed && !last.dismissed
}

// IsWorthFollowing reports whether a follower should start now, behind a Last that is ok. depth bounds the batches.
// In an empty line it follows the batch that has left, which is worth it only while the lane pauses.
func (l *Line) IsWorthFollowing(waiting, depth int, now time.Time) bool {
	if len(l.places) >= depth || now.Before(l.restUntil) && l.restUntil.Sub(now) <= longestRest { // or the clock was set back
		return false
	}
	if len(l.places) == 0 {
		return l.lastUses != nil && waiting >= l.lastWorth
	}
	worth := 0
	for _, p := range l.places {
		if p.stage < Committing {
			worth += p.worth
		}
	}
	return waiting >= max(1, worth)
}

// Join adds a batch, which must follow unless the line is empty. One that does not follow must bring all the lane's intents. Otherwise:
//
//	two batches commit, and their answers are lost     the first is sent again alone, and the database seems to be ahead of the log
func (l *Line) Join(after uint64, follows bool) *Place {
	p := &Place{After: after}
	for _, ahead := range l.places {
		p.ahead, p.sharing = ahead, append(p.sharing, ahead.uses)
	}
	if follows && len(l.places) == 0 { // the rows that the last batch has used are likely to be popular
		p.sharing = append(p.sharing, l.lastUses)
	}
	l.places = append(l.places, p)
	return p
}

// Take says how many of its intents a batch will decide, and how many more must wait before a follower is worth starting ahead of its turn.
// uses may be called at any time, from any goroutine.
func (l *Line) Take(p *Place, intents, worth int, uses func(Row) bool) {
	if p.stage == Sent {
		p.stage, p.taken, p.worth, p.uses = Taken, intents, worth, uses
	}
}

// Reach moves a batch that has taken intents, of which it now means to decide so many. It is the only change of stage.
func (l *Line) Reach(p *Place, stage Stage, intents int, now time.Time) {
	if p.stage == Sent && stage < Decided {
		return
	}
	if intents != p.taken && l.HasFollowers(p) || intents == 0 {
		stage = Broken
	}
	if stage > p.stage {
		l.note(p.stage, stage, now.Sub(p.since))
		p.stage, p.since, p.timed = stage, now, p.timed || stage == Committed
		if Locked <= stage && stage <= Decided {
			l.moved = now
		}
	}
	if p.taken = intents; p.stage == Broken {
		for _, behind := range l.places[slices.Index(l.places, p)+1:] {
			behind.dismissed = true
		}
	}
}

// End follows a batch's request.
func (l *Line) End(p *Place, verdicts int, now time.Time) {
	l.Reach(p, Decided, verdicts, now)
	switch {
	case !p.Follows() || p.dismissed:
	case verdicts > 0:
		l.rest = 0
	default:
		l.restUntil, l.rest = now.Add(l.rest), min(max(2*l.rest, firstRest), longestRest)
	}
}

// HasFollowers reports whether a batch is behind p.
func (l *Line) HasFollowers(p *Place) bool { return l.places[len(l.places)-1] != p }

// MayReport reports whether the answer of a batch that has ended is now the lane's next. If it is dismissed, nobody ever takes that answer.
func (l *Line) MayReport(p *Place) (now, dismissed bool) { return l.places[0] == p, p.dismissed }

// Leave follows the report, or the dismissal, of a batch that has ended.
func (l *Line) Leave(p *Place) {
	if l.lastUses, l.lastWorth = p.uses, p.worth; p.stage != Decided || p.dismissed {
		l.lastUses = nil
	}
	p.ahead, p.sharing = nil, nil // or a line that is never empty would keep all its batches in memory
	l.places = slices.DeleteFunc(l.places, func(other *Place) bool { return other == p })
	for _, other := range l.places {
		if other.ahead == p {
			other.ahead = nil
		}
	}
}
