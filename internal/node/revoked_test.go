package node_test

import (
	"os"
	"testing"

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
