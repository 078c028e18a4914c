//go:build integration

package pgdriver_test

import (
	"slices"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/knownbug"
)

// A popular row takes one overwrite for every two of the lane's transactions, so their length decides whether its queue grows.
// An add to a plain row needs five statements: its own, two for the constraints, and two for its savepoint.
func TestAPlainIntentCostsFewStatements(t *testing.T) {
	if knownbug.Open(t, "postgres-backlog") {
		return
	}
	l := newLab(t, pgtest.Start(t))
	l.start(stockSchema, stockConfig)
	l.one("accepted", l.add("stock/a", -1))
	_, before := l.driver.LaneTraffic()
	l.finish(l.batch(slices.Repeat([]steps{{l.add("stock/a", -1)}}, 50)...))
	if _, after := l.driver.LaneTraffic(); after-before > 50*6 {
		t.Errorf("50 adds took %d statements", after-before)
	}
}
