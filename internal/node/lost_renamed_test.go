//go:build integration

package node_test

import (
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// renaming returns the changes that give a service of lossyConfig another name.
func renaming(from, to string) []string {
	return []string{"[services." + from + "]", "[services." + to + "]", "service = '" + from + "'", "service = '" + to + "'"}
}

func TestARenamedDatabaseAnswersForItsEarlierCommits(t *testing.T) {
	t.Parallel()
	add := []string{"west_add", "{'key':'a','n':5}"}
	joint := append([]string{"east_add", "{'key':'a','n':5}"}, add...)
	for name, test := range map[string]struct {
		renamed       string
		before, after []string
	}{
		"no commit since":    {"west", add, nil},
		"a commit since":     {"west", add, add},
		"a statement":        {"west", []string{"west_hold", "{'key':'seat'}"}, nil},
		"a participant":      {"west", joint, nil},
		"a vote since":       {"west", joint, joint},
		"only a coordinator": {"east", joint, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c, databases := startLossy(t, "east", "west")
			west := databases["west"].primary
			c.commitAll("stocks", "west_add", "{'key':'a','n':10}")
			c.commitAll("makes east the coordinator", "east_add", "{'key':'b','n':1}")
			dump := west.Dump(t)
			c.commitAll("before", test.before...)
			must(t, c.apply(false, renaming(test.renamed, "interim")...))
			must(t, c.apply(false, renaming(test.renamed, "ledger")...))
			lost := "['before']"
			if test.after != nil {
				c.commitAll("after", test.after...)
				lost = "['before','after']"
			}
			west.Restore(t, dump)
			parked := c.awaitLost(lost)
			service := parked.Get("parked.0.service").Str
			c.replay(service).has("kept", "1") // its tools have another service now
			c.resolveListed(parked, 0, "DONE").has("code", "")
			if test.after != nil {
				c.replay(service).has("replayed", "1")
			}
			c.awaitCommit("west_add", "{'key':'b','n':1}")
			c.curl("ListParked", "{}").has("parked.0.reason", "")
		})
	}
}

func TestAReplayFindsACommitFromBeforeARename(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"].primary
	c.commitAll("stocks", "db_add", "{'key':'a','n':10}")
	older := db.Dump(t)
	c.commitAll("before", "db_add", "{'key':'a','n':5}")
	newer := db.Dump(t)
	must(t, c.apply(false, renaming("db", "ledger")...))
	for range 2 {
		db.Restore(t, older)
		c.awaitLost("['before']")
		db.Restore(t, newer)
		c.replay("ledger").has("found", "1")
	}
	c.awaitCommit("db_add", "{'key':'b','n':1}")
	c.wantCounts(db, "a,15;b,1")
}

func TestAHistoryFollowsItsDatabaseToANewNameAndURL(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	c.commitFirst()
	dump := db.primary.Dump(t)
	c.commitAll("before", "db_add", "{'key':'a','n':5}")
	must(t, c.apply(false, append(renaming("db", "ledger"), db.url, db.primary.URL)...))
	db.primary.Restore(t, dump)
	c.resolveListed(c.awaitLost("['before']"), 0, "GIVE_UP").has("code", "")
	c.awaitCommit("db_add", "{'key':'a','n':1}")
}

func TestADroppedNameIsNotGivenToAnEmptyDatabase(t *testing.T) {
	c, databases := startLossy(t, "db")
	db, whole := databases["db"], strings.NewReplacer("DB", "db", "URL", databases["db"].url).Replace(lossyConfig)
	c.commitFirst()
	must(t, c.apply(false, whole, ""))
	empty := pgtest.Start(t)
	if err := c.apply(false, db.url, empty.URL); err == nil || !strings.Contains(err.Error(), "another name") {
		t.Fatalf("the change is answered with %v", err)
	}
	must(t, c.apply(false, db.url, db.primary.URL))
	c.awaitCommit("db_add", "{'key':'a','n':1}")
}

func TestADroppedDatabaseThatHasLostItsIDIsNotTakenForNew(t *testing.T) {
	c, databases := startLossy(t, "db")
	db, whole := databases["db"], strings.NewReplacer("DB", "db", "URL", databases["db"].url).Replace(lossyConfig)
	c.commitFirst()
	dump := db.primary.Dump(t)
	c.commitAll("lost", "db_add", "{'key':'a','n':5}")
	must(t, c.apply(false, whole, ""))
	db.primary.Restore(t, dump)
	db.primary.Run(t, "DELETE FROM sluice_progress WHERE lane LIKE 'id #%'")
	if err := c.apply(false, renaming("db", "ledger")...); err == nil || !strings.Contains(err.Error(), "add it as db") {
		t.Fatalf("the change is answered with %v", err)
	}
	must(t, c.apply(true))
	c.awaitLost("['lost']")
}

func TestARenameThatAHistoryCannotFollowIsRefused(t *testing.T) {
	c, databases := startLossy(t, "db")
	db := databases["db"]
	wantRefused := func(err error, reason string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Fatalf("the change is answered with %v, want %q", err, reason)
		}
	}
	db.detach()
	c.commitAll("lost", "db_add", "{'key':'a','n':10}")
	wantRefused(c.apply(false, append(renaming("db", "ledger"), db.url, db.primary.URL+"&dbname=template1")...), "in two steps")
	respelled := db.primary.Tap(t, func([]byte, bool) bool { return true })
	wantRefused(c.apply(true, "[services.db]", "[services.second]\ndriver = 'postgres'\nurl = '"+respelled+"'\n[services.db]"), "keep one service")
	another := "[services.db]\ndriver = 'postgres'\nurl = '" + db.primary.URL + "&dbname=template1'\n[services.ledger]"
	wantRefused(c.apply(true, append([]string{"[services.db]", another}, renaming("db", "ledger")...)...), "another name")
	db.promote()
	c.awaitLost("['lost']")
	wantRefused(c.apply(true, renaming("db", "ledger")...), "first replay")
}

func TestAReplayStopsAtAWordThatReadsTheClock(t *testing.T) {
	t.Parallel()
	for kind, test := range map[string]struct {
		value string
		stops bool
	}{
		"timestamptz": {"'now'", true}, "date[]": {"['Today']", true}, "tsrange": {"'[yesterday,)'", true},
		"name[]": {"['unknown']", false}, "text": {"'now'", false}, "text[]": {"['now']", false}, "jsonb": {"{'at':'now'}", false}, "date": {"'2027-01-01'", false},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c, databases := launchLossy(t, strings.Replace(lossyConfig, "columns = ['n']", "columns = ['n', 'at']", 1), directly, "db")
			db := databases["db"]
			db.primary.Run(t, "ALTER TABLE counts ADD at "+kind)
			c.commitFirst()
			db.detach()
			c.commitAll("lost", "db_put", "{'key':'c','value':{'n':1,'at':"+test.value+"}}")
			db.promote()
			c.awaitLost("['lost']")
			if replayed := c.replay("db"); !test.stops {
				replayed.has("replayed", "1")
			} else if !strings.Contains(replayed.Get("stopped").Str, "another time") {
				t.Errorf("the replay has not stopped: %s", replayed.Raw)
			}
		})
	}
}
