package record

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
	"pgregory.net/rapid"

	"sluice/internal/transport/wire"
)

var (
	someValues = rapid.SampledFrom([]string{
		``, `5`, `"x"`, `[1]`, `{}`, `{"n":3}`, `{"n":-2,"m":4}`, `{"m":4,"n":1}`, `{"n":1.5}`, `{"n":1e2}`, `{"n":"3"}`, `{"n":null}`, `{"n": 3}`, `{"n":3 }`,
		`{"nn":3}`, `{"n":3,"n":4}`, `{"n":{"m":2}}`, `{"n.m":2}`, `{"n":-0}`, `{"n":999999999999999999}`, `{"n":9223372036854775807}`,
		`{"n":9223372036854775808}`, `{"n":-9223372036854775808}`, `{"0":1}`, `{"n2":1}`, `{"n":[1]}`,
	})
	someFields = rapid.SampledFrom([]string{"", "n", "n", "m", "n.m", "0", "n2", "n.-1"})
	someBounds = rapid.Ptr(rapid.Int64Range(-2, 6), true)
	someOps    = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *wire.Op {
		return &wire.Op{
			Kind:  rapid.SampledFrom([]wire.Op_Kind{wire.Op_ADD, wire.Op_ADD, wire.Op_ADD, wire.Op_CHECK, wire.Op_GET, wire.Op_PUT, wire.Op_DELETE}).Draw(t, "kind"),
			Field: someFields.Draw(t, "field"), Value: []byte(someValues.Draw(t, "value")),
			Delta: rapid.SampledFrom([]int64{-3, 0, 1, 2, math.MaxInt64}).Draw(t, "delta"),
			Min:   someBounds.Draw(t, "min"), Max: someBounds.Draw(t, "max"), Refused: rapid.Bool().Draw(t, "refused"),
		}
	}), 0, 6)
)

func TestALeadingNumberIsWhatTheParserFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := someValues.Draw(t, "value")
		for _, field := range []string{"n", "m", "nn", "n.m", "0", "n2"} {
			if got, ok := leadingNumber([]byte(value), field); ok {
				if want, err := strconv.ParseInt(gjson.Get(value, field).Raw, 10, 64); err != nil || got != want {
					t.Fatalf("%s of %s is taken for %d", field, value, got)
				}
				after, refused := add([]byte(value), &wire.Op{Kind: wire.Op_ADD, Field: field, Delta: 7})
				if want, _ := sjson.Set(value, field, got+7); refused || string(after) != want {
					t.Fatalf("an add to %s of %s leaves %s, and not %s", field, value, after, want)
				}
			}
		}
	})
}

// A margin may say no where a replay says yes, but only for what is unusual, or after a run has left.
func TestAMarginCoversWhatAReplayDoes(t *testing.T) {
	replayCovers := func(runs [][]*wire.Op, lowest, highest []byte) bool {
		for _, op := range slices.Concat(runs...) {
			extreme := &highest
			if op.Delta < 0 {
				extreme = &lowest
			}
			if Writes(op) {
				after, refused := Apply(*extreme, plus(op.Field, op.Delta))
				if *extreme = after; refused {
					return false
				}
			}
		}
		return !slices.ContainsFunc(runs, func(ops []*wire.Op) bool { return !StillValid(nil, lowest, ops) || !StillValid(nil, highest, ops) })
	}
	random, covered := rand.New(rand.NewPCG(1, 2)), 0
	bound := func(n int) *int64 {
		if random.IntN(2) == 0 {
			return nil
		}
		return new(int64(n + random.IntN(12)))
	}
	for range 100_000 {
		value := []byte([]string{``, `9`, `{"n":9,"m":7}`, `{"n":4}`, `{"m":14,"n":9}`, `{"n":"9"}`, `{"n":9223372036854775806}`}[random.IntN(7)])
		runs, usual := make([][]*wire.Op, 1+random.IntN(3)), !bytes.Contains(value, []byte("92233"))
		for i := range runs {
			for range 1 + random.IntN(2) {
				field := []string{"n", "n", "n", "n", "m", "m", "", "n.m"}[random.IntN(8)]
				op := &wire.Op{Kind: []wire.Op_Kind{wire.Op_CHECK, wire.Op_ADD}[random.IntN(2)], Field: field, Delta: int64(random.IntN(7) - 3), Min: bound(0), Max: bound(8)}
				runs[i] = append(runs[i], op)
			}
			runs[i] = Answers(value, runs[i])
			usual = usual && isUsual(runs[i]) && !slices.ContainsFunc(runs[i], func(op *wire.Op) bool { return op.Field == "" || !HasNumber(value, op) })
		}
		var margin Margin
		for _, ops := range runs[1:] {
			margin.Count(ops, +1)
		}
		for left := false; ; left = true {
			got, want := margin.Covers(runs[0], value, value), replayCovers(runs, value, value)
			if got && !want || want && !got && usual && !left {
				t.Fatalf("on %s, whether %v are covered is %t, not %t", value, runs, want, got)
			}
			if got {
				covered++
			}
			if len(runs) == 1 {
				break
			}
			margin.Count(runs[len(runs)-1], -1)
			runs = runs[:len(runs)-1]
		}
	}
	if covered < 10_000 {
		t.Errorf("only %d were covered", covered)
	}
}

func TestASeriesOfAddsAgreesWithAReplayNearItsBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var series Series
	var ops []*wire.Op
	for age := range uint64(20_000) {
		op := &wire.Op{Kind: wire.Op_ADD, Field: "n", Delta: int64(random.IntN(7) - 3), Min: new(int64(random.IntN(3))), Max: new(int64(20 + random.IntN(3)))}
		ops = append(ops, op)
		series.Add(Place{Age: age}, []*wire.Op{op})
		for len(ops) > 0 && random.IntN(8) < len(ops) {
			series.Remove(Place{Age: age + 1 - uint64(len(ops))})
			ops = ops[1:]
		}
		value := []byte(`{"n":` + strconv.Itoa(random.IntN(26)-2) + `}`)
		if want, _ := Replay(value, ops); !bytes.Equal(series.Replay(value), want) {
			t.Fatalf("after %v, %s is %s, not %s", ops, value, want, series.Replay(value))
		}
	}
}

func TestShortcutsAgreeWithAReplay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			value, ops := []byte(someValues.Draw(t, "value")), someOps.Draw(t, "ops")
			var series Series
			for _, i := range rapid.Permutation([]int{0, 1, 2, 3, 4, 5}).Draw(t, "arrivals") {
				series.Add(Place{uint8(i / 3), uint64(i % 3)}, ops[min(i, len(ops)):min(i+1, len(ops))])
			}
			for _, i := range rapid.Permutation([]int{0, 1, 2, 3, 4, 5}).Draw(t, "departures") {
				left := slices.DeleteFunc(slices.Clone(ops), func(op *wire.Op) bool { return op == nil })
				want, same := Replay(value, left)
				if got := series.Replay(value); string(got) != string(want) {
					t.Fatalf("after %v, %s is %s, not %s", left, value, want, got)
				}
				if StillValid(value, value, left) != same {
					t.Fatalf("on %s, whether %v are valid is not %t", value, left, same)
				}
				series.Remove(Place{uint8(i / 3), uint64(i % 3)})
				if i < len(ops) {
					ops[i] = nil
				}
			}
		}
	})
}

// Each round is what a seal costs a popular record with a full lane: an intent comes out of order, one leaves, and all are replayed.
func BenchmarkSeriesOfAFullLane(b *testing.B) {
	const window = 2048
	var series Series
	ops := []*wire.Op{{Kind: wire.Op_ADD, Field: "n", Delta: -1, Min: new(int64)}}
	for age := range uint64(window) {
		series.Add(Place{Age: age ^ 15}, ops)
	}
	for age := uint64(window); b.Loop(); age++ {
		series.Add(Place{Age: age ^ 15}, ops)
		series.Remove(Place{Age: (age - window) ^ 15})
		series.Replay([]byte(`{"n":1000000}`))
	}
}
