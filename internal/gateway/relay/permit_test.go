package relay

import (
	"context"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/line"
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
	f := &flight{Place: &line.Place{}, pool: pool, lane: &lane{grant: 5, life: t.Context(), servers: map[string]string{}}}
	for range 2 {
		if answer := f.permit(t.Context(), "db", "the primary"); answer.Kind != driver.Done || log.asked != 1 {
			t.Fatalf("got %+v after %d questions", answer, log.asked)
		}
	}
	log.grant = 6
	if answer := f.permit(t.Context(), "db", "its standby"); answer.Kind != driver.Refused {
		t.Fatalf("got %+v", answer)
	}
}

func TestALaneForgetsNoVerdictThatTheLogStillHolds(t *testing.T) {
	db, push := newLane(0)
	push(1, &wire.Intents{Decided: 5000, Issued: 5001, FirstHeld: 7, Intents: intents(5001)})
	if logged := db.batches[0].Logged; logged != 6 {
		t.Fatalf("the database may forget its verdicts up to %d", logged)
	}
}

// promotedLog knows of a promotion, which no heartbeat has told.
type promotedLog struct{ Log }

func (promotedLog) Do(context.Context, *wire.Command) (*wire.Reply, error) {
	return &wire.Reply{Audit: &wire.AuditReply{Promotions: 1}}, nil
}

// oldPrimary would take any statement.
type oldPrimary struct{ driver.Replicated }

func (oldPrimary) Consult(driver.Witness) {}

func (oldPrimary) CheckTimeline(context.Context, time.Time) driver.Answer {
	return driver.Answer{Kind: driver.Retry, Reason: "it has been succeeded"}
}

func (oldPrimary) Send(context.Context, time.Time, *driver.Call) driver.Answer {
	return driver.Answer{Kind: driver.Done}
}

func TestAnOldPrimaryTakesNoStatementOnceTheLogKnowsItsSuccessor(t *testing.T) {
	service := &catalog.Service{Name: "db", Timeout: time.Second}
	c := New(Config{
		Catalog: &catalog.Catalog{Services: map[string]*catalog.Service{"db": service}},
		Drivers: map[string]driver.Driver{"db": oldPrimary{}}, Log: promotedLog{}, AtLevel: func(uint32) bool { return true },
	})
	d := c.newRead(service).deliveryOf(&wire.Job{Effects: []*wire.Effect{{}}}, &driver.Call{Tool: &catalog.Tool{Service: service}})
	if answer := d.sendOnce(t.Context(), d.deadline()); answer.Kind != driver.Retry {
		t.Fatalf("got %+v", answer)
	}
}
