package relay

import (
	"context"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// flooredDatabase notes the floors of its preparations.
type flooredDatabase struct {
	anyDriver
	driver.Replicated
	driver.Preparer
	proofs []driver.Floor
}

func (d *flooredDatabase) Server() string { return "standby" }

func (d *flooredDatabase) Prepare(_ context.Context, _ time.Time, _ *driver.Intent, floor driver.Floor, _ driver.Rest) *wire.Verdict {
	d.proofs = append(d.proofs, floor)
	return &wire.Verdict{Kind: wire.Verdict_ACCEPTED}
}

type flooredLog struct {
	Log
	floor *wire.Floor
}

func (l flooredLog) Do(context.Context, *wire.Command) (*wire.Reply, error) {
	return &wire.Reply{Audit: &wire.AuditReply{Floor: l.floor}}, nil
}

func TestAPreparationNeedsItsDatabasesFloor(t *testing.T) {
	db, log := &flooredDatabase{}, flooredLog{floor: &wire.Floor{Reaches: []*wire.Reach{{Lane: "db", Incarnation: 1, Number: 7}}}}
	s := &share{service: &catalog.Service{Name: "db", Timeout: time.Minute}}
	c := newUnseen(Config{
		Catalog: &catalog.Catalog{Services: map[string]*catalog.Service{"db": s.service}},
		Drivers: map[string]driver.Driver{"db": db}, Log: log, Cluster: "c",
	})
	if c.prepareShare(t.Context(), db, s, driver.NothingElse); len(db.proofs) != 1 || db.proofs[0].Lanes["c/db/1"] != 7 {
		t.Fatalf("it was asked to prove %v", db.proofs)
	}
	log.floor.Barred = true
	if v := c.prepareShare(t.Context(), db, s, driver.NothingElse); v.Kind != wire.Verdict_BUSY || len(db.proofs) != 1 {
		t.Errorf("a database that has lost commits has given %v", v)
	}
}
