// The test logs, loses and replays 50 MB, which takes over ten minutes under the race detector.
//go:build integration && !race

package node_test

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/txn/losses"
)

func TestAllThatAListedStandbyLacksIsNamedHoweverFarItLags(t *testing.T) {
	t.Parallel()
	const large = `[tools.DB_file]
service = 'DB'
resources = ['DB_files']
request = { sql = 'INSERT INTO notes VALUES (left($1, 1))', params = ['{text}'] }
`
	c, databases := launchLossy(t, strings.Replace(lossyConfig, "[records.DB]", "timeout = '4s'\n[records.DB]", 1)+large, directly, "db")
	db, arguments := databases["db"], "{'text':'"+strings.Repeat("x", 60<<10)+"'}"
	c.commitAll("shipped", "db_file", arguments)
	db.detach()
	confirmed, ended := 0, make(chan bool, 1)
	for waits := false; ; {
		if confirmed*len(arguments) > 4*losses.LagBytes {
			t.Fatal("commits never wait")
		}
		w := c.begin(fmt.Sprint("w", confirmed))
		w.call("db_file", arguments).has("answer.kind", "HELD")
		go func() { ended <- w.commit().Get("outcome.state").Str == "COMMITTED" }()
		c.await("it commits, or waits for the standby", func() bool {
			waits = len(ended) == 0 && confirmed*len(arguments) > losses.TailBytes && c.statusSays("as many commits as Sluice can remember")
			return waits || len(ended) > 0
		})
		if waits {
			break
		}
		if !<-ended {
			t.Fatalf("workflow %d has not committed", confirmed)
		}
		confirmed++
	}
	db.promote()
	c.await("the loss is named", func() bool { return c.curl("ListParked", "{}").Get("parked.#(lost==true)").Exists() })
	c.curl("Resolve", "{'action':'REPLAY','service':'db','inexact':true}").has("replayed", fmt.Sprint(confirmed), "stopped", "")
	if <-ended {
		confirmed++
	}
	if got := db.standby.Text(t, "SELECT count(*) - 1 FROM notes"); got != fmt.Sprint(confirmed) {
		t.Errorf("the database has %s of %d commits", got, confirmed)
	}
}
