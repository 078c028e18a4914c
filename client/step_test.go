package client_test

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"

	"sluice/client"
	"sluice/internal/lab/knownbug"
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

// withARepair runs body, and then a read that is stale in the first run.
func withARepair(t *testing.T, body func(context.Context, *client.Tx)) {
	r := startReuseRig(t, nil)
	err := r.run(t, func(ctx context.Context, tx *client.Tx) error {
		body(ctx, tx)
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

func TestAStepThatWaitedForALaterOneIsRunAgainWithIt(t *testing.T) {
	withARepair(t, func(ctx context.Context, tx *client.Tx) {
		started, drafted := make(chan struct{}), make(chan int, 1)
		go func() {
			<-started
			n, _ := client.Step(ctx, tx, "draft", nil, func(context.Context) (int, error) { return tx.Run(), nil })
			drafted <- n
		}()
		draft := sync.OnceValue(func() int { close(started); return <-drafted })
		summary, err := client.Step(ctx, tx, "summary", nil, func(context.Context) (int, error) { return draft(), nil })
		if err != nil || summary != draft() {
			t.Errorf("run %d has draft %d, and a summary of draft %d (%v)", tx.Run(), draft(), summary, err)
		}
	})
}

func TestAStepInsideAnotherIsSeenOnAGoroutineOfItsOwn(t *testing.T) {
	for name, step := range map[string]func(context.Context, *client.Tx, string, any, func(context.Context) (int, error)) (int, error){
		"plain": client.Step[int], "pure": client.PureStep[int],
	} {
		t.Run(name, func(t *testing.T) {
			var ids int
			withARepair(t, func(ctx context.Context, tx *client.Tx) {
				newID := func() int {
					id, _ := client.PureStep(ctx, tx, "id", nil, func(context.Context) (int, error) { ids++; return ids, nil })
					return id
				}
				first, err := step(ctx, tx, "draft", nil, func(context.Context) (int, error) {
					id := make(chan int)
					go func() { id <- newID() }()
					return <-id, nil
				})
				if second := newID(); err != nil || first == second {
					t.Errorf("run %d has the ids %d and %d (%v)", tx.Run(), first, second, err)
				}
			})
		})
	}
}

func TestStepsSideBySideAndTheirJoinArePaidForOnce(t *testing.T) {
	var paid atomic.Int32
	var results [][5]int32
	withARepair(t, func(ctx context.Context, tx *client.Tx) {
		var drafts [5]int32
		var begun, ended sync.WaitGroup
		begun.Add(4)
		for i := range 4 {
			ended.Go(func() {
				hasBegun := sync.OnceFunc(begun.Done)
				defer hasBegun()
				drafts[i], _ = client.Step(ctx, tx, "draft", i, func(context.Context) (int32, error) {
					hasBegun()
					begun.Wait()
					return paid.Add(1), nil
				})
			})
		}
		ended.Wait()
		drafts[4], _ = client.Step(ctx, tx, "join", nil, func(context.Context) (int32, error) { return paid.Add(1), nil })
		results = append(results, drafts)
	})
	if len(results) != 2 || results[0] != results[1] {
		t.Errorf("the runs had %v", results)
	}
}

func TestAStepIsNotReusedWithAnotherRunsRandomID(t *testing.T) {
	if knownbug.Open(t, "unseen-step-input") {
		return
	}
	withARepair(t, func(ctx context.Context, tx *client.Tx) {
		order := rand.Text()
		note, err := client.Step(ctx, tx, "note", nil, func(context.Context) (string, error) { return order, nil })
		if err != nil || note != order {
			t.Errorf("run %d has the order %s, and a note about %s (%v)", tx.Run(), order, note, err)
		}
	})
}
