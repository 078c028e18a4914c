package client_test

import (
	"context"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

func TestAWorkerWhoseFunctionsAreRefusedHandsWorkflowsBackAndTakesNoMore(t *testing.T) {
	playARefusedWorker(t, func(_ *script, refuse, assign func()) {
		refuse()
		time.Sleep(time.Millisecond)
		assign()
	})
}

func TestAWorkerRunsNoWorkflowBeforeItsFunctionsAreAccepted(t *testing.T) {
	playARefusedWorker(t, func(s *script, refuse, assign func()) {
		assign()
		if next := <-s.requests; next.GetTake() == nil {
			s.Fatalf("got %v, want only the next Take", next.Request)
		}
		time.Sleep(time.Second)
		refuse()
	})
}

// playARefusedWorker has a worker reconnect, and expects nothing more of it than that it hands a workflow back.
func playARefusedWorker(t *testing.T, answer func(s *script, refuse, assign func())) {
	play(t, func(s *script) {
		s.client.Close()
		var app client.App
		price := client.Read(&app, client.Tool{Name: "price"}, func(context.Context, struct{}) (int, error) { return 5, nil })
		quote := client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (int, error) { return price.Call(ctx, tx, struct{}{}) })
		go func() {
			if c, err := app.Start(s.Context(), s.config); err == nil {
				context.AfterFunc(s.Context(), c.Close)
				_, _ = c.Serve(s.Context(), map[string]client.Handler{"quote": quote}, 1)
			}
		}()
		(<-s.requests).reply(`registered{}`)
		(<-s.requests).reply(`assignments{}`)
		close((<-s.requests).stream.broken)

		register, take := <-s.requests, <-s.requests
		if register.GetTake() != nil {
			register, take = take, register
		}
		answer(s,
			func() { register.reply(`error{code:INVALID message:"a live worker has another contract"}`) },
			func() { take.reply(`assignments{assignments{workflow:"w" name:"quote" grant:1}}`) },
		)
		release := <-s.requests
		if r := release.GetRelease(); r == nil || r.Kind != api.Release_RETRY {
			s.Fatalf("got %v, want the workflow to be handed back", release.Request)
		}
		release.reply(``)
		time.Sleep(time.Second)
	})
}
