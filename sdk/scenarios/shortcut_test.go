package scenarios

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/workstream"
)

const shortcutTools = `
[tools.check]
records = "stock"
op = "check"
key = "{key}"
min = "qty"
schema = { type = "object", properties = { key = { type = "string" }, qty = { type = "integer" } } }

[tools.take]
records = "stock"
op = "add"
key = "{key}"
amount = "qty"
negate = true
min = 0
schema = { type = "object", required = ["key", "qty"], properties = { key = { type = "string" }, qty = { type = "integer" } } }

[tools.set]
records = "stock"
op = "put"
key = "{key}"
value = "value"
schema = { type = "object", properties = { key = { type = "string" }, value = { type = "integer", maximum = 99 } } }

[services.depot]
url = "$URL"
cache_buster = ""
never_refuses = true

[records.bins]
service = "depot"
load = { path = "/records/{@record}", absent = { status = [404], has = ["error"] } }
store = { path = "/writes", done = { status = [200] } }

[tools.fill]
records = "bins"
op = "add"
key = "{key}"
amount = "qty"
always_integer = true
schema = { type = "object", properties = { key = { type = "string" }, qty = { type = "integer" } } }

[tools.recount]
records = "bins"
op = "put"
key = "{key}"
value = "value"
schema = { type = "object", properties = { key = { type = "string" }, value = { type = "integer" } } }

[tools.ship]
service = "shop"
resources = []
may_refuse = true
request = { path = "/ship/{order}", done.has = ["reference"] }
schema = { type = "object", required = ["order"], properties = { order = { type = "string" }, text = { type = "string", maxLength = 80 } } }
`

// testShortcuts has the runner on a local gateway, behind a valve that shows what it does without asking.
func testShortcuts(t *testing.T, binary string, command []string) {
	shop := newShop(t)
	rig := start(t, binary, shop.config(time.Minute)+strings.ReplaceAll(shortcutTools, "$URL", shop.URL), 1)
	v := newValve(t, rig.LocalGateways[0].Addr)
	r := startRunner(t, command, v.Listener.Addr().String())
	for _, scenario := range []struct {
		name string
		play func(stage, *valve)
	}{
		{"calls-that-cannot-fail-are-not-asked", callsThatCannotFailAreNotAsked},
		{"calls-that-may-fail-are-asked", callsThatMayFailAreAsked},
		{"blind-writes-wait-for-no-service", blindWritesWaitForNoService},
		{"headroom-is-used-once", headroomIsUsedOnce},
		{"headroom-reserves-nothing", headroomReservesNothing},
		{"a-function-starts-ahead-of-its-begin", aFunctionStartsAheadOfItsBegin},
		{"a-repeated-id-that-ran-ahead-has-no-effect", aRepeatedIDThatRanAheadHasNoEffect},
	} {
		if !t.Run(scenario.name, func(t *testing.T) { r.t = t; scenario.play(stage{r, rig, shop, scenario.name}, v) }) {
			return
		}
	}
	t.Run("a-paused-local-gateway", func(t *testing.T) {
		local := "SLUICE_LOCAL_GATEWAY=" + rig.LocalGateways[0].Addr
		aPausedLocalGateway(stage{startRunner(t, command, rig.GatewayList(), local), rig, shop, "local"})
	})
}

// A valve passes a worker's stream on to a gateway. While it is shut, only heartbeats get through.
type valve struct {
	*httptest.Server
	gateway string
	shut    sync.RWMutex
}

func newValve(t *testing.T, gateway string) *valve {
	v := &valve{gateway: gateway}
	v.Server = httptest.NewServer(v)
	t.Cleanup(v.Close)
	return v
}

func (v *valve) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	gateway, err := workstream.Dialer{}.Dial(r.Context(), v.gateway)
	if err != nil {
		return
	}
	defer gateway.Close()
	worker, err := workstream.Accept(w, r)
	if err != nil {
		return
	}
	go v.passRequests(gateway, worker)
	defer worker.Close()
	var message workstream.Message = new(api.Welcome)
	for gateway.Read(message) == nil && worker.Write(message) == nil {
		message = new(api.WorkResponse)
	}
}

func (v *valve) passRequests(gateway, worker *workstream.Conn) {
	defer gateway.Close()
	var writing sync.Mutex
	write := func(request *api.Request) {
		writing.Lock()
		defer writing.Unlock()
		_ = gateway.Write(&api.WorkRequest{Requests: []*api.Request{request}}) // the reader sees the failure
	}
	held := make(chan *api.Request, 100)
	defer close(held)
	go func() {
		for request := range held {
			v.shut.RLock()
			write(request)
			v.shut.RUnlock()
		}
	}()
	for batch := new(api.WorkRequest); worker.Read(batch) == nil; batch = new(api.WorkRequest) {
		for _, request := range batch.Requests {
			if request.GetHeartbeat() != nil {
				write(request)
			} else {
				held <- request
			}
		}
	}
}

// whileShut fails if do needs an answer from the gateway, since it then waits for ever.
func (v *valve) whileShut(do func()) {
	v.shut.Lock()
	defer v.shut.Unlock()
	do()
}

func callsThatCannotFailAreNotAsked(s stage, v *valve) {
	j, f := s.begin()
	f.call("get", object{"key": s.name + "-2"})
	f.call("check", s.qty(1))
	f.start(object{"tool": "ship", "arguments": s.text("first"), "ref": "reference"})
	reference, _ := f.answers()[0].Value.(string)
	v.whileShut(func() {
		f.call("set", object{"key": s.name + "-2", "value": 5})
		f.call("take", s.qty(10))
		f.call("ship", s.text("second"))
	})
	f.call("ship", s.text("after "+reference)) // a quote could fail, so it is asked
	equal(s.t, "its own write", f.call("get", s.key()), 0)
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 0)
	s.expect(0, "ship(first)", "ship(second)", "ship(after ref-"+s.name+")")
	equal(s.t, "the other record", s.shop.Value(s.name+"-2"), 5)
}

func blindWritesWaitForNoService(s stage, v *valve) {
	loads := make(chan struct{})
	answerLoads := sync.OnceFunc(func() { close(loads) })
	defer answerLoads()
	s.shop.OnLoad(func() { <-loads })
	j, f := s.begin()
	f.call("quote", s.text("")) // so that the attempt has begun
	v.whileShut(func() {
		f.call("fill", s.qty(5))
		f.call("recount", object{"key": s.name + "-2", "value": 7})
		f.call("fill", object{"key": s.name + "-2", "qty": 1})
	})
	f.start(call("fill", s.key()))
	equal(s.t, "an add of nothing", f.answers()[0].Error, failure{Type: "call", Code: "INVALID"})
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 0)
	answerLoads()
	s.expect(15)
	equal(s.t, "the other record", s.shop.Value(s.name+"-2"), 8)
}

func callsThatMayFailAreAsked(s stage, _ *valve) {
	j, f := s.begin()
	f.call("check", s.qty(1))
	held, _ := f.call("ship", s.text("")).(string)
	for _, c := range []object{
		call("ship", object{"text": "no order"}),
		call("ship", object{"order": 5}),
		call("ship", object{"order": "a/b"}),
		call("ship", object{"order": ".."}),
		call("ship", s.text(strings.Repeat("é", 81))),
		call("ship", s.text("{{sluice:1}}")),
		call("ship", s.text(strings.ToUpper(held))),
		call("ship", s.text(strings.Replace(held, ":1}}", ":0}}", 1))),
		call("ship", s.text(strings.Replace(held, ":1}}", ":99}}", 1))),
		call("ship", s.text(strings.Replace(held, "}}", ".a[0]}}", 1))),
		call("ship", s.text(strings.Replace(held, "}}", ".misspelt}}", 1))),
		call("set", s.key()),
		call("set", s.value(100)),
		call("set", object{"key": s.name, "value": true}),
		call("take", object{"key": s.name, "qty": 1.5}),
		call("take", object{"key": s.name, "qty": "1"}),
	} {
		f.call("check", s.qty(1))
		f.start(c)
		equal(s.t, fmt.Sprint(c), f.answers()[0].Error, failure{Type: "call", Code: "INVALID"})
	}
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 0)
	s.expect(10, "ship()")
}

func headroomIsUsedOnce(s stage, _ *valve) {
	j, f := s.begin()
	f.call("check", s.qty(1))
	equal(s.t, "one too many", f.tryCall("take", s.qty(11)).Error.Type, "refused")
	f.call("check", s.qty(1))
	f.call("take", s.qty(6))
	equal(s.t, "what it has taken already", f.tryCall("take", s.qty(6)).Error.Type, "refused")
	f.call("check", s.qty(1))
	f.call("set", s.value(1))
	equal(s.t, "what it has overwritten", f.tryCall("take", s.qty(2)).Error.Type, "refused")
	f.call("check", s.qty(1))
	equal(s.t, "another record's", f.tryCall("take", object{"key": s.name + "-2", "qty": 11}).Error.Type, "refused")
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 0)
	s.expect(1)
}

func headroomReservesNothing(s stage, _ *valve) {
	j, f := s.begin()
	f.call("check", s.qty(1))
	s.interfere(3)
	f.call("take", s.qty(8))
	f.call("ship", s.text(""))
	f.finish(nil)

	f = j.entered()
	f.call("check", s.qty(1))
	equal(s.t, "the repair", f.tryCall("take", s.qty(8)).Error.Type, "refused")
	f.finish(nil)
	j.committed()
	s.expect(3)
}

var newIDs atomic.Int64

// runNewIDs leaves the worker expecting that its next id is new too.
func (s stage) runNewIDs() {
	for range 16 {
		j := s.run(object{"id": fmt.Sprint("new/", newIDs.Add(1))})
		j.entered().finish(nil)
		j.committed()
	}
}

func aFunctionStartsAheadOfItsBegin(s stage, v *valve) {
	s.runNewIDs()
	var j job
	var f fn
	v.whileShut(func() {
		j = s.order("run", object{"id": s.name})
		f = j.entered()
		f.step("plan", nil, "made")
		f.start(call("charge", s.text("")))
	})
	f.answers()
	f.finish(nil)
	equal(s.t, "attempts", j.committed().Attempts, 1)
	s.expect(10, "charge()")
}

func aRepeatedIDThatRanAheadHasNoEffect(s stage, v *valve) {
	j, f := s.begin()
	f.finish("first")
	first := j.committed()
	for _, ending := range []func(fn){
		func(f fn) { f.start(call("charge", s.text(""))) },
		func(f fn) { f.start(call("ship", s.text(""))) },
		func(f fn) { f.start(call("set", s.value(1))) },
		func(f fn) { f.finish("second"); f.left() },
		func(f fn) { f.throw(); f.left() },
	} {
		s.runNewIDs()
		v.whileShut(func() {
			j = s.order("run", object{"id": s.name})
			ending(j.entered())
		})
		done := j.committed()
		equal(s.t, "the repeat", []any{done.Value, done.Epoch, done.Repeat}, []any{"first", first.Epoch, true})
	}
	// After a repeated id the worker waits again, so this function is not entered.
	equal(s.t, "the next repeat", s.order("run", object{"id": s.name}).committed().Repeat, true)
	s.runNewIDs()
	equal(s.t, "a repeat that asks to wait", s.run(object{"id": s.name}).committed().Repeat, true)
	s.expect(10)
}

func aPausedLocalGateway(s stage) {
	local := s.rig.LocalGateways[0]
	j, f := s.begin()
	f.call("charge", s.text(""))
	Await(s.t, "the worker to use its local gateway", func() bool { return s.hasOpen(local, 1) })
	local.Pause()
	defer local.Resume()
	f.call("book", s.text(""))
	f.finish(nil)
	equal(s.t, "attempts", j.committed().Attempts, 1)
	s.expect(10, "charge()", "book()")
}
