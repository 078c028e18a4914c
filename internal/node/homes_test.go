package node_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"sluice/client"
	"sluice/internal/node"
	"sluice/internal/transport/wire"
)

// forgetful makes the orderer forget a decision after a second, so that only the id's home remembers it.
const forgetful = "record_memory = '1s'"

// traffic is workers that run one workflow after another. Each takes from a shared record, pays into a
// shared account, and sends a mail. All mails share an ordering key, so their order crosses the homes.
type traffic struct {
	*cluster
	workers  []*client.Client
	running  sync.WaitGroup
	stopping atomic.Bool

	mu     sync.Mutex
	epochs map[string]uint64 // of the committed ids
}

const trafficStock = 1_000_000

func order(id string) func(*script) any {
	return func(s *script) any {
		s.call("take", "a", 1)
		s.call("charge", "ann", 1)
		s.call("mail", id, 0)
		return id
	}
}

func (c *cluster) startTraffic() *traffic {
	c.shop.mu.Lock()
	c.shop.records["a"], c.shop.accounts["ann"] = versioned{Value: new(trafficStock)}, versioned{Balance: trafficStock}
	c.shop.mu.Unlock()
	l := &traffic{cluster: c, epochs: map[string]uint64{}, workers: []*client.Client{c.dial(c.gateways[0]), c.dial(c.gateways[1])}}
	for loop := range 8 {
		l.running.Go(func() {
			for n := 0; !l.stopping.Load() && !c.t.Failed(); n++ {
				l.order(l.workers[loop%2], fmt.Sprint(loop, "-", n))
			}
		})
	}
	c.t.Cleanup(l.stop)
	l.awaitMore()
	return l
}

func (l *traffic) order(worker *client.Client, id string) {
	result, err := run(l.t, worker, client.Workflow{ID: id, MaxAttempts: 100}, order(id))
	if err != nil {
		l.t.Errorf("%s: %v", id, err)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.epochs[id] = result.Epoch
}

func (l *traffic) committed() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.epochs)
}

// awaitMore waits for enough commits that every home has had some.
func (l *traffic) awaitMore() {
	goal := l.committed() + 60
	l.await("more workflows commit", func() bool { return l.committed() >= goal || l.t.Failed() })
}

func (l *traffic) stop() {
	l.stopping.Store(true)
	l.running.Wait()
}

// check stops the traffic, runs every id again once the orderer has forgotten it, and looks at what the shop saw.
func (l *traffic) check() {
	l.t.Helper()
	l.stop()
	l.awaitForgetting()
	var want []string
	for id, epoch := range l.epochs {
		again, err := run(l.t, l.workers[0], client.Workflow{ID: id}, order(id))
		if err != nil || !again.Repeat || again.Epoch != epoch {
			l.t.Fatalf("%s committed at epoch %d, and running it again gave %+v, %v", id, epoch, again, err)
		}
		want = append(want, "mail "+id)
	}
	slices.SortFunc(want, func(a, b string) int { return int(l.epochs[a[5:]]) - int(l.epochs[b[5:]]) })
	l.drain()
	l.status().has("parked", "0")
	effects, _ := l.shop.seen()
	if mails := slices.DeleteFunc(effects, func(e string) bool { return !strings.HasPrefix(e, "mail") }); !slices.Equal(mails, want) {
		l.t.Errorf("the shop got the mails\n%q, and the order of the commits was\n%q", mails, want)
	}
	left := trafficStock - len(want)
	if stock, balance := *l.shop.records["a"].Value, l.shop.accounts["ann"].Balance; stock != left || balance != left {
		l.t.Errorf("%d are left in stock and %d in the account, and not %d", stock, balance, left)
	}
}

func (c *cluster) awaitForgetting() {
	since := c.status().Get("clock_us").Int()
	c.await("the orderer has forgotten its decisions", func() bool { return c.status().Get("clock_us").Int() > since+2.5e6 })
}

// idAt returns a workflow id whose home is the given one of two.
func idAt(home uint32, name string) string {
	for wire.HomeOf(name, 2) != home {
		name += "x"
	}
	return name
}

func TestTheLeadersOfAHomeAndOfTheOrdererLosePowerUnderLoad(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		groups := c.startWithHomes(2)
		load := c.startTraffic()
		for _, g := range []*group{groups[1], groups[0], groups[2]} {
			leader := g.leader()
			g.powerOff(leader)
			load.awaitMore()
			g.powerOn(leader)
			g.awaitCaughtUp()
		}
		groups[1].powerOff(1, 2, 3)
		groups[1].powerOn(1, 2, 3)
		load.awaitMore()
		load.check()
	})
}

func TestAHomesReplicaComesBackWithAnEmptyOrAnOldDiskUnderLoad(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		home := c.startWithHomes(1)[1]
		load := c.startTraffic()
		home.awaitCaughtUp()
		for _, empty := range []bool{true, false} {
			leader := home.leader()
			disk := newCrashDisk()
			if !empty {
				disk = home.members[leader].disk.afterCrash()
				load.awaitMore()
			}
			home.powerOff(leader)
			home.members[leader].disk = disk
			home.powerOn(leader)
			home.awaitCaughtUp()
			other := leader%3 + 1 // without which the one that came back is needed for every majority
			home.powerOff(other)
			load.awaitMore()
			home.powerOn(other)
			home.awaitCaughtUp()
		}
		load.check()
	})
}

func TestHomesAreAddedUnderLoad(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		c.startWithHomes(0)
		load := c.startTraffic()
		for number := uint32(1); number <= 3; number++ {
			c.newGroup(number).found().add()
			load.awaitMore()
		}
		load.check()
	})
}

func TestADeadHomeDelaysOnlyItsOwnIDs(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		c.configure("lease = '1m'", "lease = '5s'")
		dead := c.startWithHomes(2)[2]
		worker := c.dial(c.gateways[0])
		early, open := idAt(2, "early"), c.begin(idAt(2, "open"))
		c.once(early, "note", "{'key':'early'}")
		open.call("sit", "{'key':'open'}")
		c.await("the note is sent", func() bool { return c.status().Get("held_effects").Int() == 0 })

		dead.powerOff(1, 2, 3)
		c.await("the home's ids are refused", func() bool { return c.begins(early) == "OVERLOADED" })
		c.curl("Begin", "{'workflow':'"+early+"','attempt':2}").fails(http.StatusTooManyRequests, "OVERLOADED", "home 2")
		dead.described().has("answers", "false", "replicas.0.state", "UNREACHABLE")
		commit(t, worker, idAt(1, "elsewhere"), "sent", func(s *script) any { s.call("note", "elsewhere", 0); return "sent" })
		open.call("mail", "{'key':'open'}")
		open.commit().has("outcome.state", "COMMITTED")
		c.await("the other home's note is sent", func() bool { return c.status().Get("held_effects").Int() == 1 })

		dead.powerOn(1, 2, 3)
		c.await("the home's ids are known again", func() bool { return c.begins(early) == "COMMITTED" })
		c.delivered("note early", "sit open", "note elsewhere", "mail open")
	})
}

// begins returns the state or the error's code with which an id's Begin is answered at once, or "".
func (c *cluster) begins(workflow string) string {
	web := http.Client{Timeout: maxWait / 100}
	r, err := web.Post("http://"+c.gateways[0]+"/v1/Begin", "", strings.NewReader(`{"workflow":"`+workflow+`"}`))
	if err != nil {
		return ""
	}
	defer r.Body.Close()
	text, _ := io.ReadAll(r.Body)
	return gjson.GetBytes(text, "outcome.state").Str + gjson.GetBytes(text, "code").Str
}

// Both attempts began before either committed, and the second logs nothing until the orderer has forgotten the first.
func TestAnAttemptWhoseLookupHasExpiredDoesNotCommitItsIDAgain(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful, "idle = '5m'")
		c.startWithHomes(2)
		slow, quick, alone := c.begin("w"), c.named("w"), c.begin("alone")
		quick.id, quick.gateway = "'workflow':'w','attempt':2", 1
		quick.send("Begin", "")
		quick.call("mail", "{'key':'quick'}")
		quick.commit().has("outcome.state", "COMMITTED")
		c.awaitForgetting()

		slow.call("mail", "{'key':'slow'}")
		slow.commit().has("outcome.state", "COMMITTED", "outcome.attempt", "2")
		c.named("w").send("Abort", "").has("state", "COMMITTED", "attempt", "2")
		c.curl("GetOutcome", "{'workflow':'w'}").has("state", "COMMITTED", "attempt", "2")
		c.curl("Begin", "{'workflow':'w','scope':['stock']}").has("outcome.state", "COMMITTED")
		c.curl("Begin", "{'workflow':'w','input':1}").fails(http.StatusConflict, "ID_REUSED", "other input")
		alone.call("mail", "{'key':'alone'}")
		alone.commit().has("outcome.state", "COMMITTED")
		c.delivered("mail quick", "mail alone")
	})
}

func TestAnEffectThatAHomeHasParkedIsResolvedThroughTheOrderer(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		groups := c.startWithHomes(2)
		c.shop.fail("/page", http.StatusInternalServerError)
		c.once(idAt(1, "first"), "page", "{'key':'1'}")
		c.once(idAt(2, "second"), "page", "{'key':'2'}")
		effect := c.firstParked(1).has("workflow", idAt(1, "first"), "in_doubt", "true").Get("effect").Raw
		c.shop.fail("/page", 0)
		groups[1].powerOff(groups[1].leader())
		c.curl("Resolve", "{'round':1,'action':'RETRY','effect':"+effect+"}")
		if got := c.delivered("page 1", "page 2"); got[0] != "page 1" {
			t.Errorf("the page behind the parked one went first: %q", got)
		}
	})
}

func TestADrainWaitsForAHomesDeliveryThatCannotBeResent(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		c.config.Drain = maxWait
		c.startWithHomes(1)
		c.stops[1]() // so that the first gateway gets the job
		arrived, release := c.shop.stall("/page")
		defer release()
		c.once("sent", "page", "{'key':'1'}")
		<-arrived
		c.gateways, c.stops = c.gateways[:1], c.stops[:1]
		c.addGateway()
		stopped := c.startDraining()
		time.AfterFunc(2*time.Second, release)
		stopped()
		c.delivered("page 1")
	})
}

// A group that was founded anew has no outcomes, and would call every id new.
func TestAnotherGroupAtAHomesAddressesIsNotBelieved(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		home := c.startWithHomes(1)[1]
		c.once("w", "mail", "{'key':'1'}")
		c.drain()
		c.awaitForgetting()
		home.powerOff(1, 2, 3)
		disks := map[uint64]*crashDisk{}
		for id, m := range home.members {
			disks[id], m.disk = m.disk, newCrashDisk()
		}
		home.found().leader()
		c.restartGateways() // which have never seen the real one
		c.await("the gateway sees it", func() bool { return strings.Contains(home.described().Get("trouble").Str, "another group") })
		home.askToAdd().fails(http.StatusBadRequest, "INVALID", "another group")
		discard := func(uint32) (io.Writer, error) { return io.Discard, nil }
		if err := node.Backup(t.Context(), c.config.Replicas[1], nil, discard); err == nil {
			t.Error("a backup took the other group for the home")
		}
		if got := c.begins("w"); got == "OPEN" {
			t.Fatal("a committed id has begun again")
		}

		home.powerOff(1, 2, 3)
		for id, m := range home.members {
			m.disk = disks[id]
		}
		home.powerOn(1, 2, 3)
		c.restartGateways()
		c.await("the id is known again", func() bool { return c.begins("w") == "COMMITTED" })
	})
}

func (c *cluster) restartGateways() {
	stopAll(c.stops)
	c.gateways, c.stops = nil, nil
	c.addGateway()
	c.addGateway()
}

func TestADiskIsRefusedInAnotherGroup(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		home := c.newGroup(1)
		config := home.replicaConfig(1)
		must(t, node.Found(config))
		config.Home, config.Listener = 0, c.listen()
		if err := node.RunReplica(t.Context(), config); err == nil || !strings.Contains(err.Error(), "belongs to home 1") {
			t.Errorf("running a home's disk as the orderer's: %v", err)
		}
	})
}

func TestAFollowerCopiesForAHomesLeaderThatCannotReachTheOrderer(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		c.startWithHomes(0)
		home := c.newGroup(1)
		home.members[1].apart, home.members[2].apart = true, true
		home.found()
		for home.awaitCaughtUp(); home.leader() == 3; home.awaitCaughtUp() {
			home.powerOff(3)
			home.leader()
			home.powerOn(3)
		}
		home.add()
		c.once("w", "mail", "{'key':'1'}")
		c.delivered("mail 1")
	})
}

// The orderer's next chunks would stop the home. Here none comes, and the home still has the page as unsent.
func TestAGatewayRefusesAHomeWhoseDisksHaveAllGoneBack(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		home := c.startWithHomes(1)[1]
		c.shop.fail("/page", http.StatusServiceUnavailable)
		c.once("w", "page", "{'key':'1'}")
		c.await("the page waits in the home", func() bool { return home.described().Get("services.0.postponed").Int() == 1 })
		home.powerOff(1, 2, 3)
		old := map[uint64]*crashDisk{}
		for id, m := range home.members {
			old[id] = m.disk.afterCrash()
		}
		c.shop.fail("/page", 0)
		home.powerOn(1, 2, 3)
		c.delivered("page 1")
		c.await("both gateways have heard from the home since", func() bool {
			return home.described().Get("answers").Bool() && c.curlAt(1, "GetStatus", "{'members':true}").Get("homes.0.answers").Bool()
		})

		home.powerOff(1, 2, 3)
		for id, m := range home.members {
			m.disk, m.apart = old[id], true
		}
		home.powerOn(1, 2, 3)
		c.await("the gateway has made up its mind", func() bool {
			shown := home.described()
			return shown.Get("answers").Bool() || strings.Contains(shown.Raw, "earlier time")
		})
		home.described().has("answers", "false")
		if effects, _ := c.shop.seen(); len(effects) != 1 {
			t.Errorf("the shop saw %q", effects)
		}
	})
}

// The second group has a leader, but waiting for that one would never end.
func TestAHomeIsRefusedAtAddressesWhereItHasNoLeader(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		orderer := c.startWithHomes(0)[0]
		absent, mistaken := c.newGroup(1), &group{cluster: c, home: 1, addresses: orderer.addresses}
		absent.askToAdd().fails(http.StatusBadRequest, "INVALID", "no leader of home 1")
		mistaken.askToAdd().fails(http.StatusBadRequest, "INVALID", "no leader of home 1")
	})
}
