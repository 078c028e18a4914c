//go:build integration

package pgdriver_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"sluice/internal/gateway/driver"
)

func TestLoadsLeaveTogether(t *testing.T) {
	runAll(t, map[string]func(*lab){
		"and each key gets its own answer":             eachKeyHasItsAnswer,
		"but none joins a load that has left":          noKeyJoinsLate,
		"and a caller that gives up fails nobody else": loadOutlivesItsCaller,
		"in fewer statements than there are keys":      loadsShareStatements,
	})
}

func eachKeyHasItsAnswer(l *lab) {
	l.start("CREATE TABLE pairs (site int, name text, n int, PRIMARY KEY (site, name))",
		"[records.pairs]\nservice = 's'\ntable = 'pairs'\nkey_columns = ['site', 'name']\ncolumns = ['n']\n")
	want := map[string]string{"1/absent": "", "007/a": "refused", "seven/a": "refused", "7": "refused"}
	for n, name := range []string{"a", "NULL", `"`, `\`, `a,b`, "{}", " a ", "a/b", "é"} {
		_, err := l.db.Exec(l.Context(), "INSERT INTO pairs VALUES (7, $1, $2)", name, n)
		l.must(err)
		want["7/"+name] = fmt.Sprintf(`{"n":%d}`, n)
	}
	var loads sync.WaitGroup
	defer loads.Wait()
	for range 20 {
		for key, want := range want {
			loads.Go(func() {
				if got := l.load("pairs/" + key); got.Kind == driver.Refused != (want == "refused") || got.Kind == driver.Done && string(got.Value) != want {
					l.Errorf("%s: got %+v, want %s", key, got, want)
				}
			})
		}
	}
}

// startHeldLoads has a policy that counts each load, and holds it up until the sequence released is used.
func (l *lab) startHeldLoads() {
	l.startAsUser(stockSchema+`CREATE SEQUENCE loads; CREATE SEQUENCE released; GRANT ALL ON loads, released TO PUBLIC;
		CREATE FUNCTION hold() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('loads');
			WHILE NOT (SELECT is_called FROM released) LOOP PERFORM pg_sleep(0.002); END LOOP; RETURN true; END $$;
		ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY held ON stock USING ((SELECT hold()))`, stockConfig)
}

func (l *lab) awaitLoads(n string) {
	l.await(func() bool { return l.db.Text(l, "SELECT last_value >= "+n+" AND is_called FROM loads") == "t" })
}

func (l *lab) expectRecord(loads *sync.WaitGroup, resource, want string) {
	loads.Go(func() {
		step := l.step(resource, nil)
		if got := l.driver.Load(l.Context(), soon(), step.Records, step.Key); string(got.Value) != want {
			l.Errorf("%s: got %s (%s), want %s", resource, got.Value, got.Reason, want)
		}
	})
}

func noKeyJoinsLate(l *lab) {
	l.startHeldLoads()
	var loads sync.WaitGroup
	defer loads.Wait()
	l.expectRecord(&loads, "stock/a", `{"n":100}`)
	l.awaitLoads("1")
	l.db.Run(l, "UPDATE stock SET n = 7")
	l.expectRecord(&loads, "stock/a", `{"n":7}`)
	l.awaitLoads("2")
	l.db.Run(l, "SELECT nextval('released')")
}

func loadOutlivesItsCaller(l *lab) {
	l.connections = 1
	l.startHeldLoads()
	var loads sync.WaitGroup
	defer loads.Wait()
	l.expectRecord(&loads, "stock/a", `{"n":100}`)
	l.awaitLoads("1")
	ctx, cancel := context.WithCancel(l.Context())
	cancel()
	l.driver.Load(ctx, soon(), l.catalog.Records["stock"], "a") // which starts the next load
	l.expectRecord(&loads, "stock/b", `{"n":100}`)
	l.await(func() bool { return l.driver.WaitingKeys(l.catalog.Records["stock"]) == 2 })
	l.db.Run(l, "SELECT nextval('released')")
}

func loadsShareStatements(l *lab) {
	l.connections = 1
	l.startHeldLoads()
	var loads sync.WaitGroup
	l.expectRecord(&loads, "stock/a", `{"n":100}`)
	l.awaitLoads("1")
	for range 50 {
		l.expectRecord(&loads, "stock/b", `{"n":100}`)
	}
	l.await(func() bool { return l.driver.WaitingKeys(l.catalog.Records["stock"]) == 50 })
	l.db.Run(l, "SELECT nextval('released')")
	loads.Wait()
	l.want("SELECT last_value FROM loads", "2")
}
