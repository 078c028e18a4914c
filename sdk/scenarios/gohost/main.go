// Command gohost is the Go SDK's host: a worker with its own functions, as sdk/scenarios/README.md specifies.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"sluice/client"
)

type object = map[string]any

type order struct {
	Order string `json:"order"`
}

type payment struct {
	Order string  `json:"order"`
	Cents int     `json:"cents"`
	Card  *card   `json:"card,omitempty"`
	Rate  float64 `json:"rate,omitempty"`
}

type card struct {
	Holder string `json:"holder"`
}

type letter struct {
	Order string `json:"order"`
	Text  string `json:"text"`
}

type numbered struct {
	Order string `json:"order"`
	Text  int    `json:"text"`
}

// ask has the back end say what a function does.
func ask(ctx context.Context, function string, arguments, result any) (any, error) {
	body, _ := json.Marshal(object{
		"function": function, "worker": os.Getenv("HOST_NAME"), "key": client.IdempotencyKey(ctx), "arguments": arguments, "result": result,
	})
	response, err := http.Post(os.Getenv("HOST_BACKEND"), "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var reply struct {
		Do    string
		Value any
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return nil, err
	}
	switch reply.Do {
	case "refuse":
		return nil, client.Refuse("the back end says no", reply.Value)
	case "retry":
		return nil, client.Retry("not now", 0)
	case "throw":
		return nil, errors.New("the back end broke")
	case "lossy":
		return math.NaN(), nil
	case "altered":
		return struct {
			Receipt []any `json:"receipt"`
		}{[]any{reply.Value}}, nil
	}
	return reply.Value, nil
}

func function[In any](name string) func(context.Context, In) (any, error) {
	return func(ctx context.Context, in In) (any, error) { return ask(ctx, name, in, nil) }
}

// quotable returns a string, so that a mail may quote it.
func quotable[In any](name string) func(context.Context, In) (string, error) {
	return func(ctx context.Context, in In) (string, error) {
		value, err := ask(ctx, name, in, nil)
		if text, isText := value.(string); isText {
			return text, err
		}
		return "\xff", err // which JSON cannot hold either
	}
}

type caller func(context.Context, *client.Tx, object) (any, error)

func untyped[In, Out any](f client.Function[In, Out]) caller {
	return func(ctx context.Context, tx *client.Tx, arguments object) (any, error) {
		var in In
		text, _ := json.Marshal(arguments)
		if err := json.Unmarshal(text, &in); err != nil {
			return nil, err
		}
		return f.Call(ctx, tx, in)
	}
}

func declare(app *client.App) map[string]caller {
	resources := []string{"order/{order}"}
	refund := func(ctx context.Context, result any, p payment) error {
		_, err := ask(ctx, "refund", p, result)
		return err
	}
	functions := map[string]caller{
		"price":  untyped(client.Read(app, client.Tool{Name: "price", Resources: resources}, function[order]("price"))),
		"charge": untyped(client.Reversible(app, client.Tool{Name: "charge", UndoLeavesTrace: new(false), Resources: resources, Keyed: true, KeyLifetime: 24 * time.Hour}, function[payment]("charge"), refund)),
		"email":  untyped(client.Irreversible(app, client.Tool{Name: "email", Unkeyed: true, Resources: []string{}, MayRefuse: true}, function[letter]("email"))),
	}
	confirm := client.Tool{Name: "confirm", Decides: true, Keyed: true, KeyLifetime: 24 * time.Hour, RemembersRefusals: true, Resources: []string{}}
	functions["confirm"] = untyped(client.Irreversible(app, confirm, quotable[order]("confirm")))
	version, _ := strconv.Atoi(os.Getenv("HOST_VERSION"))
	if book := (client.Tool{Name: "book", Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}, MayRefuse: true, Version: version}); os.Getenv("HOST_NUMBERED") == "" {
		functions["book"] = untyped(client.Irreversible(app, book, quotable[letter]("book")))
	} else {
		functions["book"] = untyped(client.Irreversible(app, book, quotable[numbered]("book")))
	}
	return functions
}

type job struct {
	Job     int
	ID, End string
	Calls   []struct {
		Tool      string
		Arguments object
		With      string
	}
}

var output sync.Mutex

func write(event object) {
	output.Lock()
	defer output.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(event)
}

func describe(err error) object {
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		return object{"type": "refused", "reason": refusal.Reason, "body": refusal.Body}
	}
	return object{"type": "other", "reason": err.Error()}
}

func (j job) run(c *client.Client, functions map[string]caller) {
	var answers []object
	calls := func(ctx context.Context, tx *client.Tx) (any, error) {
		answers = nil
		var last any
		for _, call := range j.Calls {
			if call.With != "" {
				call.Arguments[call.With] = fmt.Sprint(last)
			}
			value, err := functions[call.Tool](ctx, tx, call.Arguments)
			if err != nil {
				return nil, err
			}
			last, answers = value, append(answers, object{"value": value})
		}
		switch j.End {
		case "hang":
			write(object{"event": "hanging", "job": j.Job})
			<-ctx.Done()
			return nil, ctx.Err()
		case "throw":
			return nil, errors.New("it changed its mind")
		}
		return nil, nil
	}
	var err error
	if j.End == "alone" {
		_, err = calls(context.Background(), nil)
	} else {
		_, err = client.Run(context.Background(), c, client.Workflow{ID: j.ID}, calls)
	}
	done := object{"event": "done", "job": j.Job, "answers": answers}
	if err != nil {
		done["error"] = describe(err)
	}
	write(done)
}

func main() {
	var app client.App
	app.Slots, _ = strconv.Atoi(os.Getenv("HOST_SLOTS"))
	functions := declare(&app)
	c, err := app.Start(context.Background(), client.Config{Gateways: strings.Split(os.Args[1], ","), Token: os.Getenv("SLUICE_TOKEN")})
	if err != nil {
		write(object{"event": "ready", "error": describe(err)})
		return
	}
	write(object{"event": "ready"})
	for orders := json.NewDecoder(os.Stdin); ; {
		var j job
		if orders.Decode(&j) != nil {
			break
		}
		go j.run(c, functions)
	}
	app.Stop(context.Background())
	write(object{"event": "stopped"})
}
