package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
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
		"a new one in every run": {companyConfig, func(a *agent) { a.call("get", a.call("balance", "ann", 0), 0) }, "ABORTED OVERLOADED", maxCommitMoves + 2},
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
