package replica

import "time"

const (
	// pipelineAfter is how long an entry may wait for the one before it to commit.
	pipelineAfter = time.Millisecond
	// entryEvery is the least mean time between entries that are not full, and
	// entryBurst how many may come sooner after a lull.
	entryEvery, entryBurst = time.Millisecond, 16
	// maxAdvance is how much too soon an entry with a hurried command may come. Later entries make up for it.
	maxAdvance = 2 * entryEvery
	// alarmSlack leaves it to some other event, as a rule, to end a wait.
	alarmSlack = 300 * time.Microsecond
)

// groupCommit decides when the next entry is made. An entry costs a packet and a sync on two
// replicas, as much as a dozen commands do, so under load commands wait a moment to share one.
// Events drive it, since a timer is dear, and fires late during garbage collection.
type groupCommit struct {
	last, next time.Duration
	alarm      *time.Timer // causes a step, in case nothing else does
	armed      bool
	hurried    bool // a command that waits is
}

func newGroupCommit() groupCommit {
	alarm := time.NewTimer(time.Hour)
	alarm.Stop()
	return groupCommit{alarm: alarm}
}

// delays reports whether the commands that are waiting should wait for a later step.
func (s *groupCommit) delays(now time.Duration, replicating bool) bool {
	if s.hurried && now >= s.next-maxAdvance {
		return false
	}
	if replicating && now-s.last < pipelineAfter {
		return true
	}
	if now < s.next && !s.armed {
		s.armed = true
		s.alarm.Reset(s.next - now + alarmSlack)
	}
	return now < s.next
}

// spend notes that an entry is made.
func (s *groupCommit) spend(now time.Duration) {
	if s.armed {
		s.armed = false
		s.alarm.Stop()
	}
	earliest, latest := now-entryBurst*entryEvery, now // a full entry is not made up for
	if s.hurried {
		latest += maxAdvance
	}
	s.last, s.next, s.hurried = now, min(max(s.next, earliest), latest)+entryEvery, false
}
