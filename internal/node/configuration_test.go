package node_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/gateway"
	"sluice/internal/node"
)

// apply gives the running cluster its first text with changes, which are pairs of old and
// new text. If that is accepted, it returns once every gateway uses it.
func (c *cluster) apply(strand bool, changes ...string) error {
	c.t.Helper()
	admin := api.NewAdminClient(c.connect(c.gateways[1]))
	c.status()
	before, err := admin.GetConfiguration(c.t.Context(), &api.GetConfigurationRequest{})
	must(c.t, err)
	mark := "version" + strings.Repeat("I", int(before.Version+1))
	text := strings.NewReplacer(changes...).Replace(c.text) + "\n[tools." + mark + "]\nservice = 'shop'\nrequest = { path = '/' }\n"
	if _, err := admin.Configure(c.t.Context(), &api.ConfigureRequest{Text: text, Replaces: before.Version, Strand: strand}); err != nil {
		return err
	}
	for i := range c.gateways {
		c.await("a gateway has the new version", func() bool { return strings.Contains(c.curlAt(i, "ListTools", "{}").Raw, mark) })
	}
	return nil
}

func TestACatalogThatWouldStrandAnEffectIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/mail", http.StatusServiceUnavailable)
	c.shop.fail("/writes", http.StatusServiceUnavailable)
	must(t, c.apply(false, "[tools.note]", "[tools.jot]")) // the guard is not only for the first change
	c.once("mailed", "mail", "{'key':'1'}")
	c.once("written", "put", "{'key':'a','n':1}")
	open := c.begin("open")
	open.call("charge", "{'key':'ann','n':1}")
	for _, refused := range [][]string{
		{"tools.mail", "[tools.mail]", "[tools.post]"},
		{"tools.mail", "[tools.mail]", "[tools.mail]\ndedupe = 'none'"},
		{"tools.mail", "/mail", "/v2/mail"},
		{"tools.charge", "[tools.charge]", "[tools.debit]"},
		{"records.stock", "stock", "goods"},
	} {
		if err := c.apply(false, refused[1:]...); err == nil || !strings.Contains(err.Error(), refused[0]) {
			t.Errorf("%q: got %v, want an error naming %s", refused[1:], err, refused[0])
		}
	}

	// What nothing is owed through may go, and a retired tool takes no calls but is still delivered.
	must(t, c.apply(false, "[tools.mail]", "[tools.mail]\nretired = true", "[tools.note]", "[tools.scribble]"))
	open.send("Abort", "")
	c.begin("late").call("mail", "{'key':'2'}").fails(http.StatusBadRequest, "UNKNOWN_TOOL", "mail")
	c.shop.fail("/mail", 0)
	c.shop.fail("/writes", 0)
	c.delivered("mail 1", "a=1", "ann-1", "ann+1")
}

func TestAGatewayWithAFileThatTheClusterNeverHadChangesNothingAndIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.status()
	c.configure("lease = '1m'", "lease = '1m'\nmax_timeout = '1s'\ntimeout = '1s'\noutcome_memory = '1s'")
	ctx, cancel := context.WithTimeout(t.Context(), patience/4)
	defer cancel()
	config := c.config
	config.Listener = c.listen()
	if err := node.RunGateway(ctx, config); !errors.Is(err, gateway.ErrConfiguration) {
		t.Errorf("got %v", err)
	}
	c.curl("GetConfiguration", "{}").has("version", "0", "text", c.text)

	// A file that is only out of date, or none, gets the cluster's.
	must(t, c.apply(false, "[tools.note]", "[tools.jot]"))
	c.configure()
	c.addGateway()
	c.config.Catalog = nil
	c.addGateway()
	for _, i := range []int{2, 3} {
		c.curlAt(i, "ListTools", "{}").has("tools.#(name==jot).name", "jot", "tools.#(name==note).name", "")
	}
}
