package sim

import (
	"fmt"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// The carrier also sells tickets, each against an option: a hold that expires. Its records check what I28 promises:
//
//   - A purchase is never sent on an option that has expired, unless an operator has let it go.
//   - It never has two options, and none of its options is undone.
//   - It needs a second one only after an outage, however long the backlog.
//   - It is parked only if another program has had its seat for a whole lifetime.
//   - When nothing is owed, no option stands.

// FirstSeedWithExpiringHolds starts a range of 10^12 seeds whose workflows buy tickets.
const FirstSeedWithExpiringHolds = 7 * FirstSeedWithHomes

type holdsPlan struct {
	Lifetime time.Duration // of an option, or 0 if there are none
	Shared   bool          // options name no resource, so that many purchases wait at once
	Rival    bool          // another program takes seats that fall free, for a while
	Crowded  bool          // nothing fails, but purchases are slow, and so many that their backlog would outlast their options
	Restore  bool          // see restore.go
}

// crowdedLag is how long a purchase takes at a crowded carrier, which is most of the time-out.
const crowdedLag = 200 * ms

func (p *plan) drawHolds(seed uint64) {
	if seed/FirstSeedWithHomes != FirstSeedWithExpiringHolds/FirstSeedWithHomes || p.SellOut {
		return
	}
	d := diceOf(seed ^ 0x401d5)
	p.Holds = holdsPlan{Lifetime: pick(d, 6000*ms, 10000*ms), Rival: d.chance(0.5), Shared: d.chance(0.5)}
	p.Storm, p.FaultGap, p.Rivals, p.Workflows = 3*p.Holds.Lifetime, 4*p.FaultGap, 0, min(p.Workflows, 12)
	p.ReconfigureEvery *= 6 // the storm is that much longer
	p.Tools = append(some(d, 0.4, p.Tools), "mail", p.Holds.purchase(), p.Holds.purchase())
	p.Parallel.Turn = pick(d, 0, 0, 4)
	if len(p.Approval.Guarded) > 0 {
		p.Approval.Guarded = some(d, 0.4, p.Tools)
	}
	carrier := p.Services["carrier"]
	if d.chance(0.7) {
		carrier.Dedupe, carrier.RemembersRefusals, carrier.KeyLifetime = catalog.DedupeKey, true, time.Hour
	}
	p.Services["carrier"] = carrier
	if d.chance(0.1) {
		p.crowd()
	} else {
		p.Holds.Restore = !p.Files && d.chance(0.4)
	}
}

func (p *plan) crowd() {
	p.Holds = holdsPlan{Lifetime: p.Holds.Lifetime, Shared: true, Crowded: true}
	p.Tools, p.Steps, p.Workflows, p.Storm = []string{"pass", "pass", "mail"}, 2, 80, time.Second
	p.Faults, p.Stragglers, p.Loss, p.Flakes, p.Latency, p.Disk, p.Approval = nil, 0, 0, 0, ms, ms, approvalPlan{}
	p.Claims, p.MaxOpen, p.Scoped = "lazy", 1000, 0 // so that nothing else slows the commits
	for name, s := range p.Services {
		if s.MaxBacklog = 1000; name == "carrier" {
			s.Concurrency, s.Latency = 1, 2*ms
		}
		p.Services[name] = s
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

// seat is what a purchase and all its options have in common.
type seat struct {
	call                   undoable // of its first option
	options                []*option
	committed              bool
	waived                 bool          // an operator has let its purchase go without an option
	firstRound             *uint32       // in which the operator saw its purchase parked
	takenSince, takenUntil time.Duration // by another program
}

type option struct {
	givenUp bool // see options.refused

	*seat
	id           string
	until        time.Duration
	used, undone bool
}

// options is the carrier's record of them, and checks what is done with them.
type options struct {
	world *world
	all   []*option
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
	return &option{seat: &seat{}}
}

// firstOf returns the option with which a purchase committed.
func (o *options) firstOf(purchase []byte) *option {
	var payload wire.Payload
	must(payload.UnmarshalVT(purchase))
	return o.named(payload.Hold)
}

func (o *options) isLive(option *option) bool {
	return !option.used && !option.undone && o.world.now < option.until
}

// sending takes any call that a gateway is about to send. A request may then wander for longer than its option lasts.
func (o *options) sending(sent *driver.Call) {
	if !needsOption(sent.Tool) {
		return
	}
	option := o.named(sent.Hold)
	option.committed = true
	if o.world.now >= option.until && !option.waived {
		o.world.fail("a purchase is sent %v after its option %s expired", o.world.now-option.until, option.id)
	}
}

// refused takes a held call that its service has refused. If a stage waits for that effect, it is given up, and its option is undone.
func (o *options) refused(sent *driver.Call) {
	if needsOption(sent.Tool) && o.world.plan.Stages.Effects {
		o.named(sent.Hold).givenUp = true
	}
}

// perform makes an option, or undoes one.
func (o *options) perform(c *call, sent *driver.Call) (value string, ok bool) {
	w := o.world
	if sent.Undo {
		option := o.named(sent.Result)
		if option.committed && !(option.givenUp && !option.used) || option.undone {
			w.fail("the option %s is undone after its commit, or twice", option.id)
		}
		option.undone = true
		return "null", true
	}
	made := &option{seat: &seat{call: undoableOf(c)}, id: fmt.Sprintf(`{"ref":"o%d"}`, len(o.all)), until: w.now + w.plan.Holds.Lifetime}
	if purchase := sent.Job.Effects[0].Purchase; purchase != nil {
		if made.seat = o.firstOf(purchase).seat; !o.rescues(made.seat) {
			return "", false
		}
	}
	o.all, made.options = append(o.all, made), append(made.options, made)
	return made.id, true
}

// rescues takes a request for a new option on a committed purchase's seat, and reports whether that is free.
func (o *options) rescues(s *seat) bool {
	w := o.world
	s.committed = true
	for _, earlier := range s.options {
		if o.isLive(earlier) {
			w.fail("a second option is asked for, while %s has %v left", earlier.id, earlier.until-w.now)
		}
	}
	if w.plan.Holds.Crowded {
		w.fail("the option %s has expired in a backlog, though nothing has failed", s.options[0].id)
	}
	if w.plan.Holds.Rival && s.takenUntil == 0 && w.chance(0.5) {
		s.takenSince, s.takenUntil = w.now, w.now+w.upTo(2*w.plan.Holds.Lifetime)
	}
	if w.now < s.takenUntil {
		w.count("carrier: refused to rescue a purchase")
		return false
	}
	w.count("carrier: rescued a purchase")
	return true
}

// bought takes a purchase that has just taken effect.
func (o *options) bought(c *call, sent *driver.Call) {
	option, first := o.named(sent.Hold), o.firstOf(sent.Job.Effects[0].Payload)
	if option.seat != first.seat || option.call != undoableOf(o.world.promises.immediate(c)) || option.used || option.undone {
		o.world.fail("%s %+v comes with the option %+v", c.tool.name, *c, *option)
	}
	if option.used = true; option != first {
		o.world.count("carrier: sold a ticket against a new option")
	}
}

// alwaysTells reports whether the outbox can find out what became of every request to the carrier.
func (o *options) alwaysTells() bool {
	s := o.world.plan.Services["carrier"]
	return s.Dedupe == catalog.DedupeKey && s.RemembersRefusals && s.KeyLifetime == time.Hour
}

// waives takes a purchase that is parked for want of an option, and has not been made. It reports whether the operator lets it go without one.
// Half get a plain retry first, after which they must still not leave on an option that has expired.
func (o *options) waives(e *wire.Effect) bool {
	s := o.firstOf(e.Payload).seat
	if o.alwaysTells() && s.takenUntil-s.takenSince < o.world.plan.Holds.Lifetime {
		o.world.fail("effect %d is parked, though nobody else has had its seat for a lifetime: %s", e.Id, e.Parked.Reason)
	}
	if s.firstRound == nil {
		s.firstRound = new(e.Round())
	}
	if e.Id%2 == 0 && e.Round() == *s.firstRound {
		o.world.count("operator: retried a purchase that had lost its option")
		return false
	}
	o.world.count("operator: let a purchase go without an option")
	s.waived = true
	return true
}

// settled wants every option of a call that did not commit to be undone, and no other to stand.
func (o *options) settled() {
	for _, option := range o.all {
		if !option.committed && !option.undone {
			o.world.fail("the option %+v is not undone, and its purchase did not commit", *option)
		} else if o.isLive(option) {
			o.world.fail("nothing is owed, and the option %+v still stands", *option)
		}
	}
}

// outlastOptions has a service go down, or lose its answers, again and again while the storm lasts.
func (w *world) outlastOptions(name string) {
	if !w.stormy() || w.plan.Holds.Crowded {
		return
	}
	s := w.services[name]
	faults := &s.outages
	if name == "carrier" {
		faults = pick(w.dice, &s.outages, &s.mutings, &s.closures)
	}
	w.after(nil, w.upTo(w.plan.Holds.Lifetime/2), func() {
		*faults++
		w.broken++
		w.after(nil, w.upTo(2*w.plan.Holds.Lifetime), func() {
			*faults--
			w.broken--
			w.outlastOptions(name)
		})
	})
}
