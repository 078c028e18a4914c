package relay

import (
	"context"
	"slices"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// tailLog has a tail of one page, and keeps the entries that it is told are lost.
type tailLog struct {
	Log
	tail wire.ConfirmedList
	lost []uint64
}

func (l *tailLog) commit() {
	steps, _ := (&wire.Steps{Steps: []*wire.Step{{}}}).MarshalVT()
	l.tail.Entries = append(l.tail.Entries, &wire.Confirmed{Databases: []string{"db"}, Lane: "db", Incarnation: 1, Number: uint64(len(l.tail.Entries) + 1), Steps: steps})
}

func (l *tailLog) Do(_ context.Context, command *wire.Command) (*wire.Reply, error) {
	l.lost = append(l.lost, command.GetLacking().GetIds()...)
	reply := &wire.AuditReply{Last: uint64(len(l.tail.Entries))}
	if command.GetQuery().GetAudit().GetBefore() > 1 {
		entries, _ := l.tail.MarshalVT()
		reply.Page = &wire.TailPage{First: 1, Entries: entries}
	}
	return &wire.Reply{Audit: reply}, nil
}

// emptiedDatabase has lost everything by the time that it answers.
type emptiedDatabase struct {
	driver.Replicated
	meanwhile func()
}

func (emptiedDatabase) Server() string { return "the primary" }

func (d *emptiedDatabase) Progress(context.Context, time.Time) (map[string]driver.Progress, driver.Answer) {
	d.meanwhile()
	d.meanwhile = func() {}
	return nil, driver.Answer{Kind: driver.Done}
}

func TestAnAuditNamesACommitThatIsMadeAndLostBetweenItsQuestions(t *testing.T) {
	log := &tailLog{}
	log.commit()
	c := New(Config{
		Catalog: &catalog.Catalog{Services: map[string]*catalog.Service{"db": {Name: "db", Timeout: time.Minute}}},
		Drivers: map[string]driver.Driver{"db": &emptiedDatabase{meanwhile: log.commit}}, Log: log, AtLevel: func(uint32) bool { return true },
	})
	if _, err := c.audit(t.Context(), "db"); err != nil || !slices.Contains(log.lost, 1) || !slices.Contains(log.lost, 2) {
		t.Fatalf("it has named %v: %v", log.lost, err)
	}
}
