//go:build integration

package pgdriver_test

import (
	"fmt"
	"testing"

	"sluice/internal/transport/wire"
)

func TestAnUndoFromLevel3KeepsItsMeaning(t *testing.T) {
	checks := restorations(wire.Payload_READ_AS_JSON)
	checks["jsonb as text"] = restores(wire.Payload_READ_AS_JSON, "jsonb", "v::text", documents...)
	runAll(t, checks)
}

func TestAStringUnderAFileFromLevel3(t *testing.T) {
	runAll(t, map[string]func(*lab){"is JSON text if it is owed, and is refused if it is new": func(l *lab) {
		l.start(fmt.Sprintf(jsonSchema, "letter"), jsonTools("$1"))
		store := func(rule wire.Payload_Strings, value string) steps {
			step := l.call("lane", `{"v":`+value+`}`)
			step.Call.Strings = rule
			return steps{step}
		}
		verdicts := l.decide("accepted refused accepted",
			store(wire.Payload_READ_AS_JSON, `"1"`), store(wire.Payload_UNCONFIRMED, `"2"`), store(wire.Payload_UNCONFIRMED, `["3"]`))
		l.wantIn(verdicts[1].Reason, "$1::text::jsonb")
		l.want("SELECT v::text FROM t ORDER BY n", `1;["3"]`)
		l.wantIn(fmt.Sprint(l.driver.JSONParameters(l.Context(), l.catalog)), "[tools.apart.request: $1 tools.count.request: $1 tools.lane.request: $1]")
	}})
}
