package catalog

import (
	"strings"
	"testing"
)

func TestNoOutcomeIsAssumedWithoutADeclaredSign(t *testing.T) {
	_, err := Parse("test.toml", []byte(`
		services.s.url = "http://s"
		records.rows = { service = "s", load.path = "/{@record}", store.path = "/" }
		tools.look = { service = "s", tier = "read", request.path = "/" }
		tools.send = { service = "s", request.path = "/" }
		tools.book = { service = "s", tier = "reversible", undo_leaves_trace = false, request = { path = "/", done = "2xx" }, undo.path = "/" }`))
	want := []string{
		"records.rows.load.absent", "records.rows.store.done",
		"tools.book.undo.done", "tools.look.request.done", "tools.send.request.done",
	}
	if err == nil || strings.Count(err.Error(), "\n") != len(want)-1 {
		t.Fatalf("got %v", err)
	}
	for _, field := range want {
		if !strings.Contains(err.Error(), field+": is required") {
			t.Errorf("%s is not required: %v", field, err)
		}
	}
}
