package scenarios

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

const contractTools = `
[history]
details = ["detailed"]

[records.products]

[tools.take]
records = "products"
op = "add"
key = "{key}"
field = "stock"
amount = "qty"
negate = true
min = 0

[tools.restock]
records = "products"
op = "add"
key = "{key}"
field = "stock"
amount = 1
repeat = true

[tools.hang]
service = "shop"
tier = "read"
resources = []
request = { method = "POST", path = "/hang/{order}-apart" }
`

// testContract plays the table of contract_test.go with the runner that command starts.
func testContract(t *testing.T, command ...string) {
	t.Parallel()
	rig, shop := StartShop(t, Build(t, "sluice/cmd/sluice"), time.Minute, contractTools)
	r := startRunner(t, command, rig.GatewayList())
	c, err := client.Dial(t.Context(), client.Config{Gateways: rig.GatewayAddrs()})
	must(t, err)
	defer c.Close()
	for i, clause := range contract {
		t.Run(clause.name, func(t *testing.T) {
			r.t = t
			p := &performance{runner: r, rig: rig, shop: shop, client: c, key: fmt.Sprintf("key%03d", i)}
			p.play(clause)
		})
	}
	if testFence != nil {
		t.Run("the fence", func(t *testing.T) { testFence(t, command) })
	}
}

// testFence is nil without a build tag that allows for a database.
var testFence func(t *testing.T, command []string)

// A performance is one clause being played. Its client stands for other programs, and for the person who is asked.
type performance struct {
	*runner
	rig    *Rig
	shop   *Shop
	client *client.Client
	key    string

	shown         [][]any // by each "show"
	answerCharges func()
}

func (p *performance) play(c clause) {
	stored := records{"money/K": "10", "products/K": cmp.Or(c.product, `{"stock":10}`)}
	p.put("money", stored["money/K"])
	p.put("products", stored["products/K"])
	if c.before != nil {
		c.before(p)
	}
	done := p.perform(c)
	switch {
	case c.refused == "":
		equal(p.t, "the error", done.Error, failure{})
		equal(p.t, "the repairs", done.Repairs, c.repairs)
		p.want("the value", done.Value, cmp.Or(c.value, `"?"`))
	case !regexp.MustCompile(c.refused).MatchString(done.Error.Reason) || done.Error.Type != cmp.Or(c.errorType, "other"):
		p.t.Errorf("got %v and the error %+v, want one that says %q", done.Value, done.Error, c.refused)
	}
	if c.check != nil {
		c.check(p)
	}
	p.rig.Drain(p.t)
	effects := strings.ReplaceAll(strings.Join(slices.Sorted(slices.Values(p.shop.Effects(p.key))), " "), p.key, "K")
	if !slices.Contains(strings.Split(c.effects, "|"), effects) {
		p.t.Errorf("the effects are %q, want %q", effects, c.effects)
	}
	maps.Copy(stored, c.stored)
	for resource, want := range stored {
		collection, key, _ := strings.Cut(resource, "/K")
		p.want(resource, p.callAlone(collection+".get", client.Args{"key": p.key + key}), want)
	}
}

// perform runs a clause's script to its end.
func (p *performance) perform(c clause) event {
	charges, over := make(chan struct{}), make(chan struct{})
	p.answerCharges = sync.OnceFunc(func() { close(charges) })
	defer p.answerCharges()
	defer close(over)
	p.shop.OnEffect(func(effect string) {
		if effect == "hang" {
			<-over
		} else if effect == "charge" && c.slowCharges {
			<-charges
		}
	})
	j := p.order("run", object{"id": p.key, "script": p.own(c.script), "name": c.submitTo, "branches": c.branches})
	for _, answer := range c.answers {
		p.answer(answer)
	}
	for {
		switch e := p.next(func(e event) bool { return j.owns(e) || e.Event == "waiting" || e.Event == "shown" }); e.Event {
		case "shown":
			p.shown = append(p.shown, e.Value.([]any))
		case "waiting":
			if c.meanwhile != nil {
				c.meanwhile(p)
				c.meanwhile, c.inRepair = c.inRepair, nil
			}
			p.send(object{"op": "go"})
		default:
			return e
		}
	}
}

func (p *performance) answer(answer string) {
	var status *api.Submission
	Await(p.t, "a question", func() bool {
		status, _ = p.client.Status(p.t.Context(), p.key, time.Second)
		return status.GetState() == api.Submission_PAUSED || status.GetOutcome() != nil
	})
	must(p.t, p.client.Answer(p.t.Context(), p.key, status.Question, json.RawMessage(answer)))
}

// wantInHistory runs a script as the one workflow whose details are kept.
func (p performance) wantInHistory(script, text string) {
	p.key = "detailed"
	p.perform(clause{script: script})
	var shown string
	Await(p.t, "the run's details", func() bool {
		shown, _ = p.rig.Operate(p.t, "history", "show", p.key)
		return strings.Contains(shown, ", run ")
	})
	if !strings.Contains(shown, text) {
		p.t.Errorf("%s is missing from:\n%s", text, shown)
	}
}

// awaitACharge also returns if the charge has failed, since Python refuses a change on another task before it is made.
func (p *performance) awaitACharge() {
	Await(p.t, "a charge", func() bool { return len(p.shop.Effects(p.key)) > 0 || p.hasSwallowedAnError() })
}

func (p *performance) hasSwallowedAnError() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.unread, func(e event) bool {
		return e.Event == "done" || e.Event == "swallowed" && strings.Contains(fmt.Sprint(e.Value), p.key)
	})
}

func (p *performance) own(text string) json.RawMessage {
	return json.RawMessage(strings.ReplaceAll(text, `"K`, `"`+p.key))
}

// commit has the runner commit another workflow.
func (p *performance) commit(script string) any {
	done := p.order("run", object{"id": rand.Text(), "script": p.own(script)}).done()
	equal(p.t, "the other workflow's error", done.Error, failure{})
	return done.Value
}

func (p *performance) callAlone(tool string, arguments client.Args) any {
	result, err := client.Run(p.t.Context(), p.client, client.Workflow{ID: rand.Text()}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, tool, arguments)
	})
	must(p.t, err)
	return result.Value
}

func (p *performance) put(collection, value string) {
	p.callAlone(collection+".put", client.Args{"key": p.key, "value": json.RawMessage(value)})
}

func (p *performance) want(what string, got any, pattern string) {
	p.t.Helper()
	text, err := json.Marshal(got)
	var plain, want any
	must(p.t, cmp.Or(err, json.Unmarshal(text, &plain), json.Unmarshal(p.own(pattern), &want)))
	if !matches(plain, want) {
		p.t.Errorf("%s: got %s, want %s", what, text, p.own(pattern))
	}
}

func matches(got, want any) bool {
	if items, isList := want.([]any); isList {
		list, ok := got.([]any)
		return ok && slices.EqualFunc(list, items, matches)
	}
	return want == "?" || reflect.DeepEqual(got, want)
}

func manySets(n int) string {
	sets := make([]string, n)
	for i := range sets {
		sets[i] = fmt.Sprintf(`["set","products","K/%d",{"stock":1}]`, i)
	}
	return strings.Join(sets, ",")
}

// storeLargeProducts stores what a snapshot packs into about 1.5 MB, under two prefixes, since that is too much for one search.
func storeLargeProducts(p *performance) {
	for i := range 35 {
		var buyer strings.Builder
		for buyer.Len() < 50_000 {
			buyer.WriteString(rand.Text())
		}
		p.callAlone("products.put", client.Args{"key": fmt.Sprint(p.key, "/", i%2, "/", i), "value": object{"buyer": buyer.String()}})
	}
}
