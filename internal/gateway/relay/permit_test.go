package relay

import (
	"context"
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

type grantLog struct {
	Log
	grant, asked uint64
}

func (l *grantLog) Do(context.Context, *wire.Command) (*wire.Reply, error) {
	l.asked++
	return &wire.Reply{Position: l.grant}, nil
}

func TestARelayThatHasLostItsLaneUsesNoNewServer(t *testing.T) {
	log := &grantLog{grant: 5}
	pool := NewPool(New(Config{Catalog: &catalog.Catalog{}, Log: log, AtLevel: func(uint32) bool { return true }}))
	batch, _ := pool.next(&lane{grant: 5})
	for range 2 {
		if answer := batch.Permit(t.Context(), "the primary"); answer.Kind != driver.Done || log.asked != 1 {
			t.Fatalf("got %+v after %d questions", answer, log.asked)
		}
	}
	log.grant = 6
	if answer := batch.Permit(t.Context(), "its standby"); answer.Kind != driver.Refused {
		t.Fatalf("got %+v", answer)
	}
}
