package node_test

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

// slowCommits passes connections on to a database. After hold, it keeps back the database's answer to a COMMIT until release.
func slowCommits(t *testing.T, database string) (address string, hold func() (held <-chan struct{}), release func()) {
	var mu sync.Mutex
	var held chan struct{}
	released := make(chan struct{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	serve := func(in, out net.Conn) {
		defer in.Close()
		defer out.Close()
		go func() {
			defer out.Close()
			buffer := make([]byte, 1<<16)
			for n, err := in.Read(buffer); err == nil; n, err = in.Read(buffer) {
				_, _ = out.Write(buffer[:n])
			}
		}()
		buffer := make([]byte, 1<<16)
		for n, err := out.Read(buffer); err == nil; n, err = out.Read(buffer) {
			mu.Lock()
			first := held
			if first != nil && strings.Contains(string(buffer[:n]), "COMMIT") {
				held = nil
			} else {
				first = nil
			}
			mu.Unlock()
			if first != nil {
				close(first)
				<-released
				return // as when a request times out
			}
			_, _ = in.Write(buffer[:n])
		}
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", database); err == nil {
				go serve(in, out)
			}
		}
	}()
	hold = func() <-chan struct{} {
		mu.Lock()
		defer mu.Unlock()
		held = make(chan struct{})
		return held
	}
	return listener.Addr().String(), hold, sync.OnceFunc(func() { close(released) })
}

// renameMidCommit renames the database of runtime.records while it has applied the workflow w, and its answer is on the way.
func renameMidCommit(t *testing.T, force bool) (db *pgtest.Database, c *cluster) {
	db = pgtest.Start(t)
	address, hold, release := slowCommits(t, db.Address)
	t.Cleanup(release)
	url := strings.Replace(db.URL, db.Address, address, 1)
	c = prepare(t, "records = '"+url+"'")
	c.text += "\n[records.orders]\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.once("warm", "orders.put", "{'key':'0','value':0}")

	w := c.named("w")
	w.send("Begin", "'timeout_ms':5000").has("outcome.state", "OPEN")
	w.call("charge", "{'key':'ann','n':5}").has("answer.kind", "OK")
	w.call("orders.put", "{'key':'1','value':'paid'}").has("answer.kind", "OK")
	w.call("mail", "{'key':'thanks'}").has("answer.kind", "HELD")
	held := hold()
	caller, err := net.Dial("tcp", c.gateways[0])
	must(t, err)
	t.Cleanup(func() { caller.Close() })
	body := doubleQuotes("{" + w.id + "," + w.count() + "}")
	fmt.Fprintf(caller, "POST /v1/Commit HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	<-held

	refusal := c.apply(force, "records = '"+url+"'", "records = 'db'", "[records.orders]", "[records.orders]\n[services.db]\ndriver = 'postgres'\nurl = '"+url+"'")
	// A forced change is in force, but does not succeed while the workflow may yet commit under the earlier one.
	if refusal == nil || strings.Contains(refusal.Error(), `is in force, but workflows such as ["w"]`) != force {
		t.Fatalf("the change was answered with: %v", refusal)
	}
	if !force {
		release()
	}
	return db, c
}

// An operator gives the database of runtime.records a name, as docs/records.md suggests, while a commit is with it.
// The change is refused, and that workflow still ends.
func TestRenamingADatabaseDoesNotStrandItsIntents(t *testing.T) {
	db, c := renameMidCommit(t, false)
	state := ""
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		if state = c.curlAt(1, "GetOutcome", "{'workflow':'w'}").Get("state").Str; state == "COMMITTED" {
			return
		}
	}
	effects, _ := c.shop.seen()
	t.Fatalf("25 s after its deadline the workflow is %s and nothing is parked. The database has the orders %q, the shop saw %q, and mailed is %t",
		state, db.Text(t, "SELECT * FROM records_orders ORDER BY key"), effects, slices.Contains(effects, "mail thanks"))
}

// With force the workflow is parked. The database has its row under the new name, so the operator cannot give it up.
func TestForcedRenamingOfADatabaseParksItsIntents(t *testing.T) {
	_, c := renameMidCommit(t, true)
	c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	parked := "'round':1,'effect':" + c.curl("ListParked", "{}").Get("parked.0.effect").Raw
	c.curl("Resolve", "{'action':'GIVE_UP',"+parked+"}").fails(http.StatusBadRequest, "INVALID", "has applied this commit")
	c.curl("Resolve", "{'action':'DONE',"+parked+"}").has("code", "")
	c.delivered("ann-5", "mail thanks")
}
