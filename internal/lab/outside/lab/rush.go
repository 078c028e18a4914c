package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/client"
)

// holdLifetime is that of rush/sluice.toml.
const holdLifetime = 20 * time.Second

// rushCarrier is the service of rush/sluice.toml. It records the first request with each key, and any later one that differs.
// It refuses what asks for that, and a purchase whose hold has expired or is undone.
func rushCarrier(args []string) {
	type request struct {
		what    string
		refused bool
	}
	events, requests, holds := openRecord(args[0]+"/carrier.jsonl"), map[string]request{}, map[string]time.Time{}
	var lock sync.Mutex
	var mode atomic.Value
	http.HandleFunc("/mode/{mode}", func(w http.ResponseWriter, r *http.Request) {
		mode.Store(r.PathValue("mode"))
		_, _ = w.Write(line(object{}))
	})
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		var in object
		tool, of, _ := strings.Cut(r.URL.Path[1:], "/")
		if json.NewDecoder(r.Body).Decode(&in) != nil && tool != "undo" || mode.Load() == "down" {
			w.WriteHeader(503)
			return
		}
		key, what := r.Header.Get("Idempotency-Key"), fmt.Sprint(r.URL.Path, in)
		lock.Lock()
		first, seen := requests[key]
		if !seen {
			expired := tool == "buy" && time.Since(holds[of]) > holdLifetime
			first = request{what, expired || in["refuse"] == true && (tool == "book" || tool == "buy")}
			requests[key] = first
			events.add(tool, object{"id": key, "of": of, "args": in, "refused": first.refused})
			if tool == "hold" {
				holds[key] = time.Now()
			} else if tool == "undo" {
				delete(holds, of)
			}
		} else if first.what != what {
			events.add("reused", object{"id": key, "args": in, "first": first.what})
		}
		lock.Unlock()
		if time.Sleep(between(20, 300)); mode.Load() == "mute" {
			panic(http.ErrAbortHandler)
		}
		if first.refused {
			w.WriteHeader(422)
			_, _ = w.Write(line(object{"why": "no room"}))
		} else {
			_, _ = w.Write(line(object{"id": key}))
		}
	})
	log.Panic(http.ListenAndServe(args[1], nil))
}

// A rushRun makes the calls that its workflow's id decides, and keeps each with its answer.
type rushRun struct {
	ctx    context.Context
	tx     *client.Tx
	rng    *rand.Rand
	events record
	calls  [][]any
	err    error
}

var shapes = map[string]func(*rushRun){
	"sale": (*rushRun).sale, "count": (*rushRun).count, "late": (*rushRun).late,
	"prepared": (*rushRun).prepared, "seat": (*rushRun).seat, "payout": (*rushRun).payout, "report": (*rushRun).report,
}

func (r *rushRun) call(tool string, args object) (value any) {
	if r.err != nil {
		return nil
	}
	answer, err := r.tx.Call(client.Repeat(r.ctx), tool, must(json.Marshal(args)))
	if _, refused := errors.AsType[*client.RefusedError](err); refused {
		value = "refused"
	} else if r.err = err; answer.Kind != api.Answer_HELD && strings.HasSuffix(tool, "_get") {
		_ = json.Unmarshal(answer.Value, &value)
	}
	r.calls = append(r.calls, []any{tool, args, value})
	return value
}

func (r *rushRun) chance(p float64) bool { return r.rng.Float64() < p }

// key favours the first of some rows. The first few hundred of goods and accounts keep running out.
func (r *rushRun) key(rows float64) string {
	x := r.rng.Float64()
	return fmt.Sprint("q", int(rows*x*x))
}

// order takes goods and money, as far as there are any, and leaves a row in each database.
func (r *rushRun) order() {
	goods, account, n := r.key(2000), r.key(2000), 1+r.rng.IntN(4)
	if r.chance(0.01) {
		goods = "s" + r.key(12)[1:]
	}
	revenue := "q0"
	if strings.HasPrefix(r.tx.ID(), "prepared") { // which may have the row to itself during its call
		revenue = r.key(400)
	}
	taken, paid := 0, 0
	if r.call("goods_take", object{"key": goods, "n": n}) != "refused" && goods[0] == 'q' {
		taken = n
	}
	if r.call("accounts_take", object{"key": account, "n": n}) != "refused" {
		paid = n
		r.call("revenue_give", object{"key": revenue, "n": n})
	}
	r.enter(taken, paid)
}

// enter keeps each database's sum constant.
func (r *rushRun) enter(taken, paid int) {
	r.call("parcels_put", object{"key": r.tx.ID(), "value": object{"n": taken}})
	r.call("entries_put", object{"key": r.tx.ID(), "value": object{"n": paid}})
}

// report takes a snapshot of one database's sum.
func (r *rushRun) report() {
	tool := []string{"goods_sum", "accounts_sum"}[r.rng.IntN(2)]
	sum, err := client.Call[object](r.ctx, r.tx, tool, object{})
	if r.err = err; err == nil {
		r.events.add("summed", object{"id": r.tx.ID(), "tool": tool, "rows": sum["rows"]})
	}
	time.Sleep(time.Second)
}

func (r *rushRun) mail(saw any) { r.call("mail", object{"key": r.tx.ID(), "saw": saw}) }

// overwrite counts a row up, and returns the row with what it has held.
func (r *rushRun) overwrite(table, key string, flaw int) []any {
	old, _ := r.call(table+"_get", object{"key": key}).(object)
	row, value := table+"/"+key, object{"n": number(old["n"]) + 1, "author": r.tx.ID(), "flaw": flaw}
	if r.err == nil {
		r.events.add("shown", object{"id": r.tx.ID(), "saw": []any{row, old}, "fenced": r.tx.Fenced(), "put": value})
	}
	r.call(table+"_put", object{"key": key, "value": value})
	return []any{row, old}
}

func (r *rushRun) sale() {
	switch x := r.rng.Float64(); {
	case x < 0.2:
		r.call("goods_give", object{"key": r.key(2000), "n": 9})
		r.call("accounts_give", object{"key": r.key(2000), "n": 9})
		r.enter(-9, -9)
	case x < 0.21:
		r.call("goods_get", object{"key": r.key(2000)})
		r.call("accounts_get", object{"key": r.key(2000)})
	default:
		insured := r.chance(0.05)
		if r.order(); insured {
			r.call("insure", object{"key": r.tx.ID()})
		}
		r.mail(nil)
	}
}

// count overwrites a popular row. The database refuses some, and others try to take what they have seen out of their run.
func (r *rushRun) count() {
	key, flaw, leak := r.key(8), r.rng.IntN(6)/5, r.rng.IntN(16)
	r.order()
	saw := r.overwrite("manifests", key, flaw)
	if r.err != nil {
		return
	}
	switch leak {
	case 0:
		r.call("insure", object{"key": r.tx.ID(), "saw": saw})
	case 1:
		_, r.err = client.PureStep(r.ctx, r.tx, "think", saw, func(context.Context) (bool, error) {
			r.events.add("thought", object{"id": r.tx.ID(), "saw": saw})
			return true, nil
		})
	case 2:
		if number(saw[1].(object)["n"])%2 == 0 {
			r.err = client.Fail(fmt.Errorf("declined on purpose, having seen <%s>", must(json.Marshal(saw))))
		}
	}
	r.mail(saw)
}

func (r *rushRun) late() {
	refuse := r.chance(0.2)
	r.order()
	r.call("book", object{"key": r.tx.ID(), "refuse": refuse})
	r.mail(nil)
}

func (r *rushRun) prepared() {
	refuse, berth, way := r.chance(0.2), r.key(200), r.rng.IntN(10)
	r.order()
	var saw any
	switch {
	case way == 0:
		saw = r.overwrite("manifests", "q2", 0)
	case way < 6:
		saw = r.overwrite("berths", berth, 0)
	default:
		r.call("waybills_insert", object{"key": r.tx.ID(), "n": way})
	}
	r.call("book", object{"key": r.tx.ID(), "refuse": refuse, "saw": saw})
	r.mail(saw)
}

func (r *rushRun) seat() {
	refuse := r.chance(0.2)
	r.order()
	r.call("buy", object{"key": r.tx.ID(), "refuse": refuse})
	r.mail(nil)
}

func (r *rushRun) payout() {
	amounts := []string{"100.00", "250", "250.01", "500.00", "500.01", "-600"}
	first, second := amounts[r.rng.IntN(6)], amounts[r.rng.IntN(12)%6]
	twice := r.chance(0.5)
	r.order()
	if r.call("payout", object{"key": r.tx.ID(), "amount": first}); twice {
		r.call("payout", object{"key": r.tx.ID(), "amount": second})
	}
	r.mail(nil)
}

// rushWorker serves every shape, and keeps as many workflows of each open as the file "callers" says. Most are submitted.
func rushWorker(args []string) {
	ctx, folder, me := context.Background(), args[0], args[1]
	events := openRecord(folder + "/" + me + ".jsonl")
	patient, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	c := must(client.Dial(patient, client.Config{Gateways: strings.Split(args[2], ","), Name: me}))
	run := func(ctx context.Context, tx *client.Tx, shape string) ([][]any, error) {
		seed := fnv.New64a()
		seed.Write([]byte(tx.ID()))
		r := &rushRun{ctx: ctx, tx: tx, rng: rand.New(rand.NewPCG(seed.Sum64(), 0)), events: events}
		shapes[shape](r)
		return r.calls, r.err
	}
	handlers, open := map[string]client.Handler{}, map[string]*atomic.Int64{}
	for shape := range shapes {
		handlers[shape], open[shape] = client.Handle(run), new(atomic.Int64)
	}
	must(c.Serve(patient, handlers, 1500))

	play := func(shape string) {
		id := shape + "-" + nonce()
		end := object{"id": id}
		events.add("begin", object{"id": id})
		var result client.Result[[][]any]
		var err error
		if rand.IntN(10) == 0 && open[shape].Load() < 200 {
			result, err = client.Run(ctx, c, client.Workflow{ID: id, Input: shape}, func(ctx context.Context, tx *client.Tx) ([][]any, error) {
				return run(ctx, tx, shape)
			})
		} else if _, err = c.Submit(ctx, client.Submission{Name: shape, ID: id, Input: shape}); err == nil {
			events.add("submitted", object{"id": id})
			result.Value, err = awaitEnd[[][]any](ctx, c, id)
		}
		if err != nil {
			describe(err, end)
		} else {
			end["calls"] = result.Value
		}
		events.add("end", end)
		time.Sleep(between(0, 50))
	}
	events.add("started", object{})
	for range time.Tick(20 * time.Millisecond) {
		var callers map[string]int64
		if text, err := os.ReadFile(folder + "/callers"); err != nil || json.Unmarshal(text, &callers) != nil {
			continue
		}
		var busy int64
		for shape, n := range open {
			for range min(callers[shape]-n.Load(), 200) {
				n.Add(1)
				go func() { defer n.Add(-1); play(shape) }()
			}
			busy += n.Load()
		}
		if len(callers) == 0 && busy == 0 {
			events.add("drained", object{})
			select {}
		}
	}
}
