package record

import (
	"math"
	"testing"

	"sluice/internal/transport/wire"
)

func TestUnitsAreCountedExactlyOrNotAtAll(t *testing.T) {
	for text, want := range map[string]int64{
		"10.50": 1050, "10.5": 1050, "10": 1000, "-0.07": -7, "1.2300": 123, "0.000": 0, "-0": 0, "0e-9": 0, "1E+2": 10000, "0.5e0": 50, "125e-2": 125,
		"92233720368547758.07": math.MaxInt64, "-92233720368547758.08": math.MinInt64,
	} {
		got, ok := ParseUnits(text, 2)
		if again, _ := ParseUnits(FormatUnits(got, 2), 2); !ok || got != want || again != want {
			t.Errorf("%s is %d units (%t), and %d when spelled as %s", text, got, ok, again, FormatUnits(got, 2))
		}
	}
	for _, text := range []string{"0.001", "0.30000000000000004", "1e-3", "92233720368547758.08", "1e999", "", "-", ".5", "5.", "+5", "1.-5", "1e", `"1"`, "null"} {
		if got, ok := ParseUnits(text, 2); ok {
			t.Errorf("%s is taken for %d units", text, got)
		}
	}
}

func TestADecimalIsAddedToInItsUnits(t *testing.T) {
	take := &wire.Op{Kind: wire.Op_ADD, Field: "n", Scale: 2, Delta: -1106, Min: new(int64(0))}
	for before, want := range map[string]string{`{"n":100.10}`: `{"n":66.92}`, `{"n":40,"m":1}`: `{"n":6.82,"m":1}`, `{"n":11.1}`: `{"n":0.04}`, `{"n":50.001}`: `{"n":50.001}`} {
		ops := []*wire.Op{take, take, take}
		var series Series
		series.Add(Place{}, ops)
		if after, _ := Replay([]byte(before), ops); string(after) != want || string(series.Replay([]byte(before))) != want {
			t.Errorf("%s becomes %s, and %s in a series; want %s", before, after, series.Replay([]byte(before)), want)
		}
	}
}
