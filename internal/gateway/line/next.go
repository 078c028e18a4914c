package line

import "time"

// A follower is **open** until its turn. It takes the intents that arrive, a **slice** for each round trip, so that little is left to do in that turn.
// A slice's work must be done in any case, so it costs only its round trip. It is made if that fits before the turn.

const (
	// MostAtFirst ordinary intents start a follower. One session works on them, so two followers are ready sooner than one that has all.
	MostAtFirst = 512
	// mostInTurn intents join a follower as it asks for its turn. More would hold up the whole line, so they go in the next batch.
	mostInTurn = 48
	// A follower closes if closeFrom more intents wait than it has time for, so that another can start on those.
	closeFrom = 96
	// A stall counts as a stage of at most longestStage.
	longestStage = 50 * time.Millisecond
)

// Move is what a follower does next.
type Move int

// The moves. With Slice, Close and Turn it takes more intents first.
const (
	Wait    Move = iota // until the line changes, an intent arrives or a time has passed
	Slice               // one round trip on its own rows
	Close               // it takes no intents after these, and says so with Take
	Turn                // it closes, and asks for the lane's row
	GiveWay             // the batch ahead has broken, or has taken too long
)

// Work is a follower's state, as its driver sees it.
type Work struct {
	Undone int           // intents on which a slice would do something
	Least  int           // that are worth a slice
	Room   int           // for more intents
	Trip   time.Duration // a round trip to its databases, with nothing to do
	Each   time.Duration // to read and write an intent's own rows
}

// Backlog is the intents that a follower could take.
type Backlog struct {
	Intents int
	Urgent  int // up to the last successor among those
}

// pace has the mean times that batches spend in two stages, and the latest round trip.
type pace struct{ locked, committing, trip time.Duration }

func (m *pace) note(left, reached Stage, took time.Duration) {
	switch took = min(took.Abs(), longestStage); {
	case left == Locked && reached == Committing:
		m.locked = average(m.locked, took)
	case left == Committing && reached == Committed:
		m.committing = average(m.committing, took)
	}
}

// Least returns how long a joint batch's four round trips take of late, by its COMMIT, in which the server has no work. It is 0 unless p has been timed.
func (l *Line) Least(p *Place) time.Duration {
	if !p.timed {
		return 0
	}
	return 4 * l.committing
}

// untilFree estimates when the last COMMIT ahead of p will return. A nil p is behind all.
func (l *Line) untilFree(p *Place, now time.Time) (free time.Duration) {
	for _, ahead := range l.places {
		if ahead == p {
			break
		}
		switch since := now.Sub(ahead.since).Abs(); {
		case ahead.stage == Committing:
			free = max(0, l.committing-since)
		case ahead.stage == Locked:
			free = max(0, l.locked-since) + l.committing
		case ahead.stage < Locked:
			free = max(free, l.trip) + l.locked + l.committing
		}
	}
	return free
}

// TurnTakes estimates for how long a turn that p asks for now would be in the way of another's. A nil p is a new batch.
func (l *Line) TurnTakes(p *Place, now time.Time) time.Duration {
	return max(l.untilFree(p, now), l.trip) + l.locked + l.committing - l.trip
}

// Stalled returns for how long a follower, which started at a time, has been behind batches that get no further. Its own slices are no progress.
func (l *Line) Stalled(p *Place, started, now time.Time) time.Duration {
	if p.Ahead() >= Committing {
		return 0
	}
	return min(now.Sub(started), now.Sub(l.moved))
}

// Next returns a follower's move, and how many intents it takes with that. After Wait it must be asked again within `most`, unless that is 0.
// The pause is the lane's, for a successor.
func (l *Line) Next(p *Place, w Work, waiting Backlog, pause Pause, now time.Time) (_ Move, take int, most time.Duration) {
	l.trip = w.Trip
	open := p.stage == Sent
	if !open {
		w.Room, pause = 0, Pause{}
	}
	more := min(waiting.Intents, w.Room)
	// The request for the turn should have done its own work when the COMMIT ahead ends.
	left := l.untilFree(p, now) - w.Trip*3/2
	if pause.Most > 0 {
		left = max(left, pause.Due)
	}
	fits := max(0, int((left-w.Trip)/max(w.Each, time.Microsecond))-w.Undone/2)
	switch ahead := p.Ahead(); {
	case ahead == Broken:
		return GiveWay, 0, 0
	case open && w.Room == 0:
		return Close, 0, 0
	case ahead < Begun:
		return Wait, 0, 0
	case ahead >= Committing && pause.Most == 0 && left <= 0:
		return Turn, min(more, max(mostInTurn, waiting.Urgent)), 0
	case open && waiting.Intents >= max(fits, waiting.Urgent)+closeFrom:
		return Close, min(more, max(fits, waiting.Urgent)), 0
	case w.Undone+more >= w.Least && (left >= w.Trip*3/4 || w.Undone+more >= mostInTurn && left <= 0):
		return Slice, min(more, max(mostInTurn, fits, waiting.Urgent)), 0
	case ahead < Committing:
		return Wait, 0, 0
	case pause.Most > 0:
		return Wait, 0, pause.Most
	}
	return Wait, 0, left
}
