package core

import (
	"testing"

	"sluice/internal/replica/health"
)

func TestAHealthWithoutSpareTimeSaysThatThereIsNone(t *testing.T) {
	sent := Health{Reach: health.Reach{Gateways: 2, Delay: 3}, Write: 4, Task: 5, State: health.Slow, Excuses: 6, Spare: 7}
	encoded := Message{Hello: &Hello{Term: 3}, Health: &sent}.Append(nil)
	if got, err := ParseMessage(encoded); err != nil || *got.Health != sent {
		t.Errorf("got %+v, %v", got.Health, err)
	}
	sent.Spare = 0
	if got, err := ParseMessage(encoded[:len(encoded)-spareSize]); err != nil || *got.Health != sent {
		t.Errorf("as 0.5.0 sends it: got %+v, %v", got.Health, err)
	}
}
