package txn

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
	"sluice/internal/txn/table"
)

// world is a machine with pretend gateways, workers and services around it.
//
// It also checks what no script should have to: that a twin, which is restarted
// from a checkpoint after every entry, says the same, and that each commit saw
// the state which the commits before it left.
type world struct {
	aheadMs int64 // how far the orderer's time of day is ahead of its clock

	t         testing.TB
	machine   *Machine // never restarted
	twin      *Machine
	twinStore table.Memory
	keepsTwin bool // for now, since a restart of thousands of attempts takes long
	decoder   wire.Decoder
	settings  *wire.Settings
	version   uint64 // of the configuration that its gateways have heard of
	out       strings.Builder

	homes      []*pretendHome
	copying    bool // their feeds and returns
	homeIsLost bool
	backup     table.Memory // of the orderer

	restoredRows table.Memory // from which the machine was last loaded, if it has been

	wakerIsSlow bool
	lateWakes   []*wire.Command

	commands uint64
	handlers map[uint64]func(*wire.Reply) // by command
	gateways map[uint64]bool              // which are alive
	flows    map[string]*flow
	workers  map[string]uint64 // their leases
	takers   map[string]*taker
	ticks    map[string][]*wire.Tick // that each gateway has worked out

	effects []*effect // e1, e2, ...
	service map[string]*stored
	serial  map[string][]byte // the commits so far, applied one after another
	db      pretendDatabase
	tainted bool // an operator or a stranger has had a hand in the service
}

type stored struct {
	value   []byte
	version uint64
}

// effect is what relays know of one.
type effect struct {
	id      uint64
	job     *wire.Job // the last that it headed, until that is reported
	gateway uint64
	result  *wire.Result  // the service's, which it remembers under the key
	caller  *flow         // of a reversible call, and
	logCall *wire.Command // its command
}

func newWorld(t testing.TB) *world {
	w := &world{
		t: t, machine: Load(table.Memory{}), twinStore: table.Memory{},
		handlers: map[uint64]func(*wire.Reply){}, gateways: map[uint64]bool{1: true},
		flows: map[string]*flow{}, workers: map[string]uint64{}, service: map[string]*stored{}, serial: map[string][]byte{},
		settings: &wire.Settings{
			LeaseUs: 3e6, RelayLeaseUs: 2e6, IdleUs: 30e6, BudgetUs: 250e3, QueueUs: 3e6,
			RecordMemoryUs: 30e6, OutcomeMemoryUs: 3600e6, IdMemoryUs: 3600e6, MaxOpen: 100, MaxApprovals: 100,
		},
	}
	w.twin = Load(w.twinStore)
	w.join(1)
	return w
}

// payload has 120 bytes.
func payload(tool string) []byte {
	encoded, _ := (&wire.Payload{Tool: tool, Arguments: bytes.Repeat([]byte("x"), 116-len(tool))}).MarshalVT()
	return encoded
}

func (w *world) printf(format string, args ...any) { fmt.Fprintf(&w.out, format+"\n", args...) }

// join also puts the world's settings in force, without the new version that would send waiting seals back.
func (w *world) join(gateway uint64) {
	for _, m := range []*Machine{w.machine, w.twin} {
		m.log.StartEntry(0)
		level := m.log.Settings.GetLevel()
		m.log.Settings = proto.CloneOf(w.settings)
		m.log.Settings.Level = level
		m.dispatch.StartEntry()
		m.dispatch.ShareSettings()
	}
	w.gateways[gateway] = true
	join := &wire.Join{Level: wire.Level, Settings: w.settings, Identity: &wire.Identity{Cluster: "test"}}
	w.log(gateway, &wire.Command{Body: &wire.Command_Join{Join: join}}, nil)
	for _, h := range w.homes {
		w.logAt(h.number, gateway, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, nil)
	}
}

// log applies a new command. handle gets its first reply, whenever that comes.
func (w *world) log(gateway uint64, command *wire.Command, handle func(*wire.Reply)) {
	if seal := command.GetSeal(); seal != nil {
		seal.ConfigurationVersion = w.version
	}
	if pendingCall := command.GetLogCall().GetPendingCall(); pendingCall != nil {
		pendingCall.ConfigurationVersion = w.version
	}
	w.commands++
	command.Id, w.handlers[w.commands] = w.commands, handle
	w.send(gateway, command)
}

func (w *world) send(gateway uint64, command *wire.Command) {
	w.apply(&wire.Entry{Batches: []*wire.Batch{{Gateway: gateway, Commands: []*wire.Command{command}}}})
}

type addressed struct {
	gateway uint64
	reply   *wire.Reply
}

// stateMachine is the orderer's, or a home's.
type stateMachine interface {
	Apply(*wire.Entry, func(uint64, *wire.Reply))
	ApplyInParts(*wire.Entry, wire.Parts, func(uint64, *wire.Reply))
	Query(*wire.Query) *wire.Reply
	StartCheckpoint(put func(key, value []byte))
	StepCheckpoint(rows int) bool
	CheckpointSaved()
}

func repliesOf(m stateMachine, entry *wire.Entry) []addressed {
	return repliesToParts(m, entry, entry.InOnePart())
}

// oneByOne lends each command as a part of its own, and wipes it afterwards.
func oneByOne(parts wire.Parts) wire.Parts {
	return func(yield func([]*wire.Batch, *wire.Decoder) bool) {
		for part, lender := range parts {
			for _, batch := range part {
				for _, c := range batch.Commands {
					yield([]*wire.Batch{{Gateway: batch.Gateway, Commands: []*wire.Command{c}}}, lender)
					if c.GetSeal().GetDecider() == nil { // or its room is wiped once it is free
						wipeLent(c)
					}
				}
			}
		}
	}
}

func wipeLent(c *wire.Command) {
	lent := []proto.Message{c, c.Attempt, c.Lookup, c.GetSeal(), c.GetLogCall().GetPendingCall(), c.GetReport(), c.GetReport().GetResult()}
	for _, a := range c.GetSeal().GetRecords() {
		lent = append(lent, a, a.Base)
		for _, op := range a.Ops {
			lent = append(lent, op)
		}
	}
	for _, held := range c.GetSeal().GetHeld() {
		lent = append(lent, held)
	}
	for _, m := range lent {
		if m.ProtoReflect().IsValid() {
			proto.Reset(m)
		}
	}
}

func repliesToParts(m stateMachine, entry *wire.Entry, parts wire.Parts) (replies []addressed) {
	m.ApplyInParts(entry, parts, func(gateway uint64, r *wire.Reply) {
		replies = append(replies, addressed{gateway, wire.Copy(r)})
	})
	return replies
}

func (w *world) apply(entry *wire.Entry) {
	entry.WallMs = cmp.Or(entry.WallMs, (w.machine.log.ClockUs+entry.ElapsedUs)/1000+w.aheadMs)
	replies := w.applyToTwins(w.machine, w.twin, entry)
	if !w.keepsTwin {
		checkpoint(w.twin, w.twinStore)
		w.twin = Load(w.twinStore)
	}
	if kept, twins := w.machine.log.Kept(), w.twin.log.Kept(); kept != twins {
		w.t.Fatalf("after %v\nthe machine keeps %d bytes, but its restarted twin %d", entry, kept, twins)
	}
	if err := w.machine.CheckInvariants(); err != nil {
		w.t.Fatalf("after %v\n%v", entry, err)
	}
	w.hear(replies)
	if len(entry.Batches) != 1 || entry.Batches[0].Gateway != 0 {
		w.runWaker()
	}
}

func (w *world) applyToTwins(machine, twin stateMachine, entry *wire.Entry) []addressed {
	// The machine only borrows its entry. Anything that it keeps without a copy will differ from the twin's.
	encoded, _ := entry.MarshalVT()
	head, parts := w.decoder.EntryInParts(encoded, 1)
	replies, twins := repliesToParts(machine, head, oneByOne(parts)), repliesOf(twin, proto.CloneOf(entry))
	for i := range encoded {
		encoded[i] = '!'
	}
	w.decoder.Reset()
	w.decoder.WipeFreeRooms()
	if !slices.EqualFunc(replies, twins, func(a, b addressed) bool { return a.gateway == b.gateway && proto.Equal(a.reply, b.reply) }) {
		w.t.Fatalf("after %v\nthe machine said %v\nbut its restarted twin %v", entry, replies, twins)
	}
	return replies
}

func (w *world) hear(replies []addressed) {
	defer w.copyChunks()
	for _, r := range replies {
		if handle := w.handlers[r.reply.Id]; handle != nil {
			delete(w.handlers, r.reply.Id)
			handle(r.reply)
		} else if r.reply.Id == 0 {
			w.take(r.gateway, r.reply.Jobs[0])
		}
	}
}

func checkpoint(m stateMachine, store table.Memory) {
	m.StartCheckpoint(store.Put)
	for !m.StepCheckpoint(100) {
	}
	m.CheckpointSaved()
}

func (w *world) query(q *wire.Query) *wire.Reply {
	reply := wire.Copy(w.machine.Query(q))
	if twins := w.twin.Query(q); !proto.Equal(reply, twins) {
		w.t.Fatalf("to %v\nthe machine said %v\nbut its restarted twin %v", q, reply, twins)
	}
	return reply
}

// tick passes time, during which the live gateways keep their relays' leases.
func (w *world) tick(d time.Duration) {
	entry := &wire.Entry{ElapsedUs: d.Microseconds()}
	for _, gateway := range slices.Sorted(maps.Keys(w.gateways)) {
		w.commands++
		heartbeatBatch := &wire.Command{Id: w.commands, Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}
		entry.Batches = append(entry.Batches, &wire.Batch{Gateway: gateway, Commands: []*wire.Command{heartbeatBatch}})
	}
	for _, h := range w.homes {
		at := proto.CloneOf(entry)
		at.WallMs = (w.machine.log.ClockUs + entry.ElapsedUs) / 1000
		w.applyAt(h, at)
	}
	w.apply(entry)
}

// effect returns an effect and its name, which it gets when it is first seen.
func (w *world) effect(id uint64) (*effect, string) {
	i := slices.IndexFunc(w.effects, func(e *effect) bool { return e.id == id })
	if i < 0 {
		i, w.effects = len(w.effects), append(w.effects, &effect{id: id})
	}
	return w.effects[i], fmt.Sprint("e", i+1)
}

func (w *world) take(gateway uint64, job *wire.Job) {
	if job.Intents != nil {
		w.takeIntents(gateway, job)
		return
	}
	head := job.Effects[0]
	e, name := w.effect(head.Id)
	e.job, e.gateway = job, gateway
	var parts []string
	for _, each := range job.Effects {
		for _, write := range each.Writes {
			parts = append(parts, fmt.Sprintf("%s=%s after v%d", write.Resource, shown(write.Value), write.Version))
		}
		if each.Record != "" {
			parts = append(parts, "a load of "+each.Record)
		} else if len(each.Steps) > 0 {
			parts = append(parts, "the intent of "+each.Workflow)
		} else if each.Undo {
			parts = append(parts, "undo "+string(each.Payload))
		} else if len(each.Payload) > 0 {
			parts = append(parts, string(each.Payload))
		}
	}
	for _, reference := range head.References {
		parts = append(parts, "referencing "+shown(reference.Result))
	}
	if head.Generation > 0 {
		parts = append(parts, "under a new key")
	}
	if head.Grants > 1 {
		parts = append(parts, "perhaps sent before")
	}
	w.printf("gateway %d is to send %s: %s", gateway, name, strings.Join(parts, ", "))
}

func shown(value []byte) string {
	if len(value) == 0 {
		return "nothing"
	}
	return string(value)
}

func (w *world) stored(resource string) *stored {
	if w.service[resource] == nil {
		w.service[resource] = &stored{}
	}
	return w.service[resource]
}

// land has the service act on a job, once however often it is sent.
func (w *world) land(e *effect, name string) *wire.Result {
	if e.result != nil {
		return e.result
	}
	e.result = &wire.Result{Value: fmt.Appendf(nil, "result-of-%s", name)}
	for _, each := range e.job.Effects {
		if len(each.Steps) > 0 {
			e.result = &wire.Result{Verdict: w.decide(each.Steps)}
		}
		if each.Record != "" {
			s := w.stored(each.Record)
			e.result = &wire.Result{Loaded: true, Value: s.value, Version: s.version}
		}
		for _, write := range each.Writes {
			s := w.stored(write.Resource)
			if s.version != write.Version {
				if !w.tainted {
					w.t.Fatalf("%s writes %s after v%d, but the service has v%d", name, write.Resource, write.Version, s.version)
				}
				e.result = &wire.Result{Kind: wire.Result_EXTERNAL_WRITE, Reason: "version mismatch"}
				return e.result
			}
			s.value, s.version = write.Value, s.version+1
		}
		var account string
		var delta int64
		if _, err := fmt.Sscanf(string(each.Payload), "entry %s %d", &account, &delta); err == nil {
			e.result = w.enter(w.stored(account), delta, each.Undo)
		}
	}
	return e.result
}

func (w *world) enter(account *stored, delta int64, undo bool) *wire.Result {
	balance, _ := record.Number(account.value, "")
	if undo {
		delta = -delta
	} else if delta < 0 && balance+delta < 0 {
		return &wire.Result{Kind: wire.Result_REFUSED, Balance: &balance, Version: account.version}
	}
	balance += delta
	account.value, account.version = record.Integer(balance), account.version+1
	return &wire.Result{Value: []byte("its entry"), Balance: &balance, Version: account.version}
}

func (w *world) report(e *effect, result *wire.Result) {
	job := e.job
	e.job = nil
	if f := e.caller; f != nil && f.last == e.logCall {
		f.last = nil // every copy of a LogCall is applied before its report
	}
	report := &wire.Report{Effect: e.id, Grant: job.Grant, Generation: job.Effects[0].Generation, Result: result}
	w.logAt(job.Home, e.gateway, &wire.Command{Body: &wire.Command_Report{Report: report}}, nil)
}

// drain delivers whatever live relays hold, and whatever follows it.
func (w *world) drain() {
	for {
		i := slices.IndexFunc(w.effects, func(e *effect) bool { return e.job != nil && w.gateways[e.gateway] })
		if i < 0 && w.drainLane() {
			continue
		} else if i < 0 {
			return
		}
		w.report(w.effects[i], w.land(w.effects[i], fmt.Sprint("e", i+1)))
	}
}

// replay runs a committed seal after all the commits before it.
func (w *world) replay(name string, seal *wire.Seal) {
	w.replaySearches(name, seal)
	for _, a := range seal.Records {
		value := w.serial[a.Base.Resource]
		if !w.tainted && !record.StillValid(a.Base.Value, value, a.Ops) {
			w.t.Fatalf("%s committed %v, but in serial order the value is %s", name, a, shown(value))
		}
		for _, op := range a.Ops {
			value, _ = record.Apply(value, op)
		}
		w.serial[a.Base.Resource] = value
	}
}

// finish lets everything run out, and checks that the services are right and that nothing has leaked.
func (w *world) finish() {
	if w.homeIsLost {
		return
	}
	for _, h := range w.homes {
		h.cutOff = false
	}
	w.settings.Services = nil
	w.join(9)
	w.cancelSubmissions()
	if w.machine.log.Unclaimed.GetRows() > 0 {
		w.tick(30 * 24 * time.Hour)
	}
	w.tick(24 * time.Hour)
	w.tick(time.Minute) // for the leases that dead gateways got as their attempts ended
	w.giveUpAll()
	w.tick(24*time.Hour + time.Second) // the tail lasts for a day
	for resource := range w.serial {
		if s := w.stored(resource); w.machine.embedded.Has(resource) {
			s.value = w.machine.embedded.Get(resource)
		}
	}
	for resource, s := range w.service {
		if got, want := s.value, w.serial[resource]; !w.tainted && !bytes.Equal(got, want) {
			w.t.Errorf("the service has %s=%s, and the commits make it %s", resource, shown(got), shown(want))
		}
	}
	w.checkNothingIsLeft()
}

// giveUpAll delivers all that it can, and gives up the rest.
func (w *world) giveUpAll() {
	for w.drain(); w.machine.outbox.CountParked() > 0; w.drain() {
		w.resolve(w.machine.outbox.ListParked(0, 1)[0].Id, api.ResolveRequest_GIVE_UP_AND_SEND_FOLLOWERS)
	}
}

func (w *world) checkNothingIsLeft() {
	m, image := w.machine, table.Memory{}
	maps.Copy(image, w.restoredRows)
	if !m.attempts.Empty() || !m.claims.Empty() || !m.intents.Empty() || m.approvals.Len() > 0 || m.log.Kept() != 0 {
		w.t.Errorf("the indexes still have entries: %+v", m)
	}
	checkpoint(m, image)
	if !maps.EqualFunc(image, w.twinStore, bytes.Equal) {
		w.t.Errorf("the machine ends as\n%q\nbut its restarted twin as\n%q", image, w.twinStore)
	}
	for key, value := range image {
		if strings.Contains("RXIF", key[:1]) {
			continue // embedded records, their indexes and the names of workflows are permanent
		}
		if !strings.Contains("acdqwyfnoSC<[", key[:1]) { // the single rows, the configuration, lanes, outcomes, services and relays
			w.t.Errorf("row %q is left: %q", key, value)
		}
	}
}

func (w *world) resolve(id uint64, action api.ResolveRequest_Action) { w.resolveRound(id, 0, action) }

// resolveRound takes 0 for the round that is listed now.
func (w *world) resolveRound(id uint64, round uint32, action api.ResolveRequest_Action) {
	e, _ := w.effect(id)
	w.tainted, e.result = true, nil
	listed := cmp.Or(w.machine.outbox.Parked(id), w.machine.outbox.Overdue(id), &wire.Effect{})
	request := &api.ResolveRequest{Effect: id, Round: cmp.Or(round, listed.Round()), Action: action, ResultJson: "an operator's word"}
	w.log(1, &wire.Command{Body: &wire.Command_Resolve{Resolve: request}}, func(r *wire.Reply) {
		if r.Error != nil {
			w.printf("%s", r.Error.Code)
		}
	})
}
