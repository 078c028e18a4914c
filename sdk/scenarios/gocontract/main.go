// Command gocontract is the Go SDK's runner of the contract's table: see ../README.md. Its argument is the gateways.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice/client"
)

type (
	event     = map[string]any
	operation []json.RawMessage
	script    []operation
)

type product struct {
	Stock      int      `json:"stock"`
	Buyer      string   `json:"buyer"`
	CrateCount int      `json:"crateCount"`
	To         *address `json:"to"`
}

type address struct {
	City string `json:"city"`
}

type parcel struct {
	Order string `json:"order"`
}

type input struct {
	Script script `json:"script"`
}

type job struct {
	input
	Op, ID, Name  string
	Job, Branches int
}

var (
	app      client.App
	money    = client.NewRecords[int64](&app, client.Collection{Name: "money"})
	products = client.NewRecords[product](&app, client.Collection{Name: "products"})
	routes   = client.NewRecords[[]address](&app, client.Collection{Name: "routes"})
	steps    = map[string]client.Step[string, string]{
		"fresh":      client.Recorded(&app, "fresh", fresh),
		"pure_fresh": client.Recorded(&app, "pure_fresh", fresh).Pure(),
	}
	echo  = client.Recorded(&app, "echo", func(_ context.Context, p *parcel) (*parcel, error) { return p, nil })
	peek  = client.Recorded(&app, "peek", func(context.Context, struct{}) (int64, error) { return global.Load(), nil })
	draft = client.RecordedStream(&app, "draft", func(_ context.Context, _ struct{}, emit func(string) error) (string, error) {
		first, second, done := rand.Text(), rand.Text(), make(chan error)
		go func() { done <- cmp.Or(emit(first), emit(second)) }()
		return first + second, <-done
	})
	label = client.Reversible(&app, client.Tool{Name: "label", Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}, UndoLeavesTrace: new(false)},
		func(context.Context, parcel) ([]byte, error) { return []byte{0xfb, 0xff, 0}, nil },
		func(_ context.Context, printed []byte, _ parcel) error {
			write(event{"event": "undone", "value": hex.EncodeToString(printed)})
			return nil
		})

	worker  *client.Client
	global  atomic.Int64
	kept    atomic.Pointer[client.Tx]
	permits = make(chan struct{}, 100)
	writing sync.Mutex
)

func fresh(_ context.Context, text string) (string, error) { return text + "#" + rand.Text(), nil }

func main() {
	ctx := context.Background()
	c, err := app.Start(ctx, client.Config{Gateways: strings.Split(os.Args[1], ",")})
	must(err)
	worker = c
	play := client.Handle(func(ctx context.Context, tx *client.Tx, in input) ([]any, error) { return in.Script.run(ctx, tx) })
	race := play
	play.Tries, race.Branches = 2, 2
	_, err = c.Serve(ctx, map[string]client.Handler{"play": play, "race": race}, 0)
	must(err)
	write(event{"event": "ready"})
	for orders := json.NewDecoder(os.Stdin); orders.More(); {
		var j job
		must(orders.Decode(&j))
		if j.Op == "go" {
			permits <- struct{}{}
		} else {
			go j.run(ctx, c)
		}
	}
}

func (j job) run(ctx context.Context, c *client.Client) {
	var result client.Result[[]any]
	var err error
	if j.Name == "" {
		result, err = client.Run(ctx, c, client.Workflow{ID: j.ID, Branches: j.Branches}, j.Script.run)
	} else if _, err = c.Submit(ctx, client.Submission{ID: j.ID, Name: j.Name, Input: j.input}); err == nil {
		result.Value, err = client.Await[[]any](ctx, c, j.ID)
	}
	kind := "other"
	switch {
	case err == nil:
		write(event{"event": "done", "job": j.Job, "value": result.Value, "repairs": result.Repairs})
		return
	case errors.As(err, new(*client.FailedError)):
		kind = "failed"
	case errors.As(err, new(*client.ParkedError)):
		kind = "parked"
	}
	write(event{"event": "done", "job": j.Job, "error": event{"type": kind, "reason": err.Error()}})
}

func (s script) run(ctx context.Context, tx *client.Tx) ([]any, error) {
	answers := []any{}
	for _, o := range s {
		if o.text(0) == "show" {
			write(event{"event": "shown", "value": answers})
		}
		answer, err := o.run(ctx, tx)
		if err != nil {
			return nil, err
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

// into returns a function that runs the script, and stores its value.
func (s script) into(value *any) func(context.Context, *client.Tx) error {
	return func(ctx context.Context, tx *client.Tx) (err error) {
		*value, err = s.run(ctx, tx)
		return err
	}
}

func (o operation) text(i int) string { return as[string](o[i]) }

// run carries out the operations that arrange others.
func (o operation) run(ctx context.Context, tx *client.Tx) (answer any, err error) {
	answers := make([]any, len(o)-1)
	switch o.text(0) {
	case "function":
		err = client.Transactional(ctx, tx, as[script](o[1]).into(&answer))
	case "snapshot":
		return client.Snapshot(ctx, tx, func(ctx context.Context, tx *client.Tx) (value any, err error) {
			err = as[script](o[1]).into(&value)(ctx, tx)
			return value, err
		})
	case "all":
		var functions []func(context.Context, *client.Tx) error
		for i, each := range o[1:] {
			functions = append(functions, as[script](each).into(&answers[i]))
		}
		return answers, client.All(ctx, tx, functions...)
	case "gather":
		var group sync.WaitGroup
		errs := make([]error, len(answers))
		for i, each := range o[1:] {
			group.Go(func() { answers[i], errs[i] = as[operation](each).run(ctx, tx) })
		}
		group.Wait()
		return answers, cmp.Or(errs...)
	case "try":
		if answer, err = as[operation](o[1]).run(ctx, tx); err != nil {
			return "caught", nil
		}
	case "raise":
		err = errors.New("its own error")
	case "quit":
		err = tx.Cancel(errors.New("it quits"))
	case "fail":
		err = client.Fail(errors.New("a deliberate no"))
	case "start":
		go func() {
			if _, err := as[operation](o[1]).run(ctx, tx); err != nil {
				write(event{"event": "swallowed", "value": o[1]})
			}
		}()
	case "wait":
		write(event{"event": "waiting"})
		<-permits
	case "run":
		result, err := client.Run(ctx, worker, client.Workflow{ID: rand.Text()}, as[script](o[1]).run)
		return result.Value, err
	case "beside":
		var group sync.WaitGroup
		group.Go(func() { answer, err = as[operation](o[1]).run(ctx, tx) })
		group.Wait()
	case "apart":
		return as[operation](o[1]).run(context.Background(), tx)
	case "keep":
		kept.Store(tx)
	case "kept":
		return as[operation](o[1]).run(ctx, kept.Load())
	case "branch":
		return as[script](o[1+tx.Branch()]).run(ctx, tx)
	case "by_run":
		return as[script](o[tx.Run()]).run(ctx, tx)
	case "extend":
		route, _, err := routes.Get(ctx, tx, o.text(1))
		if err != nil {
			return nil, err
		}
		return nil, routes.Set(ctx, tx, o.text(1), append(route, address{o.text(2)}))
	case "booked":
		booking, err := client.Call[client.Placeholder](ctx, tx, "book", parcel{o.text(1)})
		if err != nil {
			return nil, err
		}
		ref := booking.Ref("reference")
		filled := strings.NewReplacer("$ref", ref, "$url", url.QueryEscape(ref)).Replace(string(o[2]))
		return as[operation](json.RawMessage(filled)).run(ctx, tx)
	case "quiet":
		_, err = as[operation](o[1]).run(ctx, tx)
	case "id":
		return tx.ID(), nil
	case "text":
		return o.text(1), nil
	case "show":
	case "get", "set", "update", "delete", "find", "add":
		return o.useRecords(ctx, tx)
	default:
		return o.call(ctx, tx)
	}
	return answer, err
}

func (o operation) useRecords(ctx context.Context, tx *client.Tx) (any, error) {
	switch verb, isMoney := o.text(0), o.text(1) == "money"; {
	case verb == "get" && isMoney:
		return orNil(money.Get(ctx, tx, o.text(2)))
	case verb == "get":
		p, found, err := products.Get(ctx, tx, o.text(2))
		return orNil(p.Stock, found, err)
	case verb == "set" && isMoney:
		return nil, money.Set(ctx, tx, o.text(2), as[int64](o[3]))
	case verb == "set":
		return nil, products.Set(ctx, tx, o.text(2), as[product](o[3]))
	case verb == "delete" && isMoney:
		return nil, money.Delete(ctx, tx, o.text(2))
	case verb == "delete":
		return nil, products.Delete(ctx, tx, o.text(2))
	case verb == "update":
		return nil, products.Update(ctx, tx, o.text(1), as[client.Members](o[2]))
	case verb == "add":
		cents, _, err := money.Get(ctx, tx, o.text(1))
		if err != nil {
			return nil, err
		}
		return nil, money.Set(ctx, tx, o.text(1), cents+as[int64](o[2]))
	}
	found, err := products.Find(ctx, tx, client.Search{Prefix: o.text(1)})
	keys := []string{}
	for _, record := range found {
		keys = append(keys, record.Key)
	}
	return keys, err
}

func orNil(value any, found bool, err error) (any, error) {
	if !found {
		return nil, err
	}
	return value, nil
}

func (o operation) call(ctx context.Context, tx *client.Tx) (any, error) {
	switch o.text(0) {
	case "step":
		return steps[o.text(1)].Call(ctx, tx, o.text(2))
	case "echo":
		given := &parcel{rand.Text()}
		back, err := echo.Call(ctx, tx, given)
		return []bool{err == nil && *back == *given, back == given}, err
	case "peek":
		cents, _, err := money.Get(ctx, tx, o.text(1))
		if err != nil {
			return nil, err
		}
		global.Store(cents)
		return peek.Call(ctx, tx, struct{}{})
	case "draft":
		shown := ""
		text, err := draft.Call(ctx, tx, struct{}{}, func(word string) { shown += word })
		return []string{shown, text}, err
	case "pause":
		return client.Pause[any](ctx, tx, o[1])
	case "submit":
		return tx.Submit(ctx, client.Submission{Name: "play", ID: o.text(1), Input: input{as[script](o[2])}})
	case "signal":
		return worker.Signal(ctx, o.text(1), o[2])
	case "label":
		printed, err := label.Call(ctx, tx, parcel{o.text(1)})
		return hex.EncodeToString(printed), err
	}
	return client.Configured[client.Args, any](o.text(1)).Call(ctx, tx, as[client.Args](o[2]))
}

func as[T any](text json.RawMessage) (value T) {
	must(json.Unmarshal(text, &value))
	return value
}

func write(e event) {
	writing.Lock()
	defer writing.Unlock()
	must(json.NewEncoder(os.Stdout).Encode(e))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
