package node_test

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

func TestARemovedTokensUnaryWorkflowAborts(t *testing.T) {
	t.Parallel()
	c, file := prepare(t), newTokenFile(t)
	file.addWorker("stays")
	without, err := os.ReadFile(file.path)
	must(t, err)
	c = c.with(file, file.addWorker("agent"))
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	go c.config.Tokens.Follow(t.Context())
	open := c.named("w")
	open.send("Begin", "'timeout_ms':3000000").has("outcome.state", "OPEN")
	open.call("sit", "{'key':'1'}")

	must(t, os.WriteFile(file.path, without, 0o600))
	c.await("its call is undone", func() bool {
		effects, _ := c.shop.seen()
		return len(effects) == 2
	})
}

// withTwoTokens starts a cluster that has two tokens of one name. Its requests have the older, which remove takes out of the file.
func withTwoTokens(t *testing.T) (c *cluster, newer string, remove func()) {
	file := newTokenFile(t)
	newer = file.addWorker("agent")
	without, err := os.ReadFile(file.path)
	must(t, err)
	c = prepare(t).with(file, file.addWorker("agent"))
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	go c.config.Tokens.Follow(t.Context())
	return c, newer, func() { must(t, os.WriteFile(file.path, without, 0o600)) }
}

func TestARemovedTokenEndsJustItsOwnWorkflowsOnAnyGateway(t *testing.T) {
	t.Parallel()
	c, newer, remove := withTwoTokens(t)
	sit := func(workflow string) {
		open := c.named(workflow)
		open.send("Begin", "'timeout_ms':3000000").has("outcome.state", "OPEN")
		open.call("sit", "{'key':'"+workflow+"'}")
	}
	sit("orphan")
	c.restartGateways()
	sit("moved")
	c.token = newer
	moved := c.named("moved")
	moved.gateway = 1
	moved.send("Begin", "'timeout_ms':3000000").has("outcome.state", "OPEN")

	remove()
	c.await("the workflow whose gateway has gone aborts", func() bool {
		return c.curl("GetOutcome", "{'workflow':'orphan'}").Get("state").Str == "ABORTED"
	})
	moved.call("sit", "{'key':'moved'}")
	moved.commit().has("outcome.state", "COMMITTED")
}

func TestATokenThatNoLiveGatewayHasEndsItsWorkflows(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]func(old tokenFile) tokenFile{
		"its file stays": func(old tokenFile) tokenFile { return old },
		"its file moves": func(tokenFile) tokenFile { return newTokenFile(t) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := newTokenFile(t)
			stays := file.addWorker("agent")
			without, err := os.ReadFile(file.path)
			must(t, err)
			c := prepare(t).with(file, file.addWorker("agent"))
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			open := c.named("w")
			open.send("Begin", "'timeout_ms':3000000").has("outcome.state", "OPEN")
			open.call("sit", "{'key':'1'}")
			stopAll(c.stops)

			file = place(file)
			must(t, os.WriteFile(file.path, without, 0o600))
			c = c.with(file, stays)
			c.restartGateways()
			c.await("its token's removal aborts it", func() bool {
				return c.curl("GetOutcome", "{'workflow':'w'}").Get("error.message").Str == "its token was removed"
			})
		})
	}
}

func TestAGatewayWithAnotherFileEndsNoWorkflow(t *testing.T) {
	t.Parallel()
	c, _, _ := withTwoTokens(t)
	open := c.named("w")
	open.send("Begin", "'timeout_ms':3000000").has("outcome.state", "OPEN")
	open.call("sit", "{'key':'1'}")
	file := newTokenFile(t)
	other := c.with(file, file.addWorker("other"))
	other.addGateway()
	defer stopAll(other.stops[len(c.stops):])
	other.named("x").send("Begin", "").has("outcome.state", "OPEN")
	open.commit().has("outcome.state", "COMMITTED")
}

func TestAGatewayThatIsRefusedDuringAnOutageEndsNoWorkflow(t *testing.T) {
	t.Parallel()
	file := newTokenFile(t)
	c := prepare(t).with(file, file.addWorker("agent"))
	c.configure("relay_lease = '5s'", "relay_lease = '500ms'")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	open := c.named("w")
	open.send("Begin", "'timeout_ms':3000000").has("outcome.state", "OPEN")
	open.call("sit", "{'key':'1'}")
	stopAll(c.stops)
	time.Sleep(time.Second) // so that their leases end

	mistaken := *c
	mistaken.config.Tokens = nil
	mistaken.wantGatewayRefused("--tokens")
	c.restartGateways()
	c.curl("GetOutcome", "{'workflow':'w'}").has("state", "OPEN")
}
