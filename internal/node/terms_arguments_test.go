package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

func TestARetryIsHeldBackAfterARenameThatItsSchemaAllows(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += `
[tools.post]
service = "shop"
resources = []
may_refuse = true
schema = { properties = { to = { anyOf = [{ properties = { zip = {} } }, { properties = { postcode = {} } }] } } }
request = { path = "/mail", body = { key = "{to.zip}" } }
`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shop.fail("/mail", http.StatusServiceUnavailable)
	c.once("w", "post", "{'to':{'zip':'1'}}")
	must(t, c.apply(true, "{to.zip}", "{to.postcode}"))
	retry := func() { c.resolveAfterTimeout("RETRY", c.curl("ListParked", "{}").Get("parked.0")) }
	c.await("the effect is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	retry()
	c.await("it is parked again", func() bool { return strings.Contains(c.curl("ListParked", "{}").Raw, "no longer takes") })

	must(t, c.apply(true))
	c.shop.fail("/mail", 0)
	retry()
	c.delivered("mail 1")
}
