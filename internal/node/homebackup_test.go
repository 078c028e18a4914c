package node_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice/client"
	"sluice/internal/node"
	"sluice/internal/replica"
)

// backUpAll returns the backup of each group, by number.
func (c *cluster) backUpAll() map[uint32]*bytes.Buffer {
	var files map[uint32]*bytes.Buffer
	c.await("there is a backup", func() bool {
		files = map[uint32]*bytes.Buffer{}
		err := node.Backup(c.t.Context(), c.config.Replicas[2], nil, func(home uint32) (io.Writer, error) {
			files[home] = new(bytes.Buffer)
			return files[home], nil
		})
		if err != nil {
			c.t.Log(err)
		}
		return err == nil
	})
	return files
}

func (c *cluster) loseAll(groups []*group) {
	stopAll(c.stops)
	for _, g := range groups {
		g.powerOff(1, 2, 3)
	}
}

// restoreAll restores every group at new addresses, and returns them by number. The orderer does not know those yet.
func (c *cluster) restoreAll(files map[uint32]*bytes.Buffer) (groups []*group) {
	for number := range uint32(len(files)) {
		g := c.newGroup(number)
		must(c.t, node.Restore(g.replicaConfig(1), bytes.NewReader(files[number].Bytes())))
		if number == 0 {
			c.launchOrderer(g)
			c.open()
		} else {
			g.powerOn(1, 2, 3)
		}
		groups = append(groups, g)
	}
	return groups
}

func (g *group) awaitSound() {
	g.await("the home has heard from the orderer", func() bool {
		home := g.described()
		return home.Get("answers").Bool() && !home.Get("trouble").Exists() && home.Get("lag_ms").Int() < 1000
	})
}

func TestABackupUnderLoadHasEveryGroupAtOneCut(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		groups := c.startWithHomes(2)
		load := c.startTraffic()
		load.mu.Lock()
		confirmed := maps.Clone(load.epochs)
		load.mu.Unlock()
		files := c.backUpAll()
		load.awaitMore()
		load.check()
		c.loseAll(groups)
		before, _ := c.shop.seen()

		for _, home := range c.restoreAll(files)[1:] {
			home.add().awaitSound()
		}
		for id, epoch := range confirmed {
			c.curl("GetOutcome", "{'workflow':'"+id+"'}").has("state", "COMMITTED", "epoch", fmt.Sprint(epoch))
		}
		c.await("what was owed is settled", func() bool {
			for _, e := range c.curl("ListParked", "{}").Get("parked").Array() {
				c.curl("Resolve", fmt.Sprintf("{'action':'DONE','effect':%s,'round':%s}", e.Get("effect").Raw, e.Get("round").Raw))
			}
			return c.status().Get("held_effects").Int() == 0
		})
		commit(t, c.dial(c.gateways...), "new", "sent", func(s *script) any { s.call("mail", "new", 0); return "sent" })
		c.delivered(append(before, "mail new")...)
	})
}

// The page has no key, and was sent after the backup. The mail is sent again under its key.
func TestRestoredHomesSendNothingUntilAnOperatorSaysSo(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		c.configure("service = \"pager\"\norder = \"all\"", `service = "pager"`) // so that it does not wait for the mails
		groups := c.startWithHomes(2)
		c.shop.fail("/mail", http.StatusServiceUnavailable)
		c.shop.fail("/page", http.StatusServiceUnavailable)
		c.once(idAt(1, "first"), "mail", "{'key':'1'}")
		c.once(idAt(2, "second"), "mail", "{'key':'2'}")
		c.once(idAt(2, "paged"), "page", "{'key':'1'}")
		files := c.backUpAll()
		c.shop.fail("/page", 0)
		c.await("the page is sent", func() bool { return c.status().Get("held_effects").Int() == 2 })
		c.loseAll(groups)
		c.shop.fail("/mail", 0)

		if err := node.Restore(c.newGroup(1).replicaConfig(1), bytes.NewReader(files[2].Bytes())); err == nil {
			t.Error("home 2's backup was restored as home 1")
		}
		for _, home := range c.restoreAll(files)[1:] {
			home.add().awaitSound()
		}
		c.firstParked(2).has("workflow", idAt(1, "first"), "in_doubt", "true")
		if effects, _ := c.shop.seen(); len(effects) != 1 {
			t.Fatalf("the shop saw %q", effects)
		}
		c.resendAll()
		c.await("the mails are sent", func() bool { return c.status().Get("held_effects").Int() == 1 })
		page := c.firstParked(1).has("tool", "page", "in_doubt", "true")
		c.curl("Resolve", fmt.Sprintf("{'action':'DONE','effect':%s,'round':%s}", page.Get("effect").Raw, page.Get("round").Raw))
		if got := c.delivered("page 1", "mail 1", "mail 2"); got[1] != "mail 1" {
			t.Errorf("the mails are out of order: %q", got)
		}
	})
}

func TestGroupsFromTwoBackupsCommitNothing(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		groups := c.startWithHomes(1)
		older := c.backUpAll()
		c.once("between", "mail", "{'key':'1'}")
		c.drain()
		newer := c.backUpAll()
		c.loseAll(groups)
		for _, files := range []map[uint32]*bytes.Buffer{{0: older[0], 1: newer[1]}, {0: newer[0], 1: older[1]}} {
			groups := c.restoreAll(files)
			home := groups[1].add()
			c.await("both have noticed", func() bool {
				return strings.Contains(home.described().Get("trouble").Str, "one backup") &&
					strings.Contains(c.curl("Begin", "{'workflow':'new'}").Get("message").Str, "one backup")
			})
			c.loseAll(groups)
		}
		if effects, _ := c.shop.seen(); !slices.Equal(effects, []string{"mail 1"}) {
			t.Errorf("the shop saw %q", effects)
		}
	})
}

// recoverFrom has a group lose all but one disk, and recovers that.
func (g *group) recoverFrom(survivor uint64) error {
	config := g.replicaConfig(survivor)
	config.Peers = map[uint64]string{1: "127.0.0.1:1", 2: "127.0.0.1:1", 3: "127.0.0.1:1"} // a cable takes connections
	var found node.Salvage
	var err error
	if g.home == 0 {
		found, err = node.Recover(g.t.Context(), config, true)
	} else {
		found, err = node.RecoverHome(g.t.Context(), config, node.Orderer{Replicas: g.config.Replicas}, true)
	}
	if len(found.Unasked) > 0 {
		g.t.Fatalf("groups %v were not asked", found.Unasked)
	}
	for id, m := range g.members {
		if id != survivor && err == nil {
			m.disk = newCrashDisk()
		}
	}
	return err
}

func TestAGroupThatHasLostItsMajorityIsRecoveredBesideTheOthers(t *testing.T) {
	t.Parallel()
	for name, number := range map[string]int{"the orderer": 0, "a home": 1} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := prepare(t, forgetful)
				groups := c.startWithHomes(1)
				lost, home := groups[number], groups[1]
				lost.awaitCaughtUp()
				survivor := lost.leader()
				lagging := survivor%3 + 1
				c.await("every disk is whole", func() bool { return lost.isComplete(lagging) && lost.isComplete(survivor) })
				lost.powerOff(lagging)
				c.once("delivered", "mail", "{'key':'1'}")
				c.drain()
				c.shop.fail("/mail", http.StatusServiceUnavailable)
				c.once("owed", "mail", "{'key':'2'}")
				c.awaitForgetting()
				survivor = lost.leader() // which has all that its group has confirmed
				lost.powerOff(1, 2, 3)

				if err := lost.recoverFrom(lagging); err == nil || !strings.Contains(err.Error(), "has seen more") {
					t.Fatalf("recovering a disk that the other group is ahead of: %v", err)
				}
				must(t, lost.recoverFrom(survivor))
				stopAll(c.stops)
				c.shop.fail("/mail", 0)
				lost.powerOn(1, 2, 3)
				if lost != home { // whose copiers follow only the orderer that they first met
					home.powerOff(1, 2, 3)
					home.powerOn(1, 2, 3)
				}
				c.restartGateways()
				home.awaitSound()
				c.open()
				c.firstParked(1).has("workflow", "owed", "in_doubt", "true")
				c.resendAll()
				c.await("new workflows may begin", func() bool { return c.begins("any") == "OPEN" })
				again, err := run(t, c.dial(c.gateways...), client.Workflow{ID: "new"}, func(s *script) any { return s.call("note", "new", 0) })
				must(t, err)
				c.curl("GetOutcome", "{'workflow':'delivered'}").has("state", "COMMITTED")
				c.curl("GetOutcome", "{'workflow':'new'}").has("epoch", fmt.Sprint(again.Epoch))
				c.await("the mail is sent or in doubt", func() bool { return c.status().Get("held_effects").Int() == c.status().Get("parked").Int() })
				if mail := c.curl("ListParked", "{}").Get("parked.0"); mail.Exists() { // it was committed in the log's last seconds
					c.resolveAfterTimeout("RETRY", mail)
				}
				c.delivered("mail 1", "mail 2", "note new")
			})
		})
	}
}

func (g *group) isComplete(id uint64) bool {
	_, err := g.members[id].disk.Stat("data/data/INCOMPLETE")
	return err != nil
}

// One of a home's addresses leads to a follower of the orderer, which answers as soon as the home's own follower does.
func TestABackupCopiesNoOtherGroupInAHomesPlace(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		groups := c.startWithHomes(1)
		orderer, home := groups[0], groups[1]
		home.awaitCaughtUp()
		home.powerOff(3)
		stranger, lost := orderer.addresses[orderer.leader()%3+1], home.members[3]
		lost.mu.Lock()
		lost.address = stranger
		lost.mu.Unlock()
		for range 10 {
			_, of, err := replica.ReadBackupHead(bufio.NewReader(c.backUpAll()[1]))
			if err != nil || of != 1 {
				t.Fatalf("the backup of home 1 is of %s: %v", replica.GroupName(of), err)
			}
		}
	})
}
