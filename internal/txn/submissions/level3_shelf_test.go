package submissions

import "testing"

func TestLevelThreesSubmissionsMoveToTheShelfInBatches(t *testing.T) {
	r := newRoom(t, 3)
	r.submitMany(2, "now", 0)
	r.submitMany(3*shelvedAtOnce, "later", 60_000)
	r.Park(r.Get("now0"), "it is stuck")
	if r.restart(); r.ShelfBytes() != 0 || r.Get("later0").State != waiting {
		t.Fatal("a replica of 0.2.0 would have other rows")
	}
	r.log.Settings.Level = 4
	r.LeaveLevel3()
	for moved := shelvedAtOnce; moved <= 3*shelvedAtOnce; moved += shelvedAtOnce {
		if r.restart(); r.CountAsleep() != moved {
			t.Fatalf("%d are asleep, and not %d", r.CountAsleep(), moved)
		}
	}
	if r.runWakerFor(59_950); r.rows.Len() != 1 || r.CountParked() != 1 || r.log.ShelvingBelow != 0 {
		t.Fatalf("%d are in memory, and %d parked", r.rows.Len(), r.CountParked())
	}
	if r.runWakerFor(300); r.CountAsleep() != 0 || r.Input(r.Get("later5")) != `"later5"` {
		t.Errorf("%d sleep on", r.CountAsleep())
	}
}
