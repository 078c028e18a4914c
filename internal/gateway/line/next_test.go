package line

import (
	"testing"
	"time"
)

func TestAFollowersNextMove(t *testing.T) {
	open := Work{Least: 16, Room: 500, Trip: 2 * ms, Each: ms / 10}
	with := func(change func(*Work)) Work {
		w := open
		change(&w)
		return w
	}
	for name, c := range map[string]struct {
		ahead   Stage
		since   time.Duration
		work    Work
		waiting Backlog
		pause   Pause
		want    Move
		take    int
	}{
		"it begins after the batch ahead":            {ahead: Taken, work: open, waiting: Backlog{Intents: 20}, want: Wait},
		"it works while there is time":               {ahead: Locked, work: open, waiting: Backlog{Intents: 20}, want: Slice, take: 20},
		"on as many intents as fit":                  {ahead: Locked, work: open, waiting: Backlog{Intents: 150}, want: Slice, take: 110},
		"and leaves many more to another":            {ahead: Locked, work: open, waiting: Backlog{Intents: 400}, want: Close, take: 110},
		"but not on a few":                           {ahead: Locked, work: open, waiting: Backlog{Intents: 9}, want: Wait},
		"unless it has others to write":              {ahead: Locked, work: with(func(w *Work) { w.Undone = 7 }), waiting: Backlog{Intents: 9}, want: Slice, take: 9},
		"a slice must not delay its turn":            {ahead: Committing, since: 4 * ms, work: open, waiting: Backlog{Intents: 20}, want: Wait},
		"so it leaves all of a long backlog":         {ahead: Committing, since: 4 * ms, work: open, waiting: Backlog{Intents: 200}, want: Close},
		"as it does if it is full":                   {ahead: Locked, work: with(func(w *Work) { w.Room = 0 }), want: Close},
		"it asks just before the COMMIT ahead ends":  {ahead: Committing, since: 5 * ms, work: open, waiting: Backlog{Intents: 20}, want: Turn, take: 20},
		"with only a few more":                       {ahead: Committed, work: open, waiting: Backlog{Intents: 200}, want: Turn, take: mostInTurn},
		"or with all up to a successor":              {ahead: Committed, work: open, waiting: Backlog{Intents: 200, Urgent: 90}, want: Turn, take: 90},
		"it works while the lane pauses":             {ahead: Decided, work: open, waiting: Backlog{Intents: 20}, pause: Pause{20 * ms, 9 * ms}, want: Slice, take: 20},
		"but not if the successor may come just now": {ahead: Decided, work: open, waiting: Backlog{Intents: 20}, pause: Pause{Most: 9 * ms}, want: Wait},
		"it gives way to trouble":                    {ahead: Broken, work: open, want: GiveWay},
	} {
		l := Line{pace: pace{locked: 8 * ms, committing: 8 * ms}}
		ahead := l.Join(0, false)
		l.Take(ahead, 1, 1, nil)
		p := l.Join(1, true)
		l.Reach(ahead, c.ahead, 1, start)
		if move, take, _ := l.Next(p, c.work, c.waiting, c.pause, start.Add(c.since)); move != c.want || take != c.take {
			t.Errorf("%s: got the move %d with %d intents", name, move, take)
		}
	}
}
