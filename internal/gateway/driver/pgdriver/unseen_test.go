//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

func TestAPutDoesNotOverwriteWhatATriggerHasChangedUnseen(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	const sell = `UPDATE records_orders SET value = '{"stock":9}' WHERE key = 'item'`
	l.start(ordersSchema+
		trigger("sell", "AFTER INSERT ON records_orders", "IF new.key = 'sale' THEN "+sell+
			"; ELSIF new.key = 'recall' THEN DELETE FROM records_orders WHERE key = 'item'; END IF")+
		trigger("stamp", "BEFORE INSERT OR UPDATE ON records_orders", `IF new.key = 'stamped' OR new.key = 'numbered' AND tg_op = 'INSERT' THEN
			new.value = new.value::jsonb || jsonb_build_object('at', clock_timestamp()); END IF`),
		ordersConfig, statement("sell", "bufferable", "SELECT sell_one()", ""))
	l.db.Run(l, "CREATE FUNCTION sell_one() RETURNS void LANGUAGE sql AS $$"+sell+"$$")
	saw := func(document string) driver.Step { return l.saw("orders/item", `{"value":`+document+`}`) }
	put := func(key, document string) driver.Step { return l.put("orders/"+key, `{"value":`+document+`}`) }
	found := l.call("orders.scan.", `{"after":"","prefix":"item","limit":10}`)
	found.Result = &wire.Result{Value: []byte(`{"rows":[{"key":"item","value":{"stock":10}}],"count":1}`)}
	got, sale, named := saw(`{"stock":10}`), put("sale", "1"), put("item", `{"stock":10,"name":"b"}`)

	for _, test := range []struct {
		name, want string
		steps      steps
	}{
		{"another member", "refused", steps{got, sale, named}},
		{"the same member, to the same value", "refused", steps{got, sale, put("item", `{"stock":9}`)}},
		{"a record that a search found", "refused", steps{found, sale, named}},
		{"a deleted record", "refused", steps{got, put("recall", "1"), named}},
		{"what its own insert was given", "refused", steps{put("numbered", `{"n":1}`), put("numbered", `{"n":2}`)}},
		{"a member that is stamped again", "accepted", steps{put("stamped", `{"n":1}`), put("stamped", `{"n":2}`)}},
		{"after another read", "accepted", steps{got, sale, saw(`{"stock":9}`), named}},
		{"a record that was never read", "accepted", steps{sale, named}},
		{"before the trigger", "accepted", steps{got, named, sale}},
		{"after a statement, of which the caller knows", "accepted", steps{got, l.call("sell", "{}"), named}},
	} {
		t.Log(test.name)
		l.db.Run(l, `DELETE FROM records_orders; INSERT INTO records_orders VALUES ('item', '{"stock":10}')`)
		if verdict := l.one(test.want, test.steps...); test.want == "refused" {
			l.wantIn(verdict.Reason, "a trigger has changed orders/")
			l.want("SELECT key, value FROM records_orders", `item,{"stock":10}`)
		}
	}
}
