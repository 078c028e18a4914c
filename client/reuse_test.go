package client_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/client/clienttest"
	"sluice/internal/transport/codec"
)

// reuseRig is a worker with one collection, in which "crate" starts at 10.
type reuseRig struct {
	*client.Client
	store   client.Records[int]
	gateway string
	meddle  func() // the first time, another workflow sets "crate" to 4
}

func startReuseRig(t *testing.T, declare func(*client.App)) *reuseRig {
	var app client.App
	r := &reuseRig{gateway: clienttest.Start(t, longLeases, "*").Gateway, store: client.NewRecords[int](&app, client.Collection{Name: "store"})}
	if declare != nil {
		declare(&app)
	}
	var err error
	if r.Client, err = app.Start(t.Context(), client.Config{Gateways: []string{r.gateway}}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	set := func(count int) {
		if err := r.run(t, func(ctx context.Context, tx *client.Tx) error { return r.store.Set(ctx, tx, "crate", count) }); err != nil {
			t.Error(err)
		}
	}
	set(10)
	r.meddle = sync.OnceFunc(func() { set(4) })
	return r
}

func (r *reuseRig) run(t *testing.T, fn func(context.Context, *client.Tx) error) error {
	_, err := client.Run(t.Context(), r.Client, client.Workflow{ID: rand.Text()}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return nil, fn(ctx, tx)
	})
	return err
}

func (r *reuseRig) contents(t *testing.T) map[string]int {
	all := map[string]int{}
	err := r.run(t, func(ctx context.Context, tx *client.Tx) error {
		found, err := r.store.Find(ctx, tx, client.Search{})
		for _, record := range found {
			all[record.Key] = record.Value
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// serveAndAnswer submits a workflow, and answers its questions in turn. It returns the id and the last question.
func (r *reuseRig) serveAndAnswer(t *testing.T, fn func(context.Context, *client.Tx, any) (any, error), answers ...bool) (string, *api.Question) {
	server, err := r.Serve(t.Context(), map[string]client.Handler{"job": client.Handle(fn)}, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Stop)
	id, err := r.Submit(t.Context(), client.Submission{Name: "job"})
	if err != nil {
		t.Fatal(err)
	}
	var question *api.Question
	for _, answer := range answers {
		if s, _ := r.Status(t.Context(), id, 10*time.Second); s.GetState() == api.Submission_PAUSED {
			question = s.Question
			if err := r.Answer(t.Context(), id, question, answer); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, err := client.Await[any](t.Context(), r.Client, id); err != nil {
		t.Fatal(err)
	}
	return id, question
}

func TestAPauseInAFunctionIsNotGivenAnEarlierAnswer(t *testing.T) {
	r := startReuseRig(t, nil)
	r.serveAndAnswer(t, func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
		for _, order := range []string{"a", "b"} {
			err := client.Transactional(ctx, tx, func(ctx context.Context, tx *client.Tx) error {
				if yes, err := client.Pause[bool](ctx, tx, "Refund the next order?"); !yes {
					return err
				}
				return r.store.Set(ctx, tx, order, 1)
			})
			if err != nil {
				return nil, err
			}
		}
		return nil, nil
	}, true, false)
	if refunded := r.contents(t); refunded["a"] != 1 || refunded["b"] != 0 {
		t.Errorf("the person said yes to a and no to b, and the store has %v", refunded)
	}
}

func TestAnAnswerThatDidNotCountIsRefused(t *testing.T) {
	r := startReuseRig(t, nil)
	id, question := r.serveAndAnswer(t, func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
		return client.Pause[bool](ctx, tx, "Refund it?")
	}, true)
	if err := r.Answer(t.Context(), id, question, false); err == nil {
		t.Error("the workflow had committed on a yes, and a later no was accepted")
	}
}

func TestACancelledWriteOfARecordWithdrawsItsRequestForApproval(t *testing.T) {
	var payouts client.Records[int]
	r := startReuseRig(t, func(app *client.App) {
		payouts = client.NewRecords[int](app, client.Collection{Name: "payouts", Approval: time.Hour})
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := client.Run(ctx, r.Client, client.Workflow{ID: "payout"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return nil, payouts.Set(ctx, tx, "ada", 500)
	})
	conn, dialErr := codec.Dial(r.gateway, nil, "")
	if dialErr != nil {
		t.Fatal(dialErr)
	}
	defer conn.Close()
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		list, listErr := api.NewAdminClient(conn).ListApprovals(t.Context(), &api.ListApprovalsRequest{})
		if listErr != nil {
			t.Fatal(listErr)
		}
		if !slices.ContainsFunc(list.Pending, func(a *api.Approval) bool { return a.Workflow == "payout" }) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("its caller gave up (%v), and 5 s later a yes would still commit it", err)
		}
	}
}

func TestTheReasonOfARefusalIsValidated(t *testing.T) {
	type item struct {
		Item string `json:"item"`
	}
	var mu sync.Mutex
	shelf := 3
	var check, take client.Function[item, bool]
	r := startReuseRig(t, func(app *client.App) {
		resources := []string{"shelf/{item}"}
		check = client.Read(app, client.Tool{Name: "check", Resources: resources}, func(context.Context, item) (bool, error) {
			mu.Lock()
			defer mu.Unlock()
			return false, client.Refuse(fmt.Sprintf("only %d left", shelf), nil)
		})
		take = client.Reversible(app, client.Tool{Name: "take", UndoLeavesTrace: new(false), Resources: resources, Keyed: true, KeyLifetime: 24 * time.Hour}, func(context.Context, item) (bool, error) {
			mu.Lock()
			defer mu.Unlock()
			shelf = 1
			return true, nil
		}, func(context.Context, bool, item) error { return nil })
	})
	takeTwo := sync.OnceValue(func() error {
		_, err := client.Run(t.Context(), r.Client, client.Workflow{ID: "take"}, func(ctx context.Context, tx *client.Tx) (bool, error) {
			return take.Call(ctx, tx, item{"crate"})
		})
		return err
	})
	out, err := client.Run(t.Context(), r.Client, client.Workflow{ID: "reply"}, func(ctx context.Context, tx *client.Tx) (string, error) {
		_, refusal := check.Call(ctx, tx, item{"crate"})
		if err := takeTwo(); err != nil {
			return "", err
		}
		return refusal.Error(), r.store.Set(ctx, tx, "replied", 1)
	})
	if want := "check was refused: only 1 left"; err != nil || out.Value != want {
		t.Errorf("it committed after the take with %q, want %q", out.Value, want)
	}
}
