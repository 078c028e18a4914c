package rig

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// workflow is one workflow of a Traffic, with one of the main shapes of workloads/tidewater.toml.
type workflow struct {
	*Traffic
	number  int
	gateway uint64
	id      *wire.Attempt
	lookup  *wire.Lookup
	seal    *wire.Seal
	calls   []*wire.PendingCall // still to be made
	loading int                 // how many of its records have no value yet
	unread  bool                // its opaque read must be made through the log
}

// key draws from about the Zipf distribution of workloads/growth.toml, which has count keys for each unit of scale.
func (r *Traffic) key(prefix string, count, zipf float64) string {
	first, last := math.Pow(0.5, 1-zipf), math.Pow(count*float64(r.Scale)+0.5, 1-zipf)
	return fmt.Sprint(prefix, int(math.Pow(first+(last-first)*r.rand.Float64(), 1/(1-zipf))+0.5))
}

// changedItsMind is why a fiftieth of the workflows abort themselves.
const changedItsMind = "changed its mind"

var sixTools = wire.ToolSet{}.With("a").With("b").With("c").With("d").With("e").With("f")

// Start begins the workflow with a number, which must be below the World's count and new to it.
func (r *Traffic) Start(n int, gateway uint64) {
	id := &wire.Attempt{
		Workflow: r.world.start(n, r.rand.Uint32()), Attempt: r.rand.Uint32(), Digest: r.rand.Uint64(),
		Lease: r.Leases[n%len(r.Leases)], DeadlineUs: r.ClockUs + 600e6,
	}
	f := &workflow{Traffic: r, number: n, gateway: gateway, id: id}
	f.seal = &wire.Seal{Result: []byte(`{"shipped":true}`), Tools: sixTools, ConfigurationVersion: r.ConfigurationVersion, ListsDropped: true}
	r.network.Ask(0, &wire.Query{Body: &wire.Query_Peek{Peek: id}}, func(*wire.Reply) {})
	f.lookUp(func(*wire.Reply) {})
	order := r.key("order/", 5e6, 0.45)
	if r.Opaque {
		f.useOpaqueTools(order)
	} else {
		f.useRecords(order, n)
	}
	f.seal.Held = append(f.seal.Held, &wire.Held{
		Service: f.Prefix + "email", Payload: f.payload("email"), Resources: []string{f.Prefix + "mail/" + order}, OrderingKey: f.Prefix + "mail/" + order,
		Chained: true, Irreversible: true, Index: 8,
	})
	r.after(r.think()+2*r.latency(), f.proceed)
}

// lookUp asks the id's home, if it has one.
func (f *workflow) lookUp(then func(*wire.Reply)) {
	if home := wire.HomeOf(f.id.Workflow, uint32(f.Homes)); home != 0 {
		f.network.Ask(int(home), &wire.Query{Body: &wire.Query_Peek{Peek: f.id}}, func(reply *wire.Reply) {
			f.lookup = &wire.Lookup{Position: reply.Lookup.Position, Homes: uint32(f.Homes)}
			then(reply)
		})
	}
}

// payloadBytes is the size of a tool's name and arguments together.
const payloadBytes = 116

// payload takes members of the arguments, each followed by a comma.
func (r *Traffic) payload(tool string, members ...byte) []byte {
	arguments := append(append(append(make([]byte, 0, payloadBytes), '{'), members...), `"memo":"`...)
	for len(r.Prefix)+len(tool)+len(arguments) < payloadBytes-len(`"}`) {
		arguments = append(arguments, 'x')
	}
	encoded, _ := (&wire.Payload{Tool: r.Prefix + tool, Arguments: append(arguments, `"}`...)}).MarshalVT()
	return encoded
}

func (f *workflow) useRecords(order string, n int) {
	f.use(order, &wire.Op{Kind: wire.Op_GET}, &wire.Op{Kind: wire.Op_PUT, Value: []byte("12345678")})
	stock := func() string { return f.key("stock/", 2e5, 0.8) }
	take := &wire.Op{Kind: wire.Op_ADD, Delta: -1, Min: new(int64)}
	switch shape := f.rand.IntN(100); {
	case shape < 62:
		f.use(stock(), &wire.Op{Kind: wire.Op_CHECK, Min: new(int64(1))}, take)
		f.ship(order)
	case shape < 67:
		f.use("hot/0", &wire.Op{Kind: wire.Op_CHECK, Min: new(int64(1))}, take)
		f.ship(order)
	case shape < 79:
		f.use(f.key("manifest/", 500, 0.6), &wire.Op{Kind: wire.Op_GET}, &wire.Op{Kind: wire.Op_PUT, Value: fmt.Append(nil, n)})
		f.use(stock(), take)
		f.use(stock(), take)
		f.ship(order)
	default:
		f.use(stock(), &wire.Op{Kind: wire.Op_ADD, Delta: 10})
		f.use(stock(), &wire.Op{Kind: wire.Op_ADD, Delta: 10})
	}
}

func (f *workflow) use(key string, ops ...*wire.Op) {
	base := &wire.Base{Resource: f.Prefix + "inventory/" + key}
	if slices.ContainsFunc(f.seal.Records, func(a *wire.Access) bool { return a.Base.Resource == base.Resource }) {
		return
	}
	f.seal.Records = append(f.seal.Records, &wire.Access{Base: base, Ops: ops, Service: f.Prefix + "inventory"})
	probe := &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{Bases: []*wire.Base{base}}}}
	f.loading++
	f.network.Ask(0, probe, func(reply *wire.Reply) {
		f.loading--
		f.refresh(base, reply.Bases[0])
	})
}

func (f *workflow) refresh(base, fresh *wire.Base) {
	base.Value, base.Version, base.Position = bytes.Clone(fresh.Value), fresh.Version, fresh.Position
	if fresh.State != wire.Base_KNOWN {
		base.Value, base.Version = f.world.load(base.Resource)
	}
}

func (f *workflow) ship(order string) {
	for i, account := range []string{f.key(f.Prefix+"ledger/customer/", 1e6, 0.4), f.Prefix + "ledger/revenue/0"} {
		op := &wire.Op{Kind: wire.Op_ADD, Delta: 7}
		if i == 0 {
			op.Delta, op.Min = -7, new(int64)
		}
		f.seal.Records = append(f.seal.Records, &wire.Access{Base: &wire.Base{Resource: account}, Ops: []*wire.Op{op}, Account: true})
		payload := f.payload("enter", fmt.Appendf(nil, `"account":%q,"amount":7,"delta":%d,`, account[len(f.Prefix+"ledger/"):], op.Delta)...)
		f.call(&wire.PendingCall{
			Service: f.Prefix + "ledger", Payload: payload, Resources: []string{account},
			Account: true, Delta: op.Delta, Floor: op.Min, SharesWithOpposites: true,
		})
	}
	f.book(order)
}

func (f *workflow) call(p *wire.PendingCall) {
	p.Name, p.ConfigurationVersion = fmt.Appendf(nil, "%16d", len(f.calls)), f.ConfigurationVersion
	f.calls = append(f.calls, p)
}

func (f *workflow) book(order string) {
	if f.Holds {
		f.call(&wire.PendingCall{Service: f.Prefix + "carrier", Payload: f.payload("hold"), Tool: "hold", FreshForMs: 1_800_000})
	}
	f.seal.Held = append(f.seal.Held, &wire.Held{
		Service: f.Prefix + "carrier", Payload: f.payload("book"), Resources: []string{f.Prefix + "booking/" + order},
		Chained: true, Referenced: true, Irreversible: true, Index: 7,
	})
}

// useOpaqueTools is useRecords with tools that declare only their resources. The reversible ones commute with themselves.
func (f *workflow) useOpaqueTools(order string) {
	read := &wire.OpaqueRead{Resources: []string{order}, Attempt: f.id}
	f.seal.OpaqueReads, f.unread = []*wire.OpaqueRead{{Resources: read.Resources}}, true
	f.network.Ask(0, &wire.Query{Body: &wire.Query_Quiet{Quiet: read}}, func(reply *wire.Reply) {
		f.seal.OpaqueReads[0].Since, f.unread = reply.Position, reply.Position == 0
	})
	hold := func(tool, resource string, ordered bool) {
		f.seal.Held = append(f.seal.Held, &wire.Held{Service: f.Prefix + "inventory", Payload: f.payload(tool), Resources: []string{resource}, Ordered: ordered})
	}
	call := func(service, tool, resource string) {
		f.call(&wire.PendingCall{Service: f.Prefix + service, Payload: f.payload(tool), Resources: []string{resource}, Tool: tool, Commutes: []string{tool}})
	}
	hold("update", order, true)
	if f.rand.IntN(100) >= 79 {
		hold("restock", f.key("receipt/", 2e5, 0.8), false)
		hold("restock", f.key("receipt/", 2e5, 0.8), false)
		return
	}
	call("ledger", "charge", f.key("customer/", 1e6, 0.4))
	call("ledger", "credit", f.key("payee/", 1e6, 0.4)) // on one hot resource, every call would wait for each undo
	hold("take", f.key("pick/", 2e5, 0.8), false)
	f.book(order)
}

// proceed logs the workflow's next command.
func (f *workflow) proceed() {
	switch {
	case f.loading > 0:
		f.after(10, f.proceed)
	case f.unread:
		f.readOpaquely()
	case len(f.calls) > 0:
		f.logCall()
	case f.seal.Number == 0 && f.rand.IntN(50) == 0:
		f.abort(api.Errorf(api.Error_INVALID, changedItsMind))
	default:
		f.send(&wire.Command{Body: &wire.Command_Seal{Seal: f.seal}}, f.repair)
	}
}

// send calls handle unless the workflow has ended.
func (f *workflow) send(command *wire.Command, handle func(*wire.Reply)) {
	command.Attempt, command.Lookup = f.id, f.lookup
	f.network.Log(0, f.gateway, command, func(reply *wire.Reply) {
		switch {
		case reply.Outcome != nil:
			f.world.end(f.number, reply.Outcome, f.seal)
		case reply.LookupExpired:
			f.after(50, func() { f.sendAgain(command, handle) })
		case reply.Error != nil:
			reason := wire.Copy(reply.Error)
			f.after(50, func() { f.abort(reason) })
		default:
			handle(reply)
		}
	})
}

func (f *workflow) sendAgain(command *wire.Command, handle func(*wire.Reply)) {
	f.lookUp(func(reply *wire.Reply) {
		if reply.Outcome != nil {
			f.world.end(f.number, reply.Outcome, f.seal)
		} else {
			f.send(command, handle)
		}
	})
}

func (f *workflow) abort(reason *api.Error) {
	f.send(&wire.Command{Body: &wire.Command_Abort{Abort: &wire.Abort{Reason: reason}}}, nil)
}

func (f *workflow) readOpaquely() {
	read := f.seal.OpaqueReads[0]
	f.send(&wire.Command{Body: &wire.Command_OpaqueRead{OpaqueRead: &wire.OpaqueRead{Resources: read.Resources}}}, func(reply *wire.Reply) {
		read.Since, f.unread = reply.Position, false
		f.after(f.latency(), f.proceed)
	})
}

func (f *workflow) logCall() {
	f.send(&wire.Command{Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: f.calls[0]}}}, func(reply *wire.Reply) {
		f.calls, f.seal.PendingCalls = f.calls[1:], append(f.seal.PendingCalls, reply.PendingCalls[0].Effect)
		if f.Holds && len(f.calls) == 0 { // the hold is the last call, and the booking the first held one
			booking := f.seal.Held[0]
			booking.Hold, booking.RequestMs, booking.ClockErrorMs = reply.PendingCalls[0].Effect, 2500, 1000
		}
		answered := func() { f.after(2*f.think(), f.proceed) }
		if len(reply.Jobs) == 0 { // the command was sent twice, and another relay has made the call
			answered()
			return
		}
		f.deliver(f.gateway, reply.Jobs[0], answered)
	})
}

func (f *workflow) repair(reply *wire.Reply) {
	for i, fresh := range reply.Bases { // an unconditional entry has none, and is last
		f.refresh(f.seal.Records[i].Base, fresh)
	}
	f.unread = len(reply.Stale.OpaqueReads) > 0
	f.seal.Number++
	f.world.repairs.Add(1)
	f.after(2, f.proceed)
}
