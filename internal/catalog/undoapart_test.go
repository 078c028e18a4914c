package catalog

import (
	"fmt"
	"testing"
)

func TestAnUndoTellsTwoHoldsApartOnlyByValuesThatDiffer(t *testing.T) {
	const old, renewed = `{"id":"a","seat":7,"until":1}`, `{"id":"b","seat":7,"until":2}`
	for body, want := range map[string]bool{
		`id = "{@result.id}"`: true,
		`seat = "{seat}"`:     false,
		`seat = "{@result.seat}", at = "{@result.until}"`: false,
		`hold = "{@result}"`:                              false,
	} {
		c, err := Parse("test.toml", fmt.Appendf(nil, `
services.venue = { url = "http://venue", done = "2xx", dedupe = "key" }
tools.hold = { service = "venue", tier = "reversible", undo_leaves_trace = false, request = { path = "/holds" }, undo = { path = "/releases", body = { %s } } }
`, body))
		if err != nil {
			t.Fatal(err)
		}
		if got := c.Tools["hold"].UndoTellsApart([]byte(old), []byte(renewed)); got != want {
			t.Errorf("%s: got %t", body, got)
		}
	}
}
