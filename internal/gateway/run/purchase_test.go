package run_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The hold names a hall, and its purchase only a ticket.
const hallTools = `
hold = { service = "company", tier = "reversible", undo_leaves_trace = false, lifetime = "1h", resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
buy = { service = "company", hold = "hold", resources = ["ticket/{key}/{n}"], request = { path = "/" } }
close_sales = { service = "company", tier = "bufferable", resources = ["hall/{key}"], request = { path = "/" } }
pause_sales = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
annotate = { service = "company", tier = "reversible", undo_leaves_trace = false, commutes_with = ["hold"], resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
close_now = { service = "company", decides = true, resources = ["hall/{key}"], request = { path = "/" } }
mail = { service = "company", order = "customer/{key}", request = { path = "/" } }
note = { service = "company", tier = "bufferable", may_refuse = true, order = "customer/{key}", request = { path = "/" } }
buy_for = { service = "company", hold = "hold", order = "customer/{key}", resources = ["pass/{key}/{n}"], request = { path = "/" } }
`

// sealedCalls lists the held calls of the last seal by index, each purchase with its lead and its own time, in seconds.
func (r *rig) sealedCalls() (calls []string) {
	for _, held := range r.seals[len(r.seals)-1].Held {
		if held.IsPurchase() {
			calls = append(calls, fmt.Sprintf("%d:%d+%d", held.Index, held.LeadMs/1000, held.RequestMs/1000))
		} else {
			calls = append(calls, fmt.Sprint(held.Index))
		}
	}
	return calls
}

func TestAPurchaseGoesBeforeItsWorkflowsMailAndAfterAWriteThatMayBeRefused(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a, answered := r.begin("a"), make(chan struct{})
		r.slow["buy_for 2 0"] = answered
		a.call("mail", 1, 0)
		a.call("buy", 1, 0)
		a.call("note", 2, 0)
		a.call("buy_for", 2, 0)
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("the seal", r.sealedCalls(), "[2 1:10+10 3:20+10 0]")
		r.want("before the last purchase", []int{r.count("note 2 0"), r.count("buy 1 0"), r.count("mail 1 0")}, []int{1, 1, 0})
		close(answered)
		r.want("the mail after it", r.count("mail 1 0"), 1)
	})
}

func TestAPurchaseThatCannotGoFirstFailsBeforeItsHoldIsMade(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a := r.begin("a")
		a.call("mail", 1, 0)
		r.want("behind a mail with its order", a.call("buy_for", 1, 0), "FAILED INVALID")
		r.want("its hold", r.count("hold 1 0"), 0)
		r.want("with another order", a.call("buy_for", 2, 0), "HELD")
		r.want("behind a purchase", a.call("buy_for", 2, 1), "HELD")
		r.want("a mail behind them", a.call("mail", 2, 0), "HELD")
		r.want("the commit", a.commit(), "COMMITTED")
	})
}

// The company's time-out of 10 s counts as 5 s.
func TestAWorkflowWithMorePurchasesThanFitIsRefusedBeforeItCommits(t *testing.T) {
	onRig(t, strings.Replace(hallTools, `"1h"`, `"30s", late_undo = "send"`, 1), func(r *rig) {
		for purchases, end := range map[int]string{2: "COMMITTED", 3: "ABORTED INVALID"} {
			a := r.begin(fmt.Sprint(purchases))
			for n := range purchases {
				a.call("buy", purchases, n)
			}
			r.want("the end", a.commit(), end)
		}
		r.want("the purchases and undos", []int{r.count("buy 2 1"), r.count("buy 3 0"), r.count("undo hold 3 0")}, []int{1, 0, 1})
	})
}

func TestAReversibleCallMayFollowAPurchaseOnItsHoldsResource(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a := r.begin("a")
		a.call("buy", 1, 0)
		r.want("the call on that hall", a.call("pause_sales", 1, 0), "null")
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("the holds and purchases", []int{r.count("hold 1 0"), r.count("buy 1 0")}, []int{1, 1})
	})
}

func TestAHeldCallFollowsItsWorkflowsPurchaseWhoseHoldMayBeMadeAgainThere(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a, answered := r.begin("a"), make(chan struct{})
		r.slow["buy 1 0"] = answered
		a.call("buy", 1, 0)
		a.call("close_sales", 1, 0)
		a.call("close_sales", 2, 0)
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("the halls closed before the purchase", []int{r.count("close_sales 1 0"), r.count("close_sales 2 0")}, []int{0, 1})
		close(answered)
		r.want("the first hall is closed after it", r.count("close_sales 1 0"), 1)
	})
}

func TestAPaymentWithNoUndoCommitsWithAPurchaseWhoseHoldItOverlaps(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		for hall, order := range [][]string{{"buy", "close_now"}, {"close_now", "buy"}} {
			a := r.begin(order[0])
			if !strings.HasPrefix(a.call(order[0], hall, 0), "FAILED") && !strings.HasPrefix(a.call(order[1], hall, 0), "FAILED") {
				r.want("the commit", a.commit(), "COMMITTED")
				return
			}
			a.abort()
		}
		t.Error("the two calls are refused in both orders")
	})
}

// The company refuses a pin once its key has two lines, and a hold adds one.
func TestBothWaysOutKeepAPurchaseAndAPaymentAllOrNothing(t *testing.T) {
	for _, refused := range []bool{false, true} {
		onRig(t, hallTools, func(r *rig) {
			a := r.begin("a")
			a.call("pause_sales", 1, 0)
			a.call("buy", 1, 0)
			want := []int{1, 0, 1, 0}
			if refused {
				a.abort()
				want = []int{1, 1, 0, 1}
			} else {
				r.want("the commit", a.commit(), "COMMITTED")
			}
			r.want("after a reversible call", []int{r.count("pause_sales 1 0"), r.count("undo pause_sales 1 0"), r.count("buy 1 0"), r.count("undo hold 1 0")}, want)
		})
		onRig(t, hallTools+`pin = { service = "company", decides = true, resources = ["payment/{key}"], request = { path = "/" } }`, func(r *rig) {
			a, end, want := r.begin("a"), "COMMITTED", []int{1, 1, 0}
			if refused {
				r.lines["1"], end, want = 1, "ABORTED REFUSED_AT_COMMIT", []int{1, 0, 1}
			}
			a.call("buy", 1, 0)
			a.call("pin", 1, 0)
			r.want("the end", a.commit(), end)
			r.want("after a deciding call", []int{r.count("pin 1 0"), r.count("buy 1 0"), r.count("undo hold 1 0")}, want)
		})
	}
}

func TestAPurchaseIsSealedWithItsKeyUnderItsServicesRate(t *testing.T) {
	const service = "[services.company]\n"
	onRigWith(t, strings.Replace(companyConfig, service, service+`rate = { per_second = 1000, key = "{key}" }`+"\n", 1)+hallTools, func(r *rig) {
		a := r.begin("a")
		a.call("buy", 7, 0)
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("its key", r.seals[0].Held[0].RateKey, r.config.Services["company"].Rate.KeyOf([]byte(`{"key":7}`))|1) // which is never 0
	})
}

func TestAllThatAPurchaseFollowsIsSealedAsLeading(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a := r.begin("a")
		a.call("mail", 1, 0)
		a.call("note", 2, 0)
		a.call("buy_for", 2, 0)
		a.call("note", 3, 0)
		a.call("close_sales", 4, 0)
		r.want("the commit", a.commit(), "COMMITTED")
		var leading []uint32
		for _, held := range r.seals[0].Held {
			if held.LeadingMs != 0 {
				leading = append(leading, held.Index)
			}
		}
		r.want("the leading calls", leading, "[1 3 4]")
	})
}

// The company's time-out of 10 s counts as 5 s, and a purchase must be answered within 15 s.
func TestAWorkflowWhoseOwnWritesCouldOutlastItsHoldIsRefusedBeforeItCommits(t *testing.T) {
	const service = "[services.company]\n"
	for name, c := range map[string]struct {
		limit     string
		customers int
		end       string
	}{
		"side by side":       {"", 4, "COMMITTED"},
		"under a high rate":  {"rate = 100", 4, "COMMITTED"},
		"on one customer":    {"", 1, "ABORTED INVALID"},
		"in too few slots":   {"concurrency = 2", 4, "ABORTED INVALID"},
		"under a small rate": {"rate = 0.5", 4, "ABORTED INVALID"},
	} {
		tools := strings.Replace(hallTools, `"1h"`, `"30s", late_undo = "send"`, 1)
		onRigWith(t, strings.Replace(companyConfig, service, service+c.limit+"\n", 1)+tools, func(r *rig) {
			a := r.begin("a")
			for n := range 4 {
				a.call("note", n%c.customers, n)
			}
			a.call("buy", 9, 0)
			r.want(name, a.commit(), c.end)
		})
	}
}

// Each note may take 10 s, and the hold lasts for 300.
func TestManyWritesBeforeAPurchaseCommitOnAHoldThatIsSureToOutlastThem(t *testing.T) {
	for _, c := range []struct {
		notes  int
		thinks time.Duration
		end    string
	}{{14, 0, "COMMITTED"}, {24, 0, "COMMITTED"}, {24, 55 * time.Second, "REPAIR"}, {30, 0, "ABORTED INVALID"}} {
		onRig(t, strings.Replace(hallTools, `"1h"`, `"5m", late_undo = "send"`, 1), func(r *rig) {
			r.pass(time.Second) // a hold is not dated by a clock that stands at 0
			a := r.begin("a")
			for n := range c.notes {
				a.call("note", "ann", n)
			}
			a.call("buy", 9, 0)
			r.pass(c.thinks)
			r.want(fmt.Sprint(c), a.commit(), c.end)
		})
	}
}

func TestAnOrdersSecondHoldPassesARushOfFirstOnesUnderARate(t *testing.T) {
	const service = "[services.company]\n"
	tools := strings.Replace(hallTools, `"1h"`, `"16s", late_undo = "send"`, 1)
	onRigWith(t, strings.Replace(companyConfig, service, service+"rate = 10\n", 1)+tools, func(r *rig) {
		a := r.begin("a")
		a.call("buy", "first", 0)
		for order := range 300 {
			r.begin(fmt.Sprint(order)).startCall("buy", order, 0)
		}
		second := a.startCall("buy", "second", 0)
		time.Sleep(1200 * time.Millisecond) // a call takes its permit up to a second ahead
		r.want("the second purchase", second.result(), "HELD")
	})
}

const bankTools = `
authorize = { service = "bank", tier = "reversible", undo_leaves_trace = false, lifetime = "1m", late_undo = "send", resources = ["card/{key}"], request = { path = "/" }, undo = { path = "/" } }
capture = { service = "bank", hold = "authorize", resources = ["payment/{key}"], request = { path = "/" } }
flag = { service = "bank", tier = "reversible", undo_leaves_trace = false, resources = ["flag/{key}"], request = { path = "/" }, undo = { path = "/" } }
block = { service = "company", tier = "reversible", undo_leaves_trace = false, commutes_with = ["authorize"], resources = ["card/{key}"], request = { path = "/" }, undo = { path = "/" } }
[services.bank]
url = "http://bank.invalid"
done = "2xx"
dedupe = "key"
remembers_refusals = true
`

func TestAnAgedHoldIsUndoneWithOnlyTheLaterCallsThatMayRestOnIt(t *testing.T) {
	for calls, undone := range map[string]string{
		"capture buy":       "authorize",
		"authorize buy":     "hold authorize", // the workflow has seen its result
		"capture flag buy":  "hold flag authorize",
		"capture block buy": "hold block authorize",
		"capture buy flag":  "flag authorize",
	} {
		onRig(t, hallTools+bankTools, func(r *rig) {
			r.pass(time.Second) // a hold is not dated by a clock that stands at 0
			a := r.begin("a")
			run := func(thinks time.Duration) string {
				for tool := range strings.FieldsSeq(calls) {
					a.call(tool, "ann", 0)
				}
				r.pass(thinks)
				return a.commit()
			}
			r.want("the commit on an old hold", run(40*time.Second), "REPAIR")
			r.want("the repair", run(0), "COMMITTED")
			var undos []string
			for _, request := range r.requests {
				if words := strings.Fields(request); words[0] == "undo" {
					undos = append(undos, words[1])
				}
			}
			r.want("the undos after "+calls, strings.Join(undos, " "), undone)
		})
	}
}

// Each hold is fresh for 30 s, so it outlasts one run and not two.
func TestHoldsAtTwoServicesDoNotTakeTurnsAtBeingTooOld(t *testing.T) {
	onRig(t, strings.Replace(hallTools, `"1h"`, `"1m", late_undo = "send"`, 1)+bankTools, func(r *rig) {
		r.pass(time.Second)
		a := r.begin("a")
		run := func(between time.Duration) string {
			a.call("capture", "ann", 0)
			r.pass(between)
			a.call("buy", "ann", 0)
			r.pass(17 * time.Second)
			return a.commit()
		}
		r.want("the runs", []string{run(15 * time.Second), run(0), run(0)}, "[REPAIR REPAIR COMMITTED]")
		r.want("the holds that were undone", []int{r.count("undo authorize ann 0"), r.count("undo hold ann 0")}, []int{2, 1})
		r.want("the purchases", []int{r.count("capture ann 0"), r.count("buy ann 0")}, []int{1, 1})
	})
}
