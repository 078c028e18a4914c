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

func (l *grantLog) Do(_ context.Context, command *wire.Command) (*wire.Reply, error) {
	if command.GetQuery().GetAudit() != nil {
		return &wire.Reply{Audit: &wire.AuditReply{}}, nil
	}
	l.asked++
	return &wire.Reply{Position: l.grant}, nil
}

type unaskedDatabase struct{ driver.Replicated }

func TestARelayThatHasLostItsLaneUsesNoNewServer(t *testing.T) {
	log := &grantLog{grant: 5}
	tools := &catalog.Catalog{Services: map[string]*catalog.Service{"db": {Name: "db"}}}
	drivers := map[string]driver.Driver{"db": unaskedDatabase{}}
	pool := NewPool(New(Config{Catalog: tools, Drivers: drivers, Log: log, AtLevel: func(uint32) bool { return true }}))
	batch := pool.next(&lane{grant: 5, life: t.Context(), servers: map[string]string{}})
	for range 2 {
		if answer := batch.Permit(t.Context(), "db", "the primary"); answer.Kind != driver.Done || log.asked != 1 {
			t.Fatalf("got %+v after %d questions", answer, log.asked)
		}
	}
	log.grant = 6
	if answer := batch.Permit(t.Context(), "db", "its standby"); answer.Kind != driver.Refused {
		t.Fatalf("got %+v", answer)
	}
}

func TestALaneForgetsNoVerdictThatTheLogStillHolds(t *testing.T) {
	pool := NewPool(New(Config{Catalog: &catalog.Catalog{}}))
	pool.takeIntents(1, &wire.Intents{Service: "db", Decided: 5000, Issued: 5000, FirstHeld: 7})
	if logged := pool.next(pool.lanes["db"]).Logged; logged != 6 {
		t.Fatalf("the database may forget its verdicts up to %d", logged)
	}
}
