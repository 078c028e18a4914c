package rates

import (
	"testing"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

func TestARateThatWasLearnedInAShutoutRisesSoonAfterIt(t *testing.T) {
	rates := Load(table.NewSet(table.Memory{}))
	hear := func(event wire.ShutoutNews_Event) {
		rates.Ask(&wire.AskPermit{Service: "s", Shutout: &wire.ShutoutNews{Event: event, Kind: 1}}, 0)
	}
	hear(wire.ShutoutNews_TURNED_AWAY)
	row := rates.edit("s", 0)
	row.Ceiling, row.Confirmed = 0.15, mostConfirmed
	hear(wire.ShutoutNews_ANSWERED)

	permits := 0
	for nowUs := int64(0); nowUs < 60*secondUs; nowUs += burstUs {
		if rates.Ask(&wire.AskPermit{Service: "s", Need: wire.AskPermit_URGENT}, nowUs).Granted {
			permits++
		}
	}
	if permits < 50 {
		t.Errorf("the next minute had %d permits", permits)
	}
}
