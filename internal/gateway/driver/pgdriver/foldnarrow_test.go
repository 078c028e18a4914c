//go:build integration

package pgdriver_test

import (
	"fmt"
	"slices"
	"testing"
)

// No script takes an intent on a table that has held units, so each that does not fold costs many round trips.
func TestFewIntentsOnHeldRowsAreKeptFromFoldingByAnother(t *testing.T) {
	sales := func(l *lab) []steps {
		l.startPromising(shopSchema, shopConfig)
		return slices.Repeat([]steps{{l.add("stock/a", 1)}}, 200)
	}
	wantFolded := func(l *lab, intents []steps, least int) {
		if verdicts, err := l.driver.Fold(l.Context(), l.batch(intents...)); err != nil || len(verdicts) < least && !l.unfolded {
			l.Fatalf("%d intents have folded (%v)", len(verdicts), err)
		}
	}
	wantBarred := func(l *lab, most uint64) {
		if last := l.driver.FoldsAfter(); last > most {
			l.Fatalf("the first %d intents may not fold", last)
		}
	}
	runAll(t, map[string]func(*lab){
		"which the server refuses": func(l *lab) {
			intents := sales(l)
			l.db.Run(l, "SELECT setval('orders_id_seq', 2147483647)")
			intents[190] = steps{l.put("orders/o1", `{"n":1}`)}
			wantFolded(l, intents, 100)
			l.wantIn(fmt.Sprint(l.finish(l.batch(intents...))[190]), "maximum value of sequence")
			l.want("SELECT n FROM stock WHERE k = 'a'", "209")
		},
		"which is a statement": func(l *lab) {
			intents := sales(l)
			intents[3] = steps{l.call("nothing", "{}")}
			wantFolded(l, intents, 3)
		},
		"which is the first": func(l *lab) {
			intents := sales(l)
			intents[0] = steps{l.add("stock/b", 1<<30+1)} // whose room a trigger must judge
			wantFolded(l, intents, 0)
			wantBarred(l, 1)
		},
		"which a predecessor has decided": func(l *lab) {
			intents := sales(l)
			batch := l.batch(intents...)
			l.decide("accepted", intents[0])
			l.open()
			if verdicts, _ := l.request(l.driver, soon(), batch); len(verdicts) != 1 {
				l.Fatalf("%d verdicts are found", len(verdicts))
			}
			wantBarred(l, 8)
		},
	})
}
