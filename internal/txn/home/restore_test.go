package home

import (
	"testing"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// The orderer keeps the chunks that it must apply together in one row, and no store can save a row of 4 GiB.
func TestABacklogThatARestoreParksIsReturnedInParts(t *testing.T) {
	m, payload := Load(table.Memory{}), make([]byte, 60_000)
	m.take(&wire.Item{Kind: wire.Item_SETTINGS, Settings: &wire.Settings{Level: wire.Level}})
	for id := range uint64(500) {
		m.take(&wire.Item{Kind: wire.Item_OWE, Effect: &wire.Effect{Id: id + 1, Service: "mail", Payload: payload, Links: &wire.Links{}}})
	}
	m.take(&wire.Item{Kind: wire.Item_RESTORED, Loss: &wire.Loss{History: 1, SinceWallMs: 2}})
	m.orderer.Flush(1, 0)
	together, all := 0, 0
	for n := range m.orderer.Sent() {
		chunk := m.orderer.Pull(n).Chunks[0]
		together, all = together+len(chunk.Items), all+len(chunk.Items)
		if together > 2*maxReturnedAtOnce {
			t.Fatalf("%d bytes are to be applied together", together)
		}
		if !chunk.Continued {
			together = 0
		}
	}
	if all < 500*len(payload) {
		t.Errorf("only %d bytes were returned", all)
	}
}
