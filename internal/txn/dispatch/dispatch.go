// Package dispatch is the part of the orderer that hands committed effects and outcomes to homes.
//
// Home 0 is built into the orderer: it shares the orderer's log, and is called directly. It always has the reversible
// calls, their compensations and the intents, because the orderer's rules depend on their state at each step.
// Until homes are added it has everything else too. After that a workflow's outcome and held effects go to the
// home of its id, and a record's writes to the home of its name, each through that home's feed.
//
// The order of effects does not depend on where they are. The dispatcher knows the last effect under each
// ordering key, and tells a new effect's home what that must follow (order.go). So homes can be added at any time.
//
// Like txn, which calls it, it has no I/O, clock or goroutine.
package dispatch

import (
	"cmp"
	"fmt"

	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/feed"
	"sluice/internal/txn/outbox"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/table"
)

// BuiltIn is the number of the home that shares the orderer's log.
const BuiltIn = 0

// Owner is the orderer. It hears what becomes of every effect, whichever home has it.
type Owner interface {
	outbox.Owner
	// Position is the latest in the orderer's log.
	Position() uint64
	Settings() *wire.Settings
	// ExpectReturns is shown some of a home's returns just before they are applied. It must change nothing.
	ExpectReturns(items []*wire.Item)
	// Traced says that an effect is parked, or waits behind one that is. It may have only its id and its resources.
	Traced(e *wire.Effect)
}

// Dispatcher is everything that the orderer knows of what is owed, and of how workflows ended.
type Dispatcher struct {
	// Outbox is the built-in home's.
	Outbox *outbox.Outbox

	owner    Owner
	rows     *table.Table[uint64, wire.DispatchRow, *wire.DispatchRow] // has one row
	row      *wire.DispatchRow
	channels *feed.Channels
	feeds    []*feed.Channel // by home, from home 1

	keys    *orderingKeys
	awaited *table.Table[uint64, wire.AwaitedRow, *wire.AwaitedRow]
	flow    outbox.Flow

	outcomes    *outcome.Store // the built-in home's
	recent      *outcome.Recent
	retryStates *outcome.Recent // of the ids that have an added home

	expectedKeys []table.Hash
	trips        *prefetch.Queue
	name         table.Joiner
	required     wire.Lookup // as last returned

	// An effect for a feed is built in these, and encoded at once.
	item   wire.Item
	effect wire.Effect
	links  wire.Links

	builtInLimits wire.ServiceLimits // as last returned
	result        wire.Result        // of an effect that a home has finished
}

// Load opens the dispatcher's tables and those of the built-in home.
func Load(set *table.Set, owner Owner) *Dispatcher {
	d := &Dispatcher{
		owner:       owner,
		trips:       &set.Trips,
		rows:        table.Resident[uint64, wire.DispatchRow](set, 'd'),
		channels:    feed.Load(set),
		keys:        loadOrderingKeys(set),
		awaited:     table.Spilling[uint64, wire.AwaitedRow](set, 'A', outbox.LeastKept),
		recent:      outcome.LoadRecent(set, owner.ClockUs),
		retryStates: outcome.LoadRetryStates(set, owner.ClockUs),
	}
	d.Outbox = outbox.Load(set, builtInOwner{owner, d})
	d.row = d.rows.Get(0)
	if d.row == nil {
		d.row = d.rows.Insert(0)
		d.row.Maps = []*wire.MapRow{{}}
	}
	d.outcomes = outcome.LoadStore(set, owner.ClockUs, d.owesAny, owner.Settings, &d.row.Tombstones)
	for _, home := range d.row.Homes {
		d.feeds = append(d.feeds, d.channels.Open(home.Home.Number))
	}
	return d
}

// builtInOwner lets the dispatcher hear of the built-in home's effects, as it does of the other homes'.
type builtInOwner struct {
	Owner
	dispatcher *Dispatcher
}

func (o builtInOwner) Finished(e *wire.Effect, result *wire.Result) {
	o.dispatcher.uncountPurchase(BuiltIn, e)
	o.dispatcher.finished(e, result)
}

func (o builtInOwner) Parked(e *wire.Effect) {
	o.dispatcher.uncountPurchase(BuiltIn, e)
	o.Owner.Parked(e)
}

// StartEntry must be called before an entry of the log is applied.
func (d *Dispatcher) StartEntry() { d.rows.Edit(0) }

// EndEntry must be called after each entry.
func (d *Dispatcher) EndEntry(leadership uint64) {
	for _, f := range d.feeds {
		f.Flush(leadership, d.owner.Position())
	}
}

// HomeOf returns the home to which a workflow's outcome now goes. Effects mostly follow: see limits.go.
func (d *Dispatcher) HomeOf(name string) uint32 { return wire.HomeOf(name, d.inForce().Homes) }

func (d *Dispatcher) inForce() *wire.MapRow { return d.row.Maps[len(d.row.Maps)-1] }

// New starts an effect for a home. The caller fills it in and calls Add, before it starts another.
func (d *Dispatcher) New(home uint32, id uint64, service string) *wire.Effect {
	if home == BuiltIn {
		return d.Outbox.New(id, service)
	}
	d.links = wire.Links{Home: home, OrderingKeys: d.links.OrderingKeys[:0], Resources: d.links.Resources[:0]}
	d.effect = wire.Effect{Id: id, Service: service, Links: &d.links, Writes: d.effect.Writes[:0]}
	return &d.effect
}

// send appends an item to a home's feed.
func (d *Dispatcher) send(home uint32, item *wire.Item) { d.feeds[home-1].Send(item) }

// Receive applies what was pulled from a home, and replies with how far its returns have been applied.
func (d *Dispatcher) Receive(pulled *wire.Chunks) *wire.Reply {
	f, refusal := d.feedOf(pulled.Home, pulled.Group)
	if refusal != nil {
		return refusal
	}
	if d.paused() {
		return unavailable("a backup has paused the returns for a moment")
	}
	f.Receive(pulled, func(items []*wire.Item) {
		d.owner.ExpectReturns(items)
		for _, item := range items {
			d.takeReturn(pulled.Home, item)
		}
	})
	d.useReadyHomes()
	return received(pulled.Home, f)
}

func (d *Dispatcher) takeReturn(home uint32, item *wire.Item) {
	switch item.Kind {
	case wire.Item_FINISHED:
		d.uncount(item.Effect)
		d.uncountPurchase(home, item.Effect)
		d.result.Kind = item.Result
		d.finished(item.Effect, cmp.Or(item.Loaded, &d.result))
	case wire.Item_PARKED:
		d.uncountPurchase(home, item.Effect)
		if !d.isResent(home, item.Effect) {
			d.noteAwaited(item.Effect.Id, BuiltIn) // so that its proxy goes when it finishes
			d.owner.Parked(d.Outbox.ParkProxy(item.Effect, home))
		}
	case wire.Item_TRACED:
		d.traced(item.Effect, item.Before)
	case wire.Item_LOAD:
		d.row.Homes[home-1].Load = item.Services
	case wire.Item_RECOVERED:
		d.takeRecovery(home, item.Loss, item.LastFed)
	case wire.Item_DOUBTED:
		if row := d.row.Homes[home-1]; row.UnansweredLoss == item.Loss.History {
			row.UnansweredLoss = 0
		}
	default:
		panic(fmt.Sprintf("dispatch: home %d returned an item of kind %v", home, item.Kind))
	}
}

// Pull answers with the next part of a home's feed.
func (d *Dispatcher) Pull(pull *wire.Pull) *wire.Reply {
	f, refusal := d.feedOf(pull.Home, pull.Group)
	if refusal != nil {
		return refusal
	}
	pulled := f.Pull(pull.After)
	pulled.Home, pulled.Group, pulled.RestoredAt = pull.Home, pull.Group, d.row.Homes[pull.Home-1].MustAcknowledge
	return &wire.Reply{Chunks: pulled}
}

// PassTime is called a few times a second. It returns the highest epoch among the outcomes that it has forgotten.
func (d *Dispatcher) PassTime() (forgotten uint64) {
	nowUs := d.owner.ClockUs()
	d.Outbox.PassTime()
	d.Outbox.ContinueTraces(d.traced)
	if d.row.UnlistFrom != 0 {
		d.unlistResent(d.row.UnlistFrom)
	}
	if rows, measured := d.flow.Rows(nowUs); measured {
		d.keys.old.Keep(rows)
		d.awaited.Keep(rows)
	}
	if len(d.feeds) > 0 {
		tick := &wire.Item{Kind: wire.Item_TICK, ClockUs: nowUs, OwedSpans: d.Outbox.OwedSpans()}
		for _, f := range d.feeds {
			f.Send(tick)
		}
	}
	d.row.Sweeps++
	d.keys.age(d.row.Sweeps)
	d.dropOldMaps()
	d.dropEmptyTallies()
	d.retryStates.Forget(nowUs - retryMemoryUs)
	return d.recent.Forget(nowUs - d.owner.Settings().RecordMemoryUs)
}
