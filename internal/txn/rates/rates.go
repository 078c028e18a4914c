package rates

import (
	"slices"
	"strconv"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

const (
	secondUs = 1_000_000
	// burstUs is how far ahead a delivery may get its permit, and how much earlier than its place an urgent request may go.
	// So an urgent request passes all deliveries, and t seconds see at most the rate times t + 0.1, and one more.
	burstUs = secondUs / 10
	// urgentPerDelivery keeps a tenth of the rate for deliveries, so that no load of calls stops them.
	urgentPerDelivery = 9
	maxSavedPermits   = 8
	// MaxKeys bounds the keys that have a rate of their own at one service. Any others share one.
	MaxKeys = 1024
	// calmUs is how long a learned rate is kept once nobody has had to wait for it.
	calmUs = 60 * secondUs
)

// Table has a row for each service or key that has been asked for a permit lately.
type Table struct {
	rows *table.Table[string, wire.RateRow, *wire.RateRow]
	keys map[string]int // how many rows each service has
}

// Load opens the table, whose prefix is '%'.
func Load(set *table.Set) *Table {
	t := &Table{rows: table.Resident[string, wire.RateRow](set, '%'), keys: map[string]int{}}
	for row := range t.rows.All() {
		t.keys[row.Service]++
	}
	return t
}

func nameOf(service string, key uint64) string {
	if key == 0 {
		return service
	}
	return service + "/" + strconv.FormatUint(key, 36)
}

// CountsAs returns the key whose rate applies to a key: see MaxKeys.
func (t *Table) CountsAs(service string, key uint64) uint64 {
	if t.rows.Get(nameOf(service, key)) == nil && t.keys[service] >= MaxKeys {
		return 0
	}
	return key
}

func (t *Table) edit(service string, key uint64) *wire.RateRow {
	key = t.CountsAs(service, key)
	row := t.rows.Edit(nameOf(service, key))
	if row == nil {
		row = t.rows.Insert(nameOf(service, key))
		row.Service, row.Key = strings.Clone(service), key
		t.keys[row.Service]++
	}
	return row
}

// limit is a row at one moment.
type limit struct {
	*wire.RateRow
	nowUs int64
}

// Ask takes what a gateway has seen of a service, and answers its request for a permit, if it makes one.
func (t *Table) Ask(ask *wire.AskPermit, nowUs int64) *wire.Permit {
	if ask.Shutout != nil {
		return t.hearShutout(ask.Service, ask.Shutout, nowUs)
	}
	l := limit{t.edit(ask.Service, ask.Key), nowUs}
	l.configure(ask.PerSecond)
	l.learn(ask)
	permit := &wire.Permit{Granted: true}
	switch {
	case l.perSecond() == 0 || ask.Need == wire.AskPermit_NONE:
	case ask.Need == wire.AskPermit_URGENT:
		permit = l.permitUrgent(ask.MaxWaitUs)
	default:
		permit = l.permitDelivery(ask)
	}
	if !permit.Granted || permit.WaitUs > burstUs {
		l.WaitedUs = nowUs
	}
	permit.PerSecond, permit.Paused, permit.SlowedUs = l.perSecond(), l.paused(), l.SlowedUs
	return permit
}

// configure lets a changed rate apply at once. The next permit of the old one may be an hour away.
func (l limit) configure(perSecond float64) {
	if perSecond > l.Configured && l.Configured != 0 && !l.learned() {
		l.NextUs, l.QueueEndUs, l.LastCallUs = min(l.NextUs, l.nowUs+burstUs), 0, 0
	}
	l.Configured = perSecond
}

func (l limit) intervalUs() int64 {
	return max(l.ProbeUs, intervalUsOf(l.perSecond()))
}

// shortestIntervalUs spaces the deliveries that are told to come back. A key's deliveries stay away for minutes, so otherwise:
//
//	a quota cuts 3 a second to 0.3, and the backlog is told to return at that pace     it still does when the rate is back
func (l limit) shortestIntervalUs() int64 {
	if l.Configured == 0 {
		return l.intervalUs()
	}
	return intervalUsOf(l.Configured)
}

func intervalUsOf(perSecond float64) int64 { return int64(secondUs/perSecond + 0.999) }

// aheadUs is how far ahead the permits have been given out.
func (l limit) aheadUs() int64 { return max(l.NextUs-l.nowUs, 0) }

func (l limit) grant(waitUs int64) *wire.Permit {
	l.NextUs = l.nowUs + l.aheadUs() + l.intervalUs()
	l.countPermit()
	return &wire.Permit{Granted: true, WaitUs: waitUs}
}

// permitUrgent serves urgent requests in the order of their asking.
func (l limit) permitUrgent(maxWaitUs int64) *wire.Permit {
	waitUs := max(l.aheadUs()-burstUs, 0)
	if waitUs > maxWaitUs {
		return &wire.Permit{WaitUs: max(waitUs-maxWaitUs, maxWaitUs/4)}
	}
	if l.QueueEndUs > l.nowUs { // so that deliveries are told to come back at the rate that urgent requests leave them
		l.QueueEndUs = min(l.QueueEndUs+l.shortestIntervalUs(), max(l.QueueEndUs, l.nowUs+maxWaitUs))
	}
	l.UrgentInARow = min(l.UrgentInARow+1, urgentPerDelivery*maxSavedPermits)
	return l.grant(waitUs)
}

// permitDelivery gives no permit far ahead, where it would be in the way of urgent requests. A delivery is told when to come
// back instead, each one interval after the last, so that it asks about twice however long the queue is.
func (l limit) permitDelivery(ask *wire.AskPermit) *wire.Permit {
	reachUs := int64(burstUs)
	if ask.Need == wire.AskPermit_RETURNING {
		reachUs += l.intervalUs()
	} else if l.QueueEndUs > l.nowUs {
		reachUs = 0 // it passes the queue only to take a permit that would be wasted
	}
	if l.aheadUs() <= reachUs {
		l.UrgentInARow = 0
		return l.grant(l.aheadUs())
	}
	if l.UrgentInARow >= urgentPerDelivery {
		l.UrgentInARow -= urgentPerDelivery
		return l.grant(l.aheadUs())
	}
	l.QueueEndUs = min(max(l.QueueEndUs+l.shortestIntervalUs(), l.NextUs), l.nowUs+ask.MaxWaitUs)
	return &wire.Permit{WaitUs: l.QueueEndUs - l.nowUs}
}

// ExpectCall takes a reversible call that has been logged, and is about to ask for a permit.
func (t *Table) ExpectCall(service string, key uint64, perSecond float64, nowUs int64) {
	if perSecond == 0 {
		return // the rate has been lifted since its gateway looked
	}
	l := limit{t.edit(service, key), nowUs}
	l.configure(perSecond)
	if l.LastCallUs != 0 {
		l.LastCallUs += l.intervalUs()
	}
	l.LastCallUs = max(l.LastCallUs, l.NextUs, nowUs, 1)
}

// BusyKey reports whether a reversible call is waiting for one of a key's permits. It also returns the key whose rate that is.
func (t *Table) BusyKey(service string, key uint64, nowUs int64) (uint64, bool) {
	key = t.CountsAs(service, key)
	return key, t.rows.Get(nameOf(service, key)).GetLastCallUs() > nowUs+burstUs
}

// Sweep forgets the rows that hold nobody back. That lifts a learned rate.
func (t *Table) Sweep(nowUs int64) {
	t.forgetShutouts(nowUs)
	var idle []string
	for row := range t.rows.All() {
		l := limit{row, nowUs}
		if len(l.Shutouts) == 0 && max(l.NextUs, l.QueueEndUs, l.LastCallUs) <= nowUs && (!l.learned() || nowUs-max(l.WaitedUs, l.SlowedUs) > calmUs) {
			idle = append(idle, nameOf(row.Service, row.Key))
			t.keys[row.Service]--
		}
	}
	slices.Sort(idle)
	for _, name := range idle {
		t.rows.Delete(name)
	}
}

// IntervalUs returns the time between two permits for one key of a service, or 0 if that has no rate.
func (t *Table) IntervalUs(service string, key uint64, configured float64) int64 {
	if l := (limit{RateRow: t.rows.Get(nameOf(service, t.CountsAs(service, key)))}); l.RateRow != nil && l.learned() {
		return l.intervalUs()
	}
	if configured == 0 {
		return 0
	}
	return intervalUsOf(configured)
}

// Describe says which of the services have been slowed as a whole, or have a shutout. From that, gateways know to ask for permits.
func (t *Table) Describe(services []*api.ServiceStatus, nowUs int64) {
	for _, service := range services {
		t.describeShutouts(service, nowUs)
		if l := (limit{RateRow: t.rows.Get(service.Name)}); l.RateRow != nil && l.learned() {
			service.SlowedTo, service.Paused = l.perSecond(), l.paused()
		}
	}
}
