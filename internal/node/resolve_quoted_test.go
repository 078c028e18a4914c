package node_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

func TestDoneNeedsWhatALaterEffectQuotes(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += "\n[tools.ship]\nservice = 'pager'\nresources = []\nrequest = { path = '/ship', done.has = ['label'] }\n" +
		"schema.additionalProperties = true\nmay_refuse = true\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shop.fail("/ship", http.StatusInternalServerError)
	w := c.begin("w")
	w.call("ship", "{}")
	w.call("mail", "{'key':'{{sluice:0.label}}'}").has("answer.kind", "HELD")
	w.commit().has("outcome.state", "COMMITTED")
	c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })

	effect := c.curl("ListParked", "{}").Get("parked.0.effect").Raw
	done := func(result string) response {
		return c.curl("Resolve", fmt.Sprintf("{'action':'DONE','round':1,'effect':%s%s}", effect, result))
	}
	done("").fails(http.StatusBadRequest, "INVALID", "quotes the member label")
	done(",'result':{'lable':'L1'}").fails(http.StatusBadRequest, "INVALID", "quotes the member label")
	done(",'result':{'label':null}").fails(http.StatusBadRequest, "INVALID", "quotes the member label")
	done(",'result':{'label':'L1'}").has("code", "")
	c.delivered("mail L1")
}
