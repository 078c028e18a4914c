package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

// sdk/scenarios has the rules for functions that all SDKs share.

func TestAFunctionThatDoesNotReturnLeavesNothing(t *testing.T) {
	r := startReuseRig(t, nil)
	setAnd := func(end func()) func(context.Context, *client.Tx) error {
		return func(ctx context.Context, tx *client.Tx) error {
			defer end()
			return r.store.Set(ctx, tx, "crate", 1)
		}
	}
	wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) error {
		_ = client.All(ctx, tx, setAnd(func() { panic("a bug") }))
		return nil
	}), "panicked: a bug")
	wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) error { return client.All(ctx, tx, setAnd(runtime.Goexit)) }), "ended its goroutine")
	wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) error {
		defer func() { _ = recover() }()
		return client.Transactional(ctx, tx, setAnd(func() { panic("a bug") }))
	}), "")
	if left := r.contents(t)["crate"]; left != 10 {
		t.Errorf("%d are left", left)
	}
}

func TestTheSubmissionsOfAFailedFunctionAreDropped(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			for _, failure := range []error{errors.New("no"), nil} {
				_ = client.Transactional(ctx, tx, func(ctx context.Context, tx *client.Tx) error {
					_, err := tx.Submit(ctx, client.Submission{Name: "job", Input: failure == nil})
					return cmp.Or(err, failure)
				})
			}
			return 1, nil
		})
		commit := s.answerRun()
		if got := commit.GetCommit().Submissions; len(got) != 1 || got[0].InputJson != "true" {
			s.Errorf("it submits %v", got)
		}
		commit.commits()
		r.wantValue(1)
	})
}

func TestWritesGoAheadOfAToolOnceARepairSaysThatItUsesTheirCollection(t *testing.T) {
	counts := client.NewRecords[int](new(client.App), client.Collection{Name: "counts"})
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			return 1, client.Transactional(ctx, tx, func(ctx context.Context, tx *client.Tx) error {
				setErr := counts.Set(ctx, tx, "k", 50)
				_, err := tx.Call(ctx, "charge", nil)
				return cmp.Or(setErr, err)
			})
		})
		const put = `tool:"counts.put" arguments_json:'{"key":"k","value":50}'`
		const charge, ok = `tool:"charge" arguments_json:"{}"`, `call{answer{kind:OK}}`
		s.expect(`call{run:1 index:0 ` + charge + `}`).reply(ok)
		s.expect(`call{run:1 index:1 ` + put + `}`).reply(ok)
		s.expect(`commit{run:1 calls:2 result_json:"1" relied_on{name:"charge"} unseen:"counts/k"}`).reply(`commit{repair{tools{name:"charge" collection:"*"}}}`)
		s.expect(`call{run:2 index:0 ` + put + `}`).reply(ok)
		s.expect(`call{run:2 index:1 ` + charge + `}`).reply(ok)
		s.expect(`commit{run:2 calls:2 result_json:"1" relied_on{name:"charge" collection:"*"} unseen:"counts/k"}`).commits()
		r.wantValue(1)
	})
}

// Nothing tells this program from one that means both charges.
func TestACallWhoseAnswerIsNotUsedIsPartOfTheWorkflow(t *testing.T) {
	play(t, func(s *script) {
		r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
			go tx.Call(ctx, "charge", []byte(`{"card":1}`))
			time.Sleep(time.Second)
			_, err := tx.Call(ctx, "charge", []byte(`{"card":2}`))
			return 1, err
		})
		commit := s.answerRun()
		if calls := commit.GetCommit().GetCalls(); calls != 2 {
			s.Errorf("it commits %d calls", calls)
		}
		commit.commits()
		r.wantValue(1)
	})
}

func TestOnlyReadsMayOverlapOfToolsThatAreNewerThanTheWorker(t *testing.T) {
	r := startReuseRig(t, nil)
	type input struct{ N int }
	meeting := make(chan struct{})
	meet := func(ctx context.Context, _ input) (int, error) {
		select {
		case meeting <- struct{}{}:
		case <-meeting:
		case <-ctx.Done():
		}
		return 0, nil
	}
	var later client.App
	client.Read(&later, client.Tool{Name: "quote", Resources: []string{}}, meet)
	client.Reversible(&later, client.Tool{Name: "charge", Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}, UndoLeavesTrace: new(false)},
		meet, func(context.Context, int, input) error { return nil })
	host, err := later.Start(t.Context(), client.Config{Gateways: []string{r.gateway}})
	wantError(t, err, "")
	t.Cleanup(host.Close)
	for _, test := range [][2]string{{"quote", ""}, {"charge", "busy"}} {
		wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) error {
			var calls sync.WaitGroup
			for n := range 2 {
				calls.Go(func() { _, _ = client.Call[int](ctx, tx, test[0], input{n}) })
			}
			calls.Wait()
			return nil
		}), test[1])
	}
}

func TestADeclineNamesTheToolsThatWereNotChecked(t *testing.T) {
	var quote client.Function[struct{}, int]
	r := startReuseRig(t, func(app *client.App) {
		quote = client.Read(app, client.Tool{Name: "quote", Resources: []string{"price"}}, func(context.Context, struct{}) (int, error) { return 5, nil })
	})
	errTooDear := errors.New("too dear")
	for _, want := range [][]string{nil, {"quote"}} {
		result, err := client.Run(t.Context(), r.Client, client.Workflow{ID: "order"}, func(ctx context.Context, tx *client.Tx) (any, error) {
			_, _, err := r.store.Get(ctx, tx, "crate")
			if want != nil && err == nil {
				_, err = quote.Call(ctx, tx, struct{}{})
			}
			return nil, cmp.Or(err, errTooDear)
		})
		if err != errTooDear || !slices.Equal(result.Unchecked, want) {
			t.Errorf("got %v with %q unchecked, want %q", err, result.Unchecked, want)
		}
	}
}

func TestAnUndoIsGivenTheNumbersAndStringsThatJSONLacks(t *testing.T) {
	type booking struct {
		ID, Town string
		Rates    []float64
		Limit    *float32
		Serial   int64 `json:",string"`
	}
	booked := booking{"b1", "Tromsø"[:6], []float64{0.1, math.NaN(), math.Inf(-1)}, new(float32(math.Inf(1))), 1<<62 + 1}
	undone := make(chan booking, 1)
	var book client.Function[struct{}, booking]
	r := startReuseRig(t, func(app *client.App) {
		book = client.Reversible(app, client.Tool{Name: "book", Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}, UndoLeavesTrace: new(false)},
			func(context.Context, struct{}) (booking, error) { return booked, nil },
			func(_ context.Context, b booking, _ struct{}) error { undone <- b; return nil })
	})
	wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) error {
		_, _ = book.Call(ctx, tx, struct{}{})
		return nil
	}), "book has taken effect, but its result is not JSON")
	show := func(b booking) string { return fmt.Sprint(b.ID, b.Town, b.Rates, *b.Limit, b.Serial) }
	select {
	case got := <-undone:
		if show(got) != show(booked) {
			t.Errorf("the undo was given %q, want %q", show(got), show(booked))
		}
	case <-time.After(time.Minute):
		t.Error("the booking stands")
	}
}

func TestAnUpdateAfterAToolSaysWhatItExpects(t *testing.T) {
	places := client.NewRecords[place](new(client.App), client.Collection{Name: "places"})
	const (
		get, ok  = `tool:"places.get" arguments_json:'{"key":"k"}'`, `call{answer{kind:OK}}`
		old, now = `{"city":"Hull"}`, `{"city":"Hull","pier":2}`
		guess    = `tool:"places.put" arguments_json:'{"expect":` + old + `,"key":"k","value":{"city":"Oslo"}}'`
		put      = `tool:"places.put" arguments_json:'{"key":"k","value":{"city":"Oslo","pier":2}}'`
	)
	for _, test := range []struct {
		calls [][2]string
	}{
		{[][2]string{{guess, ok}}},
		{[][2]string{{guess, `call{answer{kind:REFUSED value_json:'` + now + `'}}`}, {put, ok}}},
	} {
		play(t, func(s *script) {
			time.Sleep(time.Second)
			r := s.start(func(ctx context.Context, tx *client.Tx) (int, error) {
				_, _, getErr := places.Get(ctx, tx, "k")
				_, err := tx.Call(ctx, "statement", nil)
				return 1, cmp.Or(getErr, err, places.Update(ctx, tx, "k", client.Members{"city": "Oslo"}))
			})
			first := [][2]string{{get, `call{answer{kind:OK value_json:'` + old + `'}}`}, {`tool:"statement" arguments_json:"{}"`, ok}}
			for i, call := range append(first, test.calls...) {
				s.expect(fmt.Sprintf(`call{run:1 index:%d %s}`, i, call[0])).reply("%s", call[1])
			}
			s.expect(fmt.Sprintf(`commit{run:1 calls:%d result_json:"1" relied_on{name:"statement"}}`, 2+len(test.calls))).commits()
			r.wantValue(1)
		})
	}
}

// payment requires its amount.
type payment struct{ Amount int }

func (p *payment) UnmarshalJSON(data []byte) error {
	type plain payment
	if err := json.Unmarshal(data, (*plain)(p)); err != nil || p.Amount != 0 {
		return err
	}
	return errors.New("it has no amount")
}

func TestAnInputsTypeMayRequireAMemberButMayIgnoreNone(t *testing.T) {
	no := client.Fail(errors.New("it ran"))
	lenient := client.Handle(func(context.Context, *client.Tx, place) (int, error) { return 0, no })
	strict := client.Handle(func(context.Context, *client.Tx, payment) (int, error) { return 0, no })
	for _, test := range []struct {
		handler client.Handler
		input   string
		want    api.Release_Kind
	}{
		{lenient, `{}`, api.Release_FAIL},
		{client.Handle(func(context.Context, *client.Tx, []upgraded) (int, error) { return 0, no }), `[{"qty":0},{"qty":2}]`, api.Release_FAIL},
		{client.Handle(func(context.Context, *client.Tx, []upgraded) (int, error) { return 0, no }), `[{"qty":2},{"gift":false}]`, api.Release_UNFIT},
		{strict, `{}`, api.Release_UNFIT},
		{strict, `{"amount":5}`, api.Release_FAIL},
		{strict, `{"Amount":5,"Currency":"EUR"}`, api.Release_UNFIT},
	} {
		play(t, func(s *script) {
			if release, _, _ := awaitRelease(s.serveOne(test.handler, fmt.Sprintf("input_json:%q", test.input))); release.GetKind() != test.want {
				s.Errorf("for %s it sent %v, want %v", test.input, release, test.want)
			}
		})
	}
}
