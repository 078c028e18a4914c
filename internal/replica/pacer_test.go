package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"sluice/internal/replica/core"
)

// paced plays a leader's turns, and tells to whom each of them sends.
type paced struct {
	pacer
	t            *testing.T
	now          time.Duration
	last, commit uint64
}

func newPaced(t *testing.T, followers ...uint64) *paced {
	c := &paced{t: t, now: time.Hour}
	for _, id := range followers {
		c.ranked = append(c.ranked, &peer{id: id})
	}
	c.propose(followers...) // after a lull, everybody hears at once
	for _, id := range followers {
		c.ack(id)
	}
	return c
}

func (c *paced) propose(want ...uint64) {
	c.t.Helper()
	for _, p := range c.ranked {
		c.appendAfter(p.id, c.last)
	}
	c.last++
	c.after(0, want...)
}

func (c *paced) appendAfter(to, index uint64) {
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(index), Commit: new(c.commit), Entries: []*raftpb.Entry{{}}}
	c.queue(core.Message{Envelope: core.Envelope{To: to}, Raft: m}, true, c.now)
}

func (c *paced) ack(id uint64) {
	c.hear(core.Message{Envelope: core.Envelope{From: id}, Raft: &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: new(c.last)}})
	c.commit = c.last
}

func (c *paced) after(d time.Duration, want ...uint64) {
	c.t.Helper()
	c.now += d
	c.pace(true, c.commit, c.commit < c.last, c.now)
	var got []uint64
	for _, p := range c.ranked {
		if p.due.Swap(false) {
			got = append(got, p.id)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		c.t.Fatalf("sent to %v, want %v", got, want)
	}
}

func TestSpareFollowerIsSentBatches(t *testing.T) {
	c := newPaced(t, 2, 3)
	for range 9 {
		c.propose(2)
		c.ack(2)
		c.after(spareEvery / 10)
	}
	c.after(spareEvery/10, 3)
}

func TestEnoughForAMajorityOfFive(t *testing.T) {
	newPaced(t, 2, 3, 4, 5).propose(2, 3)
}

func TestLateCommitTurnsToTheSpareFollower(t *testing.T) {
	c := newPaced(t, 2, 3)
	c.propose(2)
	c.after(lateAfter, 3)
	c.ack(3)
	c.propose(2, 3)
	c.ack(3)
	c.after(spareEvery)
	c.propose(2, 3)
	c.ack(3)
	c.propose(3)
}

func TestLostFollowerIsReplacedAtOnce(t *testing.T) {
	c := newPaced(t, 2, 3)
	c.propose(2)
	c.lost(2)
	c.after(0, 3)
}

func TestEntriesAreSpacedOutOnlyUnderLoad(t *testing.T) {
	s, made := newSpacer(), 0
	for now := time.Hour; now < time.Hour+time.Second; now += entryEvery / 10 {
		if !s.holds(now, false) {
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
