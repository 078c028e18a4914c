package txn

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/intents"
	"sluice/internal/txn/record"
	"sluice/internal/txn/resources"
)

// A resource's first segment is its service. These are the ones that can refuse a write.
const (
	database        = "db"   // decides, through a lane
	otherDatabase   = "pg"   // likewise, and a run may use both
	thirdDatabase   = "my"   // likewise
	decidingStore   = "kv"   // decides, one intent at a time
	refusingService = "shop" // does not decide
)

func decides(resource string) bool {
	return slices.Contains([]string{database, otherDatabase, thirdDatabase, decidingStore}, resources.Root(resource))
}

// pretendDatabase stands for all the databases.
type pretendDatabase struct {
	most   map[string]int64 // its constraints
	locked map[string]bool  // by another program
	pretendLane
	other, third pretendLane
}

func (w *world) laneOf(service string) *pretendLane {
	switch service {
	case otherDatabase:
		return &w.db.other
	case thirdDatabase:
		return &w.db.third
	}
	return &w.db.pretendLane
}

// pretendLane is a database's side of a lane, and what each gateway's relay holds of it.
type pretendLane struct {
	verdicts map[uint64]*wire.Verdict
	lane     uint64 // the incarnation that those belong to
	relays   map[uint64]*wire.Job
}

// decider names the decider of a script's seal. Its steps are whole accesses, which is all that the pretend services need.
func (f *flow) decider(seal *wire.Seal) *wire.Decider {
	decider := f.recordsDecider(seal)
	call := slices.IndexFunc(seal.Held, func(held *wire.Held) bool { return held.Decided && held.Service != database })
	if call < 0 {
		return decider
	} else if decider == nil || decider.Kind != wire.Decider_LANE {
		return &wire.Decider{Kind: wire.Decider_CALL, Service: seal.Held[call].Service}
	}
	for _, a := range seal.Records {
		if a.Decided && record.Monotone(a.Ops) {
			a.Reservation = wire.Reservation_SHARED
		} else if a.Decided && slices.ContainsFunc(a.Ops, record.Writes) {
			a.Reservation = wire.Reservation_EXCLUSIVE
		}
	}
	decider.CallMs = 1000
	return decider
}

func (f *flow) recordsDecider(seal *wire.Seal) *wire.Decider {
	steps := &wire.Seal{Result: []byte(f.name)}
	var service string
	for _, a := range seal.Records {
		if a.Decided {
			service, steps.Records = a.Service, append(steps.Records, a)
		}
	}
	for _, held := range seal.Held {
		if held.Decided && held.Service == database {
			service = database
		}
	}
	if slices.ContainsFunc(seal.OpaqueReads, (*wire.OpaqueRead).GetRechecked) {
		service = database
	}
	encoded, _ := steps.MarshalVT()
	used := slices.DeleteFunc([]string{database, otherDatabase, thirdDatabase}, func(name string) bool {
		return name != service && !slices.ContainsFunc(steps.Records, func(a *wire.Access) bool { return a.Service == name })
	})
	if len(used) > 1 {
		written := slices.DeleteFunc(slices.Clone(used), func(name string) bool {
			return !slices.ContainsFunc(steps.Records, func(a *wire.Access) bool { return a.Service == name && slices.ContainsFunc(a.Ops, record.Writes) })
		})
		return &wire.Decider{Service: append(written, used[0])[0], Databases: used, Coordinators: written, Steps: encoded}
	}
	switch service {
	case database, otherDatabase, thirdDatabase:
		return &wire.Decider{Service: service, Steps: encoded}
	case decidingStore:
		return &wire.Decider{Kind: wire.Decider_STORE, Service: service, Steps: encoded}
	}
	return nil
}

func (w *world) steps(encoded []byte) *wire.Seal {
	steps := &wire.Seal{}
	if err := steps.UnmarshalVT(encoded); err != nil {
		w.t.Fatal(err)
	}
	return steps
}

func (w *world) stepDatabase(verb string, a arguments) bool {
	if w.db.most == nil {
		w.db.most, w.db.locked = map[string]int64{}, map[string]bool{}
	}
	gateway := uint64(w.number(cmp.Or(a.named["gateway"], "1")))
	lane := cmp.Or(a.named["lane"], database)
	switch verb {
	case "constrain":
		for resource, most := range a.named {
			w.db.most[resource] = w.number(most)
		}
	case "other-writes":
		for resource, value := range a.named {
			w.stored(resource).value, w.serial[resource] = []byte(value), []byte(value)
		}
	case "other-locks", "other-unlocks":
		w.db.locked[a.words[0]] = verb == "other-locks"
	case "apply":
		for _, v := range w.applyIntents(lane, gateway) {
			w.printf("the database has %d as %s", v.Number, v.Kind)
		}
	case "verdicts":
		verdicts := w.applyIntents(lane, gateway)
		for _, v := range verdicts {
			if slices.Contains(strings.Split(a.named["unfinished"], ","), fmt.Sprint(v.Number)) {
				v.Awaited = []string{otherDatabase}
			}
		}
		if only, ok := a.named["only"]; ok {
			verdicts = verdicts[:w.number(only)]
		}
		w.reportVerdicts(lane, gateway, &wire.Verdicts{Verdicts: verdicts[min(len(verdicts), int(w.number(a.named["skip"]))):], BusyUs: w.duration(cmp.Or(a.named["busy"], "0s")).Microseconds(),
			LeastUs: w.duration(cmp.Or(a.named["least"], "0s")).Microseconds(), Trouble: a.named["hint"]})
	case "forget-verdicts": // after which the database takes each of those intents for accepted
		for _, v := range w.db.verdicts {
			*v = wire.Verdict{Kind: wire.Verdict_ACCEPTED, Number: v.Number}
		}
	case "finishes", "has-lost":
		mark := &wire.ParticipantMark{Service: otherDatabase, Number: uint64(w.number(a.words[0]))}
		w.reportVerdicts(lane, gateway, &wire.Verdicts{Finished: mark, Trouble: "the script says so", Diverged: verb == "has-lost"})
	case "fails", "diverges":
		w.reportVerdicts(lane, gateway, &wire.Verdicts{Trouble: "the script says so", Diverged: verb == "diverges"})
	default:
		return w.stepLoss(verb, a)
	}
	return true
}

// takeIntents prints what is news to a relay.
func (w *world) takeIntents(gateway uint64, job *wire.Job) {
	l := w.laneOf(job.Intents.Service)
	if l.relays == nil {
		l.relays = map[uint64]*wire.Job{}
	}
	had := l.relays[gateway]
	if had.GetGrant() != job.Grant {
		had = &wire.Job{Grant: job.Grant, Intents: &wire.Intents{Incarnation: job.Intents.Incarnation}}
		l.relays[gateway] = had
	}
	var news []string
	for _, intent := range job.Intents.Intents {
		i := slices.IndexFunc(had.Intents.Intents, func(old *wire.Intent) bool { return old.Number == intent.Number })
		text := fmt.Sprintf("intent %d, of %s", intent.Number, w.steps(intent.Steps).Result)
		switch {
		case i < 0:
			had.Intents.Intents = append(had.Intents.Intents, intent)
		case intent.Revoked == had.Intents.Intents[i].Revoked:
			continue
		default:
			had.Intents.Intents[i] = intent
		}
		if job.Intents.Service != database {
			text += ", in the lane of " + job.Intents.Service
		}
		if intent.Pass != nil {
			text += ", to " + strings.ToLower(intent.Pass.Kind.String())
		}
		if intent.Revoked {
			text += ", revoked"
		}
		news = append(news, text)
	}
	if len(news) > 0 && len(news) < intents.LaneIntents {
		w.printf("gateway %d has %s", gateway, strings.Join(news, "; "))
	}
}

// applyIntents has the database decide what a relay holds, and returns the verdicts that it has not reported.
func (w *world) applyIntents(service string, gateway uint64) (verdicts []*wire.Verdict) {
	l := w.laneOf(service)
	held := l.relays[gateway].GetIntents()
	if held.GetIncarnation() > l.lane {
		l.lane, l.verdicts = held.Incarnation, map[uint64]*wire.Verdict{}
	}
	for _, intent := range held.GetIntents() {
		if l.verdicts[intent.Number] == nil {
			v := &wire.Verdict{Kind: wire.Verdict_REVOKED}
			if !intent.Revoked {
				v = w.decidePass(intent.Pass, intent.Steps)
			}
			v.Number, l.verdicts[intent.Number] = intent.Number, v
		}
		verdicts = append(verdicts, l.verdicts[intent.Number])
	}
	return verdicts
}

// decide applies one intent, or none of it.
func (w *world) decide(encoded []byte) *wire.Verdict { return w.decidePass(nil, encoded) }

// decidePass holds no units, which the simulator and the driver's tests do.
func (w *world) decidePass(pass *wire.Pass, encoded []byte) *wire.Verdict {
	if pass.GetKind() == wire.Pass_RELEASE {
		return &wire.Verdict{Kind: wire.Verdict_ACCEPTED}
	}
	stale, accepted := &wire.Verdict{Kind: wire.Verdict_STALE}, &wire.Verdict{Kind: wire.Verdict_ACCEPTED}
	verdict := accepted
	for _, a := range w.steps(encoded).Records {
		resource, value := a.Base.Resource, w.stored(a.Base.Resource).value
		stale.Rows = append(stale.Rows, &wire.Row{Resource: resource, Value: value})
		if w.db.locked[resource] {
			return &wire.Verdict{Kind: wire.Verdict_BUSY}
		}
		if !record.StillValid(a.Base.Value, value, a.Ops) {
			verdict = stale
		}
		for _, op := range a.Ops {
			value, _ = record.Apply(value, op)
		}
		n, _ := record.Number(value, "")
		if most, constrained := w.db.most[resource]; constrained && n > most && verdict == accepted {
			verdict = &wire.Verdict{Kind: wire.Verdict_REFUSED, Reason: resource + " breaks its constraint"}
		}
		accepted.Rows = append(accepted.Rows, &wire.Row{Resource: resource, Value: value})
	}
	if verdict == accepted && pass.Writes() {
		for _, row := range accepted.Rows {
			w.stored(row.Resource).value = row.Value
		}
	}
	return verdict
}

func (w *world) reportVerdicts(service string, gateway uint64, report *wire.Verdicts) {
	l := w.laneOf(service)
	job := l.relays[gateway]
	report.Service, report.Incarnation, report.Grant = service, job.GetIntents().GetIncarnation(), job.GetGrant()
	w.log(gateway, &wire.Command{Body: &wire.Command_Verdicts{Verdicts: report}}, nil)
}

// drainLane reports whether a lane's relay had verdicts to fetch.
func (w *world) drainLane() bool {
	for _, lane := range []string{database, otherDatabase, thirdDatabase} {
		if gateway := w.machine.intents.AwaitedRelay(lane); w.gateways[gateway] {
			w.reportVerdicts(lane, gateway, &wire.Verdicts{Verdicts: w.applyIntents(lane, gateway)})
			return true
		}
	}
	return false
}
