package node_test

import (
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

// startWithADecidingCall adds the tool ship, which the shop refuses if its seat is taken.
func startWithADecidingCall(t *testing.T) *cluster {
	c := prepare(t)
	c.text += "\n[tools.ship]\nservice = 'shop'\ndecides = true\nresources = []\nrequest = { path = '/sit', done.has = ['reference'] }\n"
	c.text += "\n[tools.announce]\nservice = 'shop'\ndecides = true\norder = 'all'\nresources = []\nrequest = { path = '/announce' }\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

func TestARefusedDecidingCallLeavesNothing(t *testing.T) {
	c := startWithADecidingCall(t)
	ship := func(workflow string) response {
		w := c.begin(workflow)
		w.call("charge", "{'key':'ann','n':5}")
		w.call("take", "{'key':'a','n':1}")
		w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
		w.call("mail", "{'key':'{{sluice:2.reference}}'}").has("answer.kind", "HELD")
		return w.commit()
	}
	ship("first").has("outcome.state", "COMMITTED")
	c.delivered("ann-5", "sit 7", "a=9", "mail ref-7")
	ship("second").has("outcome.state", "ABORTED", "outcome.error.code", "REFUSED_AT_COMMIT")
	c.delivered("ann-5", "sit 7", "a=9", "mail ref-7", "ann-5", "ann+5")
}

func TestAWorkflowHasOneDeciderAndThatGoesFirst(t *testing.T) {
	c := startWithADecidingCall(t)
	w := c.begin("w")
	w.call("mail", "{'key':'hello'}")
	w.call("announce", "{'key':'overtakes the mail'}").fails(http.StatusBadRequest, "INVALID", "call it first")
	w.call("ship", "{'key':'{{sluice:0.reference}}'}").fails(http.StatusBadRequest, "INVALID", "cannot reference")
	w.call("ship", "{'key':'1'}").has("answer.kind", "HELD")
	w.call("ship", "{'key':'2'}").fails(http.StatusBadRequest, "INVALID", "only one decider")
	w.commit().has("outcome.state", "COMMITTED")
	c.delivered("sit 1", "mail hello")
}

func TestMailWaitsForAWriteThatItsServiceRefuses(t *testing.T) {
	c := start(t)
	c.shop.fail("/writes", http.StatusUnprocessableEntity)
	w := c.begin("refused")
	w.call("take", "{'key':'a','n':1}")
	w.call("book", "{'key':'7'}")
	w.commit().has("outcome.state", "COMMITTED")
	c.await("the write is parked", func() bool { return c.status().Get("parked").Int() == 1 })

	c.begin("on top").call("take", "{'key':'a','n':1}").fails(http.StatusConflict, "EXTERNAL_WRITE", "stock/a")
	c.shop.fail("/writes", 0)
	c.once("unrelated", "take", "{'key':'b','n':1}")
	c.await("only the write and its booking are owed", func() bool { return c.status().Get("held_effects").Int() == 2 })
	if effects, _ := c.shop.seen(); len(effects) != 2 || effects[1] != "b=9" {
		t.Fatalf("the shop saw %q, want only the hold and the unrelated write", effects)
	}

	write := c.curl("ListParked", "{}").Get("parked.0.effect").String()
	c.curl("Resolve", "{'effect':'"+write+"','round':1,'action':'RETRY'}")
	if effects := c.delivered("sit 7", "b=9", "a=9", "book 7"); effects[3] != "book 7" {
		t.Errorf("the shop saw %q, want the booking last", effects)
	}
}
