package txn

import (
	"maps"
	"slices"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestAVerdictFromBeforeAPromotionCommitsNothingAfterIt(t *testing.T) {
	w := newWorld(t)
	reach := func(timeline uint32) {
		reached := &wire.Reached{Database: database, Timeline: &wire.Timeline{System: "one", Number: timeline}}
		w.log(1, &wire.Command{Body: &wire.Command_Reached{Reached: reached}}, func(*wire.Reply) {})
	}
	reach(1)
	w.playSeam("a: put db/x 5", "a: seal")
	job := w.laneOf(database).relays[1]
	late := &wire.Verdicts{Service: database, Incarnation: job.Intents.Incarnation, Grant: job.Grant, Verdicts: w.applyIntents(database, 1)}
	reach(2)
	w.log(1, &wire.Command{Body: &wire.Command_Verdicts{Verdicts: late}}, nil)
	if w.outcomeOf("a").GetState() == api.Outcome_COMMITTED {
		t.Fatal("it has committed on the old primary's word")
	}
	if w.playSeam("verdicts"); w.outcomeOf("a").GetState() != api.Outcome_COMMITTED {
		t.Fatalf("it has not committed under the new grant, after\n%s", &w.out)
	}
}

func TestTheLogKnowsWhichHostsWereStandbysWhenLastSeen(t *testing.T) {
	w := newWorld(t)
	tell := func(service string, timeline uint32, primaries, standbys, want []uint64) {
		t.Helper()
		seen := &wire.Timeline{System: "one", Number: timeline, Primaries: primaries, Standbys: standbys}
		var got []uint64
		w.log(1, &wire.Command{Body: &wire.Command_Reached{Reached: &wire.Reached{Database: service, Timeline: seen}}}, func(reply *wire.Reply) {
			got = slices.Clone(reply.Timeline.Standbys)
		})
		if !slices.Equal(got, want) {
			t.Fatalf("after %v the standbys are %v, want %v", seen, got, want)
		}
	}
	a, b := []uint64{1}, []uint64{2}
	tell(database, 1, a, b, b)
	tell(database, 2, b, nil, nil)
	tell(database, 2, b, a, a)
	tell(database, 1, a, b, a) // a gateway that is behind
	tell("another service", 2, nil, nil, a)
}

func TestGatewaysHearOfEachRestore(t *testing.T) {
	w := newWorld(t)
	heard := func() (restore uint64) {
		reached := &wire.Reached{Database: database, Timeline: &wire.Timeline{System: "one", Number: 2}}
		w.log(1, &wire.Command{Body: &wire.Command_Reached{Reached: reached}}, func(reply *wire.Reply) { restore = reply.Timeline.Restore })
		return restore
	}
	last := heard()
	for range 2 {
		w.restoreSeam(maps.Clone(w.twinStore))
		now := heard()
		if now <= last {
			t.Fatalf("they hear %d after a restore, and heard %d before", now, last)
		}
		last = now
	}
}
