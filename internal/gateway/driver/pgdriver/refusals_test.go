//go:build integration

package pgdriver_test

import (
	"testing"

	"sluice/internal/gateway/driver"
)

// Each statement is made in the lane, by itself, and as a read if it can be one.
func TestOnlyTheDatasOwnFaultIsARefusal(t *testing.T) {
	checks := map[string]func(*lab){}
	for name, test := range map[string]struct {
		sql              string
		reads, isRefusal bool
	}{
		"a check":               {"UPDATE stock SET n = 999", false, true},
		"a division by zero":    {"SELECT n / 0 FROM stock", true, true},
		"a raised code":         {"SELECT say_no()", true, true},
		"a policy":              {"INSERT INTO guarded VALUES (-1)", false, true},
		"a key that is long":    {"INSERT INTO stock SELECT string_agg(md5(i::text), ''), 1 FROM generate_series(1, 200) i", false, true},
		"a tag that is long":    {"INSERT INTO tagged SELECT ARRAY[string_agg(md5(i::text), '')] FROM generate_series(1, 200) i", false, true},
		"a word that is long":   {"SELECT repeat(k, 3000)::tsvector FROM stock", true, true},
		"a bad search":          {"SELECT to_tsquery('simple', k || ' b') FROM stock", true, true},
		"a bad path":            {"SELECT (k || '.[')::jsonpath FROM stock", true, true},
		"a bad statement":       {"SELECT query_to_xml('SELEC', true, true, '')", true, false},
		"a missing grant":       {"SELECT FROM secrets", true, false},
		"a missing table":       {"SELECT FROM nothing", true, false},
		"a renamed column":      {"SELECT quantity FROM stock", true, false},
		"an exhausted sequence": {"SELECT nextval('spent')", false, false},
	} {
		checks[name] = func(l *lab) {
			l.start(stockSchema+`CREATE TABLE secrets (); CREATE SEQUENCE spent MAXVALUE 2 START 2; SELECT nextval('spent');
				CREATE TABLE tagged (tags text[]); CREATE INDEX ON tagged USING gin (tags);
				CREATE TABLE guarded (n int); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY positive ON guarded USING (n > 0);
				CREATE FUNCTION say_no() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'no' USING ERRCODE = '42501'; END $$`,
				statement("held", "bufferable", test.sql, ""), statement("sent", "irreversible", test.sql, ""), statement("read", "read", test.sql, ""))
			l.asRole("GRANT ALL ON stock, guarded, tagged, spent TO who")
			held := steps{l.call("held", "{}")}
			if v := l.wantVerdicts(l.settle(l.finish(l.batch(held)), held), "refused")[0]; v.Retryable == test.isRefusal {
				l.Fatalf("the lane gives %v", v)
			}
			if answer := l.sendUnder("key", "sent"); answer.Kind != map[bool]driver.Kind{true: driver.Refused, false: driver.Retry}[test.isRefusal] {
				l.Fatalf("a statement gets %+v", answer)
			}
			if answer := l.send("read", "{}"); test.reads && answer.Kind != map[bool]driver.Kind{true: driver.Refused, false: driver.Failed}[test.isRefusal] {
				l.Fatalf("a read gets %+v", answer)
			}
		}
	}
	checks["a table that has lost its key"] = func(l *lab) {
		l.start(stockSchema+"ALTER TABLE stock DROP CONSTRAINT stock_pkey", stockConfig)
		if v := l.one("refused", l.add("stock/a", 1)); !v.Retryable {
			l.Fatalf("got %v", v)
		}
	}
	runAll(t, checks)
}

func TestAPreparationWaitsWhileItsSessionIsReadOnly(t *testing.T) {
	runAll(t, map[string]func(*lab){"as while a disk is short": func(l *lab) {
		l.start(stockSchema, statement("freeze", "bufferable", "SELECT set_config('transaction_read_only', 'on', true)", ""),
			statement("take", "bufferable", "UPDATE stock SET n = n - 1", ""))
		l.wantIn(l.prepare("busy", 1, l.call("freeze", "{}"), l.call("take", "{}")).Reason, "25006")
	}})
}
