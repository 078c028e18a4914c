package txn

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/approvals"
	"sluice/internal/txn/record"
	"sluice/internal/txn/resources"
)

// flow is one attempt as a gateway keeps it. "a" is attempt 1 of workflow a, and "a.2"
// attempt 2. "a'" is attempt 1 again, resumed on gateway 2.
type flow struct {
	fences bool // its rows chain

	ticket, afterTicket uint64
	sentAlong           *wire.Seal
	firm                bool // its clock does not stop for a rest
	*world
	name    string
	gateway uint64
	id      *wire.Attempt
	bases   map[string]*wire.Base
	run     *wire.Seal
	seals   uint32
	last    *wire.Command
	onLast  func(*wire.Reply)
	waiting int
	deaf    bool // the next reply is lost

	lookup *wire.Lookup
}

func (w *world) flow(name string) *flow {
	if w.flows[name] == nil {
		plain := strings.TrimRight(name, "'")
		workflow, attempt, _ := strings.Cut(plain, ".")
		incarnation := len(name) - len(plain)
		w.flows[name] = &flow{
			world: w, name: name, gateway: uint64(1 + incarnation), run: &wire.Seal{},
			bases: map[string]*wire.Base{},
			id:    &wire.Attempt{Workflow: workflow, Attempt: uint32(w.number(cmp.Or(attempt, "1"))), Incarnation: uint32(incarnation), DeadlineUs: w.machine.log.ClockUs + 300e6},
		}
	}
	return w.flows[name]
}

func (f *flow) step(verb string, a arguments) {
	switch verb {
	case "has":
		f.id.Lease, f.id.Digest = f.workers[a.named["worker"]], uint64(f.number(a.named["input"]))
		if timeout, ok := a.named["timeout"]; ok {
			f.id.DeadlineUs = f.machine.log.ClockUs + f.duration(timeout).Microseconds()
		}
	case "runs-on":
		f.runOn(a.words[0])
	case "submits":
		f.run.Submissions = append(f.run.Submissions, f.lookedUp(f.submission(a.words[0], a)))
	case "is-passed":
		for row, value := range a.named {
			f.bases[row] = wire.PendingBase(row, []byte(value))
		}
	case "loses-its-ticket":
		f.run = f.sentAlong
		f.run.LostTicket = true
	case "fences":
		f.fences = true
	case "reads-refusal":
		f.run.SawRefusal = true
	case "begin":
		scope := a.words
		if slices.Contains(scope, "everything") {
			scope = []string{""}
		}
		f.do(&wire.Command{Body: &wire.Command_Begin{Begin: &wire.Begin{Scope: scope}}}, f.begun)
	case "get", "put", "delete", "add", "take", "check":
		f.access(verb, a)
	case "gives-way":
		giveWay := &wire.GiveWay{To: a.words[0], Reason: a.words[0] + " is sick"}
		f.do(&wire.Command{Body: &wire.Command_GiveWay{GiveWay: giveWay}}, func(*wire.Reply) { f.say("waits on") })
	case "uses":
		f.do(&wire.Command{Body: &wire.Command_UseLane{UseLane: a.words[0]}}, func(*wire.Reply) { f.say("may use %s", a.words[0]) })
	case "find":
		f.find(a)
	case "read-early":
		f.adopt(&wire.Base{Resource: a.words[0], State: wire.Base_ASK_SERVICE, Position: f.machine.log.Position})
	case "confirm", "queue":
		read := &wire.Read{Base: cmp.Or(f.bases[a.words[0]], &wire.Base{Resource: a.words[0]}), ConfigurationVersion: f.version}
		if verb == "queue" {
			read.QueueUntilUs = f.machine.log.ClockUs + f.duration(cmp.Or(a.named["for"], "2m")).Microseconds()
		}
		f.do(&wire.Command{Body: &wire.Command_Read{Read: read}}, func(r *wire.Reply) {
			if b := r.Bases[0]; b.State == wire.Base_KNOWN {
				f.bases[b.Resource] = b
				f.say("is told %s=%s", b.Resource, shown(b.Value))
			} else {
				f.say("must load %s", b.Resource)
			}
		})
	case "entry":
		f.entry(a.words[0], f.number(a.words[1]), slices.Contains(a.words, "again"))
	case "balance":
		f.balance(a)
	case "is-told-no": // by the balance that it has already
		f.use(a.words[0], entryOp(f.number(a.words[1])), true)
	case "call":
		p := &wire.PendingCall{Tool: a.words[0], Resources: a.words[1:], Service: a.named["service"], Commutes: strings.Fields(a.named["commutes"])}
		p.FreshForMs = f.duration(a.named["fresh"]).Milliseconds()
		text := strings.Join(a.words, " ")
		if a.named["payload"] == "encoded" {
			text = string(payload(p.Tool))
		}
		logCall := &wire.LogCall{PendingCall: p, Unreachable: a.named["gateway"] == "cut-off"}
		if key := a.named["rate-key"]; key != "" {
			logCall.RateKey = new(uint64(f.number(key)))
		}
		f.logCall(logCall, text, nil)
	case "undo":
		id := f.named(a.words[0]).id
		if f.hasEntries() {
			f.run = &wire.Seal{}
		}
		f.run.PendingCalls = slices.DeleteFunc(f.run.PendingCalls, func(other uint64) bool { return other == id })
		f.do(&wire.Command{Body: &wire.Command_Undo{Undo: &wire.Undo{Effects: []uint64{id}}}}, func(*wire.Reply) { f.say("its undo is delivered") })
	case "accept-refusal":
		if !f.hasEntries() {
			f.run.PendingCalls, f.run.Refusals = nil, f.run.PendingCalls
		}
	case "read-opaque":
		read := &wire.OpaqueRead{Resources: a.words}
		if caller := a.named["caller"]; caller != "" {
			read.Caller = &wire.Attempt{Workflow: caller, Attempt: 1}
		}
		f.do(&wire.Command{Body: &wire.Command_OpaqueRead{OpaqueRead: read}}, func(r *wire.Reply) {
			f.run.OpaqueReads = append(f.run.OpaqueReads, &wire.OpaqueRead{Resources: a.words, Since: r.Position, Rechecked: a.named["is"] == "rechecked"})
			f.say("may read %s", strings.Join(a.words, " "))
		})
	case "asks-to-read-opaque":
		quiet := f.query(&wire.Query{Body: &wire.Query_Quiet{Quiet: &wire.OpaqueRead{Resources: a.words, Attempt: f.id}}})
		f.say("need not log its opaque read: %t", quiet.Position != 0)
	case "hold":
		f.hold(a)
	case "refresh":
		for _, access := range f.run.Records {
			if fresh := f.probe(access.Base); fresh.State == wire.Base_KNOWN && record.StillValid(access.Base.Value, fresh.Value, access.Ops) {
				access.Base, f.bases[fresh.Resource] = fresh, fresh
			}
		}
	case "seal":
		f.run.Ask, f.run.Snapshot, f.firm = f.ask(a), a.named["is"] == "snapshot", a.named["clock"] == "runs"
		f.run.PassingPauseMs = uint32(f.duration(a.named["passing"]).Milliseconds())
		f.seal(f.duration(a.named["budget"]))
	case "read-in-lane":
		f.run.OpaqueReads = append(f.run.OpaqueReads, &wire.OpaqueRead{Resources: a.words, Rechecked: true})
	case "decline":
		f.run.Decline = api.Errorf(api.Error_REQUESTED, "it declines")
		f.seal(0)
	case "keep-alive", "is-absent":
		f.do(&wire.Command{Body: &wire.Command_KeepAlive{KeepAlive: &wire.KeepAlive{Absent: verb != "keep-alive"}}}, func(*wire.Reply) {})
	case "abort":
		f.do(&wire.Command{Body: &wire.Command_Abort{Abort: &wire.Abort{Reason: api.Errorf(api.Error_REQUESTED, "on request")}}}, nil)
	case "is-aborted":
		f.id.Grant = 0
		f.do(&wire.Command{Body: &wire.Command_Abort{Abort: &wire.Abort{Reason: api.Errorf(api.Error_REQUESTED, "by an operator")}}}, nil)
	case "asks-its-homes":
		f.say("may start: %t", f.askHomes() == nil)
	case "has-a-fresh-lookup-of-the-old-map":
		f.lookup.Position = f.machine.log.Position
	case "loses-the-next-reply":
		f.deaf = true
	case "resend":
		if f.last != nil {
			f.handlers[f.last.Id] = f.onLast
			f.send(f.gateway, f.last)
		}
	case "duplicate": // a copy that was sent again just before the first was answered
		if f.last != nil {
			f.send(f.gateway, f.last)
		}
	default:
		f.t.Fatalf("a workflow cannot %q", verb)
	}
}

// hasEntries reports whether the run's ops would be wrong without its pending calls.
func (f *flow) hasEntries() bool {
	return slices.ContainsFunc(f.run.Records, func(a *wire.Access) bool { return a.Account })
}

func (f *flow) say(format string, args ...any) { f.printf(f.name+": "+format, args...) }

// do logs a command, and calls then unless the reply is an error or an outcome.
func (f *flow) do(command *wire.Command, then func(*wire.Reply)) {
	command.Attempt, command.Lookup, f.last = f.id, f.lookup, command
	f.waiting++
	var handle func(*wire.Reply)
	handle = func(r *wire.Reply) {
		if f.renewLookup(command, r, handle) {
			return
		}
		if f.deaf {
			f.deaf = false
			return
		}
		switch f.waiting--; {
		case r.Error != nil:
			f.say("%s", describeError(r.Error))
			if r.Error.Code == api.Error_SEALED {
				f.last = nil // a gateway sends nothing, let alone twice, while its seal waits
			}
		case r.Outcome != nil:
			f.say("%s", describeOutcome(r.Outcome, f.id.Attempt))
			if seal := command.GetSeal(); seal != nil && r.Outcome.State == api.Outcome_COMMITTED && r.Outcome.ResultJson == string(seal.Result) {
				f.replay(f.name, seal)
				seal.Records, seal.Searches = nil, nil
			}
		default:
			then(r)
		}
	}
	f.onLast = handle
	f.log(f.gateway, command, handle)
	if f.handlers[command.Id] != nil {
		f.showWait(command.Id)
	}
}

func (f *flow) showWait(command uint64) {
	t := f.machine.attempts.Get(f.id)
	if t == nil {
		f.say("waits for its id's verdict")
		return
	}
	i := slices.IndexFunc(t.Waits, func(w *wire.Wait) bool { return w.Command.Id == command })
	if i < 0 {
		f.say("waits for its verdict")
		return
	}
	wait := f.machine.describe(t).Waits[i]
	if wait.Resource == approvals.Person {
		f.say("waits for a person")
		return
	}
	f.say("waits for %s, on %s", cmp.Or(wait.Holder, "a service"), wait.Resource)
}

// ids differ whenever the machine draws one more position, which is no script's concern.
var ids = regexp.MustCompile(`(effect|lease|call) \d+`)

func describeError(e *api.Error) string {
	text := fmt.Sprintf("%s: %s", e.Code, ids.ReplaceAllString(e.Message, "$1 #"))
	if e.RetryAfterMs > 0 {
		text += fmt.Sprintf(" (retry after %d ms)", e.RetryAfterMs)
	}
	return text
}

func describeOutcome(o *api.Outcome, attempt uint32) string {
	text := strings.ToLower(o.State.String())
	if o.Attempt != attempt {
		text = fmt.Sprintf("attempt %d %s", o.Attempt, text)
	}
	if o.GetInputDigest() != 0 {
		text += fmt.Sprintf(", with input %d", o.GetInputDigest())
	}
	if o.ApprovedBy != "" {
		text += ", approved by " + o.ApprovedBy
	}
	if o.Error != nil {
		text += ", " + describeError(o.Error)
	}
	return text
}

func (f *flow) begun(r *wire.Reply) {
	for _, p := range r.PendingCalls {
		_, name := f.effect(p.Effect)
		f.say("has %s, %s", name, f.machine.attempts.Get(f.id).PendingCall(p.Effect).Payload)
	}
}

func (f *flow) probe(had *wire.Base) *wire.Base {
	return f.query(&wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{Bases: []*wire.Base{had}}}}).Bases[0]
}

func (f *flow) adopt(b *wire.Base) {
	if b.State == wire.Base_ASK_SERVICE {
		s := f.stored(b.Resource)
		b = &wire.Base{Resource: b.Resource, Value: s.value, Version: s.version, Position: b.Position}
	}
	f.bases[b.Resource] = b
}

// use adds an op to the run, and returns the record's value before it.
func (f *flow) use(resource string, op *wire.Op, account bool) (before []byte) {
	i := slices.IndexFunc(f.run.Records, func(a *wire.Access) bool { return a.Base.Resource == resource })
	if i < 0 {
		base := cmp.Or(f.bases[resource], &wire.Base{Resource: resource})
		a := &wire.Access{Base: base, Account: account, Service: resources.Root(resource), Decided: decides(resource), Refusable: resources.Root(resource) == refusingService}
		i, f.run.Records = len(f.run.Records), append(f.run.Records, a)
	}
	a := f.run.Records[i]
	if a.Base.Position == 0 && !account { // its earlier ops were blind
		a.Base = cmp.Or(f.bases[resource], a.Base)
	}
	before = a.Base.Value
	for _, earlier := range a.Ops {
		before, _ = record.Apply(before, earlier)
	}
	if a.Base.Position != 0 {
		_, op.Refused = record.Apply(before, op)
	}
	a.Ops = append(a.Ops, op)
	f.describeEmbedded(a, op)
	return before
}

func (f *flow) access(verb string, a arguments) {
	resource, operand := a.words[0], a.words[len(a.words)-1]
	if f.bases[resource] == nil && decides(resource) {
		f.adopt(&wire.Base{Resource: resource, State: wire.Base_ASK_SERVICE, Position: f.machine.log.Position})
	} else if f.bases[resource] == nil && a.named["is"] != "blind" {
		f.adopt(f.probe(&wire.Base{Resource: resource}))
	}
	op := &wire.Op{Field: a.named["field"]}
	switch verb {
	case "put":
		op.Kind, op.Value = wire.Op_PUT, []byte(operand)
	case "delete":
		op.Kind = wire.Op_DELETE
	case "add":
		op.Kind, op.Delta = wire.Op_ADD, f.number(operand)
	case "take":
		op.Kind, op.Delta, op.Min = wire.Op_ADD, -f.number(operand), new(int64)
	case "check":
		op.Kind, op.Min = wire.Op_CHECK, new(f.number(operand))
	}
	for range f.number(a.named["times"]) - 1 {
		f.use(resource, wire.Copy(op), false)
	}
	if before := f.use(resource, op, false); verb == "get" {
		f.say("sees %s=%s", resource, shown(before))
	} else if op.Refused {
		f.say("is refused on %s", resource)
	}
	for _, access := range f.run.Records {
		access.MetHeld = access.MetHeld || access.Base.Resource == resource && a.named["met"] == "held"
	}
}

func entryOp(delta int64) *wire.Op {
	op := &wire.Op{Kind: wire.Op_ADD, Delta: delta}
	if delta < 0 {
		op.Min = new(int64)
	}
	return op
}

func (f *flow) entry(account string, delta int64, again bool) {
	pendingCall := &wire.PendingCall{Account: true, Delta: delta, Floor: entryOp(delta).Min, SharesWithOpposites: true, Resources: []string{account}}
	f.logCall(&wire.LogCall{PendingCall: pendingCall, Informed: again}, fmt.Sprintf("entry %s %+d", account, delta), func() {
		op := entryOp(delta)
		f.use(account, op, true)
		op.Refused = false
	})
}

// balance reads an account through the log. With refused=N it doubts the service's refusal of that entry.
func (f *flow) balance(a arguments) {
	account, read, op := a.words[0], &wire.Read{Base: &wire.Base{Resource: a.words[0]}}, &wire.Op{}
	if delta := f.number(a.named["refused"]); delta != 0 {
		op, f.run = entryOp(delta), &wire.Seal{}
	}
	f.readAccount(read, func() {
		f.say("the committed balance of %s is %s", account, shown(f.bases[account].Value))
		// An entry that was made during the wait may cover the debit, which the run would then have to log.
		if _, refused := record.Apply(f.valueOf(account), op); refused || op.Kind == wire.Op_GET {
			f.use(account, op, true)
		}
	})
}

// valueOf returns what an account holds for this run, after its own entries.
func (f *flow) valueOf(account string) []byte {
	i := slices.IndexFunc(f.run.Records, func(a *wire.Access) bool { return a.Base.Resource == account })
	if i < 0 {
		return f.bases[account].Value
	}
	value := f.run.Records[i].Base.Value
	for _, op := range f.run.Records[i].Ops {
		value, _ = record.Apply(value, op)
	}
	return value
}

// readAccount asks the ledger whenever the log says so.
func (f *flow) readAccount(read *wire.Read, then func()) {
	read.Account = true
	f.do(&wire.Command{Body: &wire.Command_Read{Read: read}}, func(r *wire.Reply) {
		f.adopt(r.Bases[0])
		if r.Bases[0].State == wire.Base_KNOWN {
			then()
			return
		}
		f.readAccount(&wire.Read{Base: read.Base, Loaded: f.bases[read.Base.Resource]}, then)
	})
}

func (f *flow) logCall(logCall *wire.LogCall, call string, made func()) {
	p := logCall.PendingCall
	p.Service, p.Payload = cmp.Or(p.Service, resources.Root(p.Resources[0])), []byte(call)
	p.Name = p.Payload
	command := &wire.Command{Body: &wire.Command_LogCall{LogCall: logCall}}
	f.do(command, func(r *wire.Reply) {
		if len(r.Bases) > 0 && r.Bases[0].State != wire.Base_KNOWN {
			f.say("is not sent, and must read the balance of %s", p.Resources[0])
			return
		}
		if len(r.Bases) > 0 {
			f.adopt(r.Bases[0])
			f.say("is not sent, as the committed balance of %s is %s", p.Resources[0], shown(r.Bases[0].Value))
			return
		}
		id := r.PendingCalls[0].Effect
		e, name := f.effect(id)
		e.caller, e.logCall = f, command
		if len(r.Jobs) > 0 {
			f.take(f.gateway, r.Jobs[0])
		} else {
			f.say("keeps %s", name)
		}
		if !slices.Contains(f.run.PendingCalls, id) {
			if f.run.PendingCalls = append(f.run.PendingCalls, id); made != nil {
				made()
			}
		}
	})
}

func (f *flow) hold(a arguments) {
	is := func(flag string) bool { return a.named["is"] != "" && strings.Contains(a.named["is"], flag) }
	f.run.Held = append(f.run.Held, &wire.Held{
		Service: resources.Root(a.words[0]), Payload: fmt.Appendf(nil, "%s's %s", f.id.Workflow, a.words[0]), Resources: a.words, Index: uint32(len(f.run.Held)),
		OrderingKey: a.named["key"], Ordered: is("ordered"), Chained: is("chained"), Referenced: is("referenced"),
		Decided: is("deciding") || resources.Root(a.words[0]) == database, Irreversible: is("irreversible"), Refusable: is("refusable"),
		LeadingMs: f.duration(a.named["leading"]).Milliseconds(),
	})
	if hold := a.named["with"]; hold != "" {
		held, e := f.run.Held[len(f.run.Held)-1], f.named(hold)
		held.Hold = e.id
		if freshMs := e.logCall.GetLogCall().GetPendingCall().GetFreshForMs(); freshMs != 0 && !held.Decided {
			held.RequestMs, held.ClockErrorMs = min(f.duration(cmp.Or(a.named["request"], "1s")).Milliseconds(), freshMs/3), 2000
			held.LeadMs = f.duration(a.named["lead"]).Milliseconds()
			held.RateKey, _ = strconv.ParseUint(a.named["rate-key"], 10, 64)
		}
	}
}

func (f *flow) seal(budget time.Duration) {
	seal := f.run
	f.seals++
	f.run, seal.Number, seal.BudgetMs = &wire.Seal{}, f.seals, uint32(budget.Milliseconds())
	seal.Decider = f.decider(seal)
	for _, a := range seal.Records {
		a.Chains = f.fences && a.Decided && record.Exact(a.Ops)
	}
	seal.Result = fmt.Appendf(nil, "%s#%d", f.name, f.commands)
	command := &wire.Command{Body: &wire.Command_Seal{Seal: seal}}
	command.StopsClock = !f.firm && command.MayClaimWidely()
	f.do(command, func(r *wire.Reply) {
		f.ticket, f.afterTicket = r.Stale.Ticket, r.Stale.Changing.GetAfterTicket()
		if f.afterTicket != 0 {
			for _, other := range f.flows {
				if other.ticket == f.afterTicket {
					f.say("sent along, and awaits %s's value of %s", other.name, r.Stale.Changing.Resource)
				}
			}
			f.sentAlong = wire.Copy(seal)
			return
		}
		if c := r.Stale.Changing; c != nil && c.WithinUs == 0 {
			f.run = wire.Copy(seal)
			f.say("stale, and must queue again for %s", c.Resource)
			return
		}
		news := map[string]bool{}
		for _, b := range r.Bases {
			if delete(f.bases, b.Resource); b.Pending {
				f.bases[b.Resource], news[b.Resource+"="+shown(b.Value)+" (pending)"] = b, true
			} else if b.State == wire.Base_KNOWN {
				f.bases[b.Resource], news[b.Resource+"="+shown(b.Value)] = b, true
			} else {
				news[b.Resource+" must be read again"] = true
			}
		}
		for _, i := range r.Stale.OpaqueReads {
			news["the opaque read of "+seal.OpaqueReads[i].Resources[0]+" must be repeated"] = true
		}
		if len(r.Stale.Searches) > 0 {
			news["a search must be repeated"] = true
		}
		if v := r.Stale.Verdict; v != nil {
			news["the verdict is "+v.Kind.String()] = true
		}
		if c := r.Stale.Changing; c != nil {
			news[fmt.Sprintf("watch %s change from %s for %d ms", c.Resource, shown(c.From), c.WithinUs/1000)] = true
			if len(c.To) > 0 {
				news["watch until it is "+shown(c.To)] = true
			}
		}
		if len(r.Stale.Aged) > 0 {
			news["a hold is near its expiry"] = true
		}
		if r.Stale.Lookups {
			news["its ids must be looked up again"] = true
		}
		if r.Stale.Undone {
			news["its reversible calls must be made again"] = true
		}
		f.say("repair: %s", strings.Join(slices.Sorted(maps.Keys(news)), ", "))
	})
}
