package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

type (
	hidden  struct{ count int }
	omitted struct {
		Count int `json:"-"`
	}
	embedded struct{ Count int }
	approve  struct{ Order int }
	reject   struct{ Order int }
	dated    struct {
		time.Time
		Count int
	}
)

func TestAValueThatJSONWouldLoseIsRefused(t *testing.T) {
	for _, tc := range []struct {
		value         any
		input, result bool // whether it is accepted as a step's
	}{
		{hidden{1}, false, false},
		{[]any{client.Args{"in": &hidden{1}}}, false, false},
		{errors.New("no"), false, false},
		{*big.NewInt(1), false, false},
		{dated{time.Unix(1, 0), 1}, false, false},
		{struct {
			approve
			reject
		}{approve{1}, reject{2}}, false, false},
		{struct {
			approve
			embedded
		}{approve{1}, embedded{2}}, true, true},
		{"\xff", false, false},
		{omitted{1}, false, true},
		{hidden{}, true, true},
		{struct{ embedded }{embedded{1}}, true, true},
		{client.Args{"at": time.Unix(1, 0), "n": big.NewInt(1), "bytes": []byte{0xff}, "none": nil}, true, true},
	} {
		play(t, func(s *script) {
			r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
				_, asInput := client.PureStep(ctx, tx, "input", tc.value, func(context.Context) (int, error) { return 0, nil })
				_, asResult := client.PureStep(ctx, tx, "result", nil, func(context.Context) (any, error) { return tc.value, nil })
				if (asInput == nil) != tc.input || (asResult == nil) != tc.result {
					s.Errorf("%#v: as an input %v, and as a result %v", tc.value, asInput, asResult)
				}
				return 1, nil
			})
			s.expect(commitOne).commits()
			r.wantValue(1)
		})
	}
}

func TestStepInputsOfDifferentTypesAreDifferent(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			decision := []any{approve{1}, reject{1}}[tx.Run()-1]
			return client.PureStep(ctx, tx, "explain", decision, func(context.Context) (int, error) { return tx.Run(), nil })
		})
		s.expect(commitOne).reply(`commit{repair{}}`)
		s.expect(`commit{run:2 calls:0 result_json:"2"}`).commits()
		r.wantValue(2)
	})
}

func TestAnUntypedAnswerHasNoFloat(t *testing.T) {
	const numbers = `[1790112233445566771,12345678901234567.89,1e400,1e-400,0.30000000000000004,2.50000000000000000,7,"1790112233445566771"]`
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			values, err := client.Call[[]any](ctx, tx, "get", nil)
			var types []string
			for _, value := range values {
				types = append(types, fmt.Sprintf("%T", value))
			}
			if got := strings.Join(types, " "); got != strings.Repeat("json.Number ", 7)+"string" {
				s.Errorf("got %v as %s", values, got)
			}
			return 1, err
		})
		s.expect(firstGet).reply(`call{answer{kind:OK value_json:%q}}`, numbers)
		s.expect(`commit{run:1 calls:1 result_json:"1"}`).commits()
		r.wantValue(1)
	})
}

// A function that took the error to mean "nothing happened" would make the call a second time.
func TestAnAnswerThatDoesNotFitItsTypeAborts(t *testing.T) {
	for _, answer := range []string{`{"Price":"high"}`, `{"Price":12345678901234567.89}`} {
		play(t, func(s *script) {
			r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
				_, _ = client.Call[struct{ Price float64 }](ctx, tx, "get", nil)
				return 1, nil
			})
			s.expect(firstGet).reply(`call{answer{kind:OK value_json:%q}}`, answer)
			s.expect(`abort{}`).aborts()
			r.wantAborted(api.Error_INVALID)
		})
	}
}

func TestARepeatWhoseResultCannotBeDecodedIsStillACommit(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{}, one)
		s.expect(`begin{lease:1}`).reply(`begin{outcome{state:COMMITTED attempt:1 epoch:4 result_json:"{}"}}`)
		committed, ok := errors.AsType[*client.CommittedError](r.wait())
		if !ok || !json.Valid([]byte(committed.ResultJSON)) || is[*client.AbortedError](r.err) || r.result.Epoch != 4 {
			s.Errorf("got %+v, %v", r.result, r.err)
		}
	})
}

func TestACommitOfOtherInputIsNotTheAnswerToACommit(t *testing.T) {
	play(t, func(s *script) {
		r := s.run(client.Workflow{}, one)
		s.expect(`begin{lease:1}`).reply(`begin{outcome{state:OPEN} input_digest:3}`)
		s.expect(commitOne).reply(`commit{outcome{state:COMMITTED attempt:1 result_json:"7" input_digest:5}}`)
		r.wantAborted(api.Error_ID_REUSED)
	})
}
