//go:build integration

package pgdriver_test

import "testing"

func TestLane(t *testing.T) {
	runAll(t, map[string]func(*lab){"a locked row is busy": lockedRow})
}

func lockedRow(l *lab) {
	l.start(stockSchema, stockConfig)
	l.outsider("UPDATE stock SET n = 1 WHERE k = 'a'")
	l.decide("busy accepted", steps{l.add("stock/a", 1)}, steps{l.add("stock/b", 1)})
}
