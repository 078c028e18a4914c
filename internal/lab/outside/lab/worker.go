package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/client"
)

// A trace is a run's own account of every call and answer. It is the workflow's result, so the cluster keeps that of the run that committed.
type trace struct {
	ID    string  `json:"id"`
	Salt  int     `json:"salt"`
	By    string  `json:"by"`
	Call  string  `json:"call"`  // which call of Run it belongs to
	Nonce string  `json:"nonce"` // which run it is
	T0    float64 `json:"t0"`    // when its first call was answered
	T1    float64 `json:"t1"`    // when it returned
	Calls [][]any `json:"calls"`
	// Groups has the bounds in Calls of each set of calls that were made at once.
	Groups [][2]int `json:"groups,omitempty"`
}

func (t trace) purchases() (n int) {
	for _, call := range t.Calls {
		if call[0] == "book" && call[2] == "held" {
			n++
		}
	}
	return n
}

type declined struct{ trace }

func (declined) Error() string { return "declined on purpose" }

type input struct {
	Job    job    `json:"job"`
	Filler string `json:"filler,omitempty"` // makes it large
}

type change struct {
	Key  string `json:"key"`
	N    int    `json:"n"`
	Memo string `json:"memo"`
}

type receipt struct {
	ID int `json:"id"`
	N  int `json:"n"`
}

var web = &http.Client{Timeout: 1500 * time.Millisecond, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// send hides the key from net/http, which would otherwise resend the request by itself.
func send(url, key string, body, answer any) (status int, err error) {
	request := must(http.NewRequest("GET", url, nil))
	if body != nil {
		request = must(http.NewRequest("POST", url, io.MultiReader(bytes.NewReader(must(json.Marshal(body))))))
		request.Header.Set("Content-Type", "application/json")
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := web.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != 200 {
		return response.StatusCode, fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	return 200, json.Unmarshal(text, answer)
}

func declare(app *client.App, services string) {
	post := func(ctx context.Context, path string, body any) (r receipt, err error) {
		status, err := send(services+path, client.IdempotencyKey(ctx), body, &r)
		switch status {
		case 422:
			err = client.Refuse("refused on purpose", nil)
		case 503:
			err = client.Retry("busy", 50*time.Millisecond)
		}
		return r, err
	}
	doing := func(path string) func(context.Context, change) (receipt, error) {
		return func(ctx context.Context, c change) (receipt, error) { return post(ctx, path, c) }
	}
	undoing := func(path string) func(context.Context, receipt, change) error {
		return func(ctx context.Context, r receipt, _ change) error { _, err := post(ctx, path, r); return err }
	}
	cell, timeout := []string{"cell/{key}"}, 3*time.Second
	client.Read(app, client.Tool{Name: "h_get", Resources: cell, Timeout: timeout}, func(_ context.Context, in struct {
		Key string `json:"key"`
	}) (answer object, err error) {
		if _, err = send(services+"/host/count/"+in.Key, "", nil, &answer); err != nil {
			err = client.Retry("no answer", 50*time.Millisecond)
		}
		return answer, err
	})
	client.Reversible(app, client.Tool{Name: "h_swap", UndoLeavesTrace: new(false), Resources: cell, Timeout: timeout, Keyed: true, KeyLifetime: 24 * time.Hour, RemembersRefusals: true}, doing("/host/h_swap"), undoing("/host/undo"))
	client.Irreversible(app, client.Tool{Name: "h_set", Resources: cell, Timeout: timeout, Keyed: true, KeyLifetime: 24 * time.Hour, NeverRefuses: true}, doing("/host/h_set"))
	client.Reversible(app, client.Tool{Name: "h_poke", UndoLeavesTrace: new(false), Resources: []string{}, Timeout: timeout, Unkeyed: true}, doing("/bare/h_poke"), undoing("/bare/undo"))
	client.Irreversible(app, client.Tool{Name: "h_once", Resources: []string{}, Timeout: timeout, Unkeyed: true, NeverRefuses: true}, doing("/bare/h_once"))
	client.Irreversible(app, client.Tool{Name: "h_pay", Resources: cell, Timeout: timeout, Keyed: true, KeyLifetime: 24 * time.Hour, RemembersRefusals: true, Decides: true}, doing("/host/h_pay"))
	client.NewRecords[object](app, client.Collection{Name: "docs", Index: []string{"owner"}})
	thinking = client.Recorded(app, "think", ponder)
}

// A thought is the input of a step that stands for a model.
type thought struct {
	About, Result any
	Ms            int
}

var thinking client.Step[thought, any]

func ponder(ctx context.Context, t thought) (any, error) {
	select {
	case <-time.After(time.Duration(t.Ms) * time.Millisecond):
		return t.Result, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func think(ctx context.Context, tx *client.Tx, about any, ms int, result any) (any, error) {
	step := thinking
	if ms%2 == 1 { // its input holds all that it depends on, so it may say so
		step = step.Pure()
	}
	return step.Call(ctx, tx, thought{about, result, ms})
}

func interpret(ctx context.Context, tx *client.Tx, j job, by, callID string) (t trace, err error) {
	t = trace{ID: j.ID, Salt: j.Salt, By: by, Call: callID, Nonce: nonce(), Calls: [][]any{}}
	var held client.Placeholder
	var refused bool
	seen := 0
	call := func(tool string, args object) (value any) {
		if err != nil {
			return nil
		}
		var answer client.Answer
		answer, err = tx.Call(ctx, tool, must(json.Marshal(args)))
		if _, failed := errors.AsType[*client.CallError](err); failed && j.Wild && (args["memo"] != nil || slices.Contains([]string{"tally", "notes", "h_get"}, tool)) {
			err, refused = nil, false
			return nil
		}
		if _, refused = errors.AsType[*client.RefusedError](err); refused {
			value, err = "refused", nil
		} else if answer.Kind == api.Answer_HELD {
			value, held = "held", answer.Placeholder()
		} else {
			json.Unmarshal(answer.Value, &value)
		}
		if t.Calls = append(t.Calls, []any{tool, args, value}); t.T0 == 0 {
			t.T0 = now()
		}
		return value
	}
	// A wild job calms down in the end, so that what it commits can be checked even if its repairs would not end.
	wild, fresh, order := j.Wild && tx.Run() <= 6, t.Nonce, rand.Perm(len(j.Ops))
	if !wild || !j.Shuffle {
		slices.Sort(order)
	}
	if j.Wild && !wild {
		fresh = "calm"
	}
	for _, i := range order {
		o := j.Ops[i]
		if wild && o.Maybe && rand.IntN(2) == 0 {
			continue
		}
		switch o.Do {
		case "call":
			args := maps.Clone(o.Args)
			if memo, ok := args["memo"].(string); ok {
				args["memo"] = memo + "~" + map[bool]string{true: fresh, false: fmt.Sprint(seen)}[o.Fresh]
			}
			if o.Ref && !refused {
				args["ref"] = held.Ref("id")
			}
			if call(o.Tool, args); refused && o.Must && err == nil {
				return t, client.Fail(declined{t})
			}
		case "together":
			made := make([][]any, len(o.Ops))
			var group []func(context.Context, *client.Tx) error
			for i, each := range o.Ops {
				if each.Args = maps.Clone(each.Args); each.Fresh {
					each.Args["memo"] = fmt.Sprint(each.Args["memo"], "~", fresh)
				}
				group = append(group, func(ctx context.Context, tx *client.Tx) error {
					value, err := client.Call[any](ctx, tx, each.Tool, each.Args)
					if _, refused := errors.AsType[*client.RefusedError](err); refused {
						value, err = "refused", nil
					}
					made[i] = []any{each.Tool, each.Args, value}
					return err
				})
			}
			err = client.All(ctx, tx, group...)
			t.Groups = append(t.Groups, [2]int{len(t.Calls), len(t.Calls) + len(made)})
			t.Calls = append(t.Calls, made...)
		case "update":
			old, _ := call(o.Tool+"get", object{"key": o.Key}).(object)
			if err != nil {
				return t, err
			}
			seen = number(old["n"])
			var value any = object{"n": seen + 1, "by": j.ID, "prev": old["by"]}
			if value, err = think(ctx, tx, []any{i, old}, o.Ms, value); err == nil {
				call(o.Tool+"put", object{"key": o.Key, "value": value})
			}
		case "room":
			query := []object{{"field": "owner", "equals": o.Key}, {"prefix": o.Key + "/"}, {"field": "owner", "equals": o.Key, "limit": 3}, {"field": "tag", "equals": o.Key}}[o.Ms]
			found, _ := call("docs.find", query).([]any)
			if len(found) < 3 {
				call("docs.put", object{"key": o.Key + "/" + j.ID, "value": object{"owner": o.Key, "tag": o.Key, "by": j.ID}})
			} else {
				call("docs.delete", object{"key": found[0].(object)["key"]})
				call("docs.put", object{"key": found[1].(object)["key"], "value": object{"owner": o.Tool, "tag": o.Tool, "by": j.ID}})
			}
		case "think":
			_, err = think(ctx, tx, i, o.Ms, i)
		case "ask":
			question := object{"id": j.ID, "op": i}
			var answer any
			answer, err = client.Pause[any](ctx, tx, question)
			t.Calls = append(t.Calls, []any{"ask", question, answer})
		case "child":
			var id string
			id, err = tx.Submit(ctx, client.Submission{Name: name(*o.Child), Input: input{Job: *o.Child}})
			t.Calls = append(t.Calls, []any{"child", object{"id": o.Child.ID}, id})
		case "fail":
			return t, client.Fail(declined{t})
		}
		if err != nil {
			return t, err
		}
	}
	t.T1 = now()
	return t, nil
}

func name(j job) string { return map[bool]string{true: "app_program", false: "program"}[j.App] }

func describe(err error, event object) {
	kind := strings.TrimPrefix(fmt.Sprintf("%T", err), "*client.")
	if _, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		kind = "UnknownOutcomeError"
	}
	event["error"], event["message"] = kind, err.Error()
	_, event["retryable"] = client.Retryable(err)
	if cause, ok := errors.AsType[*api.Error](err); ok {
		event["code"] = cause.Code.String()
	}
	if own, ok := errors.AsType[declined](err); ok {
		event["error"], event["trace"] = "declined", own.trace
	}
}

// awaitEnd also waits while a workflow is parked, since the operator may retry it.
func awaitEnd[T any](ctx context.Context, c *client.Client, id string) (T, error) {
	for ; ; time.Sleep(500 * time.Millisecond) {
		if t, err := client.Await[T](ctx, c, id); !errors.As(err, new(*client.ParkedError)) {
			return t, err
		}
	}
}

func worker(args []string) {
	folder, me, services, gateways := args[0], args[1], "http://"+args[2], strings.Split(args[3], ",")
	ctx, log, app := context.Background(), openRecord(folder+"/"+me+".jsonl"), &client.App{Slots: 64}
	declare(app, services)
	patient, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	c := must(app.Start(patient, client.Config{Gateways: gateways, LocalGateway: os.Getenv("LOCAL_GATEWAY"), Name: me, Logger: slog.Default()}))
	run := func(ctx context.Context, tx *client.Tx, j job, call string) (trace, error) {
		t, err := interpret(ctx, tx, j, me, call)
		if reads := t.registersShown(); len(reads) > 0 {
			log.add("shown", object{"id": j.ID, "reads": reads})
		}
		if err == nil && slices.ContainsFunc(j.Ops, func(o op) bool { return o.Tool == "book" }) {
			log.add("returned", object{"id": j.ID, "call": call, "purchases": t.purchases()})
		}
		return t, err
	}
	handler := client.Handle(func(ctx context.Context, tx *client.Tx, in input) (trace, error) {
		return run(ctx, tx, in.Job, "")
	})
	must(c.Serve(ctx, map[string]client.Handler{"program": handler, "app_program": handler}, 500))

	play := func(j job) {
		call := nonce()
		log.add("begin", object{"id": j.ID, "call": call, "salt": j.Salt, "submit": j.Submit, "scope": j.Scope, "delay": j.Delay})
		end := object{"id": j.ID, "call": call}
		var result client.Result[trace]
		var err error
		if j.Submit {
			if _, err = c.Submit(ctx, client.Submission{Name: name(j), ID: j.ID, Input: input{Job: j}, Delay: time.Duration(j.Delay) * time.Millisecond}); err == nil {
				log.add("submitted", object{"id": j.ID, "call": call})
				result.Value, err = awaitEnd[trace](ctx, c, j.ID)
			}
		} else {
			limited := ctx
			if rand.IntN(100) == 0 { // an impatient caller
				var stop func()
				limited, stop = context.WithTimeout(ctx, between(1, 200))
				defer stop()
				end["impatient"] = true
			}
			result, err = client.Run(limited, c, client.Workflow{ID: j.ID, Input: input{Job: j}, Scope: j.Scope, Branches: j.Branches},
				func(ctx context.Context, tx *client.Tx) (trace, error) { return run(ctx, tx, j, call) })
			end["attempts"], end["repairs"] = result.Attempts, result.Repairs
		}
		if err != nil {
			describe(err, end)
		} else {
			end["epoch"], end["repeat"], end["nonce"] = result.Epoch, result.Repeat, result.Value.Nonce
		}
		log.add("end", end)
		if err == nil && rand.IntN(10) == 0 { // any gateway must know of it now
			var outcome object
			if _, err := send("http://"+gateways[rand.IntN(len(gateways))]+"/v1/GetOutcome", "", object{"workflow": j.ID}, &outcome); err == nil {
				log.add("asked", object{"id": j.ID, "state": outcome["state"], "epoch": outcome["epoch"]})
			}
		}
	}
	var open atomic.Int64
	log.add("started", object{})
	for range time.Tick(10 * time.Millisecond) {
		var next struct {
			Jobs []job
			Stop bool
		}
		send(services+"/next", "", object{"name": me, "language": "go", "room": 2500 - open.Load()}, &next)
		for _, j := range next.Jobs {
			open.Add(1)
			go func() { defer open.Add(-1); play(j) }()
		}
		if next.Stop && open.Load() == 0 {
			log.add("drained", object{})
			select {}
		}
	}
}
