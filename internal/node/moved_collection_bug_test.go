package node_test

import (
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
)

// The collection's first record is with a workflow whose deciding call is on its way. An operator moves the records
// to PostgreSQL, without force. Either that is refused, or the workflow does not commit, or its record can be read.
func TestMovingACollectionDoesNotLoseTheWriteOfAnIntent(t *testing.T) {
	if knownbug.Open(t, "moved-collection") {
		return
	}
	db, c := pgtest.Start(t), startWithADecidingCall(t)
	c.text += "\n[records.orders]\n"
	must(t, c.apply(false))
	w := c.begin("w")
	w.call("orders.put", "{'key':'1','value':'shipped'}").has("answer.kind", "OK")
	w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
	arrived, release := c.shop.stall("/sit")
	defer release()
	ended := make(chan response, 1)
	go func() { ended <- w.commit() }()
	<-arrived

	t.Logf("the change was answered with: %v", c.apply(false, "[runtime]\n", "[runtime]\nrecords = '"+db.URL+"'\n"))
	release()
	if (<-ended).Get("outcome.state").Str != "COMMITTED" {
		return
	}
	if order := c.begin("later").call("orders.get", "{'key':'1'}").has("answer.kind", "OK").Get("answer.value").Raw; order != `"shipped"` {
		t.Fatalf("the workflow has committed, but a later one finds its order to be %s", order)
	}
}
