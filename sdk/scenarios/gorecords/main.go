// Command gorecords is the Go SDK's runner of the scenarios about records: see ../README.md. Its argument is the gateways.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"log"
	"os"
	"strings"
	"sync"

	"sluice/client"
)

type order struct {
	By   string  `json:"by"`
	N    float64 `json:"n"`
	Paid bool    `json:"paid"`
}

type event = map[string]any

type job struct {
	Op, ID string
	Job    int
	Script []struct{ Call [][]json.RawMessage } // a step that calls nothing thinks
}

var (
	app      client.App
	orders   = client.NewRecords[order](&app, client.Collection{Name: "orders", Index: []string{"by", "n", "paid"}})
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
	result, err := client.Run(ctx, c, client.Workflow{ID: j.ID, MaxAttempts: 100}, func(ctx context.Context, tx *client.Tx) (answers [][]any, err error) {
		for _, step := range j.Script {
			if step.Call == nil {
				_, err = client.PureStep(ctx, tx, "think", answers, func(context.Context) (struct{}, error) {
					emit(event{"event": "thinking", "job": j.Job})
					return <-permit, nil
				})
			} else {
				answers = append(answers, nil)
				answers[len(answers)-1], err = interpret(ctx, tx, step.Call)
			}
			if err != nil {
				return nil, err
			}
		}
		return answers, nil
	})
	if err != nil {
		emit(event{"event": "done", "job": j.Job, "error": event{"type": "other", "reason": err.Error()}})
		return
	}
	emit(event{"event": "done", "job": j.Job, "value": result.Value, "epoch": result.Epoch, "repairs": result.Repairs})
}

func interpret(ctx context.Context, tx *client.Tx, operations [][]json.RawMessage) (answers []any, err error) {
	for _, operation := range operations {
		answer, err := obey(ctx, tx, as[string](operation[0]), operation[1:])
		if err != nil {
			return nil, err
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func obey(ctx context.Context, tx *client.Tx, verb string, arguments []json.RawMessage) (any, error) {
	switch verb {
	case "set":
		return nil, orders.Set(ctx, tx, as[string](arguments[0]), as[order](arguments[1]))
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
		return nil, orders.Set(ctx, tx, key, order{By: "counter", N: o.N + 1})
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
