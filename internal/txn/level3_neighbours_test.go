package txn

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice/internal/transport/wire"
)

// hall is a venue with as many places as buyers, whose holds commute and last for a minute. Each purchase waits behind a mail.
type hall struct {
	*world
	places   int
	byName   bool   // an undo cannot tell a buyer's holds apart, so an old one is left to expire
	inTheBox string // a buyer whose place is the only one of its kind, and who so gets no second hold
	mailIsUp bool
	latency  func(*wire.Effect) time.Duration

	holds   map[string]place // by id
	sold    map[string]bool  // by buyer
	arrives map[string]int64 // when each request reaches the venue, by key
	robbed  bool             // a buyer with no hold has been refused
}

type place struct {
	buyer   string
	untilMs int64
}

// fillHall has each buyer take a hold so long after the one before, and then commits them all.
func fillHall(w *world, homes, buyers int, apart time.Duration) *hall {
	h := &hall{world: w, places: buyers, holds: map[string]place{}, sold: map[string]bool{}, arrives: map[string]int64{}}
	h.latency = func(*wire.Effect) time.Duration { return 2 * time.Second }
	for n := range buyers {
		if n > 0 {
			w.step(fmt.Sprint("tick ", apart))
		}
		w.playSeam(fmt.Sprintf("w%d: has timeout=1h", n), fmt.Sprintf("w%d: call hold hall/1 fresh=30s commutes=hold", n), fmt.Sprint("deliver e", n+1))
		h.holds[fmt.Sprint("result-of-e", n+1)] = place{fmt.Sprint("w", n), h.now() + venueLifetimeMs}
	}
	for range homes {
		w.step("add-home")
	}
	for n := range buyers {
		w.playSeam(fmt.Sprintf("w%d: hold mail/%[1]d is=irreversible,chained", n),
			fmt.Sprintf("w%d: hold seat/%[1]d with=e%d is=irreversible,chained", n, n+1), fmt.Sprintf("w%d: seal", n))
	}
	return h
}

func (h *hall) now() int64 { return h.machine.log.WallMs }

// taken counts the places of the buyers whose names have a prefix.
func (h *hall) taken(prefix string) (n int) {
	for _, p := range h.holds {
		if p.untilMs > h.now() && strings.HasPrefix(p.buyer, prefix) {
			n++
		}
	}
	for buyer := range h.sold {
		if strings.HasPrefix(buyer, prefix) {
			n++
		}
	}
	return n
}

func (h *hall) act(e *wire.Effect, key string) *wire.Result {
	switch {
	case isMail(e):
	case e.Undo && e.RenewedHold != nil && h.byName:
		return &wire.Result{Kind: wire.Result_REFUSED, HoldLeft: true}
	case e.Undo:
		delete(h.holds, string(e.References[0].Result))
	case e.HoldExpiresWallMs != 0:
		if e.HoldExpiresWallMs <= h.now() {
			return &wire.Result{Kind: wire.Result_REFUSED, HoldExpired: true}
		}
		for id, p := range h.holds {
			if p.buyer == e.Workflow && (e.RenewedHold == nil || id == string(e.RenewedHold)) {
				delete(h.holds, id)
			}
		}
		h.sold[e.Workflow] = true
	case h.taken("") >= h.places || e.Workflow == h.inTheBox && h.taken(e.Workflow) > 0:
		h.robbed = h.robbed || h.taken(e.Workflow) == 0
		return &wire.Result{Kind: wire.Result_REFUSED}
	default:
		h.holds[key] = place{e.Workflow, h.now() + venueLifetimeMs}
		return &wire.Result{Value: []byte(key)}
	}
	return &wire.Result{}
}

func (h *hall) pass(d time.Duration) {
	for range d / (250 * time.Millisecond) {
		h.step("tick 250ms")
		for i := 0; i < len(h.effects); i++ {
			if h.effects[i].job == nil {
				continue
			}
			e := h.effects[i].job.Effects[0]
			key := keyOf(e)
			if h.arrives[key] == 0 {
				h.arrives[key] = h.now() + h.latency(e).Milliseconds()
			}
			if h.arrives[key] <= h.now() && (h.mailIsUp || !isMail(e)) {
				delete(h.arrives, key)
				h.report(h.effects[i], h.act(e, key))
			}
		}
	}
}

func (h *hall) wantSold(count int) {
	h.t.Helper()
	h.mailIsUp = true
	h.pass(150 * time.Second)
	if parked := h.machine.outbox.CountParked(); len(h.sold) != count || parked != h.places-count {
		h.t.Fatalf("%v have bought, and %d are parked, after\n%s", h.sold, parked, &h.out)
	}
}

// The same, where it is enough that both buy in the end.
func TestAPurchaseGetsBackTheSeatThatANeighboursRenewalTook(t *testing.T) {
	t.Parallel()
	for _, homes := range []int{0, 1, 7} {
		t.Run(fmt.Sprint(homes, " homes"), func(t *testing.T) {
			h := fillHall(newWorldAtLevel3(t), homes, 2, 20*time.Second)
			h.byName = true
			h.pass(45 * time.Second)
			h.wantSold(2)
			h.finish()
		})
	}
}

// The second buyer's renewal leaves at 50 s, before the first one's is refused, and arrives at 62 s.
func TestAPurchaseGetsBackTheSeatThatANeighboursSlowRenewalTook(t *testing.T) {
	for _, byName := range []bool{false, true} {
		h := fillHall(newWorldAtLevel3(t), 0, 2, 10*time.Second)
		h.byName = byName
		h.latency = func(e *wire.Effect) time.Duration {
			switch {
			case e.Undo || e.HoldExpiresWallMs != 0 || h.robbed || e.Generation > 0:
				return 2 * time.Second
			case e.Workflow == "w0":
				return 11 * time.Second
			}
			return 12 * time.Second
		}
		if h.pass(70 * time.Second); !h.robbed || h.taken("w0") != 1 {
			t.Fatalf("the venue has the holds %v after\n%s", h.holds, &h.out)
		}
		h.wantSold(2)
		h.finish()
	}
}

// With room for second holds, no first one is undone before the next is made.
func TestNeighboursInAHallWithRoomAreNeverWithoutAHold(t *testing.T) {
	h := fillHall(newWorldAtLevel3(t), 0, 5, time.Second)
	h.places = 10
	for range 600 {
		h.pass(250 * time.Millisecond)
		for n := range 5 {
			if h.taken(fmt.Sprint("w", n)) == 0 {
				t.Fatalf("the venue has the holds %v after\n%s", h.holds, &h.out)
			}
		}
	}
}

func TestOneRefusedRenewalLeavesNoNeighbourWithoutAHold(t *testing.T) {
	h := fillHall(newWorldAtLevel3(t), 0, 5, 5*time.Second)
	h.places, h.inTheBox = 10, "w0"
	for range 600 {
		h.pass(250 * time.Millisecond)
		for n := 1; n < 5; n++ {
			if h.taken(fmt.Sprint("w", n)) == 0 {
				t.Fatalf("the venue has the holds %v after\n%s", h.holds, &h.out)
			}
		}
	}
}

func TestEveryBuyerInAFullHallGetsAPlace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 2))
			buyers := 2 + r.IntN(8)
			h := fillHall(newWorldAtLevel3(t), 0, buyers, 27*time.Second/time.Duration(buyers))
			h.step(fmt.Sprint("limit hall concurrency=", 2+r.IntN(8)))
			h.byName = seed%2 == 0
			h.latency = func(*wire.Effect) time.Duration { return time.Duration(r.IntN(2000)) * time.Millisecond }
			h.pass(time.Duration(35+r.IntN(120)) * time.Second)
			h.wantSold(buyers)
			h.finish()
		})
	}
}
