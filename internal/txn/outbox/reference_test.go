package outbox

import (
	"testing"

	"github.com/tidwall/gjson"
)

func TestAnIndexedResultHasWhatAScanFinds(t *testing.T) {
	const result = `{"a":[1,{"b":"x","0":null},[]],"0":{"c-d":true},"text":"{\"b\":1}","\u0065":1.50}`
	whole := &part{text: result}
	for _, path := range []string{"a", "a.0", "a.01", "a.1.b", "a.1.0", "a.2", "a.2.0", "a.3", "a.b", "a.-1", "0", "0.c-d", "text", "text.b", "e", "f.g"} {
		if got, want := whole.find(path), gjson.Get(result, path).Raw; got != want {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
}
