package replica

import (
	"testing"
	"time"
)

func TestEntriesAreSpacedOutOnlyUnderLoad(t *testing.T) {
	s, made := newGroupCommit(), 0
	for now := time.Hour; now < time.Hour+time.Second; now += entryEvery / 10 {
		if !s.delays(now, false) {
			s.spend(now)
			made++
		} else if made < entryBurst {
			t.Fatalf("held after only %d entries", made)
		}
	}
	if want := int(time.Second/entryEvery) + entryBurst; made != want {
		t.Errorf("%d entries in a second, want %d", made, want)
	}
	<-s.alarm.C // the last command is not left waiting for an event
}

func TestAHurriedCommandGoesAtOnceAndAddsNoEntries(t *testing.T) {
	for _, every := range []int{1, 37} { // one of so many commands is hurried
		s, made := newGroupCommit(), 0
		for i := range 10_000 {
			now := time.Hour + time.Duration(i)*entryEvery/10
			s.hurried = s.hurried || i%every == 0
			if !s.delays(now, true) {
				s.spend(now)
				made++
			} else if s.hurried && every > 1 {
				t.Fatalf("command %d is hurried, and waits", i)
			}
		}
		if most := 1000 + entryBurst + int(maxAdvance/entryEvery); made > most {
			t.Errorf("%d entries in a second, want at most %d", made, most)
		}
	}
}
