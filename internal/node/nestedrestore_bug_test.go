package node_test

import (
	"net/http"
	"slices"
	"testing"

	"sluice/internal/lab/knownbug"
)

// The record stock/a is not in use at the backup, but stock/a/line is, and an opaque tool has read under stock.
func TestARestoredClusterReadsARecordWithAnotherBelowItFromItsService(t *testing.T) {
	if knownbug.Open(t, "restore-stale-records") {
		return
	}
	c := prepare(t)
	c.text += "\n[tools.put_line]\nrecords = 'stock'\nop = 'put'\nkey = '{key}/line'\nvalue = 'n'\n"
	c.text += "\n[tools.list_stock]\nservice = 'shop'\ntier = 'read'\nresources = ['stock']\nrequest = { path = '/seats', refused.status = [404] }\n"
	c.configure("/records/{@record}", "/records/{@record...}")
	stopReplicas := c.launchForBackups()
	c.once("listed", "list_stock", "{}")
	c.once("first", "put", "{'key':'a','n':1}")
	c.drain()
	c.shop.fail("/writes", http.StatusServiceUnavailable)
	w := c.begin("owed")
	w.call("put_line", "{'key':'a','n':7}").has("answer.kind", "OK")
	w.commit().has("outcome.state", "COMMITTED")
	backup := c.backUp()
	c.shop.fail("/writes", 0)
	c.once("moved on", "put", "{'key':'a','n':2}")
	c.delivered("a=1", "a/line=7", "a=2")
	for _, stop := range slices.Concat(c.stops, stopReplicas) {
		stop()
	}

	c.launchRestored(backup)
	reader := c.begin("reader")
	answer := reader.call("get", "{'key':'a'}")
	if outcome := reader.commit(); answer.Get("answer.value").Raw == "1" && outcome.Get("outcome.state").Str == "COMMITTED" {
		t.Errorf("the service has a=2, and a workflow has committed on the backup's a=1")
	}
}
