package replica

import "time"

const (
	// restsPerTurn leaves a follower that is catching up a quarter of the Node's time.
	restsPerTurn = 3
	// A shorter rest would be overslept. A turn that earns a longer one was held up by something else.
	leastRest, mostRest = time.Millisecond, 5 * time.Millisecond
	// fedFor outlasts the wait for a window's acknowledgements.
	fedFor = 100 * time.Millisecond
)

// feeder spreads out the turns in which the leader hears a follower that is catching up.
// Each of its acknowledgements has old entries read and encoded, while commits wait. Taken
// as they come, a window at a time, they would keep the Node busy until the follower had all.
type feeder struct {
	peer    *peer
	feeding bool // each message is to have a turn of its own
	fedAt   time.Time
	owed    time.Duration
}

// rest follows each turn, and says how long to wait before the next.
func (f *feeder) rest(began, now time.Time) (rest time.Duration) {
	if f.peer.fed.Swap(false) {
		f.fedAt, f.owed = now, f.owed+restsPerTurn*now.Sub(began)
	}
	if f.feeding = now.Sub(f.fedAt) < fedFor; f.owed >= leastRest {
		rest, f.owed = min(f.owed, mostRest), 0
	}
	return rest
}
