package outbox

import (
	"strings"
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

func TestAnIndexedResultHasWhatAScanFindsAtAnyDepth(t *testing.T) {
	const inner = `{"a": [1, {"b":"x\"]}\\","0":null}, [], {}, -2e3],"0":{"c-d":true},"\u0065":1.50,"z":false}`
	for _, depth := range []int{61, 62, 63, 64, 65, 2000} {
		result := strings.Repeat(`{"k":[7,`, depth/2) + strings.Repeat("[", depth%2) + inner + strings.Repeat("]", depth%2) + strings.Repeat("]}", depth/2)
		whole, prefix := &part{text: result}, strings.Repeat("k.1.", depth/2)+strings.Repeat("0.", depth%2)
		for _, path := range []string{"a.1.b", "a", "a.0", "a.1", "a.1.0", "a.2", "a.2.0", "a.3", "a.4", "a.5", "a.b", "0", "0.c-d", "e", "z", "f.g"} {
			if got, want := whole.find(prefix+path), gjson.Get(result, prefix+path).Raw; got != want {
				t.Errorf("%s at depth %d: got %q, want %q", path, depth, got, want)
			}
		}
	}
}
