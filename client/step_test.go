package client_test

import (
	"context"
	"sync"
	"testing"

	"sluice/client"
)

func TestAStepThatWaitedForAnotherIsRunAgainWithIt(t *testing.T) {
	r := startReuseRig(t, nil)
	err := r.run(t, func(ctx context.Context, tx *client.Tx) error {
		drafting, summing, draft := make(chan struct{}), make(chan struct{}), make(chan int, 1)
		letDraftEnd := sync.OnceFunc(func() { close(summing) })
		go func() {
			n, _ := client.Step(ctx, tx, "draft", tx.Run(), func(context.Context) (int, error) {
				close(drafting)
				<-summing
				return tx.Run(), nil
			})
			draft <- n
		}()
		<-drafting
		awaitDraft := sync.OnceValue(func() int { letDraftEnd(); return <-draft })
		summary, err := client.Step(ctx, tx, "summary", nil, func(context.Context) (int, error) { return awaitDraft(), nil })
		if want := awaitDraft(); err != nil || summary != want {
			t.Errorf("run %d has draft %d, and a summary of draft %d (%v)", tx.Run(), want, summary, err)
		}
		if _, _, err := r.store.Get(ctx, tx, "crate"); err != nil {
			return err
		}
		r.meddle()
		return r.store.Set(ctx, tx, "crate", 0)
	})
	if err != nil {
		t.Fatal(err)
	}
}
