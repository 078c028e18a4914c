//go:build integration

package node_test

import (
	"strings"
	"testing"
)

func (c *cluster) statusSays(text string) bool {
	return strings.Contains(c.curlAt(0, "GetStatus", "{}").Raw+c.curlAt(1, "GetStatus", "{}").Raw, text)
}

func TestTheStatusNamesTheStandbyForWhichACommitWaits(t *testing.T) {
	t.Parallel()
	c, databases := launchLossy(t, strings.Replace(lossyConfig, "accept_lost_commits = true", "timeout = '2s'", 1), directly, "db")
	c.awaitCommit("db_add", "{'key':'a','n':1}")
	databases["db"].detach()
	ended := make(chan bool, 1)
	go func() { ended <- c.tryToCommit("waits", 60_000, "db_add", "{'key':'a','n':1}") }()
	c.await("the status names the standby", func() bool { return c.statusSays("commits wait for host 2") })
	databases["db"].promote()
	<-ended
}
