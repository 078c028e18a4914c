package node_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

// startWithAShortHold adds buy, which decides and has a short hold, and capture, whose hold lasts a week.
func startWithAShortHold(t *testing.T, lifetime string) *cluster {
	c := prepare(t)
	const hold = "service = 'shop'\ntier = 'reversible'\nundo_leaves_trace = false\nlate_undo = 'skip'\n"
	c.text += "\n[tools.keep]\n" + hold + "lifetime = '" + lifetime + "'\nrequest.path = '/sit-with-id'\n" +
		"undo = { path = '/stand-by-id', body.hold = '{@result.hold}' }\n" +
		"[tools.buy]\nservice = 'shop'\ndecides = true\nhold = 'keep'\nresources = ['seat/{key}']\nrequest = { path = '/buy', body.key = '{@hold.hold}' }\n" +
		"[tools.authorize]\n" + hold + "lifetime = '168h'\nrequest.path = '/authorize'\nundo.path = '/void'\n" +
		"[tools.capture]\nservice = 'shop'\nhold = 'authorize'\nresources = ['card/{key}']\nrequest.path = '/capture'\nschema.additionalProperties = true\n"
	c.configure()
	must(t, c.config.Catalog.CheckStated("sluice.toml"))
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

// The venue gives no answer until the hold has ended. Whatever it says then, the order is whole, and needs no operator.
func TestAPurchaseThatDecidesOutlastsItsHold(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		status  int
		state   string
		effects []string
	}{
		"it is made":           {0, "COMMITTED", []string{"authorize ann", "buy hold-2", "capture ann", "mail sold", "sit 7", "stand 7"}},
		"a rival has its seat": {http.StatusUnprocessableEntity, "ABORTED", []string{"authorize ann", "sit 7", "stand 7", "void ann"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithAShortHold(t, "4s")
			c.shop.holdsLast = 4 * time.Second
			arrived, release := c.shop.stall("/buy")
			defer release()
			w := c.begin("w")
			w.call("capture", "{'key':'ann'}").has("answer.kind", "HELD")
			w.call("buy", "{'key':'7'}").has("answer.kind", "HELD")
			w.call("mail", "{'key':'sold'}")
			ended := make(chan response)
			go func() { ended <- w.commit() }()
			<-arrived
			c.await("the hold ends", func() bool {
				effects, _ := c.shop.seen()
				return slices.Contains(effects, "stand 7")
			})
			c.shop.fail("/buy", story.status)
			release()
			(<-ended).has("outcome.state", story.state)
			c.await("all is delivered", func() bool {
				effects, _ := c.shop.seen()
				slices.Sort(effects)
				return slices.Equal(effects, story.effects)
			})
			c.status().has("parked", "0")
		})
	}
}

func TestAPurchaseThatDecidesUndoesItsHoldOnlyIfItIsRefused(t *testing.T) {
	t.Parallel()
	c := startWithAShortHold(t, "1h")
	w := c.begin("sold")
	w.call("buy", "{'key':'7'}")
	w.call("buy", "{'key':'8'}").fails(http.StatusBadRequest, "INVALID", "only one decider")
	w.commit().has("outcome.state", "COMMITTED")
	c.delivered("sit 7", "buy hold-1")

	c.shop.fail("/buy", http.StatusUnprocessableEntity)
	w = c.begin("refused")
	w.call("buy", "{'key':'8'}")
	w.commit().has("outcome.error.code", "REFUSED_AT_COMMIT")
	c.delivered("sit 7", "buy hold-1", "sit 8", "stand 8")
}
