//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func TestALostPromisesRowsCannotBeRead(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, c := range map[string]struct {
		lost *wire.LostPromises
		want string
	}{
		"it was open at the backup": {&wire.LostPromises{First: 6, Before: 9, Settled: []string{"s"}, Parked: []*wire.LostPromises_Parked{{Promise: 5}}}, "busy"},
		"it began after the backup": {&wire.LostPromises{First: 5, Before: 9}, "busy"},
		"until it is settled":       {&wire.LostPromises{First: 5, Before: 9, Settled: []string{"s"}}, "accepted"},
		"another promise is lost":   {&wire.LostPromises{First: 2, Before: 5}, "accepted"},
	} {
		checks[name] = func(l *lab) {
			l.startPromising(shopSchema+"CREATE VIEW placed AS TABLE orders", shopConfig+statement("placed", "read", "TABLE placed", "")+
				statement("total", "read", "SELECT sum(n) FROM stock", "")+statement("others", "read", "SELECT count(*) FROM customers, revenue", ""))
			l.pass("accepted", wire.Pass_PROMISE, 5, exclusive(l.put("orders/o1", `{"n":1}`)), shared(l.add("stock/a", -1)))
			decide := func(want string, step driver.Step) {
				l.Helper()
				batch := l.batch(steps{step})
				batch.Intents[0].Lost = driver.LostPromises{Cluster: "c", Restores: []*wire.LostPromises{c.lost}}
				l.wantVerdicts(l.finish(batch), want)
			}
			decide(c.want, l.get("orders/o1"))
			decide(c.want, l.get("stock/a"))
			decide(c.want, l.read("placed"))
			decide(c.want, l.read("total"))
			decide("accepted", l.read("others"))
			decide("accepted", l.get("orders/o2"))
			decide("accepted", l.get("stock/b"))
			decide("accepted", l.add("stock/a", -1))
		}
	}
	runAll(t, checks)
}
