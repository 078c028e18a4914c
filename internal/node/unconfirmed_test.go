package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/internal/node"
	"sluice/internal/replica"
)

// loneSurvivor is a stopped replica whose peers take no connection.
func (g *group) loneSurvivor(id uint64) replica.Config {
	config := g.replicaConfig(id)
	config.Peers = map[uint64]string{1: "127.0.0.1:1", 2: "127.0.0.1:1", 3: "127.0.0.1:1"}
	return config
}

// loseAllButALeaderWith leaves only the leader's disk, whose log ends with a commit that no other replica has had.
func (c *cluster) loseAllButALeaderWith(g *group, open attempt) replica.Config {
	leader := g.leader()
	c.await("its disk is whole", func() bool { return g.isComplete(leader) })
	time.Sleep(time.Second) // by which the answers to its calls are in the log
	lost := []uint64{leader%3 + 1, (leader+1)%3 + 1}
	g.powerOff(lost...)
	var committing sync.WaitGroup
	committing.Go(func() {
		body := strings.NewReader(doubleQuotes("{" + open.id + "," + open.count() + "}"))
		if r, err := http.Post("http://"+c.gateways[0]+"/v1/Commit", "application/json", body); err == nil {
			r.Body.Close()
		}
	})
	time.Sleep(100 * time.Millisecond) // which on this clock ends only when all is still
	g.powerOff(leader)
	stopAll(c.stops)
	committing.Wait()
	for _, id := range lost {
		g.members[id].disk = newCrashDisk()
	}
	return g.loneSurvivor(leader)
}

func TestACommitThatOnlyTheSurvivorHadIsNamedAndParkedOrDropped(t *testing.T) {
	t.Parallel()
	for _, drop := range []bool{false, true} {
		t.Run(fmt.Sprint("drop=", drop), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := prepare(t)
				g := c.startWithHomes(0)[0]
				c.once("confirmed", "sit", "{'key':'1'}")
				open := c.begin("tail")
				open.call("sit", "{'key':'2'}")
				survivor := c.loseAllButALeaderWith(g, open)

				recoverFrom, named, state := node.Recover, "[{tail [] [sit] [] []}]", "OPEN"
				if drop {
					recoverFrom, named, state = node.RecoverConfirmed, "[]", "ABORTED"
				}
				found, err := recoverFrom(t.Context(), survivor, true)
				must(t, err)
				if got := fmt.Sprint(found.Unconfirmed); got != named {
					t.Errorf("it names %s, want %s", got, named)
				}
				g.powerOn(1, 2, 3)
				c.restartGateways()
				c.curl("GetOutcome", "{'workflow':'confirmed'}").has("state", "COMMITTED")
				c.curl("GetOutcome", "{'workflow':'tail'}").has("state", state)
				parked := c.firstParked(1).has("workflow", "tail", "in_doubt", "true", "compensation", fmt.Sprint(drop))
				if hasKey := parked.Get("key").Str != ""; hasKey != drop {
					t.Errorf("an undo has a key, and a notice has none: %s", parked.Raw)
				}
			})
		})
	}
}

// A recovery leaves a checkpoint and an empty log.
func TestARecoveryIsDatedByItsCheckpointIfNoEntryFollows(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		g := c.startWithHomes(0)[0]
		survivor := c.loseAllButALeaderWith(g, c.begin("w"))
		first, err := node.Recover(t.Context(), survivor, true)
		must(t, err)
		second, err := node.Recover(t.Context(), survivor, false)
		if err != nil || second.Written.IsZero() || !second.Written.Equal(first.Written) {
			t.Errorf("the last entry is of %v, and the checkpoint is dated %v: %v", first.Written, second.Written, err)
		}
	})
}

// The lost replicas may have aborted that attempt, and told its caller so.
func TestNoCallerIsToldOfAnUnconfirmedCommitBeforeAnOperatorHasLooked(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		g := c.startWithHomes(0)[0]
		open := c.begin("tail")
		open.call("sit", "{'key':'2'}")
		_, err := node.Recover(t.Context(), c.loseAllButALeaderWith(g, open), true)
		must(t, err)
		g.powerOn(1, 2, 3)
		c.restartGateways()
		notice := c.firstParked(1).has("workflow", "tail", "in_doubt", "true")
		if c.curl("GetOutcome", "{'workflow':'tail'}").Get("state").Str == "COMMITTED" {
			t.Error("a caller is told of a commit that no majority had")
		}
		c.curl("Resolve", "{'effect':"+notice.Get("effect").Raw+",'round':1,'action':'DONE'}")
		c.curl("GetOutcome", "{'workflow':'tail'}").has("state", "COMMITTED")
	})
}
