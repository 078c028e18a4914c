//go:build integration

package node_test

import (
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/gateway/leaderclient"
	"sluice/internal/transport/wire"
)

// startHalves starts east, which coordinates, and west. Each has a = 5. pass sees all that goes to or from a server, and may break the connection.
func startHalves(t *testing.T, pass func(server, data string, toServer bool) bool) (c *cluster, east, west *lossy) {
	c, databases := startLossyAt(t, func(name string, server *pgtest.Database) string {
		tap, err := url.Parse(server.Tap(t, func(data []byte, toServer bool) bool { return pass(name, string(data), toServer) }))
		must(t, err)
		return tap.Host
	}, "east", "west")
	c.commitAll("shipped", "east_add", "{'key':'a','n':5}", "west_add", "{'key':'a','n':5}")
	return c, databases["east"], databases["west"]
}

func (c *cluster) beginMove() attempt {
	w := c.begin("moves")
	w.call("east_add", "{'key':'a','n':1}")
	w.call("west_add", "{'key':'a','n':-1}")
	return w
}

func commitAside(w attempt) chan response {
	answered := make(chan response, 1)
	go func() { answered <- w.commit() }()
	return answered
}

func (c *cluster) awaitParkedAndUnanswered(answered chan response) {
	c.t.Helper()
	c.await("the workflow is parked", func() bool { return len(answered) > 0 || c.curl("ListParked", "{}").Get("parked.0").Exists() })
	if len(answered) > 0 {
		c.t.Fatalf("its commit is answered with %s", (<-answered).Raw)
	}
}

// decidedIn returns how many of a lane's verdicts the log has.
func (c *cluster) decidedIn(service string) (decided uint64) {
	link := leaderclient.Dial(leaderclient.Config{Gateway: 99 | wire.LocalGateway, Replicas: c.config.Replicas})
	defer link.Close()
	reply, err := link.Ask(c.t.Context(), &wire.Query{Body: &wire.Query_Lanes{Lanes: true}})
	must(c.t, err)
	for _, lane := range reply.Lanes {
		if lane.Service == service {
			decided = lane.Decided
		}
	}
	return decided
}

// The lane of the second buyer has lost nothing itself.
func TestADatabaseThatHasLostAnotherLanesCommitSellsNothingTwice(t *testing.T) {
	t.Parallel()
	for _, joint := range []string{"first", "second"} {
		t.Run("the "+joint+" is joint", func(t *testing.T) {
			var failedOver atomic.Bool
			var audits atomic.Int32
			c, _, west := startHalves(t, func(server, data string, _ bool) bool {
				if server == "west's standby" && strings.Contains(data, "SELECT lane, decided") {
					return audits.Add(1) > 8 // so that the lane is quicker
				}
				return server != "west" || !failedOver.Load()
			})
			buy := func(workflow string) attempt {
				w := c.begin(workflow)
				w.call("west_add", "{'key':'a','n':-5}").has("answer.kind", "OK")
				if workflow == joint {
					w.call("east_add", "{'key':'a','n':5}")
				}
				return w
			}
			west.detach()
			first, second := buy("first"), buy("second")
			first.commit().has("outcome.state", "COMMITTED")
			c.commitAll("keeps east the coordinator", "east_add", "{'key':'b','n':1}")
			failedOver.Store(true)
			west.promote()
			answered := commitAside(second)

			c.awaitLost("['first']")
			c.replay("west").has("replayed", "1", "kept", "0")
			if r := <-answered; r.Get("outcome.state").Str == "COMMITTED" {
				t.Fatalf("both have taken the same five: %s", r.Raw)
			}
			c.wantCounts(west.standby, "a,0;b,0")
		})
	}
}

func TestAHeldVerdictThatItsCoordinatorHasLostCommitsNothing(t *testing.T) {
	var armed, westDown, failedOver, replaying atomic.Bool
	c, east, west := startHalves(t, func(server, data string, _ bool) bool {
		if replaying.Load() {
			time.Sleep(40 * time.Millisecond) // so that a seal which is retried during the replay meets the stopped lane
		}
		if strings.Contains(data, "COMMIT PREPARED") && armed.Swap(false) {
			westDown.Store(true)
		}
		return !(server == "west" && westDown.Load() || server == "east" && failedOver.Load())
	})
	east.detach()
	armed.Store(true)
	answered := commitAside(c.beginMove())
	c.await("west goes down", westDown.Load)
	failedOver.Store(true)
	east.promote()
	westDown.Store(false)

	c.awaitParkedAndUnanswered(answered)
	replaying.Store(true)
	c.replay("east").has("code", "", "in_doubt", "0")
	replaying.Store(false)
	(<-answered).has("outcome.state", "COMMITTED")
	c.wantCounts(east.standby, "a,6;b,0")
	c.wantCounts(west.primary, "a,4;b,0")
}

// The coordinator keeps the joint commit, and loses a later one of its own, whose verdict waits behind that.
func TestAVerdictThatIsHeldBehindAnotherAndLostCommitsNothing(t *testing.T) {
	var armed, westDown, eastDown atomic.Bool
	laterIsInTheLane := make(chan struct{})
	c, east, west := startHalves(t, func(server, data string, _ bool) bool {
		if strings.Contains(data, "COMMIT PREPARED") && armed.Swap(false) {
			westDown.Store(true)
			<-laterIsInTheLane
		}
		return !(server == "west" && westDown.Load() || server == "east" && eastDown.Load())
	})
	count := func(server *pgtest.Database) string {
		return server.Text(t, "SELECT sum(decided)::text FROM sluice_progress")
	}
	later := c.begin("later")
	later.call("east_add", "{'key':'a','n':10}")
	armed.Store(true)
	moved := commitAside(c.beginMove())
	c.await("west goes down", westDown.Load)
	joint := count(east.primary)
	eastDown.Store(true)
	answered := commitAside(later)
	c.await("both await a verdict", func() bool { return strings.Count(c.curl("ListWorkflows", "{}").Raw, "(verdict of") >= 2 })
	close(laterIsInTheLane)
	c.await("the standby has the joint commit", func() bool { return count(east.standby) == joint })
	east.detach()
	eastDown.Store(false)
	c.await("the primary has the later commit", func() bool { return count(east.primary) != joint })
	c.await("the log has its verdict", func() bool { return c.decidedIn("east") == 3 })
	eastDown.Store(true)
	east.promote()
	westDown.Store(false)

	c.awaitParkedAndUnanswered(answered)
	c.wantCounts(east.standby, "a,6;b,0")
	c.replay("east").has("replayed", "0", "in_doubt", "0")
	(<-answered).has("outcome.state", "COMMITTED")
	(<-moved).has("outcome.state", "COMMITTED")
	c.wantCounts(east.standby, "a,16;b,0")
	c.wantCounts(west.primary, "a,4;b,0")
}

func TestAHalfWhoseVerdictIsLostIsNotAppliedAgain(t *testing.T) {
	var armed, failedOver, westDown, reached atomic.Bool
	var knocks atomic.Int32
	c, east, west := startHalves(t, func(server, data string, toServer bool) bool {
		switch {
		case server == "east" && !toServer && strings.Contains(data, "COMMIT") && armed.Swap(false):
			westDown.Store(true)
			failedOver.Store(true)
		case server == "east's standby" && strings.Contains(data, "decision west"):
			reached.Store(true)
		case server == "west" && westDown.Load():
			return reached.Load() && knocks.Add(1) > 20
		}
		return server != "east" || !failedOver.Load()
	})
	east.detach()
	w := c.beginMove()
	armed.Store(true)
	answered := commitAside(w)
	c.await("both go down", failedOver.Load)
	// This is what a relay leaves if it dies with them, just before its report.
	west.primary.Run(t, "COMMIT PREPARED '"+west.primary.Text(t, "SELECT gid FROM pg_prepared_xacts")+"'")
	east.promote()

	c.awaitParkedAndUnanswered(answered)
	c.replay("east").has("replayed", "1", "in_doubt", "0")
	(<-answered).has("outcome.state", "COMMITTED")
	c.wantCounts(east.standby, "a,6;b,0")
	c.wantCounts(west.primary, "a,4;b,0")
}

func TestADroppedCollectionIsNoLossInADatabaseThatWasOnlyRead(t *testing.T) {
	c, databases := startLossy(t, "east", "west")
	c.commitAll("reads", "west_get", "{'key':'a'}", "east_add", "{'key':'a','n':1}")
	databases["west"].detach()
	c.text = strings.NewReplacer("records.east", "records.renamed", "records = 'east'", "records = 'renamed'").Replace(c.text)
	must(t, c.apply(false))
	databases["west"].promote()
	databases["west"].awaitMove()
	c.commitAll("later", "west_add", "{'key':'a','n':1}")
	c.curl("ListParked", "{}").has("parked.0.reason", "")
}

// The lane's own relay may hold its row of progress just when the replay asks for the decision.
func TestAReplayWaitsForALockOnItsLane(t *testing.T) {
	var failedOver, replaying atomic.Bool
	var lockProgress func()
	c, east, west := startHalves(t, func(server, data string, toServer bool) bool {
		if server == "east" && toServer && strings.Contains(data, "decision west") && replaying.Swap(false) {
			lockProgress()
		}
		return server != "west" || !failedOver.Load()
	})
	holder, err := east.primary.Begin(t.Context())
	must(t, err)
	unlocked := make(chan struct{})
	lockProgress = func() {
		if _, err := holder.Exec(t.Context(), "LOCK sluice_progress"); err != nil {
			t.Error(err)
		}
		time.AfterFunc(time.Second, func() {
			defer close(unlocked)
			_ = holder.Rollback(t.Context())
		})
	}
	west.detach()
	c.beginMove().commit().has("outcome.state", "COMMITTED")
	failedOver.Store(true)
	west.promote()
	c.awaitLost("['moves']")
	replaying.Store(true)
	replayed := c.replay("west")
	if replaying.Swap(false) {
		_ = holder.Rollback(t.Context())
		t.Fatal("the replay asked for no decision")
	}
	<-unlocked
	replayed.has("replayed", "1", "kept", "0")
}
