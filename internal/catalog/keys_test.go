package catalog

import (
	"strings"
	"testing"

	"sluice/internal/catalog/template"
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
	c = parseStated(t, sqlService, tool+"tier = 'irreversible'\nnever_refuses = true\n"+anyArguments)
	if _, err := c.Tools["t"].Bind("{}"); err != nil || c.CheckStated("f") != nil {
		t.Errorf("an irreversible statement got %v and %v", err, c.CheckStated("f"))
	}
}

const undoneTool = "[tools.t]\nservice = 's'\ntier = 'reversible'\nundo_leaves_trace = false\nresources = []\n"

func TestAnUndoCannotTakeItsKeyForThatOfItsCall(t *testing.T) {
	const put, insert = "request = { method = 'PUT', path = '/{@key}' }\n", "request = { sql = 'INSERT INTO t VALUES ($1)', params = ['{@key}'] }\n"
	for _, test := range []struct {
		service, rest string
		isTaken       bool // as a new configuration, and as a stored one
	}{
		{keyedService, put + "undo = { method = 'DELETE', path = '/{@key}' }", false},
		{sqlService, insert + "undo = { sql = 'DELETE FROM t WHERE k = $1', params = ['{@key}'] }", false},
		{keyedService, put + "undo = { path = '/cancel', body.order = '{@key}' }", false},
		{keyedService, put + "undo = { path = '/cancel', headers.Order = '{@key}' }", false},
		{keyedService, put + "undo = { method = 'DELETE', path = '/{@result.id}', headers.idempotency-key = '{@key}' }", true},
		{keyedService, put + "undo = { path = '/{@result.id}/cancel', body.key = '{@undo_key}' }", true},
	} {
		c := parseStated(t, test.service, undoneTool+test.rest)
		if err := c.CheckStated("f"); (err == nil) != test.isTaken {
			t.Errorf("the configuration with %s got %v", test.rest, err)
		}
		if _, err := c.Tools["t"].Bind("{}"); (err == nil) != test.isTaken {
			t.Errorf("a call of %s got %v", test.rest, err)
		}
	}
}

func TestAnUndosOwnKeyCanBeRespelledWhileUndosAreOwed(t *testing.T) {
	const tool = undoneTool + "request.path = '/'\nundo = { path = '/', body.key = '{@key}' }"
	before, after := parseStated(t, keyedService, tool), parseStated(t, keyedService, strings.Replace(tool, "@key", "@undo_key", 1))
	if before.Tools["t"].Terms != after.Tools["t"].Terms {
		t.Error("the terms have changed")
	}
	if body := after.Tools["t"].Undo.Body.Append(nil, &template.Values{Key: "k"}); string(body) != `{"key":"k"}` {
		t.Errorf("the undo sends %s", body)
	}
}
