// Command gorecords is the Go SDK's runner of the scenarios about records: see ../README.md. Its argument is the gateways.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"sluice/client"
)

type order struct {
	By   string  `json:"by"`
	N    float64 `json:"n"`
	Paid bool    `json:"paid"`
}

type event = map[string]any

type operations = [][]json.RawMessage

// A step that calls nothing thinks.
type step struct {
	Call, Try operations
	Together  []operations
}

type letter struct {
	Text string `json:"text"`
}

type job struct {
	Op, ID string
	Job    int
	Script []step
}

var (
	app    client.App
	orders = client.NewRecords[order](&app, client.Collection{Name: "orders", Index: []string{"by", "n", "paid"}})
	mail   = client.Irreversible(&app, client.Tool{Name: "mail", Keyed: true, KeyLifetime: 24 * time.Hour, NeverRefuses: true, Resources: []string{}},
		func(_ context.Context, l letter) (bool, error) {
			emit(event{"event": "mailed", "value": l.Text})
			return true, nil
		})
	printing sync.Mutex
)

func main() {
	ctx := context.Background()
	c, err := app.Start(ctx, client.Config{Gateways: strings.Split(os.Args[1], ",")})
	must(err)
	emit(event{"event": "ready"})
	permits := map[int]chan struct{}{}
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var j job
		must(input.Decode(&j))
		if j.Op == "go" {
			permits[j.Job] <- struct{}{}
			continue
		}
		permits[j.Job] = make(chan struct{}, 1)
		go j.run(ctx, c, permits[j.Job])
	}
}

func (j job) run(ctx context.Context, c *client.Client, permit <-chan struct{}) {
	result, err := client.Run(ctx, c, client.Workflow{ID: j.ID, MaxAttempts: 100}, func(ctx context.Context, tx *client.Tx) (answers []any, err error) {
		for _, step := range j.Script {
			var answer any
			switch {
			case step.Call != nil:
				answer, err = interpret(ctx, tx, step.Call)
			case step.Try != nil:
				answer = try(ctx, tx, step.Try)
			case step.Together != nil:
				err = together(ctx, tx, step.Together)
			default:
				_, err = client.PureStep(ctx, tx, "think", answers, func(context.Context) (struct{}, error) {
					emit(event{"event": "thinking", "job": j.Job})
					return <-permit, nil
				})
			}
			if err != nil {
				return nil, err
			}
			if answer != nil {
				answers = append(answers, answer)
			}
		}
		return answers, nil
	})
	if err != nil {
		kind := "other"
		if errors.Is(err, errOwn) {
			kind = "own"
		}
		emit(event{"event": "done", "job": j.Job, "error": event{"type": kind, "reason": err.Error()}})
		return
	}
	emit(event{"event": "done", "job": j.Job, "value": result.Value, "epoch": result.Epoch, "repairs": result.Repairs})
}

var errOwn = errors.New("the function's own error")

func interpret(ctx context.Context, tx *client.Tx, script operations) (answers []any, err error) {
	err = client.Transactional(ctx, tx, func(ctx context.Context, tx *client.Tx) error {
		for _, operation := range script {
			answer, err := obey(ctx, tx, as[string](operation[0]), operation[1:])
			if err != nil {
				return err
			}
			answers = append(answers, answer)
		}
		return nil
	})
	return answers, err
}

func try(ctx context.Context, tx *client.Tx, script operations) any {
	if answers, err := interpret(ctx, tx, script); err == nil {
		return answers
	}
	return "thrown"
}

func together(ctx context.Context, tx *client.Tx, scripts []operations) error {
	var functions []func(context.Context, *client.Tx) error
	for _, script := range scripts {
		functions = append(functions, func(ctx context.Context, tx *client.Tx) error {
			_, err := interpret(ctx, tx, script)
			return err
		})
	}
	return client.All(ctx, tx, functions...)
}

func obey(ctx context.Context, tx *client.Tx, verb string, arguments []json.RawMessage) (any, error) {
	switch verb {
	case "set":
		var value order
		if err := json.Unmarshal(arguments[1], &value); err != nil { // in a program, the compiler says so
			return nil, err
		}
		return nil, orders.Set(ctx, tx, as[string](arguments[0]), value)
	case "throw":
		return nil, errOwn
	case "try":
		return try(ctx, tx, as[operations](arguments[0])), nil
	case "mail":
		_, err := mail.Call(ctx, tx, letter{as[string](arguments[0])})
		return nil, err
	case "delete":
		return nil, orders.Delete(ctx, tx, as[string](arguments[0]))
	case "find":
		search := as[client.Search](arguments[1])
		for field, value := range as[map[string]any](arguments[0]) {
			search.Field, search.Equals = field, value
		}
		return findKeys(ctx, tx, search)
	case "toggle":
		by := as[string](arguments[0])
		keys, err := findKeys(ctx, tx, client.Search{Field: "by", Equals: by})
		if err != nil || len(keys) < 3 {
			return keys, cmp.Or(err, orders.Set(ctx, tx, as[string](arguments[1]), order{By: by}))
		}
		return keys, orders.Delete(ctx, tx, keys[0])
	}
	key := as[string](arguments[0])
	o, found, err := orders.Get(ctx, tx, key)
	switch {
	case !found:
		return nil, err
	case verb == "count":
		return nil, orders.Update(ctx, tx, key, client.Members{"n": o.N + 1})
	}
	return o.N, nil
}

func findKeys(ctx context.Context, tx *client.Tx, search client.Search) ([]string, error) {
	records, err := orders.Find(ctx, tx, search)
	keys := []string{}
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	return keys, err
}

func as[T any](text json.RawMessage) (value T) {
	must(json.Unmarshal(text, &value))
	return value
}

func emit(e event) {
	printing.Lock()
	defer printing.Unlock()
	must(json.NewEncoder(os.Stdout).Encode(e))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
