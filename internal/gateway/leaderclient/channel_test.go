package leaderclient

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

func TestAWatchWaitsForCompanyOnlyOnABusyLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Link{ordered: newChannel(link.Ordered)}
		submit := &wire.Command{Body: &wire.Command_Submit{Submit: &wire.Submit{}}}
		watch := &wire.Command{Body: &wire.Command_Watch{Watch: &api.GetSubmissionRequest{WaitMs: 1000}}}
		for i, step := range []struct {
			command *wire.Command
			leave   int
		}{{submit, 1}, {watch, 1}, {submit, 1}, {watch, 0}, {submit, 2}, {watch, 0}, {nil, 1}, {watch, 1}} {
			if step.command == nil {
				time.Sleep(piggybackWait)
				synctest.Wait()
			} else {
				l.Start(t.Context(), step.command, nil)
			}
			if commands, _, _ := l.ordered.next(nil, nil); len(commands) != step.leave {
				t.Errorf("at step %d, %d commands leave", i, len(commands))
			}
		}
	})
}

func TestANewConnectionGetsItsWatchesAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Link{ordered: newChannel(link.Ordered)}
		for range 2*watchesAtOnce + 2 {
			l.Start(t.Context(), &wire.Command{Body: &wire.Command_Watch{Watch: &api.GetSubmissionRequest{WaitMs: 1000}}}, nil)
		}
		answered := l.ordered.ring.prev
		l.Start(t.Context(), &wire.Command{Body: &wire.Command_Submit{Submit: &wire.Submit{}}}, nil)
		l.ordered.rewind()
		l.ordered.remove(answered.id)
		for i, leave := range []int{1 + watchesAtOnce, watchesAtOnce, 1, 0} {
			commands, _, _ := l.ordered.next(nil, nil)
			if len(commands) != leave || i == 0 && commands[0].isWatch {
				t.Errorf("at step %d, %d commands leave", i, len(commands))
			}
			time.Sleep(watchesEvery)
			synctest.Wait()
		}
	})
}

// The second Take is that of a worker which stops. If the first came after it, that worker would be granted more.
func TestANewConnectionGetsItsTakesAtOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Link{ordered: newChannel(link.Ordered)}
		for range 2 * watchesAtOnce {
			l.Start(t.Context(), &wire.Command{Body: &wire.Command_Watch{Watch: &api.GetSubmissionRequest{WaitMs: 1000}}}, nil)
		}
		var takes []*call
		for _, slots := range []uint32{10, 0} {
			l.Start(t.Context(), &wire.Command{Body: &wire.Command_Take{Take: &wire.Take{Request: &api.Take{Slots: slots}}}}, nil)
			takes = append(takes, l.ordered.ring.prev)
		}
		l.ordered.rewind()
		if commands, _, _ := l.ordered.next(nil, nil); !slices.Equal(commands[:2], takes) {
			t.Errorf("the Takes leave at places %d and %d", slices.Index(commands, takes[0]), slices.Index(commands, takes[1]))
		}
	})
}
