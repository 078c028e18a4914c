package client_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"testing"

	"sluice/client"
)

// sdk/scenarios has the rules for steps that all SDKs share.

func TestAStepCannotCaptureTheVariablesOfARun(t *testing.T) {
	wantError(t, startApp(t, new(client.App))(func(ctx context.Context, tx *client.Tx) error {
		order := rand.Text()
		note := client.Recorded(new(client.App), "note", func(context.Context, int) (string, error) { return order, nil })
		_, err := note.Call(ctx, tx, 1)
		return err
	}), "declare it before the app starts")
}

func TestTwoStepsCannotShareAName(t *testing.T) {
	var app client.App
	echo := func(_ context.Context, n int) (int, error) { return n, nil }
	client.Recorded(&app, "think", echo)
	second := client.Recorded(&app, "think", echo)
	wantError(t, startApp(t, &app)(func(ctx context.Context, tx *client.Tx) error {
		_, err := second.Call(ctx, tx, 1)
		return err
	}), "two steps are named think")
}

// A run that reused the step would skip whatever it did, so ignoring the error must not help.
func TestAStepCannotUseItsTx(t *testing.T) {
	r := startReuseRig(t, nil)
	for _, use := range []func(context.Context, *client.Tx){
		func(ctx context.Context, tx *client.Tx) { _, _, _ = r.store.Get(ctx, tx, "crate") },
		func(ctx context.Context, tx *client.Tx) { _ = r.store.Set(ctx, tx, "crate", 1) },
		func(ctx context.Context, tx *client.Tx) {
			_, _ = tx.Call(ctx, "store.delete", []byte(`{"key":"crate"}`))
		},
		func(ctx context.Context, tx *client.Tx) { _, _ = client.Pause[bool](ctx, tx, "?") },
		func(ctx context.Context, tx *client.Tx) { _, _ = tx.Submit(ctx, client.Submission{Name: "job"}) },
		func(ctx context.Context, tx *client.Tx) {
			_, _ = client.PureStep(ctx, tx, "inner", nil, func(context.Context) (int, error) { return 1, nil })
		},
	} {
		wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) error {
			_, err := client.PureStep(ctx, tx, "outer", nil, func(context.Context) (int, error) { use(ctx, tx); return 1, nil })
			return err
		}), "still busy with step outer")
	}
}

func TestOnlyADeclaredStepMayChangeItsInput(t *testing.T) {
	var app client.App
	take := func(_ context.Context, stock map[string]int) (int, error) {
		stock["crate"]--
		return stock["crate"], nil
	}
	declared := client.Recorded(&app, "take", take)
	wantError(t, startApp(t, &app)(func(ctx context.Context, tx *client.Tx) error {
		stock := map[string]int{"crate": 10}
		if left, err := declared.Call(ctx, tx, stock); err != nil || left != 9 || stock["crate"] != 10 {
			t.Errorf("got %d and %v, and the workflow has %v", left, err, stock)
		}
		_, err := client.PureStep(ctx, tx, "closure", stock, func(ctx context.Context) (int, error) { return take(ctx, stock) })
		return err
	}), "has changed its input")
}

func TestAnEventAfterItsStepIsRefused(t *testing.T) {
	var app client.App
	var late func(string) error
	draft := client.RecordedStream(&app, "draft", func(_ context.Context, _ int, emit func(string) error) (int, error) {
		late = emit
		return 1, nil
	})
	wantError(t, startApp(t, &app)(func(ctx context.Context, tx *client.Tx) error {
		if _, err := draft.Call(ctx, tx, 1, func(word string) { t.Errorf("%q was shown", word) }); err != nil {
			return err
		}
		return late("late")
	}), "step draft has ended")
}

// This is the limit of what an SDK can see, which docs/contract.md states.
func TestAStepIsReusedWhateverAGlobalHolds(t *testing.T) {
	var global int
	var peek client.Step[any, int]
	r := startReuseRig(t, func(app *client.App) {
		peek = client.Recorded(app, "peek", func(context.Context, any) (int, error) { return global, nil })
	})
	wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) error {
		global = tx.Run()
		seen, stepErr := peek.Call(ctx, tx, nil)
		_, _, getErr := r.store.Get(ctx, tx, "crate")
		r.meddle()
		return cmp.Or(stepErr, getErr, r.store.Set(ctx, tx, "crate", seen))
	}), "")
	if stored := r.contents(t)["crate"]; global != 2 || stored != 1 {
		t.Errorf("run %d stored %d", global, stored)
	}
}

func TestAStepRunsAgainIfItsTypeWouldDropAPartOfItsRecord(t *testing.T) {
	type refund struct{ Cents, Tax int }
	type renamed struct{ Amount, Tax int }
	type wider struct{ Cents, Tax, Fee int }
	type nullable struct {
		Cents, Tax int
		Fee        *int
	}
	type terser struct {
		Cents int
		Tax   int `json:",omitempty"`
	}
	old := refund{Cents: 4200}
	for name, right := range map[string]bool{
		"a renamed field":             !isReusedAs[renamed](t, old),
		"a renamed inner field":       !isReusedAs[map[string][]renamed](t, map[string][]refund{"ada": {old}}),
		"a new field":                 !isReusedAs[wider](t, old),
		"a new pointer":               !isReusedAs[nullable](t, old),
		"a null that is now a number": !isReusedAs[wider](t, nullable{Cents: 4200}),
		"an unchanged null":           isReusedAs[nullable](t, nullable{Cents: 4200}),
		"a field now left out":        isReusedAs[terser](t, old),
		"a member never decoded":      isReusedAs[withTotal](t, withTotal{4200}),
	} {
		if !right {
			t.Errorf("the step was wrongly reused, or wrongly run again, with %s", name)
		}
	}
}

type withTotal struct{ Cents int }

func (w withTotal) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]int{"Cents": w.Cents, "Total": w.Cents + 100})
}

// isReusedAs reports whether a repair that wants a New is given the first run's result.
func isReusedAs[New, Old any](t *testing.T, result Old) bool {
	r, reused := startReuseRig(t, nil), true
	wantError(t, r.run(t, func(ctx context.Context, tx *client.Tx) (err error) {
		if tx.Run() == 1 {
			_, err = client.PureStep(ctx, tx, "assess", nil, func(context.Context) (Old, error) { return result, nil })
		} else {
			_, err = client.PureStep(ctx, tx, "assess", nil, func(context.Context) (fresh New, _ error) { reused = false; return })
		}
		_, _, getErr := r.store.Get(ctx, tx, "crate")
		r.meddle()
		return cmp.Or(err, getErr, r.store.Set(ctx, tx, "crate", tx.Run()))
	}), "")
	if runs := r.contents(t)["crate"]; runs != 2 {
		t.Fatalf("run %d committed", runs)
	}
	return reused
}
