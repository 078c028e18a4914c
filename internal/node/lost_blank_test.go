//go:build integration

package node_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
)

const dropOwnTables = "DROP TABLE sluice_calls, sluice_progress, sluice_verdicts"

func (c *cluster) replayFrom(service, firstMissing string) response {
	return c.curl("Resolve", "{'action':'REPLAY','service':'"+service+"','first_missing':'"+firstMissing+"'}")
}

// commitFirst lets a replay trust Sluice's tables in "db". It changes no row.
func (c *cluster) commitFirst() { c.commitAll("earlier", "db_add", "{'key':'b','n':0}") }

func TestNoReplayRepeatsAWriteWhoseRecordWasDropped(t *testing.T) {
	t.Parallel()
	for name, drop := range map[string]string{
		"the tables": dropOwnTables, "the function too": dropOwnTables + "; DROP FUNCTION sluice_unexpected", "the rows": "TRUNCATE sluice_calls, sluice_progress",
	} {
		t.Run(name, func(t *testing.T) {
			c, databases := startLossy(t, "db")
			db := databases["db"].primary
			c.commitAll("first", "db_add", "{'key':'a','n':1}")
			c.commitAll("sql", "db_order", "{'key':'o'}")
			c.commitAll("holds", "db_hold", "{'key':'h'}")
			db.Run(t, drop)
			list := c.awaitLost("['first','sql','holds']")
			if reason := list.Get("parked.0.reason").Str; !strings.Contains(reason, "may have been dropped") {
				t.Errorf("the reason is %q", reason)
			}
			for _, inexact := range []string{"false", "true"} {
				replayed := c.curl("Resolve", "{'action':'REPLAY','service':'db','inexact':"+inexact+"}")
				if !strings.Contains(replayed.Get("stopped").Str, "--first-missing") {
					t.Errorf("the replay has answered %s", replayed.Raw)
				}
			}
			c.resolveListed(list, 0, "RETRY").fails(http.StatusBadRequest, "INVALID", "stays parked")
			c.wantCounts(db, "a,1;b,0")

			c.replayFrom("db", "none").has("found", "3", "replayed", "0", "kept", "0")
			dump := db.Dump(t)
			c.commitAll("later", "db_add", "{'key':'a','n':10}")
			newer := db.Dump(t)
			c.commitAll("lost", "db_add", "{'key':'a','n':100}")
			db.Restore(t, dump)
			c.awaitLost("['later','lost']")
			db.Restore(t, newer)
			c.replay("db").has("found", "1", "replayed", "1")
			c.wantCounts(db, "a,111;b,0")
			if rows := db.Text(t, "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM notes)"); rows != "1,1" {
				t.Errorf("the orders and the notes are %s", rows)
			}
		})
	}
}

func TestADumpWithoutOurTablesIsReplayedFromItsFirstMissingCommit(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"].primary
	c.commitAll("dumped", "db_add", "{'key':'a','n':1}")
	c.commitAll("lost", "db_add", "{'key':'a','n':10}")
	c.commitAll("lost too", "db_add", "{'key':'a','n':100}")
	db.Run(t, "UPDATE counts SET n = 1 WHERE k = 'a'; "+dropOwnTables)
	first := c.awaitLost("['dumped','lost','lost too']").Get("parked.1.effect").String()
	c.replayFrom("db", "all").fails(http.StatusBadRequest, "INVALID", "none, oldest or")
	c.replayFrom("db", first).has("found", "1", "replayed", "2")
	c.replayFrom("db", first).fails(http.StatusBadRequest, "INVALID", "not parked as lost")
	c.commitAll("later", "db_add", "{'key':'b','n':1}")
	c.wantCounts(db, "a,111;b,1")
}

func TestAnIntentThatMeetsDroppedTablesIsLeftToAPerson(t *testing.T) {
	var held sync.RWMutex
	c, east, _ := startHalves(t, func(_, _ string, toServer bool) bool {
		if toServer {
			held.RLock()
			defer held.RUnlock()
		}
		return true
	})
	w := c.begin("in flight")
	w.call("east_add", "{'key':'a','n':10}")
	held.Lock()
	answered := commitAside(w)
	c.await("it awaits its verdict", func() bool { return strings.Contains(c.curl("ListWorkflows", "{}").Raw, "verdict") })
	east.primary.Run(t, dropOwnTables)
	held.Unlock()
	c.awaitLost("['shipped']")
	c.replayFrom("east", "none").has("found", "1", "in_doubt", "1")
	c.wantCounts(east.primary, "a,5;b,0")
	c.resolveListed(c.curl("ListParked", "{}"), 0, "RETRY").has("code", "")
	(<-answered).has("outcome.state", "COMMITTED")
	c.wantCounts(east.primary, "a,15;b,0")
}

// No row shows an operator whether a reservation is there, so none is left to that word.
func TestAReplayInABlankDatabaseRestoresEachOpenReservation(t *testing.T) {
	t.Parallel()
	const noReservation = "; DELETE FROM sluice_pins_counts; UPDATE counts SET held = 0"
	for name, test := range map[string]struct{ loss, firstMissing string }{
		"only the tables are dropped": {"", "none"},
		"a dump has every write":      {noReservation, "none"},
		"a dump has none":             {noReservation + ", n = 10; DELETE FROM parcels", "oldest"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPromising(t)
			c.shipment("applied", "1").commit().has("outcome.state", "COMMITTED")
			answer := c.callOut("promised", "2")
			c.db.Run(t, "SET sluice_guard.force = on; "+dropOwnTables+test.loss)
			list := c.awaitLost("['applied','applied','promised']")
			list.has("parked.0.arguments.writes", "", "parked.1.arguments.writes.0.amount", "-3", "parked.2.arguments.writes", "")
			if reason := list.Get("parked.2.reason").Str; strings.Contains(reason, "committed") {
				t.Errorf("the reason for a promise is %q", reason)
			}
			c.replay("db").has("replayed", "0", "kept", "1")
			c.replayFrom("db", test.firstMissing).has("kept", "0")
			c.want("7 3 1 1")
			(<-answer()).has("outcome.state", "COMMITTED")
			c.want("4 0 2 0")
		})
	}
}

func TestAnOpenPromiseThatWasTheFirstCommitIsReplayedWithNoWord(t *testing.T) {
	c := startPromising(t)
	answer := c.callOut("promised", "2")
	c.db.Run(t, "SET sluice_guard.force = on; "+dropOwnTables+"; DELETE FROM sluice_pins_counts; UPDATE counts SET held = 0")
	c.awaitLost("['promised']")
	c.replay("db").has("replayed", "1")
	c.want("10 3 0 1")
	(<-answer()).has("outcome.state", "COMMITTED")
	c.want("7 0 1 0")
}

func TestAReleaseIsRepeatedOnAnyWordButNeedNotSucceed(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]string{"the dump precedes it": "", "the pins are dropped too": ", sluice_pins_counts"} {
		t.Run(name, func(t *testing.T) {
			c := startPromising(t)
			c.shipment("applied", "1").commit().has("outcome.state", "COMMITTED")
			answer := c.callOut("released", "1")
			c.db.Run(t, "SET sluice_guard.force = on; CREATE TABLE pins AS TABLE sluice_pins_counts")
			(<-answer()).has("outcome.state", "ABORTED")
			c.await("it is released", func() bool { return c.db.Text(t, promisedState) == "7 0 1 0" })
			if loss == "" {
				c.db.Run(t, "INSERT INTO sluice_pins_counts TABLE pins; UPDATE counts SET held = 3")
			}
			c.db.Run(t, dropOwnTables+loss)
			c.awaitLost("['applied','applied','released','released']")
			c.replayFrom("db", "none").has("kept", "0")
			wantRow(t, c.db, "SELECT n, held FROM counts", "7,0")
		})
	}
}
