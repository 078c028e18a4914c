//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/search"
)

func TestSearchesInPlace(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"a miss refuses only its own intent":        missedTrigger,
		"another program's insert is only stale":    insertBetweenSearches,
		"plain tables need no search in that place": plainSearch,
		"a digest of level 3 is still understood":   searchOfLevel3,
	})
}

const (
	ordersSchema = `CREATE TABLE records_orders (key text COLLATE "C" PRIMARY KEY, value json NOT NULL);`
	ordersConfig = "[runtime]\nrecords = 's'\n[records.orders]\nindex = ['by']\n"
)

// setAndSearch returns the steps of a run that sets an order in an empty collection, makes some other steps, and finds only that order.
func (l *lab) setAndSearch(key string, between ...driver.Step) steps {
	listing := l.call("orders.scan.", `{"after":"","prefix":"`+key+`","limit":10}`)
	listing.Result = &wire.Result{Value: []byte(`{"rows":[],"count":0}`)}
	var told search.Digest
	told.Add(key, []byte("1"))
	inPlace := driver.Step{Call: listing.Call, Result: &wire.Result{Value: told.Sum()}, Searched: l.catalog.Records["orders"]}
	return append(append(steps{listing, l.put("orders/"+key, `{"value":1}`)}, between...), inPlace)
}

func missedTrigger(l *lab) {
	gift := "IF new.key = 'b' THEN INSERT INTO records_orders VALUES ('b/gift', '1'); END IF"
	l.start(ordersSchema+trigger("gift", "AFTER INSERT ON records_orders", gift), ordersConfig)
	verdict := l.decide("accepted refused accepted", l.setAndSearch("a"), l.setAndSearch("b"), l.setAndSearch("c"))[1]
	l.wantIn(verdict.Reason, "orders.find")
	if verdict.Retryable || verdict.Step != 3 {
		l.Fatalf("got %v, want a final refusal of step 3", verdict)
	}
	l.want("SELECT key FROM records_orders ORDER BY key", "a;c")
}

func searchOfLevel3(l *lab) {
	l.start(ordersSchema+trigger("idle", "AFTER INSERT ON records_orders", "NULL"), ordersConfig)
	intent, told := l.setAndSearch("a"), search.DigestLike(make([]byte, 32))
	told.Add("a", []byte("1"))
	intent[2].Result.Value = told.Sum()
	l.one("accepted", intent...)
}

func insertBetweenSearches(l *lab) {
	l.start(ordersSchema+gateSchema, ordersConfig, gateConfig)
	intent := l.setAndSearch("a", l.call("wait", "{}"))
	l.wantVerdicts(l.raceAtGate("INSERT INTO records_orders VALUES ('a/other', '1')", intent), "stale")
}

// A search that is not made cannot take another program's change for the intent's own. A wrong digest shows that it is not.
func plainSearch(l *lab) {
	l.start(ordersSchema, ordersConfig)
	intent := l.setAndSearch("a")
	intent[2].Result.Value = nil
	l.one("accepted", intent...)
}
