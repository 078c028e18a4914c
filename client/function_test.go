package client_test

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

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
		s.expect(`commit{run:1 calls:2 result_json:"1" relied_on{name:"charge"}}`).reply(`commit{repair{tools{name:"charge" collection:"*"}}}`)
		s.expect(`call{run:2 index:0 ` + put + `}`).reply(ok)
		s.expect(`call{run:2 index:1 ` + charge + `}`).reply(ok)
		s.expect(`commit{run:2 calls:2 result_json:"1" relied_on{name:"charge" collection:"*"}}`).commits()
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
