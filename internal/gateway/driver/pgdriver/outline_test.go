//go:build integration

package pgdriver_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog/fastcheck"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/gateway/driver"
)

func TestATablesShortcutAcceptsOnlyWritesThatFitAnyRow(t *testing.T) {
	runAll(t, map[string]func(*lab){"puts": func(l *lab) {
		tables := map[string]string{
			"numbered": "k int PRIMARY KEY, n smallint NOT NULL", "short": "k varchar(4) PRIMARY KEY, n varchar(2)",
			"named": "k text PRIMARY KEY, n boolean", "priced": "k text PRIMARY KEY, n numeric(3, 1)", "tagged": "k uuid PRIMARY KEY, n int",
		}
		var schema, config []string
		for name, columns := range tables {
			schema = append(schema, fmt.Sprintf("CREATE TABLE %s (%s)", name, columns))
			prefix := map[string]string{"short": "x-"}[name]
			config = append(config, collection(name, "n")+fmt.Sprintf(
				"[tools.put_%[1]s]\nrecords = '%[1]s'\nop = 'put'\nkey = '%s{k}'\nvalue = 'row'\nschema.additionalProperties = true\n", name, prefix))
		}
		l.start(strings.Join(schema, ";"), config...)
		accepted := map[string]int{}
		for name := range tables {
			tool, key := l.catalog.Tools["put_"+name], map[string]string{"tagged": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}
			key["numbered"], key["short"], key["named"], key["priced"] = "1", "1", "1", "1"
			l.load(name + "/" + key[name])
			offered := tool.TableShortcut(l.driver.Outline(tool.Records), true)
			if offered == nil {
				continue
			}
			offered.Edition = l.driver.Edition()
			shortcut := fastcheck.NewShortcut(&api.Tool{}, offered)
			for _, k := range strings.Fields(`"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11" "A0EEBC99-9c0b-4ef8-bb6d-6bb9bd380a11" 1 -7 2147483648 1.0 "1" "01" "ab" "abc" "a/b" "" true null`) {
				for _, n := range strings.Fields(`1 32768 -32769 1.5 "1" "ab" "éé" "abc" "\u0000" true null {} 1,"m":1`) {
					arguments := fmt.Sprintf(`{"k":%s,"row":{"n":%s}}`, k, n)
					if !shortcut.Accepts(arguments, func(placeholder.Placeholder) bool { return false }) {
						continue
					}
					accepted[name]++
					call, err := tool.Bind(arguments)
					if err != nil || !l.driver.FitsAnyRecord(&driver.Step{Records: tool.Records, Key: call.Resources[0][len(name)+1:], Op: call.Op}) {
						l.Errorf("%s accepts %s, which may fail: %v", name, arguments, err)
					}
				}
			}
		}
		if got := fmt.Sprint(accepted); got != "map[named:9 numbered:2 short:9 tagged:3]" {
			l.Errorf("the shortcuts accept %s", got)
		}
	}, "an edition ends only with a change": func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.load("stock/a")
		first := l.driver.Edition()
		vet := func() { l.driver.Vet(l.Context(), soon(), new(l.put("stock/a", `{"n":3000000000}`))) } // which asks anew
		vet()
		if l.driver.Edition() != first {
			l.Error("the same description has another edition")
		}
		l.db.Run(l, "ALTER TABLE stock ALTER n TYPE smallint")
		vet()
		if l.driver.Edition() == first {
			l.Error("the edition has outlasted an ALTER")
		}
	}})
}

func TestASurveyThatIsInUseIsRenewedBeforeItEnds(t *testing.T) {
	runAll(t, map[string]func(*lab){"reach": func(l *lab) {
		l.start(stockSchema, stockConfig+"[tools.x]\nrecords = 'stock'\nop = 'delete'\nkey = '{k}'\n")
		isKnownBy := func(deadline time.Time) bool {
			return l.driver.Reach(l.Context(), deadline, l.catalog.Tools["x"]).Known
		}
		for giveUp := soon(); time.Now().Before(giveUp); {
			isKnownBy(soon())
			began := time.Now()
			for isKnownBy(began) { // with no time to wait
				if time.Since(began) > 1100*time.Millisecond {
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
		l.Error("no answer has outlasted its second")
	}})
}
