package catalog

import (
	"strings"
	"testing"
)

// A stored configuration must load, so Parse accepts the tool, and its calls are refused.
func TestABufferableStatementHasNoKey(t *testing.T) {
	const tool = "[tools.t]\nservice = 's'\nresources = []\nrequest = { sql = 'INSERT INTO t VALUES ($1)', params = ['k-{@key}'] }\n"
	c := parseStated(t, sqlService, tool)
	if err := c.CheckStated("f"); err == nil || !strings.Contains(err.Error(), "tools.t: a bufferable statement has no {@key}") {
		t.Errorf("the configuration got %v", err)
	}
	if _, err := c.Tools["t"].Bind("{}"); err == nil {
		t.Error("the call is accepted")
	}
	c = parseStated(t, sqlService, tool+"tier = 'irreversible'\nnever_refuses = true")
	if _, err := c.Tools["t"].Bind("{}"); err != nil || c.CheckStated("f") != nil {
		t.Errorf("an irreversible statement got %v and %v", err, c.CheckStated("f"))
	}
}
