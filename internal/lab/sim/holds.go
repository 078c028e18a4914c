package sim

import (
	"encoding/json"
	"fmt"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// The carrier also sells tickets, each against an option: a hold that expires. Services are down for longer than
// an option lasts, so the outbox must renew it (I28). Nobody else wants a ticket's seat.

// FirstSeedWithExpiringHolds starts a range of 10^12 seeds whose workflows buy tickets.
const FirstSeedWithExpiringHolds = 7 * FirstSeedWithHomes

type holdsPlan struct {
	Lifetime time.Duration // of an option, or 0 if there are none
	OneASeat bool          // the carrier refuses an option while the seat has another, or is sold
	Shared   bool          // options name no resource, so that many purchases wait at once
}

func (p *plan) drawHolds(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithExpiringHolds/FirstSeedWithHomes || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x401d5)
	p.Holds = holdsPlan{Lifetime: pick(d, 6000*ms, 10000*ms), OneASeat: d.chance(0.5), Shared: d.chance(0.5)}
	p.Storm, p.FaultGap, p.Rivals, p.Workflows = 3*p.Holds.Lifetime, 4*p.FaultGap, 0, min(p.Workflows, 12)
	p.ReconfigureEvery *= 6 // the storm is that much longer
	p.Tools = append(some(d, 0.4, p.Tools), "mail", p.Holds.purchase(), p.Holds.purchase())
	p.Parallel.Turn = pick(d, 0, 0, 4)
	if len(p.Approval.Guarded) > 0 {
		p.Approval.Guarded = some(d, 0.4, p.Tools)
	}
	if s := p.Services["carrier"]; d.chance(0.7) {
		s.Dedupe, s.RemembersRefusals, s.KeyLifetime = catalog.DedupeKey, true, time.Hour
		p.Services["carrier"] = s
	}
}

func (h holdsPlan) purchase() string {
	if h.Shared {
		return "pass"
	}
	return "ticket"
}

// What an option does is in options, since it is never refused before its commit, and no call reads it.
var holdTools = []*tool{
	{"ticket", "carrier", "booking", writes, false, book, nil},
	{"option", "carrier", "room", writes, false, func(*state, *call) (string, bool) { return "", true }, nil},
	{"pass", "carrier", "booking", writes, false, book, nil},
	{"open_option", "carrier", "", adds, false, func(*state, *call) (string, bool) { return "", true }, nil},
}

// seat is what a purchase and its options have in common.
type seat struct {
	path, memo string
	n          int64
}

func seatOf(c *call) seat { return seat{c.Path, c.Memo, c.N} }

type option struct {
	seat
	id           string
	until        time.Duration
	renews       bool
	used, undone bool
	undoSent     bool
	told         bool // a gateway has heard of it
}

// options is the carrier's record of them, and checks what is done with them.
type options struct {
	world  *world
	all    []*option
	unsure map[seat]bool // the outbox may have taken one of its purchase's requests for unanswered
	waived map[seat]bool // an operator has let its purchase go without an option
}

func isOption(tool *catalog.Tool) bool { return tool.Lifetime > 0 }

func needsOption(tool *catalog.Tool) bool { return tool.Hold != nil && isOption(tool.Hold) }

func (o *options) named(result []byte) *option {
	for _, option := range o.all {
		if option.id == string(result) {
			return option
		}
	}
	o.world.fail("there is no option %q", result)
	return &option{}
}

func (o *options) isLive(option *option) bool {
	return !option.used && !option.undone && o.world.now < option.until
}

// purchases counts a seat's purchases that are committed, and those of them that are still owed. A run may make the same call twice.
func (o *options) purchases(c *call) (committed, owed int) {
	r := o.world.attemptOf(c).flow.committed
	if r == nil {
		return 0, 0
	}
	matches := func(other *call) bool {
		return other.tool.name == o.world.plan.Holds.purchase() && seatOf(other) == seatOf(c)
	}
	for _, m := range r.calls {
		if m.answer.Kind == api.Answer_HELD && matches(m.call) {
			committed++
		}
	}
	for _, other := range o.world.promises.owed[r] {
		if matches(other) {
			owed++
		}
	}
	return committed, owed
}

// sending takes any call that a gateway is about to send. A request may then wander for longer than its option lasts.
func (o *options) sending(sent *driver.Call) {
	switch {
	case isOption(sent.Tool) && sent.Undo:
		o.named(sent.Result).undoSent = true
	case needsOption(sent.Tool):
		option, e := o.named(sent.Hold), sent.Job.Effects[0]
		if e.Grants > 1 || e.Generation > 0 {
			o.unsure[option.seat] = true
		}
		if o.world.now >= option.until && !o.waived[option.seat] {
			o.world.fail("the purchase of %v is sent %v after its option %s expired", option.seat, o.world.now-option.until, option.id)
		}
	}
}

// answered takes any answer that has reached a gateway.
func (o *options) answered(sent *driver.Call, answer driver.Answer) {
	if isOption(sent.Tool) && !sent.Undo && answer.Kind == driver.Done {
		o.named(answer.Value).told = true
	}
}

// perform makes an option, or undoes one.
func (o *options) perform(c *call, sent *driver.Call) (value string, ok bool) {
	w := o.world
	if sent.Undo {
		option := o.named(sent.Result)
		if option.used || option.undone {
			w.fail("the option %s of %v is undone after it was used or undone", option.id, option.seat)
		}
		option.undone = true
		return "null", true
	}
	made := &option{seat: seatOf(c), id: fmt.Sprintf(`{"ref":"o%d"}`, len(o.all)), until: w.now + w.plan.Holds.Lifetime}
	if made.renews = sent.Job.Effects[0].Id&wire.RenewalBit != 0; made.renews {
		if _, owed := o.purchases(c); w.plan.Holds.OneASeat && o.countLive(made.seat) >= owed {
			w.count("carrier: refused a second option on a seat")
			return "", false
		}
		w.count("carrier: renewed an option")
	}
	o.all = append(o.all, made)
	return made.id, true
}

func (o *options) countLive(s seat) (n int) {
	for _, option := range o.all {
		if option.seat == s && o.isLive(option) {
			n++
		}
	}
	return n
}

// bought takes a purchase that has just taken effect.
func (o *options) bought(c *call, sent *driver.Call) {
	option := o.named(sent.Hold)
	if option.seat != seatOf(c) || option.used || option.undone && !o.waived[option.seat] {
		o.world.fail("%s %+v comes with the option %+v", c.tool.name, *c, *option)
	}
	if option.used = true; option.renews {
		o.world.count("carrier: sold a ticket against a renewed option")
	}
}

// alwaysTells reports whether the outbox can find out what became of every request to the carrier.
func (o *options) alwaysTells() bool {
	s := o.world.plan.Services["carrier"]
	return s.Dedupe == catalog.DedupeKey && s.RemembersRefusals && s.KeyLifetime == time.Hour
}

// parkedWithout takes a purchase that is parked for want of an option, and has not been made. The operator will let it go.
func (o *options) parkedWithout(e *wire.Effect) {
	var payload wire.Payload
	var c call
	must(payload.UnmarshalVT(e.Payload))
	must(json.Unmarshal(payload.Arguments, &c))
	o.waived[seatOf(&c)] = true
	if committed, _ := o.purchases(&c); o.alwaysTells() && committed == 1 {
		o.world.fail("effect %d, the purchase of %v, is parked though nobody else wants its seat: %s", e.Id, seatOf(&c), e.Parked.Reason)
	}
}

// settled wants every option of a call that did not commit to be undone, and no other to be left that could have been.
func (o *options) settled() {
	for _, option := range o.all {
		committed, _ := o.purchases(&call{Path: option.path, Memo: option.memo, N: option.n})
		switch {
		case committed == 0 && !option.undone:
			o.world.fail("the option %+v is not undone, and its purchase did not commit", *option)
		case option.renews && !option.told && o.alwaysTells():
			o.world.fail("the renewal that made the option %+v was dropped", *option)
		case o.isLive(option) && !option.undoSent && !o.unsure[option.seat] && o.alwaysTells():
			o.world.fail("the option %+v is left to expire", *option)
		}
	}
}

// outlastOptions has a service that purchases wait for go down, or lose its answers, again and again while the storm lasts.
func (w *world) outlastOptions(name string) {
	if !w.stormy() {
		return
	}
	faults, longest := &w.services[name].outages, 2*w.plan.Holds.Lifetime
	if name == "carrier" && w.chance(0.6) {
		faults, longest = &w.services[name].mutings, w.plan.Holds.Lifetime/2
	}
	w.after(nil, w.upTo(w.plan.Holds.Lifetime/2), func() {
		*faults++
		w.broken++
		w.after(nil, w.upTo(longest), func() {
			*faults--
			w.broken--
			w.outlastOptions(name)
		})
	})
}
