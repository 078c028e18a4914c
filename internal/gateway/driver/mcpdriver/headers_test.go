package mcpdriver

import (
	"testing"

	"github.com/tidwall/gjson"
)

func TestAHeaderHasTheNumberThatTheBodyHas(t *testing.T) {
	for number, want := range map[string]string{"9223372036854775809": "9223372036854775809", "-7": "-7", "1e3": "1000", "5.0": "5", "1.5": "1.5"} {
		if got := headerValue(gjson.Parse(number)); got != want {
			t.Errorf("%s is sent as %s", number, got)
		}
	}
}
