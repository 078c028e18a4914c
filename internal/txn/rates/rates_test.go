package rates

import (
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Package relay tests whole gateways against services that limit their rates.

func urgent(key uint64, perSecond float64) *wire.AskPermit {
	return &wire.AskPermit{Service: "s", Key: key, PerSecond: perSecond, Need: wire.AskPermit_URGENT}
}

func TestKeysBeyondTheBoundShareOneRateUntilOthersAreIdle(t *testing.T) {
	rates := Load(table.NewSet(table.Memory{}))
	granted := 0
	for key := range uint64(3 * MaxKeys) {
		if rates.Ask(urgent(key+1, 1), 1).Granted {
			granted++
		}
	}
	if granted != MaxKeys+1 {
		t.Errorf("%d keys got a permit", granted)
	}
	if rates.Sweep(2 * secondUs); rates.rows.Len() != 0 || rates.keys["s"] != 0 {
		t.Errorf("%d idle rows are kept", rates.rows.Len())
	}
}

func TestARaisedRateAppliesAtOnce(t *testing.T) {
	rates := Load(table.NewSet(table.Memory{}))
	rates.Ask(urgent(0, 0.001), 1)
	if rates.Ask(urgent(0, 0.001), secondUs).Granted || !rates.Ask(urgent(0, 100), secondUs).Granted {
		t.Error("the next permit goes by the wrong rate")
	}
}

func TestALearnedRateIsLiftedAfterACalmMinute(t *testing.T) {
	rates := Load(table.NewSet(table.Memory{}))
	slowedTo := func(nowUs int64) float64 {
		services := []*api.ServiceStatus{{Name: "s"}}
		rates.Sweep(nowUs)
		rates.Describe(services, 0)
		return services[0].SlowedTo
	}
	for range 2 { // gateways, of which the second had sent its requests before the first one's word
		rates.Ask(&wire.AskPermit{Service: "s", UnpermittedPerSecond: 50, Throttled: &wire.Throttled{}}, 1)
	}
	if soon, later := slowedTo(calmUs), slowedTo(calmUs+secondUs); soon < 90 || soon > 100 || later != 0 {
		t.Errorf("the rate is %v, and then %v", soon, later)
	}
}

func TestCutsAfterOneRequestConfirmNoRate(t *testing.T) {
	for taken, want := range map[uint64]uint32{1: 0, 3: 2} {
		spanUs := int64(taken) * 5 * secondUs
		l := limit{&wire.RateRow{Ceiling: 0.2, Confirmed: 1, Taken: taken, BusyUs: spanUs}, spanUs}
		if l.cut(3); l.Confirmed != want {
			t.Errorf("after %d requests the row is %v", taken, l.RateRow)
		}
	}
}
