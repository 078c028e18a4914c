package run_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/run"
)

// A workflow notes a payment only after it has been made. The run reads that note after the balance, or is told of it by a repair.
func TestNoRunCommitsOnABalanceAndALaterRecordThatWereNeverTrueTogether(t *testing.T) {
	for tool, empty := range map[string]string{"balance": "0", "covers": "REFUSED", "charge": "REFUSED"} {
		for _, how := range []string{"reads", "moves", "is repaired"} {
			onRig(t, "", func(r *rig) {
				a, end, saw := r.begin("a"), "REPAIR", ""
				for ; end == "REPAIR"; end = a.commit() {
					if how == "is repaired" {
						a.call("get", "note", 0)
					}
					saw = a.call(tool, "ann", 50)
					if a.run == 1 {
						r.move("ann", 100)
						r.committed("webhook", "put", "note", 1)
					}
					saw += " " + a.call("get", "note", 0)
					if a.call("put", "dunned", 1); how == "moves" && a.run == 1 {
						a.resume()
					}
				}
				if end != "COMMITTED" || saw == empty+" 1" {
					r.Errorf("a run that calls %s and %s is %s on %s", tool, how, end, saw)
				}
			})
		}
	}
}

// busyLedger has another program pay in before every load of a balance.
type busyLedger struct{ *company }

func (l busyLedger) Load(ctx context.Context, deadline time.Time, records *catalog.Records, key string) driver.Answer {
	if records.Account {
		l.move(key, 1)
	}
	return l.company.Load(ctx, deadline, records, key)
}

func TestABalanceIsAskedForAgainOnlyIfTheRunHasLearntSomethingSince(t *testing.T) {
	soleWriter := strings.Replace(companyConfig, "account = true", "account = true, sole_writer = true", 1)
	balanceFirst := func(a *agent) { a.call("balance", "ann", 0); a.call("get", "note", 0) }
	for name, c := range map[string]struct {
		config string
		run    func(*agent)
		end    string
		loads  int
	}{
		"it is read last":        {companyConfig, func(a *agent) { a.call("get", "note", 0); a.call("balance", "ann", 0) }, "COMMITTED", 1},
		"only a write follows":   {companyConfig, func(a *agent) { a.call("balance", "ann", 0); a.call("put", "note", 1) }, "COMMITTED", 1},
		"nobody else writes":     {soleWriter, balanceFirst, "COMMITTED", 1},
		"a record follows":       {companyConfig, balanceFirst, "COMMITTED", 2},
		"a new one in every run": {companyConfig, func(a *agent) { a.call("get", a.call("balance", "ann", 0), 0) }, "ABORTED OVERLOADED", run.MaxCommitMoves + 2},
	} {
		onRigWith(t, c.config, func(r *rig) {
			r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": busyLedger{r.company}})
			a, end := r.begin("a"), "REPAIR"
			for ; end == "REPAIR"; end = a.commit() {
				c.run(a)
			}
			r.want("the end and the loads if "+name, []any{end, r.balances["ann"]}, []any{c.end, c.loads})
		})
	}
}

// The item is 1 only while Ann has money. It is lowered before another program takes that out, and raised after it has paid in again.
func TestNoRunEndsOnABalanceAndARecordThatChangedAndChangedBack(t *testing.T) {
	const enough = `enough = { records = "item", key = "{key}", op = "check", min = "n" }`
	for name, finish := range map[string]func(*agent) string{"commits": (*agent).commit, "declines": (*agent).decline} {
		for _, tool := range []string{"get", "enough"} {
			onRig(t, enough, func(r *rig) {
				r.move("ann", 100)
				r.committed("first", "put", "funded", 1)
				a, end, balance := r.begin("a"), "REPAIR", ""
				for ; end == "REPAIR"; end = finish(a) {
					a.call(tool, "funded", 1)
					if a.run == 1 {
						r.committed("second", "put", "funded", 0)
						r.move("ann", -100)
					}
					if balance = a.call("balance", "ann", 0); a.run == 1 {
						r.move("ann", 100)
						r.reload()
						r.committed("third", "put", "funded", 1)
					}
				}
				if balance != "100" || end != "COMMITTED" && end != "ABORTED REQUESTED" {
					r.Errorf("a run that calls %s and %s is %s on a funded account with %s", tool, name, end, balance)
				}
			})
		}
	}
}

// Ann has money whenever the item is 1. It is 0 only while the ledger answers.
func TestARecordMayNotChangeAndChangeBackWhileABalanceIsAskedForAgain(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a, answered := r.begin("a"), make(chan struct{})
		r.want("the balance", a.call("balance", "ann", 0), 0)
		r.move("ann", 100)
		r.committed("first", "put", "funded", 1)
		r.want("the item", a.call("get", "funded", 0), 1)
		r.committed("second", "put", "funded", 0)
		r.move("ann", -100)
		r.slow["load ann"] = answered
		end := a.startCommit()
		r.move("ann", 100)
		r.committed("third", "put", "funded", 1)
		close(answered)
		r.want("the commit", end.result(), "REPAIR")
	})
}

func TestABusyRecordThatAlwaysHasEnoughCostsNoSecondLoadOfABalance(t *testing.T) {
	onRig(t, `enough = { records = "item", key = "{key}", op = "check", min = "n" }`, func(r *rig) {
		r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": busyLedger{r.company}})
		r.committed("first", "put", "stock", 9)
		a := r.begin("a")
		a.call("enough", "stock", 5)
		a.call("balance", "ann", 0)
		r.committed("second", "put", "stock", 5)
		r.committed("third", "put", "stock", 7)
		r.want("the end and the loads", []any{a.commit(), r.balances["ann"]}, []any{"COMMITTED", 1})
	})
}

// These are the calls of Tidewater's workflows. An entry that its ledger has accepted needs no balance.
func TestARunThatOnlyMakesEntriesLoadsNoBalance(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": busyLedger{r.company}})
		r.move("ann", 100)
		a := r.begin("a")
		a.call("get", "order", 0)
		a.call("charge", "ann", 30)
		a.call("credit", "revenue", 30)
		a.call("get", "manifest", 0)
		r.want("the end, and the balances, which each load raises", []any{a.commit(), r.balances["ann"], r.balances["revenue"]}, []any{"COMMITTED", 70, 30})
	})
}

// Ann's account is empty only while she has an order, of which the run learns from a search or from an opaque read.
func TestNoRunCommitsOnABalanceFromTheTimeOfAnOrderThatCameAndWent(t *testing.T) {
	for name, c := range map[string]struct {
		look       func(*agent)
		come, goes func(*rig)
	}{
		"search": {func(a *agent) { a.find(byAda) }, func(r *rig) { r.commitOrders("b", "1=ada") }, func(r *rig) { r.commitOrders("c", "1=bob") }},
		"opaque read": {
			func(a *agent) { a.call("profile", "ann", 0) }, func(r *rig) { r.committed("b", "open_order", "ann", 0) },
			func(r *rig) { r.committed("c", "open_order", "ann", -1); r.orders = 0 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			onOrdersRig(t, func(r *rig) {
				r.move("ann", 100)
				a := r.begin("a")
				c.look(a)
				c.come(r)
				r.move("ann", -100)
				r.want("the balance", a.call("balance", "ann", 0), 0)
				r.move("ann", 100)
				c.goes(r)
				r.want("the commit", a.commit(), "REPAIR")
			})
		})
	}
}

// Three reads run side by side, and only the last is answered before their gateway dies. The others are sent again one at a time.
func TestABalanceIsLoadedWhileALaterCallHasYetToBeSentAgain(t *testing.T) {
	onOrdersRig(t, func(r *rig) {
		r.move("ann", 100)
		a := r.begin("a")
		a.call("balance", "ann", 0)
		a.call("profile", "ann", 0)
		a.find(byAda)
		answered := a.calls[2:]
		a.request.Receipts = nil
		a.resume()
		c, err := a.attempt.Accept(&api.CallRequest{Run: 1, Tool: "balance", ArgumentsJson: arguments("ann", 0), Made: answered})
		r.must(err)
		response, err := a.attempt.Answer(r.Context(), c)
		r.must(err)
		r.want("the balance", response.Answer.ValueJson, 100)
		a.reported = 1
		r.commitOrders("b", "1=ada")
		r.want("the commit", a.commit(), "REPAIR")
	})
}
