//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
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

func TestATriggerThatSetsAMemberAtEachWriteBuildsOnItsLastValue(t *testing.T) {
	t.Parallel()
	l := newLab(t, pgtest.Start(t))
	l.start(ordersSchema+
		trigger("sell", "AFTER INSERT ON records_orders", `IF new.key = 'sale' THEN UPDATE records_orders SET value = new.value WHERE key <> 'sale'; END IF`)+
		trigger("derive", "BEFORE INSERT OR UPDATE ON records_orders", `new.value = new.value::jsonb || CASE new.key
			WHEN 'logged' THEN jsonb_build_object('log', new.value::jsonb->'log' || (new.value::jsonb->'n'))
			WHEN 'nested' THEN jsonb_build_object('meta', new.value::jsonb->'meta' || jsonb_build_object('of', new.value->'n'))
			WHEN 'capped' THEN jsonb_build_object('n', least((new.value->>'n')::int, 12))
			WHEN 'doubled' THEN jsonb_build_object('twice', 2 * (new.value->>'n')::int)
			WHEN 'counted' THEN jsonb_build_object('rev', coalesce((old.value->>'rev')::int, 0) + 1)
			ELSE '{}' END`), ordersConfig)
	put := func(key, document string) driver.Step { return l.put("orders/"+key, `{"value":`+document+`}`) }

	for _, test := range []struct {
		key, first string
		between    driver.Step
		last, want string // nothing if it is refused
	}{
		{"logged", `{"n":1,"log":[]}`, put("logged", `{"n":2,"log":[]}`), `{"n":3,"log":[]}`, `{"n": 3, "log": [1, 2, 3]}`},
		{"nested", `{"n":1,"meta":{"of":1,"stock":10}}`, put("sale", `{"n":1,"meta":{"stock":9}}`),
			`{"n":2,"meta":{"of":1,"stock":10}}`, `{"n": 2, "meta": {"of": 2, "stock": 9}}`},
		{"capped", `{"n":10}`, put("sale", `{"n":5}`), `{"n":13}`, ""},
		{"doubled", `{"n":1,"twice":2}`, put("doubled", `{"n":2,"twice":2}`), `{"n":1,"twice":2}`, `{"n": 1, "twice": 2}`},
		{"counted", `{"n":1}`, put("counted", `{"n":2}`), `{"n":3,"rev":7}`, `{"n": 3, "rev": 3}`},
	} {
		t.Log(test.key)
		l.db.Run(l, "DELETE FROM records_orders")
		intent := steps{put(test.key, test.first), test.between, put(test.key, test.last)}
		if test.want == "" {
			l.wantIn(l.one("refused", intent...).Reason, "a trigger has changed orders/")
			continue
		}
		l.one("accepted", intent...)
		l.want("SELECT value::jsonb FROM records_orders WHERE key <> 'sale'", test.want)
	}
}

func TestARowThatATriggerHasNormalizedCanBePutAgain(t *testing.T) {
	if knownbug.Open(t, "sound-work-is-refused", "the second address is refused") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.unrationed = true
	l.start(ordersSchema+trigger("fold_case", "BEFORE INSERT OR UPDATE ON records_orders", "new.value = lower(new.value::text)"), ordersConfig)
	intent := steps{l.put("orders/a", `{"value":{"to":"Ann@example.com"}}`), l.put("orders/a", `{"value":{"to":"Bob@example.com"}}`)}
	if v := l.finish(l.batch(intent))[0]; v.Kind != wire.Verdict_ACCEPTED {
		t.Fatalf("the second address is refused: %v", v)
	}
}
