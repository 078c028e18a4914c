package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice/client"
)

// stageJob is a Job of stages/trial.py.
type stageJob struct {
	ID        string     `json:"id"`
	After     string     `json:"after"`
	Children  []string   `json:"children"`
	TimeoutMs int        `json:"timeout_ms"`
	DelayMs   int        `json:"delay_ms"`
	Calls     []string   `json:"calls"`
	Submits   []stageJob `json:"submits"`
	Ending    string     `json:"ending"`
	Handler   *stageJob  `json:"handler"`
}

type stageInput struct {
	Job stageJob `json:"job"`
}

// carrier is the service of stages/sluice.toml. It records the first request with each key.
func carrier(args []string) {
	events, keys := openRecord(args[0]+"/harness.jsonl"), new(sync.Map)
	log.Panic(http.ListenAndServe(args[1], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var run object
		if json.NewDecoder(r.Body).Decode(&run) != nil {
			return
		}
		tool := r.URL.Path[1:]
		if _, seen := keys.LoadOrStore(r.Header.Get("Idempotency-Key"), true); !seen {
			events.add("received", object{"tool": tool, "id": run["id"], "run": run})
		}
		if strings.HasSuffix(tool, "book") {
			time.Sleep(rand.N(100 * time.Millisecond)) // so that its answer races a stage's timeout
		}
		answer := object{"booking": run["id"]}
		if tool == "overbook" {
			w.WriteHeader(422)
			answer = object{"why": "no room"}
		}
		_, _ = w.Write(line(answer))
	})))
}

func stageWorker(args []string) {
	ctx, events, me := context.Background(), openRecord(args[0]+"/harness.jsonl"), args[1]
	patient, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	c := must(new(client.App).Start(patient, client.Config{Gateways: strings.Split(args[2], ","), Name: me}))
	plain := client.Handle(func(ctx context.Context, tx *client.Tx, in stageInput) (object, error) {
		return in.Job.interpret(ctx, tx, events, me)
	})
	handler := client.Handle(func(ctx context.Context, tx *client.Tx, in stageInput) (object, error) {
		return in.Job.Handler.interpret(ctx, tx, events, me)
	})
	plain.Tries = 1
	guarded := plain
	guarded.OnFailure = "handler"
	must(c.Serve(patient, map[string]client.Handler{"plain": plain, "guarded": guarded, "handler": handler}, 100))
	events.add("serving", object{"by": me})
	select {}
}

func (j stageJob) interpret(ctx context.Context, tx *client.Tx, events record, me string) (object, error) {
	run := object{"id": j.ID, "by": me, "saw": nil}
	if j.After != "" {
		run["saw"] = seenIn(must(tx.Woke()))
	}
	events.add("ran", run)
	for _, tool := range j.Calls {
		if _, err := tx.Call(ctx, tool, must(json.Marshal(run))); err != nil {
			return nil, err
		}
	}
	for _, child := range j.Submits {
		if _, err := tx.Submit(ctx, child.submission()); err != nil {
			return nil, err
		}
	}
	switch j.Ending {
	case "fail":
		return nil, client.Fail(errors.New("on purpose"))
	case "raise":
		return nil, errors.New("on purpose")
	case "flaky":
		if rand.N(2) == 0 {
			return nil, errors.New("by chance")
		}
	}
	return run, nil
}

func (j stageJob) submission() client.Submission {
	afters := map[string]client.After{"SIGNAL": client.AfterSignal(), "EFFECTS": client.AfterEffects(), "CHILDREN": client.AfterChildren(j.Children...)}
	s := client.Submission{
		Name: "plain", ID: j.ID, Input: stageInput{j}, After: afters[j.After],
		Timeout: time.Duration(j.TimeoutMs) * time.Millisecond, Delay: time.Duration(j.DelayMs) * time.Millisecond,
	}
	if j.Handler != nil {
		s.Name = "guarded"
	}
	return s
}

func seenIn(woke client.Woke) object {
	raw := func(text string) json.RawMessage { return json.RawMessage(cmp.Or(text, "null")) }
	endings := [][]any{}
	for _, e := range append(slices.Concat(woke.Effects(), woke.Children), woke.Failure) {
		if e != nil {
			endings = append(endings, []any{e.State.String(), raw(e.ResultJson)})
		}
	}
	return object{"timed_out": woke.TimedOut, "signal": raw(woke.SignalJson), "endings": endings}
}
