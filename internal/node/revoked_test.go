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
