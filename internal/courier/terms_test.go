package courier

import (
	"context"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/driver"
	"sluice/internal/wire"
)

// laneRecorder is an atomic service that notes the lane of each job.
type laneRecorder struct {
	driver.Driver
	lanes []string
}

func (r *laneRecorder) Apply(_ context.Context, _ time.Time, job *driver.Job) driver.Answer {
	r.lanes = append(r.lanes, job.Lane)
	return driver.Answer{Kind: driver.Done}
}

type silentLog struct{ Log }

func (silentLog) Send(*wire.Command) {}

func applyAll(t *testing.T, effects ...*wire.Effect) (lanes []string, last *wire.Result) {
	service, recorder := &catalog.Service{Name: "db", Atomic: true}, new(laneRecorder)
	tools := &catalog.Catalog{
		Services: map[string]*catalog.Service{"db": service},
		Records:  map[string]*catalog.Records{"rows": {Name: "rows", Service: service}},
	}
	c := New(Config{Catalog: tools, Drivers: map[string]driver.Driver{"db": recorder}, Log: silentLog{}})
	for _, e := range effects {
		e.Service, e.Writes = "db", []*wire.Write{{Resource: "rows/1"}}
		last, _, _ = c.Deliver(t.Context(), &wire.Job{Atomic: true, Effects: []*wire.Effect{e}})
	}
	return recorder.lanes, last
}

// A lane drops every effect whose id is not above its last, so the history that is ahead would hide the other's.
func TestTwoHistoriesShareNoLaneOfAnAtomicService(t *testing.T) {
	lanes, _ := applyAll(t, &wire.Effect{Id: 9, Leadership: 1}, &wire.Effect{Id: 7, Leadership: 2})
	if len(lanes) != 2 || lanes[0] == lanes[1] {
		t.Errorf("the lanes are %q", lanes)
	}
}

func TestAnAtomicEffectThatLostReplicasMayHaveAppliedIsParked(t *testing.T) {
	if lanes, result := applyAll(t, &wire.Effect{Id: 9, FirstWallMs: wire.BeforeAnyKey}); len(lanes) > 0 || result.Kind != wire.Result_IN_DOUBT {
		t.Errorf("got %v, after requests in %q", result, lanes)
	}
}
