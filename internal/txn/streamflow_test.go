//go:build linux

package txn

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// fakeWorkflow is one workflow of a stream, with one of the main shapes of workloads/tidewater.toml.
type fakeWorkflow struct {
	*traffic
	gateway uint64
	id      *wire.Attempt
	lookup  *wire.Lookup
	seal    *wire.Seal
	calls   []*wire.PendingCall // still to be made
	unread  bool                // its opaque read must be made through the log
}

// key draws from about the Zipf distribution of workloads/growth.toml, which has count keys for each unit of scale.
func (r *traffic) key(prefix string, count, zipf float64) string {
	first, last := math.Pow(0.5, 1-zipf), math.Pow(count*float64(r.scale)+0.5, 1-zipf)
	return fmt.Sprint(prefix, int(math.Pow(first+(last-first)*r.rand.Float64(), 1/(1-zipf))+0.5))
}

var sixTools = wire.ToolSet{}.With("a").With("b").With("c").With("d").With("e").With("f")

func (r *traffic) start(n int) {
	id := &wire.Attempt{
		Workflow: fmt.Sprintf("run-%08x-%d", r.rand.Uint32(), n), Attempt: r.rand.Uint32(), Digest: r.rand.Uint64(),
		Lease: r.leases[n%len(r.leases)], DeadlineUs: r.clockUs + 600e6,
	}
	f := &fakeWorkflow{traffic: r, gateway: uint64(1 + n%(streamGateways*r.scale)), id: id, seal: &wire.Seal{Result: []byte(`{"shipped":true}`)}}
	f.seal.Tools = sixTools
	peek := &wire.Query{Body: &wire.Query_Peek{Peek: id}}
	r.ask(0, peek, func(*wire.Reply) {})
	if home := wire.HomeOf(id.Workflow, uint32(r.homes)); home != 0 {
		r.ask(int(home), peek, func(reply *wire.Reply) {
			f.lookup = &wire.Lookup{Position: reply.Lookup.Position, Homes: uint32(r.homes)}
		})
	}
	order := r.key("order/", 5e6, 0.45)
	if r.opaque {
		f.useOpaqueTools(order)
	} else {
		f.useRecords(order, n)
	}
	f.seal.Held = append(f.seal.Held, &wire.Held{
		Service: "email", Payload: payload("email"), Resources: []string{"mail/" + order}, OrderingKey: "mail/" + order,
		Chained: true, Irreversible: true, Index: 8,
	})
	r.after(r.think()+2*r.latency(), f.proceed)
}

func (f *fakeWorkflow) useRecords(order string, n int) {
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

func (f *fakeWorkflow) use(key string, ops ...*wire.Op) {
	base := &wire.Base{Resource: "inventory/" + key}
	if slices.ContainsFunc(f.seal.Records, func(a *wire.Access) bool { return a.Base.Resource == base.Resource }) {
		return
	}
	f.seal.Records = append(f.seal.Records, &wire.Access{Base: base, Ops: ops, Service: "inventory"})
	probe := &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{Bases: []*wire.Base{base}}}}
	f.ask(0, probe, func(reply *wire.Reply) { refresh(base, reply.Bases[0]) })
}

func refresh(base, fresh *wire.Base) {
	base.Value, base.Version, base.Position = bytes.Clone(fresh.Value), fresh.Version, fresh.Position
	if fresh.State != wire.Base_KNOWN {
		base.Value = []byte("1000000")
	}
}

func (f *fakeWorkflow) ship(order string) {
	for i, account := range []string{f.key("ledger/customer/", 1e6, 0.4), "ledger/revenue/0"} {
		op := &wire.Op{Kind: wire.Op_ADD, Delta: 7}
		if i == 0 {
			op.Delta, op.Min = -7, new(int64)
		}
		f.seal.Records = append(f.seal.Records, &wire.Access{Base: &wire.Base{Resource: account}, Ops: []*wire.Op{op}, Account: true})
		f.call(&wire.PendingCall{Service: "ledger", Payload: payload("enter"), Resources: []string{account}, Account: true, Delta: op.Delta, Floor: op.Min, SharesWithOpposites: true})
	}
	f.book(order)
}

func (f *fakeWorkflow) call(p *wire.PendingCall) {
	p.Name = fmt.Appendf(nil, "%16d", len(f.calls))
	f.calls = append(f.calls, p)
}

func (f *fakeWorkflow) book(order string) {
	if f.holds {
		f.call(&wire.PendingCall{Service: "carrier", Payload: payload("hold"), Tool: "hold", FreshForMs: 1_800_000})
	}
	f.seal.Held = append(f.seal.Held, &wire.Held{
		Service: "carrier", Payload: payload("book"), Resources: []string{"booking/" + order},
		Chained: true, Referenced: true, Irreversible: true, Index: 7,
	})
}

// useOpaqueTools is useRecords with tools that declare only their resources. The reversible ones commute with themselves.
func (f *fakeWorkflow) useOpaqueTools(order string) {
	read := &wire.OpaqueRead{Resources: []string{order}, Attempt: f.id}
	f.seal.OpaqueReads, f.unread = []*wire.OpaqueRead{{Resources: read.Resources}}, true
	f.ask(0, &wire.Query{Body: &wire.Query_Quiet{Quiet: read}}, func(reply *wire.Reply) {
		f.seal.OpaqueReads[0].Since, f.unread = reply.Position, reply.Position == 0
	})
	hold := func(tool, resource string, ordered bool) {
		f.seal.Held = append(f.seal.Held, &wire.Held{Service: "inventory", Payload: payload(tool), Resources: []string{resource}, Ordered: ordered})
	}
	call := func(service, tool, resource string) {
		f.call(&wire.PendingCall{Service: service, Payload: payload(tool), Resources: []string{resource}, Tool: tool, Commutes: []string{tool}})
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
func (f *fakeWorkflow) proceed() {
	switch {
	case f.unread:
		f.readOpaquely()
	case len(f.calls) > 0:
		f.logCall()
	case f.seal.Number == 0 && f.rand.IntN(50) == 0:
		f.send(&wire.Command{Body: &wire.Command_Abort{Abort: &wire.Abort{Reason: api.Errorf(api.Error_INVALID, "changed its mind")}}}, nil)
	default:
		f.send(&wire.Command{Body: &wire.Command_Seal{Seal: f.seal}}, f.repair)
	}
}

// send calls handle unless the workflow has ended.
func (f *fakeWorkflow) send(command *wire.Command, handle func(*wire.Reply)) {
	command.Attempt, command.Lookup = f.id, f.lookup
	f.log(0, f.gateway, command, func(reply *wire.Reply) {
		switch {
		case reply.Error != nil:
			f.refused(reply.Error)
		case reply.Outcome == nil:
			handle(reply)
		}
	})
}

func (f *fakeWorkflow) readOpaquely() {
	read := f.seal.OpaqueReads[0]
	f.send(&wire.Command{Body: &wire.Command_OpaqueRead{OpaqueRead: &wire.OpaqueRead{Resources: read.Resources}}}, func(reply *wire.Reply) {
		read.Since, f.unread = reply.Position, false
		f.after(f.latency(), f.proceed)
	})
}

func (f *fakeWorkflow) logCall() {
	f.send(&wire.Command{Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: f.calls[0]}}}, func(reply *wire.Reply) {
		call := f.calls[0]
		f.calls, f.seal.PendingCalls = f.calls[1:], append(f.seal.PendingCalls, reply.PendingCalls[0].Effect)
		if f.holds && len(f.calls) == 0 { // the hold is the last call, and the booking the first held one
			booking := f.seal.Held[0]
			booking.Hold, booking.RequestMs, booking.ClockErrorMs = reply.PendingCalls[0].Effect, 2500, 1000
		}
		result := &wire.Result{Value: []byte(`{"entry":"e-1234567","balance":999993}`)}
		if call.Account {
			result = f.ledger.enter(call.Resources[0], call.Delta)
		}
		f.deliver(f.gateway, reply.Jobs[0], result, func() { f.after(2*f.think(), f.proceed) })
	})
}

func (f *fakeWorkflow) repair(reply *wire.Reply) {
	for i, fresh := range reply.Bases { // an unconditional entry has none, and is last
		refresh(f.seal.Records[i].Base, fresh)
	}
	f.unread = len(reply.Stale.OpaqueReads) > 0
	f.seal.Number++
	f.repairs++
	f.after(2, f.proceed)
}
