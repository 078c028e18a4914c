package stub

import (
	"net/http"
	"strconv"
	"sync/atomic"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// carrier takes bookings, and holds that guarantee them.
type carrier struct {
	env      Env
	seen     *dedupe
	reject   float64
	serial   atomic.Uint64 // numbers holds and bookings
	expired  atomic.Uint64 // the holds up to this number have expired
	holds    table[string, hold]
	bookings tally
}

// shipment is the content that decides whether the carrier takes a booking.
type shipment struct {
	Subject string `json:"subject"`
	Memo    string `json:"memo"`
}

func (s shipment) missing() string { return missingIf(s.Subject == "", "subject") }

func (s shipment) effect(kind history.Kind) history.Effect {
	return history.Effect{Kind: kind, Key: s.Subject, Memo: s.Memo}
}

type booking struct {
	shipment
	Padding string `json:"padding"`
	Hold    string `json:"hold"`
}

type cancellation struct {
	Hold string `json:"hold"`
}

func (c cancellation) missing() string { return missingIf(c.Hold == "", "hold") }

type hold struct {
	shipment
	number          uint64
	cancelled, used bool
}

func (c *carrier) Receive(req Request) Call {
	switch {
	case req.Method == http.MethodGet && req.Path == "/quote":
		return Call{Apply: c.quote}
	case req.posts("/bookings"):
		return withBody(req, func(req Request, b booking) Call {
			return c.seen.guard(req, b.Memo, func() Answer { return c.book(req, b) })
		})
	case req.posts("/holds"):
		return withBody(req, func(req Request, s shipment) Call {
			return c.seen.guard(req, "", func() Answer { return c.hold(req, s) })
		})
	case req.posts("/cancellations"):
		return withBody(req, func(req Request, b cancellation) Call {
			return c.seen.guard(req, "", func() Answer { return c.cancel(req, b.Hold) })
		})
	}
	return c.seen.lookupOrNoRoute(req)
}

// quote answers with one price for the whole run.
func (c *carrier) quote() Answer {
	r := workload.NewRand(c.env.Seed, "price")
	return jsonAnswer(http.StatusOK, struct {
		Price int64 `json:"price"`
	}{100 + r.Below(900)})
}

func (c *carrier) rejects(s shipment) bool {
	r := workload.NewRand(c.env.Seed, "reject\x00"+s.Subject+"\x00"+s.Memo)
	return r.Float64() < c.reject
}

func (c *carrier) refuse(req Request, s shipment, reason string) Answer {
	c.env.log(req, s.effect(history.Refusal))
	return failure(http.StatusUnprocessableEntity, reason)
}

func (c *carrier) hold(req Request, s shipment) Answer {
	if c.rejects(s) {
		return c.refuse(req, s, "no capacity")
	}
	number := c.serial.Add(1)
	id := "H-" + strconv.FormatUint(number, 10)
	holds := c.holds.lock(id)
	defer holds.Unlock()
	holds.set(id, hold{shipment: s, number: number})
	c.env.log(req, s.effect(history.Hold))
	return named("hold", id)
}

func (c *carrier) expireHolds() { c.expired.Store(c.serial.Load()) }

func (c *carrier) hasExpired(h hold) bool { return !h.used && h.number <= c.expired.Load() }

func (c *carrier) cancel(req Request, id string) Answer {
	holds := c.holds.lock(id)
	defer holds.Unlock()
	h, known := holds.rows[id]
	switch {
	case !known:
		return failure(http.StatusUnprocessableEntity, "unknown hold")
	case c.hasExpired(h):
		return failure(http.StatusNotFound, "the hold has expired")
	case h.used:
		return c.refuse(req, h.shipment, "the hold is already booked")
	case !h.cancelled:
		h.cancelled = true
		holds.set(id, h)
		c.env.log(req, h.effect(history.Cancellation))
	}
	return named("hold", id)
}

// book takes a second booking under a used hold like any other, so that a hold
// never does the runtime's deduplication for it.
func (c *carrier) book(req Request, b booking) Answer {
	if c.rejects(b.shipment) {
		return c.refuse(req, b.shipment, "no capacity")
	}
	e := b.effect(history.Booking)
	if b.Hold != "" {
		holds := c.holds.lock(b.Hold)
		defer holds.Unlock()
		h := holds.rows[b.Hold]
		if h.shipment != b.shipment || h.cancelled || c.hasExpired(h) {
			return c.refuse(req, b.shipment, "no such hold for this booking")
		}
		e.Held, h.used = !h.used, true
		holds.set(b.Hold, h)
	}
	e.Text, e.Padding = nextName("BK-", &c.serial), len(b.Padding)
	c.bookings.add(c.env, req, e)
	return named("reference", e.Text)
}

func (c *carrier) State() []history.State { return c.bookings.state() }

func nextName(prefix string, serial *atomic.Uint64) string {
	return prefix + strconv.FormatUint(serial.Add(1), 10)
}

// named is a success with one field, whose name and value need no escaping.
func named(field, value string) Answer {
	return Answer{Status: http.StatusOK, Body: []byte(`{"` + field + `":"` + value + `"}`)}
}
