package client_test

import (
	"cmp"
	"context"
	"crypto/rand"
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
