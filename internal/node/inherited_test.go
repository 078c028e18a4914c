package node_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/node"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
)

// resendAll gives an operator's word that the lost history resolved nothing.
func (c *cluster) resendAll() {
	for _, service := range c.status().Get("services.#(owed>0)#.name").Array() {
		if r := c.curl("Resolve", "{'action':'RESEND','service':"+service.Raw+"}"); r.status != http.StatusOK {
			c.t.Fatalf("resending to %s: %s", service, r.Raw)
		}
	}
}

func (c *cluster) launchForBackups() (stopReplicas []func()) {
	limits := core.DefaultLimits()
	limits.CheckpointTime = 100 * time.Millisecond
	return c.launch(replica.Config{Found: true, Limits: limits}, vfs.NewMem())
}

func (c *cluster) launchRestored(backup []byte) {
	disk := replica.Config{ID: 1, Dir: "data", FS: vfs.NewMem(), CacheBytes: 1 << 20}
	must(c.t, node.Restore(disk, bytes.NewReader(backup)))
	c.launch(replica.Config{}, disk.FS)
	c.open()
}

// awaitNothingMoves returns the number of parked effects once no relay has a job.
func (c *cluster) awaitNothingMoves() int64 {
	c.once("a relay has joined", "note", "{'key':'new'}")
	c.await("all that is owed is parked or behind that", func() bool {
		return c.status().Get("services.#(in_flight>0)#|#").Int() == 0
	})
	return c.status().Get("parked").Int()
}

func TestARestoredCopySendsNothingThatItInheritedUntilAnOperatorSaysSo(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	stopReplicas := c.launchForBackups()
	c.shop.fail("/mail", http.StatusServiceUnavailable)
	c.shop.fail("/writes", http.StatusServiceUnavailable)
	c.once("mailed", "mail", "{'key':'1'}")
	c.once("first", "put", "{'key':'a','n':1}")
	c.once("second", "put", "{'key':'a','n':2}")
	backup := c.backUp()
	stopAll(c.stops, stopReplicas)
	c.shop.fail("/mail", 0)
	c.shop.fail("/writes", 0)

	c.launchRestored(backup)
	if parked := c.awaitNothingMoves(); parked != 2 {
		t.Fatalf("%d effects are parked, and not the mail and the first write", parked)
	}
	c.curl("Resolve", "{'action':'RESEND','service':'mistyped'}").fails(http.StatusNotFound, "NOT_FOUND", "mistyped")
	c.resendAll()
	c.delivered("note new", "mail 1", "a=1", "a=2")
}

func TestAnEffectThatWasRetriedAfterTheBackupIsNotSentAgainUnderItsOldKey(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	stopReplicas := c.launchForBackups()
	c.shop.fail("/mail", http.StatusServiceUnavailable)
	c.once("mailed", "mail", "{'key':'1'}")
	backup := c.backUp()

	c.shop.fail("/mail", http.StatusUnprocessableEntity)
	effect := c.firstParked(1).Get("effect").Raw
	c.shop.fail("/mail", 0)
	c.curl("Resolve", "{'round':1,'action':'RETRY','effect':"+effect+"}")
	c.delivered("mail 1")
	stopAll(c.stops, stopReplicas)

	c.launchRestored(backup)
	if c.awaitNothingMoves() == 1 {
		c.firstParked(1).has("effect", effect, "in_doubt", "true")
		c.curl("Resolve", "{'round':1,'action':'DONE','effect':"+effect+"}")
	}
	c.delivered("mail 1", "note new")
}
