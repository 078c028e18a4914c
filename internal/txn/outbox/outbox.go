// Package outbox keeps what is owed to services, in order, until a relay says
// that it is delivered.
//
// Effects form a graph: each waits for
// whatever it was told to follow. An effect with nothing to wait for joins its
// service's queue, and leaves it as a job when the service has room and the pace allows.
// Only the jobs are sure to be in memory, so a backlog costs disk and nothing else.
//
// Like txn, of which it is a part, it has no I/O, clock or goroutine.
package outbox

import (
	"maps"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Owner is the state machine around an outbox.
type Owner interface {
	// Push hands a job to a gateway's relay. The job is valid only during the call.
	Push(gateway uint64, job *wire.Job)
	// Finished says that an effect has left the outbox. Unless the result is DONE, it had no effect.
	Finished(e *wire.Effect, result *wire.Result)
	// Parked says that an effect now needs an operator.
	Parked(e *wire.Effect)
	// Limits returns a service's limits.
	Limits(service string) *wire.ServiceLimits
	// WallMs is the leader's time of day.
	WallMs() int64
	// ClockUs is the log's time, which never goes back.
	ClockUs() int64
	// Level is the protocol level in force.
	Level() uint32
}

// Outbox is every effect, compensation and reversible call that is not known to be delivered.
type Outbox struct {
	owner     Owner
	effects   *table.Table[uint64, effect, *effect]
	queues    *table.Table[string, wire.Pointer, *wire.Pointer]
	parked    list
	overdue   list // the calls that are listed as parked, and still resent
	tracing   list // the effects that a trace has reached, and has yet to pass
	services  *table.Table[string, service, *service]
	jobs      *table.Table[uint64, wire.JobRow, *wire.JobRow]
	relays    *table.Table[uint64, wire.RelayRow, *wire.RelayRow]
	postponed schedule // the effects that have failed, until their next attempt
	line      schedule // the purchases and rescues that wait for room
	alarms    schedule // the purchases that sleep, all under the service ""
	spans     *table.Table[uint64, wire.SpanRow, *wire.SpanRow]

	load    map[uint64]int      // jobs by gateway
	direct  map[string][]uint64 // the effects of direct jobs, by workflow
	dirty   map[string]bool     // services that may have work and room for it
	staying []uint64            // the relays that take jobs, in order. There may be hundreds of others, on workers' machines
	flow    Flow
	hosts   hosts

	trips    *prefetch.Queue
	expected []uint64 // see prefetch.go
	given    wire.Job // the job last given out, whose memory the next one uses

	ending []*wire.Effect // have left the outbox, and their followers are being let go. It is empty between commands
}

// Load opens the outbox's tables, whose prefixes are capital letters, 7 and 8.
func Load(set *table.Set, owner Owner) *Outbox {
	o := &Outbox{
		owner:     owner,
		trips:     &set.Trips,
		effects:   table.Spilling[uint64, effect](set, 'E', LeastKept).Recycle(),
		queues:    table.Spilling[string, wire.Pointer](set, 'Q', LeastKept),
		parked:    loadList(set, 'P'),
		overdue:   loadList(set, 'O'),
		tracing:   loadList(set, 'T'),
		services:  table.Resident[string, service](set, 'S'),
		jobs:      table.Resident[uint64, wire.JobRow](set, 'J').Recycle(),
		relays:    table.Resident[uint64, wire.RelayRow](set, 'C'),
		postponed: loadSchedule(set, 'W'),
		line:      loadSchedule(set, '7'),
		alarms:    loadSchedule(set, '8'),
		spans:     table.Resident[uint64, wire.SpanRow](set, 'N'),
		load:      map[uint64]int{},
		direct:    map[string][]uint64{},
		dirty:     map[string]bool{},
	}
	for job := range o.jobs.All() {
		o.index(o.peek(job.Service), job)
	}
	o.listStaying()
	return o
}

type service struct {
	wire.ServiceRow
	inFlight int // its jobs
	calls    int // those that are direct
	passed   int // the others that take no place in its window

	callsOf map[uint64]int // by gateway
}

// effect is a row with room for its links, since the two are always used together.
// It is wiped at the end of the entry in which it leaves the outbox, and so are its lists.
type effect struct {
	wire.Effect
	links    wire.Links
	room     wire.EffectRoom
	follower [1]uint64 // room for the first
}

func (e *effect) message() *wire.Effect {
	if e == nil {
		return nil
	}
	return &e.Effect
}

func (o *Outbox) get(id uint64) *wire.Effect { return o.effects.Get(id).message() }

func (o *Outbox) edit(id uint64) *wire.Effect { return o.effects.Edit(id).message() }

// New starts an effect, which the caller fills in. Then it calls Add or Park, which copy its strings and its payload.
func (o *Outbox) New(id uint64, service string) *wire.Effect {
	e := o.insert(id, service)
	e.room.Lend(&e.Effect)
	return &e.Effect
}

func (o *Outbox) insert(id uint64, service string) *effect {
	s := o.service(service)
	s.Owed++
	o.CountInSpan(id, +1)
	e := o.effects.Insert(id)
	e.Id, e.Service, e.Links = id, s.Name, &e.links // all its effects share one copy of a service's name
	return e
}

// Adopt is New for an effect that the orderer has filled in.
func (o *Outbox) Adopt(fed *wire.Effect) *wire.Effect {
	e := o.insert(fed.Id, fed.Service)
	e.overwrite(fed, o.peek(fed.Service))
	return &e.Effect
}

func (e *effect) overwrite(other *wire.Effect, s *service) {
	wire.Overwrite(&e.Effect, other)
	wire.Overwrite(&e.links, other.Links)
	e.Service, e.Links = s.Name, &e.links
}

// Add queues a new effect that must follow the effects in after, some
// of which may have been delivered. It inherits the references of ancestor, if that
// is not 0, and follows it too.
func (o *Outbox) Add(e *wire.Effect, ancestor uint64, after ...uint64) {
	e.DetachInto(&o.effects.Get(e.Id).room)
	o.earn(o.service(e.Service))
	o.startHold(e)
	if first := o.follow(e, ancestor); first != nil {
		first.Links.Successor = e.Id
	}
	for _, id := range after {
		o.follow(e, id)
	}
	if e.Links.Blockers == 0 {
		o.ready(e)
	}
}

func (o *Outbox) follow(e *wire.Effect, id uint64) *wire.Effect {
	if id == 0 || id == e.Id {
		return nil
	}
	first := o.effects.Edit(id)
	if first == nil {
		return nil
	}
	if first.Links.Followers == nil {
		first.Links.Followers = first.follower[:0]
	}
	if followers := first.Links.Followers; len(followers) == 0 || followers[len(followers)-1] != e.Id {
		first.Links.Followers = append(followers, e.Id)
		e.Links.Blockers++
	}
	e.Links.Stalled = e.Links.Stalled || first.Links.Stalled && e.Undo
	return &first.Effect
}

// finishJob removes the effects of head's job, and lets their followers go.
func (o *Outbox) finishJob(head *wire.Effect, result *wire.Result) {
	o.recall(head.Id)
	if head.Parked != nil {
		o.parked.remove(head.Id)
	}
	e := head
	for left := head.Links.JobSize; left > 1; left-- {
		next := o.get(e.Links.Followers[0])
		o.finish(e, result, next.Id)
		e = next
	}
	o.finish(e, result, 0)
}

// finish ends one effect. Its follower inJob is finished next, and needs no release.
func (o *Outbox) finish(e *wire.Effect, result *wire.Result, inJob uint64) {
	o.forgetEndedOutOfTurn(e)
	o.resume(e)
	o.unlistOverdue(e)
	if !o.staysOwed(e, result) {
		o.remove(e, result, inJob)
	}
}

func (o *Outbox) remove(e *wire.Effect, result *wire.Result, inJob uint64) {
	if !isCall(e) {
		o.CountInSpan(e.Id, -1)
	}
	o.effects.Delete(e.Id)
	o.service(e.Service).Owed--
	if isRescue(e.Id) {
		o.endRescue(e, result)
		return
	}
	o.flow.Count()
	o.owner.Finished(e, result)
	o.releaseInOrder(e, result, inJob)
	o.releaseNextUndo(e)
}

func (o *Outbox) service(name string) *service {
	s := o.services.Edit(name)
	if s == nil {
		s = o.services.Insert(name)
		s.Name = strings.Clone(name)
	}
	return s
}

// peek returns a service for reading, even one that has never been owed anything.
func (o *Outbox) peek(name string) *service {
	if s := o.services.Get(name); s != nil {
		return s
	}
	return &service{}
}

// Has reports whether an effect is in the outbox.
func (o *Outbox) Has(id uint64) bool { return o.get(id) != nil }

// Owed counts a service's effects.
func (o *Outbox) Owed(service string) uint64 { return o.peek(service).Owed }

// InFlight counts a service's jobs.
func (o *Outbox) InFlight(service string) int { return o.peek(service).inFlight }

// MayCall reports whether a service has room for a reversible call. One always may
// go, or a queue that never empties would keep them all out.
func (o *Outbox) MayCall(service string) bool {
	s := o.peek(service)
	return s.calls == 0 || s.inFlight < int(o.owner.Limits(service).Concurrency)
}

// Status describes the services that have ever been owed something, by name.
func (o *Outbox) Status() (services []*api.ServiceStatus) {
	for _, name := range o.Services() {
		services = append(services, &api.ServiceStatus{
			Name: name, Owed: o.Owed(name), InFlight: uint64(o.InFlight(name)), Postponed: uint64(o.Postponed(name)),
		})
	}
	return services
}

// PassTime is called a few times a second, and followed by Dispatch.
func (o *Outbox) PassTime() {
	o.Expire(o.owner.ClockUs())
	o.ringAlarms()
	o.continueResends()
	o.MarkAllDirty()
	o.Fit()
}

// Services lists the services that have ever been owed something.
func (o *Outbox) Services() []string {
	names := map[string]bool{}
	for s := range o.services.All() {
		names[s.Name] = true
	}
	return slices.Sorted(maps.Keys(names))
}

// Edit returns an effect, or nil if it has left the outbox. The owner may change the links that it set itself.
func (o *Outbox) Edit(id uint64) *wire.Effect { return o.edit(id) }
